//! How each message of each program has ended, in a bounded number of series.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hopwire_model::Verdict;
use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

const SERIES_MAX: usize = 1000;
/// Programs choose their codes, so there may be any number. This series counts those that have none.
const OTHERS: MessageLabels = MessageLabels { kind: "", message: "", code: "other" };

#[derive(Clone, Copy, Hash)]
pub struct MessageLabels<'a> {
    pub kind: &'a str,
    pub message: &'a str,
    pub code: &'a str,
}

type Spelled = [(&'static str, String); 3];

/// The library's family of counters needs owned labels for each count, and every send is counted.
#[derive(Default)]
pub struct Messages {
    /// By the hash of their labels.
    series: RwLock<HashMap<u64, (Spelled, Counter)>>,
    hasher: RandomState,
    others: Counter,
    /// It is there from the start, since Prometheus sees no increase in a series that has just appeared.
    crashes: Counter,
}

impl MessageLabels<'_> {
    /// In the place of a refusal's code.
    pub const COMMITTED: &'static str = "";

    pub fn is_crash(&self) -> bool {
        Verdict::CRASHES.contains(&self.code)
    }

    fn spelled(self) -> Spelled {
        [("kind", self.kind.into()), ("message", self.message.into()), ("code", self.code.into())]
    }
}

impl Messages {
    pub fn count(&self, labels: MessageLabels) {
        if labels.is_crash() {
            self.crashes.inc();
        }
        let hash = self.hasher.hash_one(labels);
        if let Some((_, count)) = self.series.read().get(&hash) {
            count.inc();
            return;
        }
        let mut series = self.series.write();
        match series.len() + 1 < SERIES_MAX || series.contains_key(&hash) {
            true => series.entry(hash).or_insert((labels.spelled(), Counter::default())).1.inc(),
            false => self.others.inc(),
        };
    }

    pub fn register(&self, registry: &mut Registry) {
        let family = Family::<Spelled, Counter>::default();
        let mut series = Vec::from_iter(self.series.read().values().cloned());
        series.push((OTHERS.spelled(), self.others.clone()));
        for (labels, count) in series {
            family.get_or_create(&labels).inc_by(count.get());
        }
        registry.register("messages", "Sends that settled, and letters that were refused", family);
        let help = "Transactions in which a program trapped, or ran out of fuel, memory or stack";
        registry.register("traps", help, self.crashes.clone());
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::encoding::text;

    use super::*;

    #[test]
    fn codes_beyond_the_limit_are_counted_together_and_a_trap_still_shows() {
        let messages = Messages::default();
        let count = |code: &str| messages.count(MessageLabels { kind: "k", message: "m", code });
        (0..1500).for_each(|number| count(&format!("c{number}")));
        ["c0", "trapped"].into_iter().for_each(count);
        let (mut registry, mut served) = (Registry::default(), String::new());
        messages.register(&mut registry);
        text::encode(&mut served, &registry).unwrap();
        assert_eq!(
            served.lines().filter(|it| it.starts_with("messages_total")).count(),
            SERIES_MAX
        );
        for line in ["code=\"c0\"} 2\n", "code=\"other\"} 502\n", "traps_total 1\n"] {
            assert!(served.contains(line), "{line}");
        }
    }
}
