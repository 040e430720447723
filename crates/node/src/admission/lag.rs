//! How long work is waiting, on this node and on those that its transactions pass through.
//!
//! A transaction visits many nodes, so the slowest sets the rate for all. A node that lags tells the
//! peers that it is in touch with. One of another region passes that on within its own, whose votes
//! depend on the same leaders. A dead node says nothing, and so causes no alarm.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Moment, NodeId};
use hopwire_protocol::{Message, ToNode};
use hopwire_task::timing::MEASURE_LAG_EVERY;
use hopwire_task::{Outputs, View};

const SAMPLES: usize = 4;
/// Nobody is told that a lag has gone.
const BELIEVED_FOR: Duration = MEASURE_LAG_EVERY.saturating_mul(4);

#[derive(Default)]
pub struct Lag {
    /// The latest samples. Only the least of them counts, as in CoDel: a queue that has just been
    /// short is from a hiccup, and will go by itself.
    own: [Duration; SAMPLES],
    /// Each with when it was heard.
    heard: BTreeMap<NodeId, (Duration, Moment)>,
}

impl Lag {
    /// Tells `peers` of any lag above `notable`.
    pub fn note_own(
        &mut self,
        sample: Duration,
        notable: Duration,
        peers: impl Iterator<Item = NodeId>,
        view: &View,
        out: &mut Outputs,
    ) {
        self.own.rotate_right(1);
        self.own[0] = sample;
        self.heard.retain(|_, (_, at)| view.now < *at + BELIEVED_FOR);
        if self.own() >= notable {
            peers.for_each(|peer| out.send(peer, Message::Node(ToNode::Lag(self.own()))));
        }
    }

    pub fn hear(&mut self, from: NodeId, lag: Duration, view: &View, out: &mut Outputs) {
        self.heard.insert(from, (lag, view.now));
        if !view.is_near(from) {
            let neighbours = view.placement().nodes_in(view.placement().region(view.me));
            for neighbour in neighbours.filter(|&node| node != view.me) {
                out.send(neighbour, Message::Node(ToNode::Lag(lag)));
            }
        }
    }

    pub fn worst(&self) -> Duration {
        self.heard.values().map(|&(lag, _)| lag).fold(self.own(), Duration::max)
    }

    pub fn last_sample(&self) -> Duration {
        self.own[0]
    }

    fn own(&self) -> Duration {
        self.own.into_iter().min().unwrap_or_default()
    }
}
