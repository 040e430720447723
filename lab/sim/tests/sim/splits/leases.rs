//! A leased object goes to the child.

use hopwire_sim::world::Sign;

use super::*;
use crate::lease_rules::{REWRITE, await_lease, id_of, sharp, with_deaf_writer};
use crate::leases::{Play, eager, usual};

fn split_while_reading(play: &mut Play, at: Key) {
    let step = play.world.placement().split_step(PARENT, Some(at));
    play.world.request(OTHER_GATEWAY, place(step));
    play.read_until(|play| is_confirmed(&play.world));
}

#[test]
fn the_child_lets_no_write_commit_inside_a_lease_that_the_parent_gave() {
    let (mut play, writer) = with_deaf_writer(sharp(usual(), 3_000));
    await_lease(&mut play);
    play.deafen(near(&play.world, 1));
    let step = play.world.placement().split_step(PARENT, Some(key(&play.cells[0])));
    take_step(&mut play.world, step);
    run_until(&mut play.world, is_confirmed);
    // Nobody reads meanwhile, or the child would grant a lease of its own.
    let write = play.begin(writer, 2, REWRITE);
    play.wait(ms(500));
    play.read_until(|play| play.is_answered(write));
    play.read_for(ms(1_000));
    assert!(play.times(Counter::AppendMetLease) > 0);
    play.end();
}

/// The parent goes on renewing another object, and a node hears of that and of nothing else.
#[test]
fn the_parents_renewals_do_not_extend_a_lease_that_has_gone_to_the_child() {
    let mut play = Play::new(sharp(usual(), 500));
    let at = key(&play.cells[0]);
    let stays = cells(&play.world, 0).find(|cell| key(cell) < at).unwrap();
    open(&mut play.world, &stays);
    play.stream(&["read $0", &format!("read {stays}")], ms(1_000));
    play.world.network.deaf_to.push((near(&play.world, 1), Sign::LeaseTable));
    split_while_reading(&mut play, at);
    id_of(&mut play, OTHER_GATEWAY, 0, REWRITE);
    play.read_for(ms(1_500));
    play.end();
}

#[test]
fn readers_go_on_under_the_childs_lease() {
    let mut play = Play::leased(eager(usual()));
    let (at, granted) = (key(&play.cells[0]), play.times(Counter::LeaseGranted));
    split_while_reading(&mut play, at);
    let readers = play.read_for(ms(3_000));
    assert!(play.share_leased(&readers) > 0.8);
    assert_eq!(play.times(Counter::LeaseGranted), granted);
    play.end();
}
