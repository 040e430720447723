//! A lane's batches follow each other into the vote, and none commits unless those ahead of it do.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_model::{AttemptId, HistoryId};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter, LeaderRequest, Ticket};
use hopwire_sim::await_drained;
use hopwire_sim::world::{Notice, Sign, World};

use crate::stage::*;

/// Two hundred sends a second, from every region.
struct Stream {
    world: World,
    cells: [String; 3],
    open: BTreeMap<Ticket, (String, Duration)>,
    /// Each send's identifier, its key, and how long it waited.
    settled: Vec<(HistoryId, String, Duration)>,
}

impl Stream {
    /// Its lane has several batches in the vote.
    fn begin() -> Self {
        let mut world = stage();
        let cells = open_cells(&mut world);
        let mut stream = Self { world, cells, open: BTreeMap::new(), settled: Vec::new() };
        stream.append(200);
        stream
    }

    fn append(&mut self, count: usize) {
        let cells = self.cells.clone();
        (0..count).for_each(|_| self.send(|key| append(&cells.each_ref(), key)));
    }

    fn send(&mut self, request: impl Fn(&str) -> Request) {
        let number = self.open.len() + self.settled.len();
        let ticket = self.world.request(DIRECTORY[number % 3], request(&number.to_string()));
        self.open.insert(ticket.unwrap(), (number.to_string(), self.world.now()));
        self.wait(ms(5));
    }

    fn wait(&mut self, span: Duration) {
        let end = self.world.now() + span;
        while let Some(notice) = self.world.run_until(end) {
            if let Notice::Answered(ticket, answer) = notice {
                let (key, sent) = self.open.remove(&ticket).unwrap();
                assert!(matches!(answer, Answer::Settled { .. }), "{key}: {answer:?}");
                self.settled.push((settled(answer), key, self.world.now() - sent));
            }
        }
    }

    /// A batch that is about to get its votes.
    fn next_batch(&mut self) -> AttemptId {
        self.append(4);
        prepare_in_flight(&self.world, Sign::Batch).1.attempt
    }

    fn falls(&self) -> u64 {
        self.world.coverage().times(Counter::BatchFell)
    }

    /// Every send has settled once, and each cell has them all in the order of their identifiers.
    fn finish(mut self) {
        self.wait(ms(3_000));
        assert_eq!(self.open.len(), 0);
        self.settled.sort();
        let keys = Vec::from_iter(self.settled.into_iter().map(|(_, key, _)| key));
        for cell in &self.cells {
            assert_eq!(history_up_to(1_000, &mut self.world, cell)[1..], keys);
        }
        await_drained(&mut self.world);
    }
}

/// That is a round trip for the grants, three for the vote and its seal, and half for the reply.
#[test]
fn a_rewrite_of_hot_cells_waits_neither_for_its_date_nor_for_the_batch_ahead() {
    let mut stream = Stream::begin();
    let falls = stream.falls();
    stream.append(400);
    let mut waits = Vec::from_iter(stream.settled[300..].iter().map(|(.., wait)| *wait));
    waits.sort();
    let (median, longest) = (waits[waits.len() / 2], waits[waits.len() - 1]);
    assert!(median < ms(280) && longest < ms(320), "{median:?} and {longest:?}");
    assert_eq!(stream.falls(), falls);
    stream.finish();
}

#[test]
fn batches_that_all_have_sealed_fall_with_the_one_ahead() {
    let mut stream = Stream::begin();
    let (doubted, falls) = (stream.next_batch(), stream.falls());
    stream.append(8);
    for controller in 0..3 {
        let inquiry = LeaderRequest::Inquire(doubted);
        forge_request(&mut stream.world, gateway_on(GATEWAY), controller, inquiry);
    }
    stream.append(60);
    stream.wait(ms(1_000));
    assert_eq!(stream.falls(), falls + 1);
    stream.finish();
}

/// The arbiter commits it, and those that were sealed behind it wait for that.
#[test]
fn a_batch_that_one_participant_doubts_holds_back_the_commits_behind_it() {
    for controller in 0..3 {
        let mut stream = Stream::begin();
        let inquiry = LeaderRequest::Inquire(stream.next_batch());
        stream.append(8);
        forge_request(&mut stream.world, gateway_on(GATEWAY), controller, inquiry);
        stream.append(100);
        assert!(stream.world.coverage().times(Counter::Doubted) > 0);
        stream.finish();
    }
}

/// Prepares, seals, outcomes and grants of many batches are all lost at once.
#[test]
fn a_chain_of_batches_survives_the_loss_of_all_that_is_in_flight() {
    for phase in 0..8 {
        let mut stream = Stream::begin();
        stream.append(phase);
        stream.world.drop_in_flight();
        stream.append(50);
        stream.finish();
    }
}

/// Were the write remembered for as long as the chain has appends, the adds would never leave the lane.
#[test]
fn a_cell_that_a_chain_has_rewritten_is_shared_again_while_the_chain_goes_on() {
    let mut stream = Stream::begin();
    let [hot, once_hot, other] = stream.cells.clone();
    let steps = [format!("append {hot}"), format!("force {other} {once_hot} 1")];
    (0..200).for_each(|_| stream.send(|key| send(&hot, probe::RUN, &steps, key)));
    stream.send(|key| send(&other, probe::RUN, &steps[1..], key));
    let key = (stream.open.len() + stream.settled.len() - 1).to_string();
    (0..100).for_each(|_| stream.send(|key| send(&hot, probe::RUN, &steps, key)));
    let (.., wait) = stream.settled.iter().find(|(_, it, _)| *it == key).unwrap();
    assert!(*wait < ms(200), "it went through the lane, in {wait:?}");
}
