//! Clients that live with receipts that expire.
//!
//! The promise is that a resend within the retention gets the first answer, and that afterwards the
//! key may run again. These clients go to its very edge: they know when a key lapses, and resend
//! until then. So the checker can demand one answer for each key, and knows nothing of expiry.

use std::time::Duration;

use hopwire_check::{Call, probe};
use hopwire_model::{Caller, NodeId, ReceiptKey, Role};
use hopwire_node::Priority;
use hopwire_protocol::{Answer, Found};
use serde_json::{Value, json};

use crate::interface;
use crate::plan::Plan;
use crate::world::World;

/// No request of the workload has this tag.
const SECOND_USE_TAG: i64 = 0;

/// Whether a transaction of the feed is from [`Keys::use_again`], of which the checker knows nothing.
pub fn is_use_of_lapsed_key(transaction: &Value) -> bool {
    transaction["arguments"]["tag"] == SECOND_USE_TAG && transaction["entries"] == json!([])
}

pub struct Keys {
    pub caller: Caller,
    /// A key with less time left than this is given up.
    pub least_timeout: Duration,
    retention: Duration,
}

impl Keys {
    pub fn new(plan: &Plan) -> Self {
        let member = Caller { role: Role::Member, name: "member".into() };
        let caller = if plan.has_editions { member } else { interface::operator() };
        Self { caller, least_timeout: Duration::ZERO, retention: plan.timing.receipt_retention }
    }

    /// A timeout, and the latest time at which a node may take up the call, such that a send ends
    /// within its key's retention. `None` if the key has lapsed.
    pub fn fit(
        &self,
        call: &Call,
        timeout: Duration,
        world: &World,
    ) -> Option<(Duration, Duration)> {
        let Call::Send { object, key, .. } = call else { return Some((timeout, Duration::MAX)) };
        let settlement = world.settlement(self.receipt_key(object, key));
        // An earlier send may be settled at any moment.
        let lapses_at = settlement.map_or(world.now() + self.retention, |known| known.lapses_at);
        let timeout = timeout.min(lapses_at.checked_sub(world.now())?.mul_f64(0.9));
        (timeout >= self.least_timeout).then(|| (timeout, lapses_at - timeout))
    }

    /// Sends another request under a key that has lapsed. It has no steps, so whether or not it
    /// runs, it changes nothing that the checker reads.
    pub fn use_again(&self, call: &Call, node: NodeId, world: &mut World) {
        let Call::Send { object, key, .. } = call.clone() else { return };
        let arguments = json!(probe::Request { tag: SECOND_USE_TAG, steps: Vec::new() });
        let call = Call::Send { object, message: probe::RUN.into(), arguments, key };
        let timeout = self.retention / 2;
        world.request(
            node,
            interface::request_as(self.caller.clone(), &call, Priority::FIRST, timeout),
        );
    }

    /// The receipt of a key that has lapsed is taken from the controller's record instead.
    pub fn recall(&self, call: &Call, mut answer: Answer, world: &World) -> Answer {
        if let Call::Receipt { object, key } = call
            && let Answer::Found { at, found } = &mut answer
            && let Some(settlement) = world.settlement(self.receipt_key(object, key))
            && world.now() >= settlement.lapses_at
            && settlement.first.history_id <= *at
        {
            *found = Found::Receipt(Some(Box::new(settlement.first.clone())));
        }
        answer
    }

    fn receipt_key(&self, object: &str, key: &str) -> ReceiptKey {
        ReceiptKey::new(&object.parse().expect("a well-formed id"), &self.caller, key)
    }
}
