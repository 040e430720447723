//! A node is told that its connection to itself is gone.

use hopwire_check::probe;
use hopwire_protocol::{Answer, Found};
use hopwire_sim::Plan;
use hopwire_sim::world::Notice;

use crate::stage::*;

/// A leader that suspected itself would look for its own lane on a follower. It would reserve the hot
/// cell for a lane that is not there, and give up each letter that met the reservation.
#[test]
fn a_leader_that_is_told_of_its_own_loss_still_settles_rivals_and_delivers_letters() {
    let mut world = stage_planned(Plan::ordinary(1, 1));
    let [hot, poster, sign] = ["cell:hot", "cell:poster", "cell:sign"].map(String::from);
    settled(world.ask(GATEWAY, send(&hot, probe::OPEN, &[], "open")));
    let leader = leader(&world, 0);
    world.reset(leader, leader);
    world.run_for(ms(2_000));

    let (mut rivals, mut notices) = (Vec::new(), Vec::new());
    for round in 0..16 {
        for rival in 0..3 {
            rivals.extend(world.request(leader, append(&[&hot], &format!("{round}.{rival}"))));
        }
        if round == 2 {
            let steps = [format!("post {hot} now create {sign}")];
            world.request(GATEWAY, send(&poster, probe::OPEN, &steps, "post"));
        }
        notices.extend(world.run_for(ms(250)));
    }
    let read = world.request(GATEWAY, get(&sign)).unwrap();
    notices.extend(world.run_for(ms(6_000)));

    let answer = |ticket| {
        let answer = notices.iter().find_map(|notice| match notice {
            Notice::Answered(answered, answer) if *answered == ticket => Some(answer),
            _ => None,
        });
        answer.expect("it is answered")
    };
    let has_arrived = matches!(answer(read), Answer::Found { found: Found::Object(Some(_)), .. });
    let failed = rivals.into_iter().filter(|&rival| !is_committed(answer(rival))).count();
    assert!(has_arrived && failed == 0, "the letter arrived: {has_arrived}; {failed} sends failed");
}
