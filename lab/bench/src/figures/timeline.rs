//! A run second by second, to see what a fault did and to whom.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Waits;
use crate::drive::{Nodes, Run};
use crate::job::Transaction;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// When the measured window began.
    pub start_unix_ms: u64,
    pub(super) seconds: Vec<Second>,
    /// The times into the window at which attempts were in doubt, in order, if anybody looked.
    pub(super) doubt_ms: Option<Vec<u64>>,
}

/// Waits are of the requests scheduled in this second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Second {
    /// Answers that came in this second.
    pub settled: u64,
    pub all: Waits,
    pub hot: Waits,
    /// A request needs the node that it is sent to, and those that lead its controllers when the
    /// run ends.
    pub by_node: BTreeMap<String, Waits>,
}

impl Timeline {
    pub fn of(
        run: &Run<impl Transaction>,
        nodes: &Nodes,
        window: &Range<Duration>,
        start_unix_ms: u64,
    ) -> Self {
        let map = nodes.map();
        let mut seconds = vec![Second::default(); (window.end - window.start).as_secs() as usize];
        let mut by_node = vec![vec![Waits::default(); map.nodes.len()]; seconds.len()];
        let place =
            |at: Duration| window.contains(&at).then(|| (at - window.start).as_secs() as usize);
        for (_, record) in run.records() {
            let scheduled = Duration::from_millis(record.scheduled_ms.into());
            let wait = record.settled_after();
            if let Some(answered) = wait.and_then(|wait| place(scheduled + wait)) {
                seconds[answered].settled += 1;
            }
            let Some(place) = place(scheduled) else { continue };
            let second = &mut seconds[place];
            second.all.record(wait);
            if record.trade.is_hot() {
                second.hot.record(wait);
            }
            let controllers = record.trade.controllers(&run.population).into_iter();
            let leaders = controllers.map(|it| map.controllers[usize::from(it)].leader);
            for node in BTreeSet::from_iter(leaders.chain([record.gateway])) {
                by_node[place][usize::from(node)].record(wait);
            }
        }
        for (second, waits) in seconds.iter_mut().zip(by_node) {
            second.by_node = map.nodes.iter().map(|node| node.name.clone()).zip(waits).collect();
        }
        Self { start_unix_ms, seconds, doubt_ms: None }
    }

    #[must_use]
    pub fn with_doubt(self, sightings: Option<Vec<Duration>>) -> Self {
        let doubt_ms = sightings.map(|sightings| {
            Vec::from_iter(BTreeSet::from_iter(sightings.iter().map(|at| at.as_millis() as u64)))
        });
        Self { doubt_ms, ..self }
    }

    /// Adds another generator's part of the same window.
    pub fn add(&mut self, other: &Self) {
        self.doubt_ms = self.doubt_ms.take().or_else(|| other.doubt_ms.clone());
        for (mine, theirs) in self.seconds.iter_mut().zip(&other.seconds) {
            mine.settled += theirs.settled;
            mine.all.add(&theirs.all);
            mine.hot.add(&theirs.hot);
            for (node, waits) in &theirs.by_node {
                mine.by_node.entry(node.clone()).or_default().add(waits);
            }
        }
    }

    /// One JSON object a line, a line a second.
    pub fn write(&self, mut out: impl Write) -> io::Result<()> {
        for (number, Second { settled, all, hot, by_node }) in (0..).zip(&self.seconds) {
            let nodes = by_node.iter().map(|(node, needing)| {
                let rest = all.without(needing);
                (node, json!({"needing": row(needing), "rest": row(&rest)}))
            });
            let mut line = json!({
                "second": number,
                "unix_ms": self.start_unix_ms + number * 1_000,
                "settled": settled,
            });
            let parts = json!({
                "cold": row(&all.without(hot)),
                "hot": row(hot),
                "nodes": Value::from_iter(nodes),
            });
            for (name, value) in [row(all), parts].iter().filter_map(Value::as_object).flatten() {
                line[name] = value.clone();
            }
            writeln!(out, "{line}")?;
        }
        out.flush()
    }
}

fn row(waits: &Waits) -> Value {
    json!({
        "offered": waits.count,
        "p50_ms": waits.quantile_ms(0.5),
        "p99_ms": waits.quantile_ms(0.99),
        "within_2s": waits.share_within_deadline(),
    })
}
