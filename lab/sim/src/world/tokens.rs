//! Tokens are checked in the HTTP layer, against the catalog of a node that says it is current.
//! So the world looks at that directly: no such catalog may lack an old revocation.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_directory::{Command, Credential};
use hopwire_model::{Caller, Digest, NodeId, Role, Time};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Ticket};

use super::{FOUNDER, World};
use crate::chance::ms;

/// The promise is 10 s, and the HTTP layer relies on a node's word for one more.
pub const REVOKED_WITHIN: Duration = ms(9_000);

#[derive(Default)]
pub struct Revocations {
    /// A clock that stood still misjudges a catalog's age. A second machine catches that later.
    pub excused_until: Duration,
    asked: BTreeMap<Ticket, Digest>,
    /// Each with when it was acknowledged, in that order.
    acknowledged: Vec<(Duration, Digest)>,
}

impl Revocations {
    pub fn note_answer(&mut self, ticket: Ticket, answer: &Answer, now: Duration) {
        if let (Some(hash), Answer::Directory(Ok(()))) = (self.asked.remove(&ticket), answer) {
            self.acknowledged.push((now, hash));
        }
    }
}

impl World {
    /// Asks `node` to issue the token with this number, or to revoke it.
    pub fn record_token(&mut self, node: NodeId, number: u32, revoked: bool) {
        let hash = Digest::of(&number.to_le_bytes());
        let caller = Caller { role: Role::Member, name: "passing".into() };
        let credential = Credential {
            hash,
            caller,
            issued: Time(0),
            expires: Time::MAX,
            revoked,
            attributes: None,
        };
        let ticket =
            self.request(node, Request::Command(Command::Record(vec![credential]), FOUNDER));
        self.revocations.asked.extend(ticket.filter(|_| revoked).map(|ticket| (ticket, hash)));
    }

    /// A catalog has all changes up to its version, so the latest revocation that is due will do.
    pub(super) fn demand_revocations(&self, node: NodeId) {
        let acknowledged = &self.revocations.acknowledged;
        if let Some((at, hash)) =
            acknowledged.iter().rfind(|(at, _)| self.now > *at + REVOKED_WITHIN)
            && self.now >= self.revocations.excused_until
            && let Some(process) = self.process(node)
            && process.node.time_if_current(|| self.moment(node)).is_some()
            // While its history is unconfirmed, a node believes no token at all.
            && process.node.catalog().unconfirmed().is_none()
        {
            let is_revoked = process.node.catalog().credential(hash).is_some_and(|c| c.revoked);
            assert!(
                is_revoked,
                "{node:?} vouches for a catalog that lacks the revocation at {at:?}"
            );
        }
    }
}
