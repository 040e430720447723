//! A courier with more timers for an unreachable controller than it sends at once.

use hopwire_check::probe;
use hopwire_sim::await_drained;

use crate::stage::*;

#[test]
fn letters_for_an_unreachable_controller_delay_no_others_and_arrive_when_it_returns() {
    let mut world = stage();
    let [sender, other, lost] = open_cells(&mut world);
    cut_off(&mut world, 2);
    let mut steps = vec![format!("post {lost} 0 append {lost}"); 80];
    steps.push(format!("post {other} 100 append {other}"));
    assert!(is_committed(&world.ask(GATEWAY, send(&sender, probe::RUN, &steps, "send"))));
    world.run_for(ms(500));
    assert_eq!(history(&mut world, &other).len(), 2);

    world.run_for(ms(10_000));
    world.heal();
    world.run_for(ms(30_000));
    await_drained(&mut world);
    assert_eq!(history(&mut world, &lost).len(), 81);
}
