//! What a transaction carries from one phase to the next.

use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{ControllerId, NodeId};
use hopwire_protocol::trace::Event;
use hopwire_task::View;

use super::Turn;
use super::in_lane::Contention;
use super::patience::Patience;
use super::times::Times;
use crate::dating::Dating;
use crate::leasing::{LeasePolicy, Recalls};
use crate::refused_cuts::RefusedCuts;
use crate::{NamedCall, Requester};

pub struct Request {
    pub requester: Requester,
    pub call: NamedCall,
    pub serial: u64,
    pub place: Arc<()>,

    pub times: Times,
    pub patience: Patience,
    pub contention: Contention,
    pub dating: Dating,
    pub refused_cuts: RefusedCuts,
    pub leases: LeasePolicy,
    pub recalls: Recalls,

    pub launches: u16,
    pub attempts: u16,
    /// Of the last run that finished.
    pub route: Vec<(NodeId, ControllerId)>,
    /// From the last run's launch to its result.
    pub trip: Duration,
    /// Whether an attempt was left with its outcome unknown. Invariant: the client is then never
    /// told that nothing was applied.
    pub may_have_committed: bool,
    /// Whether it has lost to others while this node had the time, so that no leap was the cause.
    pub has_met_contention: bool,
    /// Whether the catalog is known to have all that was deployed before the request came.
    pub is_catalog_fresh: bool,
}

impl Request {
    pub fn new(
        requester: Requester,
        call: NamedCall,
        place: Arc<()>,
        timeout: Duration,
        view: &View,
    ) -> Self {
        let serial = view.serial();
        Self {
            times: Times::new(serial, view),
            requester,
            call,
            serial,
            place,
            patience: Patience::new(timeout, view),
            contention: Contention::default(),
            dating: Dating::new(view.now),
            refused_cuts: RefusedCuts::default(),
            leases: LeasePolicy::new(serial, view),
            recalls: Recalls::default(),
            launches: 0,
            attempts: 0,
            route: Vec::new(),
            trip: Duration::ZERO,
            may_have_committed: false,
            has_met_contention: false,
            is_catalog_fresh: false,
        }
    }

    pub fn trace(&mut self, turn: &Turn, event: impl FnOnce() -> Event) {
        self.requester.trace(turn.view.now, event);
    }

    pub fn send_recalls(&mut self, Turn { memory, view, out }: &mut Turn) {
        self.recalls.send((&self.call.key, self.trip), memory.address(view), view, out);
    }
}
