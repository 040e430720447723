//! Waiting for the nodes outside the directory stops no cluster after one ordinary fault.

use hopwire_model::{GroupId, Layout, NodeId};
use hopwire_sim::world::World;
use hopwire_sim::{Cluster, Plan};

use super::{
    assert_stops_and_says_so, assert_waits_for_its_operator, is_acknowledged_within, stop_all,
};
use crate::stage::*;

/// Returns the outsiders too.
fn stage_of(nodes: u16) -> (World, Vec<NodeId>) {
    stage_in_regions(nodes, 3)
}

fn stage_in_regions(nodes: u16, regions: u8) -> (World, Vec<NodeId>) {
    let cluster = Cluster { nodes, regions, controllers: 1, layout: Layout::Spread };
    let world = stage_planned(Plan { cluster, has_small_directory: false, ..Plan::ordinary(1, 1) });
    let outsiders = world.others(&world.members(GroupId::Directory));
    (world, outsiders)
}

fn cut_power_and_start_all_but(world: &mut World, dead: &[NodeId]) {
    stop_all(world);
    world.run_for(ms(1_000));
    world.others(dead).into_iter().for_each(|node| world.start_now(node));
}

fn assert_is_borne(mut world: World, dead: &[NodeId], is_staggered: bool) {
    let survivor = world.others(dead)[0];
    stop(&mut world, dead.to_vec());
    world.record_token(survivor, 0, false);
    assert!(is_acknowledged_within(&mut world, 4_000));
    world.run_for(ms(8_000));
    if is_staggered {
        let outsiders = world.others(&[dead, &world.members(GroupId::Directory)].concat());
        stop(&mut world, [outsiders[0]]);
        world.run_for(ms(6_000));
    }
    for _ in 0..2 {
        cut_power_and_start_all_but(&mut world, dead);
        world.run_for(ms(2_500));
        assert!(world.leader(GroupId::Directory).is_some(), "it waits for {dead:?}");
    }
}

#[test]
fn a_dead_outsider_holds_up_no_command_and_no_later_start() {
    for nodes in [4, 6, 7, 8] {
        let (world, outsiders) = stage_of(nodes);
        assert_is_borne(world, &outsiders[..1], false);
    }
}

#[test]
fn nor_does_a_lost_region_that_has_half_of_the_outsiders() {
    for is_staggered in [false, true] {
        let (world, outsiders) = stage_of(9);
        let map = world.placement();
        let is_half =
            |&region: &_| outsiders.iter().filter(|&&it| map.region(it) == region).count() == 2;
        let region = map.regions().find(is_half).unwrap();
        assert_is_borne(world, &Vec::from_iter(map.nodes_in(region)), is_staggered);
    }
}

#[test]
fn the_only_outsider_is_awaited_through_any_number_of_starts_even_if_it_was_once_absent() {
    let (mut world, outsiders) = stage_of(6);
    stop(&mut world, outsiders.clone());
    world.run_for(ms(8_000));
    world.heal();
    world.run_for(ms(2_000));
    let old = Vec::from_iter(world.others(&outsiders).into_iter().map(|it| (it, world.backup(it))));
    world.record_token(GATEWAY, 0, true);
    assert!(is_acknowledged_within(&mut world, 900));
    stop_all(&mut world);
    old.into_iter().for_each(|(node, disk)| world.restore(node, disk));
    for _ in 0..2 {
        cut_power_and_start_all_but(&mut world, &outsiders);
        world.run_for(ms(20_000));
        assert_eq!(world.leader(GroupId::Directory), None, "it went on");
    }
    world.heal();
    assert_stops_and_says_so(&mut world, GroupId::Directory);
}

