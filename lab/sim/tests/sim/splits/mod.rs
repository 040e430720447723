//! A controller splits. Most of these scenarios pin one rule of `controller/src/split`.

mod births;
mod leases;
pub mod reads;
mod service;
mod votes;

use std::sync::Arc;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_directory::Command;
use hopwire_model::{ControllerId, Key, NodeId, ObjectId, Placement, Step};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::await_drained;
use hopwire_sim::world::{Cut, FOUNDER, Notice, World};

use crate::stage::*;

const PARENT: ControllerId = ControllerId(0);
/// Of the first order.
const CHILD: ControllerId = ControllerId(3);
const MIDDLE: Key = Key(u64::MAX / 6);

/// Cells that stay with the parent, that go to the child, and that are on controller 1.
struct Cells {
    lower: String,
    upper: String,
    other: String,
}

fn key(id: &str) -> Key {
    id.parse::<ObjectId>().unwrap().key()
}

/// For a parent that has not split yet.
fn upper_cells(world: &World) -> impl Iterator<Item = String> + use<> {
    cells(world, PARENT.0).filter(|cell| key(cell) >= MIDDLE)
}

fn open(world: &mut World, cell: &str) {
    settled(world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
}

fn open_halves(world: &mut World) -> Cells {
    let lower = cells(world, PARENT.0).find(|cell| key(cell) < MIDDLE).unwrap();
    let (upper, other) = (upper_cells(world).next().unwrap(), cells(world, 1).next().unwrap());
    [&lower, &upper, &other].into_iter().for_each(|cell| open(world, cell));
    await_drained(world);
    Cells { lower, upper, other }
}

fn stage_with_halves() -> (World, Cells) {
    let mut world = stage();
    let cells = open_halves(&mut world);
    (world, cells)
}

pub fn place(step: Step) -> Request {
    Request::Command(Command::Place(step), FOUNDER)
}

/// It does not wait for the directory.
fn order_split(world: &mut World) {
    world.request(OTHER_GATEWAY, place(world.placement().split_step(PARENT, Some(MIDDLE))));
}

fn take_step(world: &mut World, step: Step) {
    let answer = world.ask(OTHER_GATEWAY, place(step));
    assert!(matches!(answer, Answer::Directory(Ok(()))), "{answer:?}");
}

#[track_caller]
fn run_until(world: &mut World, is_done: impl Fn(&World) -> bool) -> Vec<Notice> {
    let (deadline, mut notices) = (world.now() + ms(30_000), Vec::new());
    while !is_done(world) {
        assert!(world.now() < deadline, "it never happened");
        notices.extend(world.run_for(ms(2)));
    }
    notices
}

fn leader_first(world: &World, controller: u16) -> [NodeId; 3] {
    let mut nodes = world.replicas(ControllerId(controller));
    nodes.sort_by_key(|&node| node != leader(world, controller));
    nodes
}

fn map_of(world: &World, node: NodeId) -> Arc<Placement> {
    world.catalog(node).expect("it runs").placement().clone()
}

fn has_split(world: &World) -> bool {
    world.coverage().times(Counter::SplitApplied) > 0
}

fn is_confirmed(world: &World) -> bool {
    world.placement().has_keys(CHILD) && !world.placement().is_being_born(CHILD)
}

fn split(world: &mut World) {
    order_split(world);
    run_until(world, is_confirmed);
}

fn losing_for(world: &World, span: Duration) -> Cut {
    Cut { until: world.now() + span, holds_messages: false }
}

/// The directory's orders and every word of the split pass `node` by, for `span`.
fn keep_in_the_dark(world: &mut World, node: NodeId, span: Duration) {
    world.sever(&DIRECTORY, &[node], losing_for(world, span));
}

/// The outcomes of transactions, and not the directory's answers.
fn sends(notices: Vec<Notice>) -> Vec<Answer> {
    let answer = |notice| match notice {
        Notice::Answered(_, Answer::Directory(_)) => None,
        Notice::Answered(_, answer) => Some(answer),
        other => panic!("{other:?}"),
    };
    notices.into_iter().filter_map(answer).collect()
}
