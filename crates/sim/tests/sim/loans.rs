//! Transactions that rewrite two hot cells on different controllers.

use hopwire_controller::Counter;
use hopwire_model::NodeId;
use hopwire_sim::world::Notice;

use crate::stage::*;

/// A turn at the cooler cell takes about 160 ms, so one at a time about ten would settle.
#[test]
fn a_rush_of_tangles_with_one_decider_all_settle_and_in_one_order() {
    let mut world = stage();
    let [hotter, cooler, _] = open_cells(&mut world);
    for key in 0..8 {
        world.ask(GATEWAY, append(&[&hotter, &cooler], &format!("warm {key}")));
        world.ask(GATEWAY, append(&[&hotter], &format!("warmer {key}")));
    }
    let mut notices = Vec::new();
    for number in 0..60 {
        let request = append(&[&hotter, &cooler], &format!("tangle {number}"));
        world.request(NodeId::DIRECTORY[number % 3], request);
        notices.extend(world.run_for(ms(10)));
    }
    notices.extend(world.run_for(ms(1_000)));
    let commits = |n: &&Notice| matches!(n, Notice::Answered(_, answer) if is_committed(answer));
    assert_eq!(notices.iter().filter(commits).count(), 60);
    assert!(world.coverage().times(Counter::LoanShared) > 40);

    let [at_hotter, at_cooler] = [hotter, cooler].map(|cell| history(&mut world, &cell));
    assert_eq!(at_hotter[at_hotter.len() - 60..], at_cooler[at_cooler.len() - 60..]);
}
