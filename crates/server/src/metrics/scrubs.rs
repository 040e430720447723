//! Counts the scrubs of a whole disk, from those of its parts.
//!
//! The least of the parts' counts would fall whenever a replica arrives or restarts, and Prometheus
//! takes a counter that falls for a restart of the node.

use std::collections::BTreeMap;

use hopwire_model::GroupId;
use hopwire_protocol::Status;

/// A replica, or else the log.
type Part = Option<GroupId>;

#[derive(Default)]
pub struct Scrubs {
    total: u64,
    /// Each part's count when the total last rose.
    counted: BTreeMap<Part, u64>,
}

impl Scrubs {
    pub fn count(&mut self, status: &Status) -> u64 {
        let replicas = status.replicas.iter().map(|it| (Some(it.group), it.disk.scrubs));
        self.advance(replicas.chain([(None, status.log.scrubs)]).collect())
    }

    fn advance(&mut self, parts: BTreeMap<Part, u64>) -> u64 {
        // A part whose count has fallen has begun again from zero.
        self.counted.retain(|part, counted| parts.get(part).is_some_and(|now| *now >= *counted));
        let since = parts.iter().map(|(part, now)| now - self.counted.get(part).unwrap_or(&0));
        if let Some(passes @ 1..) = since.min() {
            self.total += passes;
            self.counted = parts;
        }
        self.total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_total_rises_once_every_part_has_been_read_again_and_never_falls() {
        let mut scrubs = Scrubs::default();
        let mut total = |log, replica: Option<u64>| {
            let replica = replica.map(|count| (Some(GroupId::Directory), count));
            scrubs.advance(replica.into_iter().chain([(None, log)]).collect())
        };
        assert_eq!(total(5, None), 5);
        assert_eq!(total(9, Some(0)), 5, "a replica arrives");
        assert_eq!(total(9, Some(3)), 8);
        assert_eq!(total(10, Some(3)), 8);
        assert_eq!(total(10, Some(1)), 9, "it restarts, and is read once");
        assert_eq!(total(10, None), 9, "it leaves");
    }
}
