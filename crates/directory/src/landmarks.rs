//! What a replica of the directory has heard of how far the controllers' replicas have come.
//!
//! Only what is in the log outlasts a restart, and so can show that a disk is old. But a witness can
//! tell the time for seconds without its log. So it dates no request while what it has heard is
//! overdue there, and work never runs far ahead of what the directory would remember.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_consensus::Landmark;
use hopwire_model::{Moment, NodeId};

const LOG_EVERY: Duration = Duration::from_millis(250);
/// The leader may not have heard the same, so by then a follower passes it on.
const FORWARD_AFTER: Duration = Duration::from_millis(500);
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

pub(crate) type ByNode = BTreeMap<NodeId, Landmark>;

#[derive(Debug, Default)]
pub(crate) struct Heard {
    /// The highest that each replica has reported to this process.
    highest: ByNode,
    /// What was not logged at some moment, until all of it is. Only then is the next such moment
    /// noted, so a log that is always slow lets work through in spells.
    awaited: Option<(Moment, Vec<(NodeId, Landmark)>)>,
    log_at: Moment,
}

impl Heard {
    pub fn note(&mut self, node: NodeId, landmark: Landmark) {
        let known = self.highest.entry(node).or_default();
        *known = landmark.max(*known);
    }

    pub fn of(&self, node: NodeId) -> Option<&Landmark> {
        self.highest.get(&node)
    }

    /// Returns what is to be proposed now, if anything.
    pub fn advance(
        &mut self,
        logged: &ByNode,
        is_leading: bool,
        now: Moment,
    ) -> Option<Vec<(NodeId, Landmark)>> {
        let is_news = |(node, heard): &(NodeId, Landmark)| Some(heard) > logged.get(node);
        let news = || {
            let all = self.highest.iter().map(|(node, heard)| (*node, *heard));
            Some(Vec::from_iter(all.filter(is_news))).filter(|news| !news.is_empty())
        };
        if self.awaited.as_ref().is_none_or(|(_, awaited)| !awaited.iter().any(is_news)) {
            self.awaited = news().map(|news| (now, news));
        }
        if now < self.log_at || !(is_leading || self.has_waited(FORWARD_AFTER, now)) {
            return None;
        }
        let news = news()?;
        self.log_at = now + LOG_EVERY;
        Some(news)
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        self.has_waited(OVERDUE_AFTER, now)
    }

    fn has_waited(&self, span: Duration, now: Moment) -> bool {
        self.awaited.as_ref().is_some_and(|(since, _)| now.since(*since) >= span)
    }
}
