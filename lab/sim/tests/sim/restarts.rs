//! What clients notice when nodes restart, one after another or all at once.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Layout, NodeId};
use hopwire_protocol::Ticket;
use hopwire_sim::world::{Death, Notice, World};
use hopwire_sim::{Cluster, Plan};

use crate::stage::*;

const SEND_EVERY: Duration = Duration::from_millis(50);

/// Sends that do not wait for each other, each to fresh cells of all three controllers.
struct Load {
    world: World,
    sent: usize,
    waiting: BTreeMap<Ticket, Duration>,
    /// When each was sent, and how long it took to commit.
    waits: Vec<(Duration, Duration)>,
    cells: [Box<dyn Iterator<Item = String>>; 3],
}

impl Load {
    fn on(nodes: u16, seed: u64) -> Self {
        let cluster = Cluster { nodes, ..Cluster::packed(3, Layout::Spread) };
        let plan = Plan { cluster, has_small_directory: false, ..Plan::ordinary(seed, 3) };
        let world = stage_planned(plan);
        let cells = [0, 1, 2].map(|controller| Box::new(cells(&world, controller)) as _);
        Self { world, sent: 0, waiting: BTreeMap::new(), waits: Vec::new(), cells }
    }

    fn run_for(&mut self, span: Duration, gateways: &[NodeId]) {
        for _ in 0..span.as_millis() / SEND_EVERY.as_millis() {
            self.sent += 1;
            if let Some(&gateway) = gateways.get(self.sent % gateways.len().max(1)) {
                let [first, rest @ ..] = self.cells.each_mut().map(|it| it.next().unwrap());
                let steps = rest.map(|cell| format!("exists {cell}"));
                let request = send(&first, hopwire_check::probe::OPEN, &steps, "open");
                self.waiting
                    .extend(self.world.request(gateway, request).zip(Some(self.world.now())));
            }
            let next = self.world.now() + SEND_EVERY;
            while let Some(notice) = self.world.run_until(next) {
                let (Notice::Answered(ticket, _) | Notice::Unanswered(ticket)) = notice else {
                    continue;
                };
                let sent_at = self.waiting.remove(&ticket).unwrap();
                let has_committed = matches!(&notice, Notice::Answered(_, it) if is_committed(it));
                let wait = if has_committed { self.world.now() - sent_at } else { Duration::MAX };
                self.waits.push((sent_at, wait));
            }
        }
    }

    /// Of those that were sent from `start` on.
    fn longest_wait(mut self, start: Duration) -> Duration {
        self.run_for(ms(6_000), &[]);
        assert!(self.waiting.is_empty());
        self.waits.iter().filter(|(sent_at, _)| *sent_at >= start).map(|it| it.1).max().unwrap()
    }
}

#[test]
fn restarting_each_node_as_soon_as_the_last_is_ready_makes_no_send_take_a_second() {
    for (seed, nodes) in (0..6).zip([3, 6].into_iter().cycle()) {
        let mut load = Load::on(nodes, seed);
        for node in (0..nodes).map(NodeId) {
            let others = load.world.others(&[node]);
            // Its clients leave it first.
            load.run_for(ms(300), &others);
            load.world.crash(node, Death::Killed, ms(500));
            while !load.world.status(node).is_some_and(|status| status.ready) {
                assert!(load.world.now() < ms(200_000), "{node:?} never becomes ready");
                load.run_for(SEND_EVERY, &others);
            }
        }
        load.run_for(ms(8_000), &load.world.others(&[]));
        let wait = load.longest_wait(Duration::ZERO);
        println!("seed {seed}, {nodes} nodes: {wait:?}");
        assert!(wait < ms(1_000), "seed {seed}: one took {wait:?}");
    }
}

#[test]
fn nothing_that_is_sent_eight_seconds_after_everything_starts_again_is_late() {
    for (seed, nodes) in (0..12).zip([3, 6, 9].into_iter().cycle()) {
        let mut load = Load::on(nodes, seed);
        let everyone = load.world.others(&[]);
        load.run_for(ms(2_000), &everyone);
        let outage = ms([100, 3_000][seed as usize % 2]);
        everyone.iter().for_each(|&node| load.world.crash(node, Death::PowerCut, outage));
        let start = load.world.now() + outage;
        load.run_for(outage + ms(14_000), &everyone);
        let failed = load.waits.iter().filter(|(_, wait)| *wait > ms(2_000)).map(|it| it.0);
        println!(
            "seed {seed}, {nodes} nodes: the last late one left after {:?}",
            failed.max().unwrap() - start
        );
        let wait = load.longest_wait(start + ms(8_000));
        assert!(wait < ms(1_000), "seed {seed}: one took {wait:?}");
    }
}
