//! How long other nodes are set to keep receipts, as each last said.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Moment, NodeId};
use parking_lot::Mutex;

/// A node may have been restarted with another setting since an older answer.
const FRESH_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct HeardRetentions(Mutex<BTreeMap<NodeId, (Duration, Moment)>>);

impl HeardRetentions {
    pub fn note(&self, node: NodeId, retention: Duration, now: Moment) {
        self.0.lock().insert(node, (retention, now));
    }

    /// `None` unless one of them has just answered. The last word of a silent one still counts.
    pub fn longest_of(&self, nodes: impl Iterator<Item = NodeId>, now: Moment) -> Option<Duration> {
        let heard = self.0.lock();
        let answers = Vec::from_iter(nodes.filter_map(|node| heard.get(&node)));
        let is_fresh = answers.iter().any(|&&(_, at)| now.since(at) <= FRESH_FOR);
        answers.iter().map(|&&(retention, _)| retention).max().filter(|_| is_fresh)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_answers_alone_give_no_retention_but_can_lengthen_a_new_one() {
        let (heard, later) = (HeardRetentions::default(), Moment(0) + 2 * FRESH_FOR);
        let [short, long] = [60, 600].map(Duration::from_secs);
        let longest = |now| heard.longest_of([NodeId(1), NodeId(2)].into_iter(), now);
        heard.note(NodeId(1), long, Moment(0));
        assert_eq!([longest(Moment(0)), longest(later)], [Some(long), None]);
        heard.note(NodeId(2), short, later);
        assert_eq!(longest(later), Some(long));
    }
}
