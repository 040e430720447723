//! Adding a request or a report to the last message of the same turn that goes the same way.
//!
//! The first goes as it always did, so a quiet node sends no bundles. See journal/messages-of-a-trade.md.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use hopwire_model::{ControllerId, NodeId};
use hopwire_protocol::{
    LeaderRequest, Message, Report, ReportBundle, RequestBundle, ToGateway, ToReplica,
};

use crate::Effect;

/// A bundle has no payer, so it must stay among the messages that are too small to be counted.
const BUNDLE_BYTES_MAX: usize = 12 << 10;

/// Only gateways have many attempts at once. Each is named by its node and its index there.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Way {
    Requests { gateway: (NodeId, u8), controller: ControllerId, to: NodeId, via: Option<NodeId> },
    Reports { gateway: (NodeId, u8), from: ControllerId },
}

/// For each way, the place of its last message among the turn's effects, and about how large that is.
#[derive(Default)]
pub struct OpenBundles(HashMap<Way, (usize, usize)>);

impl OpenBundles {
    /// The message that has room for so many more `bytes`. If there is none, the caller must add one to `effects`.
    pub fn find<'a>(
        &mut self,
        way: Way,
        bytes: usize,
        effects: &'a mut [Effect],
    ) -> Option<&'a mut Message> {
        match self.0.entry(way) {
            Entry::Occupied(mut open) if open.get().1 + bytes <= BUNDLE_BYTES_MAX => {
                let (place, so_far) = open.get_mut();
                *so_far += bytes;
                let Effect::Send { message, .. } = &mut effects[*place] else {
                    unreachable!("effects are only added while a bundle is open")
                };
                Some(message)
            }
            entry => {
                entry.insert_entry((effects.len(), bytes));
                None
            }
        }
    }

    pub fn close_all(&mut self) {
        if !self.0.is_empty() {
            self.0.clear();
        }
    }
}

pub fn add_request(message: &mut Message, next: LeaderRequest) {
    let Message::Replica(_, message) = message else { unreachable!("it is for a leader") };
    if let ToReplica::ForLeader { sender, request } = message {
        let mut bundle = RequestBundle::new(*sender);
        bundle.push(std::mem::replace(request, LeaderRequest::Inquire(Default::default())));
        *message = ToReplica::Requests(bundle);
    }
    let ToReplica::Requests(bundle) = message else { unreachable!("it is for a leader") };
    bundle.push(next);
}

pub fn add_report(message: &mut Message, next: Report) {
    let Message::Gateway(_, message) = message else { unreachable!("it is for a gateway") };
    if let ToGateway::Report(first) = message {
        let mut bundle = ReportBundle::new(first.from);
        bundle.push(first.clone());
        *message = ToGateway::Reports(bundle);
    }
    let ToGateway::Reports(bundle) = message else { unreachable!("it is for a gateway") };
    bundle.push(next);
}