#[test]
fn one_that_died_in_the_power_cut_is_named_and_can_be_declared_gone() {
    let (mut world, outsiders) = stage_of(6);
    cut_power_and_start_all_but(&mut world, &outsiders);
    world.run_for(ms(10_000));
    assert_eq!(
        Vec::from_iter(world.replica(GATEWAY, GroupId::Directory).unwrap().waiting_for()),
        outsiders
    );
    stop(&mut world, [GATEWAY]);
    world.start_without(GATEWAY, &outsiders);
    world.run_for(ms(10_000));
    world.record_token(GATEWAY, 0, false);
    assert!(is_acknowledged_within(&mut world, 4_000));
}

#[test]
fn a_machine_can_be_declared_gone_on_an_outsider() {
    let (mut world, outsiders) = stage_of(6);
    let dead = [world.members(GroupId::Directory)[2]];
    cut_power_and_start_all_but(&mut world, &[dead[0], outsiders[0]]);
    world.start_without(outsiders[0], &dead);
    world.run_for(ms(10_000));
    assert!(world.catalog(outsiders[0]).unwrap().is_revoked(dead[0]), "it still waits");
}

#[test]
fn a_change_that_no_outsider_heard_is_acknowledged_as_soon_as_most_are_back() {
    let (mut world, outsiders) = stage_of(8);
    stop(&mut world, outsiders.clone());
    world.record_token(GATEWAY, 0, false);
    world.start_now(outsiders[0]);
    assert!(!is_acknowledged_within(&mut world, 2_000));
    world.start_now(outsiders[1]);
    assert!(is_acknowledged_within(&mut world, 900));
}

#[test]
fn two_of_four_nodes_acknowledge_a_change_only_if_the_others_share_a_region() {
    for (regions, replica) in (1..=3).flat_map(|it| DIRECTORY.map(|replica| (it, replica))) {
        let (mut world, outsiders) = stage_in_regions(4, regions);
        let dead = [replica, outsiders[0]];
        stop(&mut world, dead);
        world.run_for(ms(3_000));
        world.record_token(world.others(&dead)[0], 0, false);
        let is_one_fault = regions > 1 && world.placement().share_a_region(dead[0], dead[1]);
        let is_acknowledged = is_acknowledged_within(&mut world, 5_000);
        assert_eq!(is_acknowledged, is_one_fault, "in {regions} regions, without {dead:?}");
    }
}

/// It has the smaller part of the directory.
fn assert_second_of_two_regions_is_borne(nodes: u16) {
    let (mut world, _) = stage_in_regions(nodes, 2);
    let map = world.placement();
    let dead = Vec::from_iter(map.nodes_in(map.regions().nth(1).unwrap()));
    stop(&mut world, dead.clone());
    world.record_token(world.others(&dead)[0], 0, false);
    assert!(is_acknowledged_within(&mut world, 4_000), "a token is undecided on {nodes} nodes");
}

#[test]
fn up_to_seven_nodes_in_two_regions_bear_the_loss_of_one() {
    (4..=7).for_each(assert_second_of_two_regions_is_borne);
}

/// Open: see journal/bugs/two-of-three-directory-disks.md.
#[test]
#[should_panic(expected = "a token is undecided")]
fn so_do_eight() {
    assert_second_of_two_regions_is_borne(8);
}

#[test]
fn an_outsider_that_was_away_at_the_copy_is_not_needed_to_keep_old_disks_from_serving() {
    let (mut world, outsiders) = stage_of(6);
    stop(&mut world, outsiders.clone());
    world.run_for(ms(8_000));
    let old = Vec::from_iter(world.others(&outsiders).into_iter().map(|it| (it, world.backup(it))));
    world.heal();
    world.run_for(ms(2_000));
    world.record_token(GATEWAY, 0, true);
    assert!(is_acknowledged_within(&mut world, 900));
    stop_all(&mut world);
    old.into_iter().for_each(|(node, disk)| world.restore(node, disk));
    world.let_diverge(GroupId::Directory);
    world.send_operator_away();
    cut_power_and_start_all_but(&mut world, &outsiders);
    assert_waits_for_its_operator(&mut world, GroupId::Directory);
}
