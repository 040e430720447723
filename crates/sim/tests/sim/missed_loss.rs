//! The directory's machines are cut off with one other node, and the rest go on with a new directory.
//!
//! A world has one directory, so each side is a world of its own. They are the same until they part.

use std::collections::BTreeMap;

use hopwire_controller::{Answer, Request};
use hopwire_model::{ControllerId, HistoryId, NodeId};
use hopwire_sim::world::{Cut, Death, Notice, World};

use crate::stage::*;

/// A replica of the first controller.
const STRAY: NodeId = NodeId(5);

struct Sides {
    old: World,
    new: World,
    cells: [String; 3],
    /// How many of each message have been carried over or dropped.
    carried: BTreeMap<(NodeId, NodeId, Vec<u8>), usize>,
}

impl Sides {
    fn new() -> Self {
        let [(mut old, cells), (mut new, _)] = [(); 2].map(|()| {
            let mut world = stage();
            let cells = open_cells(&mut world);
            world.allow_lies();
            (world, cells)
        });
        let [a, b, c] = NodeId::DIRECTORY;
        let held = Cut { until: old.now() + FOR_GOOD, holds_messages: true };
        let rest = old.others(&[a, b, c, STRAY]);
        old.cut(&[STRAY], &rest, held);
        rest.iter().for_each(|&node| old.crash(node, Death::PowerCut, FOR_GOOD));
        new.cut(&rest, &[STRAY], held);
        for node in [a, b, c, STRAY] {
            new.crash(node, Death::PowerCut, FOR_GOOD);
        }
        for node in NodeId::DIRECTORY {
            new.accept_loss(node);
            new.start_now(node);
        }
        let mut sides = Self { old, new, cells, carried: BTreeMap::new() };
        sides.run(15_000, &[]);
        sides
    }

    /// Meanwhile the stray node and those controllers hear each other.
    fn run(&mut self, milliseconds: u64, reached: &[u16]) -> Vec<Notice> {
        let is_reached = |node: NodeId| node.controller().is_some_and(|it| reached.contains(&it.0));
        let step = if reached.is_empty() { milliseconds } else { 20 };
        let mut notices = Vec::new();
        for _ in 0..milliseconds / step {
            self.new.run_for(ms(step));
            notices.extend(self.old.run_for(self.new.now() - self.old.now()));
            let sent = self.old.in_flight().filter(|(from, ..)| *from == STRAY);
            let mut held = BTreeMap::new();
            for (from, to, bytes) in sent.chain(self.new.in_flight().filter(|it| it.1 == STRAY)) {
                *held.entry((from, to, bytes.to_vec())).or_default() += 1;
            }
            for (message, count) in held {
                let (from, to, bytes) = message.clone();
                let is_news = self.carried.insert(message, count).is_none_or(|it| it < count);
                if is_news && to == STRAY && is_reached(from) {
                    self.old.forge(from, to, &bytes);
                } else if is_news && from == STRAY && is_reached(to) {
                    self.new.forge(from, to, &bytes);
                }
            }
        }
        notices
    }

    fn commit(&mut self, controller: usize) -> HistoryId {
        settled(self.new.ask(GATEWAY, append(&[&self.cells[controller]], "after")))
    }

    /// Whether a read at that node of the old side misses a commit that was acknowledged before it.
    fn reads_stale(&mut self, at: NodeId, controller: usize, reached: &[u16]) -> bool {
        let commit = self.commit(controller);
        self.run(20, reached);
        let ticket = self.old.request(at, get(&self.cells[controller])).unwrap();
        let answer = self.run(6_000, reached).into_iter().find_map(|notice| match notice {
            Notice::Answered(answered, answer) if answered == ticket => Some(answer),
            _ => None,
        });
        matches!(answer.expect("no answer"), Answer::Found { at, .. } if at < commit)
    }

    /// Nothing is written on the new side until the stray node has its controller's log.
    fn healed() -> Self {
        let mut sides = Self::new();
        assert_eq!(STRAY.controller(), Some(ControllerId(0)));
        sides.run(4_000, &[0, 1, 2]);
        sides
    }
}

#[test]
fn a_node_that_has_missed_a_loss_learns_of_it_from_an_idle_controller_and_is_not_ready() {
    assert!(!Sides::healed().old.status(STRAY).unwrap().ready);
}

#[test]
fn it_then_dates_nothing_by_the_old_directory() {
    let mut sides = Sides::healed();
    let answer = sides.old.ask(STRAY, Request::Now { timeout: ms(1_000) });
    assert!(matches!(answer, Answer::Failed(_)), "{answer:?}");
    assert!(!Sides::healed().reads_stale(STRAY, 1, &[0, 1, 2]));
}

#[test]
fn nor_does_it_serve_one_that_an_old_directory_machine_has_dated() {
    assert!(!Sides::healed().reads_stale(NodeId::DIRECTORY[2], 0, &[0, 1, 2]));
}

#[test]
fn nor_does_it_go_on_with_one_that_it_had_dated_before() {
    let mut sides = Sides::new();
    let commit = sides.commit(1);
    sides.run(20, &[]);
    sides.old.request(STRAY, get(&sides.cells[1])).unwrap();
    let mut notices = sides.run(2_500, &[0]);
    notices.extend(sides.run(3_000, &[0, 1]));
    let [Notice::Answered(_, answer)] = &notices[..] else { panic!("{notices:?}") };
    assert!(!matches!(answer, Answer::Found { at, .. } if *at < commit), "{answer:?}");
}

/// See `journal/bug-node-stays-with-the-old-directory.md`.
#[test]
#[should_panic(expected = "a stale read")]
fn a_node_that_has_missed_a_loss_reads_nothing_stale_before_it_has_its_controllers_log() {
    let mut sides = Sides::new();
    sides.run(2_000, &[1]);
    assert!(!sides.reads_stale(STRAY, 1, &[1]), "a stale read");
}
