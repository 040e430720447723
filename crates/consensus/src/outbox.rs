//! The only way out for a message: nothing is said before what it rests on is durable.
//!
//! That goes for a leader's appends as well, which Raft would let it send while it syncs. Here an
//! entry on a follower is always on its leader's disk too. A follower that has synced an entry in
//! the entry's own term therefore knows of two copies, without asking anyone.

use std::collections::VecDeque;
use std::mem;

use hopwire_model::ReplicaId;

use crate::disk::{AfterSync, Disk};
use crate::group::Canvass;
use crate::message::{Body, Message, Rpc};

pub(crate) struct Outgoing {
    pub to: ReplicaId,
    pub message: Message,
}

enum RestsOn {
    Nothing,
    TermAndVote,
    Log,
}

fn rests_on(body: &Body) -> RestsOn {
    let rpc = match body {
        Body::Raft { rpc, .. } => rpc,
        Body::Canvass(Canvass::AskVote { .. } | Canvass::Vote { .. }) => return RestsOn::Log,
        // A report promises nothing: one that overstates only makes the asker more careful.
        _ => return RestsOn::Nothing,
    };
    match rpc {
        Rpc::Append(_)
        | Rpc::Accepted { .. }
        | Rpc::AlsoAccepted { .. }
        | Rpc::Rejected { .. }
        | Rpc::AskVote { .. }
        | Rpc::Vote { .. } => RestsOn::Log,
        Rpc::Heartbeat { .. }
        | Rpc::HeartbeatReply(_)
        | Rpc::TakeOver
        | Rpc::Piece(_)
        | Rpc::PiecesTaken { .. }
        | Rpc::Introduction(_) => RestsOn::TermAndVote,
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    /// Composed since the last write, so what they rest on may not even have been written.
    drafts: Vec<Outgoing>,
    after_term_and_vote: VecDeque<AfterSync<Outgoing>>,
    after_log: VecDeque<AfterSync<Outgoing>>,
    /// Empty between calls, and kept for its allocation.
    released: Vec<Outgoing>,
}

impl Outbox {
    pub fn push(&mut self, to: ReplicaId, message: Message) {
        self.drafts.push(Outgoing { to, message });
    }

    /// The messages that may leave now. Every change so far must have been given to `disk`.
    pub fn release(
        &mut self,
        disk: &Disk,
        append_bytes: u64,
    ) -> impl Iterator<Item = Outgoing> + use<'_> {
        let released = &mut self.released;
        for draft in self.drafts.drain(..) {
            match rests_on(&draft.message.body) {
                RestsOn::Nothing => released.push(draft),
                RestsOn::TermAndVote => {
                    self.after_term_and_vote.push_back(disk.after_term_and_vote(draft))
                }
                RestsOn::Log => self.after_log.push_back(disk.after_log(draft)),
            }
        }
        for queue in [&mut self.after_log, &mut self.after_term_and_vote] {
            while let Some(mut next) = AfterSync::take_front(queue, disk.synced()) {
                let earlier = released.iter_mut().rfind(|earlier| earlier.to == next.to);
                if !earlier.is_some_and(|e| absorb(&mut e.message, &mut next.message, append_bytes))
                {
                    released.push(next);
                }
            }
        }
        released.drain(..)
    }
}

/// Makes `earlier` say what `later` says as well, if one message can. Messages are the main cost.
fn absorb(earlier: &mut Message, later: &mut Message, append_bytes: u64) -> bool {
    let (Body::Raft { term, rpc }, Body::Raft { term: later_term, rpc: later_rpc }) =
        (&mut earlier.body, &mut later.body)
    else {
        return false;
    };
    if earlier.to != later.to || term != later_term {
        return false;
    }
    match (rpc, later_rpc) {
        (Rpc::Accepted { index }, Rpc::Accepted { index: later })
        | (Rpc::AlsoAccepted { index }, Rpc::AlsoAccepted { index: later }) => {
            *index = (*index).max(*later)
        }
        (Rpc::Append(append), Rpc::Append(later))
            if append.last_index() == later.previous.index
                && later.introduction.is_none()
                && append.bytes() + later.bytes() <= append_bytes =>
        {
            append.entries.extend(mem::take(&mut later.entries));
        }
        _ => return false,
    }
    true
}
