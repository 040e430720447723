//! Telling every node of this controller's committed leases.
//!
//! Each replica tells its own region, so little crosses between regions. The whole table goes out
//! only when it changes, or to a node that asks since it has heard of a renewal that it cannot use.

use hopwire_model::{NodeId, Store, Time};
use hopwire_protocol::{LeaseNews, Message, Standing};
use hopwire_task::{Outputs, View};

use crate::Replica;

/// The epoch and the end that were last told.
pub type Told = (u64, Time);

impl<S: Store> Replica<S> {
    pub(crate) fn spread_leases(&mut self, view: &View, out: &mut Outputs) {
        let table = self.state.leases();
        let (epoch, end) = (table.epoch, table.end);
        // A replica that is replaying its log has no news for anyone.
        if self.leases_told == (epoch, end) || !self.group.is_ready() {
            return;
        }
        let news = match std::mem::replace(&mut self.leases_told, (epoch, end)) {
            (told, _) if told == epoch => LeaseNews::Renewal { of: self.controller, epoch, end },
            _ => self.lease_table(),
        };
        let leader = self.leader(view.now);
        for node in view.placement().nodes().filter(|&node| self.tells(node, leader, view)) {
            out.send(node, Message::Leases(news.clone()));
        }
    }

    pub fn handle_ask_leases(&self, from: NodeId, out: &mut Outputs) {
        out.send(from, Message::Leases(self.lease_table()));
    }

    fn lease_table(&self) -> LeaseNews {
        let mut table = Box::new(self.state.leases().clone());
        table.leases.retain(|_, lease| !matches!(lease.standing, Standing::Retired(_)));
        LeaseNews::Table(self.controller, table)
    }

    /// The leader sees to its own region, and to those that have no follower.
    fn tells(&self, node: NodeId, leader: Option<NodeId>, view: &View) -> bool {
        let is_beside = |other| view.placement().share_a_region(other, node);
        let mut followers = view.placement().replicas(self.controller).other_than(view.me);
        match leader == Some(view.me) {
            true if view.is_near(node) => true,
            true => !followers.any(|other| is_beside(other) && !view.peers.is_suspect(other)),
            false => view.is_near(node) && !leader.is_some_and(is_beside),
        }
    }
}
