//! Faults that an operator asks a node to rehearse, by dropping some of what it would send.

use std::sync::atomic::Ordering::Relaxed;

use hopwire_model::NodeId;
use hopwire_protocol::{Message, ToReplica};
use tracing::warn;

use super::Peers;

#[derive(Debug, Default)]
pub struct Rehearsal {
    /// The links to these carry nothing.
    pub cut: Vec<NodeId>,
    /// Nor does anything reach them through another node.
    pub is_every_way: bool,
    pub drops_referrals: bool,
}

impl Peers {
    /// Replaces the rehearsal before.
    pub fn rehearse(&self, rehearsal: &Rehearsal) {
        let Rehearsal { cut, is_every_way, drops_referrals } = rehearsal;
        let names: Vec<_> =
            cut.iter().flat_map(|&node| Some(&self.table.get(node)?.name)).collect();
        warn!(nodes = ?names, is_every_way, drops_referrals, "rehearsing: nothing is sent to these nodes");
        for node in (0..self.table.len() as u16).map(NodeId) {
            self.peer(node).is_cut.store(cut.contains(&node), Relaxed);
        }
        self.cuts_every_way.store(*is_every_way, Relaxed);
        self.drops_referrals.store(*drops_referrals, Relaxed);
    }

    /// Whether the rehearsal drops this message, whichever link it is meant for.
    pub fn withholds(&self, message: &Message) -> bool {
        match message {
            Message::Forwarded(forwarded) if forwarded.from == self.me => {
                let is_cut = self.table.get(forwarded.to).is_some_and(|it| it.is_cut.load(Relaxed));
                (is_cut && self.cuts_every_way.load(Relaxed))
                    || (self.drops_referrals.load(Relaxed)
                        && forwarded.open().is_some_and(|inner| self.withholds(&inner)))
            }
            Message::Replica(_, ToReplica::Directory(message)) => {
                self.drops_referrals.load(Relaxed) && message.is_referral()
            }
            _ => false,
        }
    }
}
