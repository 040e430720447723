//! Programs at a steady rate on a calm cluster, to see what contention costs them.
//!
//! Requests arrive at random, whatever became of earlier ones, and none is sent again. A turn
//! costs next to nothing, so this shows the limits of the protocol and not those of a processor.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use hopwire_check::{Exchange, Reply};
use rand::Rng;

use super::{Simulation, hand_to};
use crate::plan::Plan;

/// What became of each program's requests, by its place in the plan. `None` is the probe.
#[derive(Debug, Default)]
pub struct Throughput(pub BTreeMap<Option<usize>, Figures>);

#[derive(Debug, Default)]
pub struct Figures {
    pub sent: usize,
    pub refused: usize,
    pub contended: usize,
    /// Of each that committed or was refused, from the shortest.
    pub waits: Vec<Duration>,
}

/// Sends the plan's programs, and judges the run as [`simulate`](super::simulate) does.
///
/// # Panics
/// If the cluster breaks a promise or an invariant.
pub fn simulate_at_rate(plan: Plan, per_second: f64, span: Duration) -> Throughput {
    let mut simulation = Simulation::new(plan);
    simulation.clients.become_patient();
    simulation.found();
    simulation.arrivals.clear();
    simulation.await_answers(0);

    let Simulation { world, clients, random, .. } = &mut simulation;
    let (first, end) = (clients.record().exchanges.len(), world.now() + span);
    let mut programs = Vec::new();
    while world.now() < end {
        programs.push(clients.workload.queue_request());
        clients.call(world);
        let gap = -(1.0 - random.random::<f64>()).ln() / per_second;
        let next = world.now() + Duration::from_secs_f64(gap);
        while let Some(notice) = world.run_until(next) {
            hand_to(clients, notice, world);
        }
    }
    simulation.await_answers(0);

    let mut throughput = Throughput::default();
    let exchanges = &simulation.clients.record().exchanges[first..];
    for (program, exchange) in programs.into_iter().zip(exchanges) {
        throughput.0.entry(program).or_default().count(exchange);
    }
    throughput.0.values_mut().for_each(|figures| figures.waits.sort_unstable());
    simulation.heal();
    simulation.judge();
    throughput
}

impl Figures {
    fn count(&mut self, exchange: &Exchange) {
        self.sent += 1;
        let Reply::Http { status, body } = &exchange.reply else { return };
        self.refused += usize::from(*status == 422);
        self.contended += usize::from(body["code"] == "contended");
        if matches!(status, 200 | 422) {
            self.waits.push(Duration::from_micros(exchange.completed_us - exchange.invoked_us));
        }
    }

    pub fn settled(&self) -> usize {
        self.waits.len()
    }

    /// The time within which this share of all that were sent had settled, if so many did.
    pub fn settled_within(&self, share: f64) -> Option<Duration> {
        self.waits.get(((self.sent as f64 * share).ceil() as usize).checked_sub(1)?).copied()
    }
}

impl fmt::Display for Throughput {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "program     sent  settled  refused  contended      p50      p99")?;
        for (program, figures @ Figures { sent, refused, contended, .. }) in &self.0 {
            let name = program.map_or("probe".to_owned(), |place| place.to_string());
            let [p50, p99] = [0.5, 0.99].map(|share| {
                figures.settled_within(share).map_or("-".to_owned(), |wait| format!("{wait:.0?}"))
            });
            let settled = figures.settled();
            writeln!(
                f,
                "{name:7} {sent:8} {settled:8} {refused:8} {contended:10} {p50:>8} {p99:>8}"
            )?;
        }
        Ok(())
    }
}
