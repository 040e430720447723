//! Nothing commits on a controller once it has shown a halt that it is settled.

use hopwire_check::probe;
use hopwire_model::ControllerId;
use hopwire_node::Request;
use hopwire_protocol::{Answer, Failure, Status};
use hopwire_sim::world::{Sign, World};

use crate::deployments::answer_to;
use crate::stage::*;

fn unsettled(world: &mut World) -> Vec<ControllerId> {
    let Answer::Survey(statuses) = world.ask(GATEWAY, Request::Survey) else { panic!() };
    Status::unsettled(&statuses, &world.catalog(GATEWAY).unwrap())
}

#[test]
fn a_send_that_had_run_before_a_halt_does_not_commit_after_it() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    let gateway = sibling(&world, leader(&world, 2), 1);
    let ticket = world.request(gateway, append(&[&one, &other], "begun")).unwrap();
    run_until_dated_hop(&mut world, gateway, 1);
    world.pause(gateway, ms(2_000));
    set_closed(&mut world, true);
    world.run_for(ms(800));
    let left = unsettled(&mut world);
    assert!(world.is_paused(gateway));
    let answer = answer_to(ticket, world.run_for(ms(5_000)));
    assert_eq!(history(&mut world, &one), ["open"]);
    assert!(matches!(answer, Answer::Failed(Failure::Closed)), "{answer:?}");
    assert_eq!(left, []);
    set_closed(&mut world, false);
    settled(world.ask(gateway, append(&[&one, &other], "begun")));
}

#[test]
fn a_controller_is_unsettled_while_it_has_a_vote_in_doubt() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    let gateway = sibling(&world, leader(&world, 2), 1);
    world.lose_all(Sign::Referral);
    world.request(gateway, append(&[&one, &other], "in doubt"));
    run_until_shown(&mut world, Sign::Seal, 2);
    stop(&mut world, [gateway]);
    cut_off(&mut world, 1);
    set_closed(&mut world, true);
    world.run_for(ms(3_000));
    assert_eq!(unsettled(&mut world), [0, 1].map(ControllerId));
    world.heal();
    world.run_for(ms(8_000));
    assert_eq!(unsettled(&mut world), []);
}

#[test]
fn idle_controllers_stay_settled_through_a_deployment_while_closed() {
    let mut world = stage();
    set_closed(&mut world, true);
    world.run_for(ms(10_000));
    world.deploy(probe::NEXT_MODULE);
    world.run_for(ms(1_000));
    assert_eq!(unsettled(&mut world), []);
}
