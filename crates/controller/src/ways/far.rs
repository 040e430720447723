//! The way to a node that no bearer reaches: through a **go-between**, which is a replica of its group
//! or of ours.
//!
//! A leader needs only its followers, so it keeps the lead though others have no way to it. They do
//! have one to a follower. Two such leaders need two go-betweens, a follower of each. Each leg is an
//! ordinary way, with or without a bearer, but has no go-between of its own. The sender names the whole
//! path. So nothing goes in circles, or over more than six links.

use bytes::Bytes;
use hopwire_model::{Moment, NodeId, REPLICAS, encoding};
use serde::{Deserialize, Serialize};

use super::{Envelope, KNOCKS_PER_SEARCH, KNOCKS_UNANSWERED_MAX, Kept, Ways};
use crate::context::Context;
use crate::message::Message;

/// From this unanswered knock on, a search for a bearer has had its chance.
const KNOCKS_BEFORE: u32 = 3;
/// Until this one none is left out, since a go-between may have its own way yet to find.
const KNOCKS_OF_FIRST_SEARCH: u32 = 7;

/// The go-betweens, in the order in which a message meets them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Path {
    One(NodeId),
    Two(NodeId, NodeId),
}

impl Path {
    fn nodes(self) -> impl Iterator<Item = NodeId> {
        let second = if let Self::Two(_, second) = self { Some(second) } else { None };
        [self.first()].into_iter().chain(second)
    }

    fn first(self) -> NodeId {
        let (Self::One(first) | Self::Two(first, _)) = self;
        first
    }

    fn reversed(self) -> Self {
        match self {
            Self::One(_) => self,
            Self::Two(first, second) => Self::Two(second, first),
        }
    }

    /// The most links that a message crosses.
    pub(super) fn legs(self) -> u32 {
        2 * (self.nodes().count() as u32 + 1)
    }
}

#[derive(Clone, Copy)]
pub(super) struct FarWay {
    pub path: Path,
    /// Knocks since the last answer by it.
    in_vain: u32,
}

impl Ways {
    pub fn go_between(&self, to: NodeId) -> Option<NodeId> {
        self.way(to).far.map(|far| far.path.first())
    }

    /// Counts a knock at `to`, and returns through whom it is to go besides.
    fn paths_to_try(&mut self, to: NodeId) -> Vec<Path> {
        let way = &mut self.ways[usize::from(to.0)];
        way.far.iter_mut().for_each(|far| far.in_vain += 1);
        way.far.take_if(|far| far.in_vain > KNOCKS_UNANSWERED_MAX + 1);
        let is_search = match way.far {
            Some(FarWay { path, in_vain: 1 }) => return vec![path],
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
        let siblings = |member: NodeId| {
            let group = (0..REPLICAS).map(move |seat| member.sibling(seat));
            group.filter(|node| ![self.me, to].contains(node))
        };
        let is_fit = |&node: &NodeId| self.way(node).in_vain <= KNOCKS_UNANSWERED_MAX;
        let mut paths = Vec::from_iter(siblings(to).filter(is_fit).map(Path::One));
        if self.me.controller() != to.controller() {
            for ours in siblings(self.me).filter(is_fit) {
                paths.push(Path::One(ours));
                // Only to those that do not answer us either.
                let beyond = siblings(to).filter(|&theirs| self.way(theirs).in_vain > 0);
                paths.extend(beyond.map(|theirs| Path::Two(ours, theirs)));
            }
        }
        paths
    }

    /// Returns what was kept, if it is now to go by `path`.
    fn handle_far_answer(&mut self, from: NodeId, path: Path, sent: Moment) -> Vec<Kept> {
        let way = &mut self.ways[usize::from(from.0)];
        // A shorter way has answered, or a quicker go-between.
        if way.in_vain < KNOCKS_BEFORE
            || sent <= way.proved
            || way.far.is_some_and(|far| far.in_vain == 0)
        {
            return Vec::new();
        }
        way.far = Some(FarWay { path, in_vain: 0 });
        self.take_kept(from)
    }
}

impl Context {
    pub(super) fn emit_far(&mut self, path: Path, to: NodeId, message: &Message) {
        self.emit_far_envelope(path, to, encoding::encode(message).into());
    }

    fn emit_far_envelope(&mut self, path: Path, to: NodeId, contents: Bytes) {
        let envelope = self.envelope(to, contents);
        self.emit_near(path.first(), Message::FarEnvelope(envelope, path));
    }

    pub(super) fn knock_far(&mut self, node: NodeId) {
        for path in self.links.ways.paths_to_try(node) {
            self.emit_far(path, node, &Message::Knock(self.now.0));
        }
    }

    /// Takes one that has come a whole leg, from `peer`. Returns what is for the rest of this replica.
    pub(super) fn receive_far(
        &mut self,
        peer: NodeId,
        envelope: Box<Envelope>,
        path: Path,
    ) -> Option<(NodeId, Message)> {
        let Envelope { from, to, .. } = *envelope;
        let stops = || [from].into_iter().chain(path.nodes()).chain([to]);
        let mut ahead = stops().skip_while(|&stop| stop != peer).skip(1);
        if !stops().all(|stop| self.links.knows(stop)) || ahead.next() != Some(self.me) {
            return None;
        }
        if to != self.me {
            let next = ahead.next().filter(|&next| next != self.me)?;
            self.emit_near(next, Message::FarEnvelope(envelope, path));
            return None;
        }
        let back = path.reversed();
        if !self.is_from_seat(&envelope) {
            return None;
        }
        self.links.heard_from(from, self.now);
        match envelope.open()? {
            Message::Knock(sent) => {
                self.emit_far(back, from, &Message::KnockHeard(sent, Some(peer)));
                self.links.ways.doubt(from, self.now);
            }
            Message::KnockHeard(sent, _) if sent > self.now.0 => {}
            Message::KnockHeard(sent, _) => {
                for Kept { contents, .. } in
                    self.links.ways.handle_far_answer(from, back, Moment(sent))
                {
                    self.emit_far_envelope(back, from, contents);
                }
            }
            Message::FarEnvelope(..) => {}
            message => return Some((from, message)),
        }
        None
    }
}
