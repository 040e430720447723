//! What a replica of the directory has heard of how far the controllers' replicas have come.
//!
//! Only what is in the log outlasts a restart, and so can show that a disk is old. But a witness can
//! tell the time for seconds without its log. So it dates no request while what it has heard is
//! overdue there, and work never runs far ahead of what the directory would remember.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_consensus::Landmark;
use hopwire_model::{Moment, NodeId, REPLICAS};

const LOG_EVERY: Duration = Duration::from_millis(250);
/// The leader may not have heard the same, so by then a follower passes it on.
const FORWARD_AFTER: Duration = Duration::from_millis(500);
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

pub(crate) type ByNode = BTreeMap<NodeId, Landmark>;

pub(crate) fn of_controller(known: &ByNode, node: NodeId) -> Landmark {
    let seats = (0..REPLICAS).filter_map(|seat| known.get(&node.sibling(seat)));
    seats.max().copied().unwrap_or_default()
}

#[derive(Debug, Default)]
pub(crate) struct Heard {
    /// The highest that each replica has reported to this process.
    highest: ByNode,
    /// What was not logged at some moment, until all of it is. Only then is the next such moment
    /// noted, so a log that is always slow lets work through in spells.
    awaited: Option<(Moment, Vec<(NodeId, Landmark)>)>,
    log_at: Moment,
    /// The replicas that apply nothing more until they hear that this is logged.
    wanted: ByNode,
    /// Whether one has asked since the last proposal, and whether it had asked for the same before.
    is_pressed: bool,
    is_pressed_again: bool,
}

impl Heard {
    pub fn note(&mut self, node: NodeId, landmark: Landmark) {
        let known = self.highest.entry(node).or_default();
        *known = landmark.max(*known);
    }

    pub fn want(&mut self, node: NodeId, landmark: Landmark) {
        self.note(node, landmark);
        self.is_pressed = true;
        self.is_pressed_again |= self.wanted.get(&node) == Some(&landmark);
        self.wanted.insert(node, landmark);
    }

    /// Who is to be told of which landmark, now that more has been `logged`.
    pub fn answer(&mut self, logged: &ByNode, news: &[NodeId]) -> Vec<(NodeId, Landmark)> {
        let is_concerned =
            |node: &NodeId| news.iter().any(|it| it.controller() == node.controller());
        let concerned = self.wanted.keys().copied().filter(is_concerned);
        let answers = Vec::from_iter(concerned.map(|node| (node, of_controller(logged, node))));
        self.wanted.retain(|node, wanted| *wanted > of_controller(logged, *node));
        answers
    }

    pub fn of(&self, node: NodeId) -> Option<&Landmark> {
        self.highest.get(&node)
    }

    /// Returns what is to be proposed now, if anything.
    pub fn advance(
        &mut self,
        logged: &ByNode,
        is_leading: bool,
        is_congested: bool,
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
        // A later entry says all that this one would, and a queue of them would only grow.
        if is_congested {
            return None;
        }
        let is_due = now >= self.log_at && (is_leading || self.has_waited(FORWARD_AFTER, now));
        let is_pressed = (self.is_pressed && is_leading) || self.is_pressed_again;
        (self.is_pressed, self.is_pressed_again) = (false, false);
        if !is_due && !is_pressed {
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
