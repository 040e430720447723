//! The bars that a node knows of, and whom it has told its own.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{ControllerId, Moment, NodeId};

use super::Rank;

const TELL_EVERY: Duration = Duration::from_millis(100);
/// Nobody is told that a bar has gone. By then it was too high to matter.
const BELIEVED_FOR: Duration = Duration::from_millis(500);

/// By controller, with `None` for the directory: each bar, and until when it is believed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bars(BTreeMap<Option<ControllerId>, (Rank, Moment)>);

/// When each gateway was last told this node's bar.
#[derive(Default)]
pub struct Notices(HashMap<NodeId, Moment>);

impl Bars {
    pub fn of(&self, controller: Option<ControllerId>) -> Option<Rank> {
        self.0.get(&controller).map(|&(bar, _)| bar)
    }

    pub fn set(&mut self, controller: Option<ControllerId>, bar: Option<Rank>, now: Moment) {
        match bar {
            Some(bar) => self.0.insert(controller, (bar, now + BELIEVED_FOR)),
            None => self.0.remove(&controller),
        };
    }

    pub(crate) fn forget_stale(&mut self, now: Moment) {
        self.0.retain(|_, (_, until)| now < *until);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Notices {
    /// Whether to tell `gateway` now.
    pub fn is_due(&mut self, gateway: NodeId, now: Moment) -> bool {
        let is_due = self.0.get(&gateway).is_none_or(|&told| now >= told + TELL_EVERY);
        if is_due {
            self.0.insert(gateway, now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bar_is_believed_of_its_own_controller_and_not_for_ever() {
        let (mut bars, busy, now) = (Bars::default(), Some(ControllerId(3)), Moment(0));
        bars.set(busy, Some(Rank(50)), now);
        bars.forget_stale(now + TELL_EVERY);
        assert_eq!((bars.of(busy), bars.of(Some(ControllerId(4)))), (Some(Rank(50)), None));
        bars.forget_stale(now + BELIEVED_FOR);
        assert!(bars.is_empty());
    }
}
