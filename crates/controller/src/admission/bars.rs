//! The bars that a node knows of, and whom it has told its own.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{ControllerId, Moment, NodeId};

use super::Rank;

const TELL_EVERY: Duration = Duration::from_millis(100);
/// Nobody is told that a bar has gone. By then it was too high to matter.
const BELIEVED_FOR: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bars {
    /// By controller, with `None` for the directory: each bar, and until when it is believed.
    each: BTreeMap<Option<ControllerId>, (Rank, Moment)>,
    common: Option<(Rank, Option<ControllerId>)>,
}

/// When each gateway was last told this node's bar.
#[derive(Default)]
pub struct Notices(HashMap<NodeId, Moment>);

impl Bars {
    pub fn of(&self, controller: Option<ControllerId>) -> Option<Rank> {
        self.each.get(&controller).map(|&(bar, _)| bar)
    }

    pub fn set(&mut self, controller: Option<ControllerId>, bar: Option<Rank>, now: Moment) {
        match bar {
            Some(bar) => self.each.insert(controller, (bar, now + BELIEVED_FOR)),
            None => self.each.remove(&controller),
        };
    }

    /// A bar that over a fifth of the controllers, and at least two, are at or below, with one of
    /// them. Most programs that do not pass it would be turned back somewhere on their way.
    pub fn common(&self) -> Option<(Rank, Option<ControllerId>)> {
        self.common
    }

    pub(crate) fn tick(&mut self, controllers: u16, now: Moment) {
        self.each.retain(|_, (_, until)| now < *until);
        let mut bars: Vec<_> = self.each.iter().map(|(&of, &(bar, _))| (bar, of)).collect();
        bars.sort_unstable();
        self.common = bars.get(usize::from(controllers / 5).max(1)).copied();
    }

    pub fn is_empty(&self) -> bool {
        self.each.is_empty()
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
        bars.tick(6, now + TELL_EVERY);
        assert_eq!((bars.of(busy), bars.of(Some(ControllerId(4)))), (Some(Rank(50)), None));
        bars.tick(6, now + BELIEVED_FOR);
        assert!(bars.is_empty());
    }

    #[test]
    fn one_full_controller_does_not_bar_work_for_the_others_but_many_do() {
        let (mut bars, now) = (Bars::default(), Moment(0));
        for (controller, common) in [(1, None), (2, None), (3, Some(Rank(30)))] {
            bars.set(Some(ControllerId(controller)), Some(Rank(u32::from(controller) * 10)), now);
            bars.tick(12, now);
            assert_eq!(bars.common().map(|(bar, _)| bar), common);
        }
    }
}
