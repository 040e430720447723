//! The way to a node that no bearer reaches: through a **go-between**, which is a replica of its group
//! or of ours.
//!
//! A leader needs only its followers, so it keeps the lead though others have no way to it. They do
//! have one to a follower. Each of the two legs is an ordinary way, with or without a bearer, but has
//! no go-between of its own. So nothing goes in circles, or over more than four links.

use bytes::Bytes;
use hopwire_model::{Moment, NodeId, REPLICAS, encoding};

use super::{Envelope, KNOCKS_PER_SEARCH, KNOCKS_UNANSWERED_MAX, Kept, Ways};
use crate::context::Context;
use crate::message::Message;

/// From this unanswered knock on, a search for a bearer has had its chance.
const KNOCKS_BEFORE: u32 = 3;
/// Until this one none is left out, since a go-between may have its own way yet to find.
const KNOCKS_OF_FIRST_SEARCH: u32 = 7;

#[derive(Clone, Copy)]
pub(super) struct FarWay {
    pub go_between: NodeId,
    /// Knocks since the last answer by it.
    in_vain: u32,
}

impl Ways {
    pub fn go_between(&self, to: NodeId) -> Option<NodeId> {
        self.way(to).far.map(|far| far.go_between)
    }

    /// Counts a knock at `to`, and returns through whom it is to go besides.
    fn go_betweens_to_try(&mut self, to: NodeId) -> Vec<NodeId> {
        let way = &mut self.ways[usize::from(to.0)];
        way.far.iter_mut().for_each(|far| far.in_vain += 1);
        way.far.take_if(|far| far.in_vain > KNOCKS_UNANSWERED_MAX + 1);
        let is_search = match way.far {
            Some(FarWay { go_between, in_vain: 1 }) => return vec![go_between],
            Some(_) => true,
            None if way.in_vain < KNOCKS_BEFORE => false,
            None => {
                way.in_vain <= KNOCKS_OF_FIRST_SEARCH
                    || way.in_vain.is_multiple_of(KNOCKS_PER_SEARCH)
            }
        };
        if !is_search {
            return Vec::new();
        }
        let groups =
            [to].into_iter().chain(Some(self.me).filter(|me| me.controller() != to.controller()));
        let siblings =
            groups.flat_map(|member| (0..REPLICAS).map(move |seat| member.sibling(seat)));
        let is_fit = |&node: &NodeId| {
            ![self.me, to].contains(&node) && self.way(node).in_vain <= KNOCKS_UNANSWERED_MAX
        };
        siblings.filter(is_fit).collect()
    }

    /// Returns what was kept, if `go_between` is now to have it.
    fn handle_far_answer(&mut self, from: NodeId, go_between: NodeId, sent: Moment) -> Vec<Kept> {
        let way = &mut self.ways[usize::from(from.0)];
        // A shorter way has answered, or a quicker go-between.
        if way.in_vain < KNOCKS_BEFORE
            || sent <= way.proved
            || way.far.is_some_and(|far| far.in_vain == 0)
        {
            return Vec::new();
        }
        way.far = Some(FarWay { go_between, in_vain: 0 });
        self.take_kept(from)
    }
}

impl Context {
    pub(super) fn emit_far(&mut self, go_between: NodeId, to: NodeId, message: &Message) {
        self.emit_far_envelope(go_between, to, encoding::encode(message).into());
    }

    fn emit_far_envelope(&mut self, go_between: NodeId, to: NodeId, contents: Bytes) {
        let envelope = self.envelope(to, contents);
        self.emit_near(go_between, Message::FarEnvelope(envelope));
    }

    pub(super) fn knock_far(&mut self, node: NodeId) {
        for go_between in self.links.ways.go_betweens_to_try(node) {
            self.emit_far(go_between, node, &Message::Knock(self.now.0));
        }
    }

    /// Takes one that has come a whole leg, from `peer`. Returns what is for the rest of this replica.
    pub(super) fn receive_far(
        &mut self,
        peer: NodeId,
        envelope: Box<Envelope>,
    ) -> Option<(NodeId, Message)> {
        let Envelope { from, to, .. } = *envelope;
        if to != self.me {
            if from == peer && self.links.knows(to) {
                self.emit_near(to, Message::FarEnvelope(envelope));
            }
            return None;
        }
        if !self.is_from_seat(&envelope) {
            return None;
        }
        self.links.heard_from(from);
        match envelope.open()? {
            Message::Knock(sent) => {
                self.emit_far(peer, from, &Message::KnockHeard(sent, Some(peer)));
                self.links.ways.doubt(from, self.now);
            }
            Message::KnockHeard(sent, _) if sent > self.now.0 => {}
            Message::KnockHeard(sent, _) => {
                for Kept { contents, .. } in
                    self.links.ways.handle_far_answer(from, peer, Moment(sent))
                {
                    self.emit_far_envelope(peer, from, contents);
                }
            }
            Message::FarEnvelope(_) => {}
            message => return Some((from, message)),
        }
        None
    }
}
