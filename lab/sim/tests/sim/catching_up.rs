//! A follower comes back from a partition, and takes a long time over its leader's checkpoint.

use hopwire_consensus::Tuning;
use hopwire_model::ControllerId;
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::Plan;
use hopwire_sim::world::Cut;

use crate::stage::*;

#[test]
fn programs_go_round_a_follower_that_hears_its_leader_but_lacks_what_was_committed() {
    let tuning = Tuning { retain_bytes: 0, checkpoint_every: ms(200), ..Tuning::default() };
    let mut world = stage_planned(Plan { tuning, chunk_bytes: 16, ..Plan::ordinary(1, 3) });
    let [cell, ..] = open_cells(&mut world);
    let near = near(&world, 0);
    let siblings = Vec::from_iter(world.placement().replicas(ControllerId(0)).other_than(near));
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.sever(&siblings, &[near], cut);
    for key in 0..100 {
        assert!(is_committed(&world.ask(OTHER_GATEWAY, append(&[&cell], &key.to_string()))));
    }
    world.heal();
    world.run_for(ms(400));

    let answer = world.ask(GATEWAY, append(&[&cell], "afterwards"));
    assert_eq!(world.coverage().times(Counter::Restored), 0, "it caught up too soon to tell");
    let Answer::Settled { receipt, route } = answer else { panic!("{answer:?}") };
    assert_eq!((receipt.record.attempts, route.iter().any(|(node, _)| *node == near)), (1, false));
}
