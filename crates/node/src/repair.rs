//! Gets a store what it needs to repair itself: its peers' copies of the history. Any replica gives
//! copies, whether or not it is ready or has a leader.

use std::collections::BTreeMap;

use hopwire_consensus::Group;
use hopwire_directory::since;
use hopwire_model::{GroupId, Moment, NodeId, Part, Piece, Repairs, StoreResult};
use hopwire_protocol::{Counter, Message, Repair, ToReplica};
use hopwire_task::{Outputs, View};

/// The larger a copy, the longer it takes to try, and the more it costs to fetch again in vain.
const ROUNDS_OF_REST_MAX: u32 = 10;

pub struct Repairer {
    id: GroupId,
    /// Damage that was known at the start. It may be what stopped the last incarnation, and would
    /// stop this one too, so nothing is applied until it has been repaired, or a peer's checkpoint
    /// has brought the replica past it.
    awaited: Vec<Part>,
    /// What the peers have been asked for, and when to ask again.
    asked: Vec<(Piece, Moment)>,
    /// What has come from each peer of the pieces that are asked for in parts.
    arriving: BTreeMap<(Piece, NodeId), Arriving>,
}

#[derive(Default)]
struct Arriving {
    bytes: Vec<u8>,
    /// Until then the peer is not asked again: a part is on its way, or its whole copy is being tried.
    rests_until: Moment,
}

impl Repairer {
    pub fn new(id: GroupId, store: &impl Repairs, group: &mut Group) -> Self {
        let awaited = Vec::from_iter(store.health().repairs.into_iter().map(|it| it.damage.part));
        group.set_suspended(!awaited.is_empty());
        Self { id, awaited, asked: Vec::new(), arriving: BTreeMap::new() }
    }

    pub fn advance(
        &mut self,
        store: &mut impl Repairs,
        group: &mut Group,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        store.poll_repairs()?;
        group.set_warming(store.is_warming());
        let health = store.health();
        self.awaited.retain(|&part| health.is_damaged(part) && !group.has_taken_checkpoint());
        group.set_suspended(!self.awaited.is_empty() || store.is_congested());
        if !self.awaited.is_empty() && health.repairs.iter().any(|repair| repair.is_stuck) {
            group.note_stranded();
        }
        self.asked.retain(|(_, again_at)| view.now < *again_at);
        let wanted = Vec::from_iter(health.repairs.into_iter().flat_map(|repair| repair.wanted));
        self.arriving.retain(|(piece, _), _| wanted.contains(piece));
        for piece in wanted {
            if self.asked.iter().all(|(asked, _)| *asked != piece) {
                out.count(Counter::CopyAskedFor);
                let replicas = view.placement().replicas(self.id);
                for peer in replicas.other_than(view.me) {
                    // Its successor is filled past lost history only once every peer has answered.
                    match replicas.replica_on(peer).filter(|_| view.catalog().is_revoked(peer)) {
                        Some(revoked) => store.take_copy(revoked, piece, Default::default())?,
                        None => self.ask(peer, piece, view, out),
                    }
                }
                self.asked.push((piece, view.now + view.timing.ask_copy_every));
            }
        }
        Ok(())
    }

    /// The table of contents of a closed index grows with its controller, beyond what a message can hold.
    fn ask(&mut self, peer: NodeId, piece: Piece, view: &View, out: &mut Outputs) {
        let is_large = piece.block.is_none() && piece.extent.length > view.limits.copy_bytes;
        if !is_large || !view.catalog().may_use(since::TABLES_IN_PARTS) {
            self.send(peer, Repair::AskCopy(piece), out);
        } else if view.now >= self.arriving.entry((piece, peer)).or_default().rests_until {
            self.ask_next_part(peer, piece, view, out);
        }
    }

    fn ask_next_part(&mut self, peer: NodeId, piece: Piece, view: &View, out: &mut Outputs) {
        let arriving = self.arriving.entry((piece, peer)).or_default();
        arriving.rests_until = view.now + view.timing.ask_copy_every;
        let start = arriving.bytes.len() as u32;
        let range = start..start.saturating_add(view.limits.copy_bytes);
        self.send(peer, Repair::AskPart(piece, range), out);
    }

    pub fn handle_message(
        &mut self,
        from: NodeId,
        message: Repair,
        store: &mut impl Repairs,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        let (piece, bytes) = match message {
            Repair::AskCopy(piece) => {
                self.send(from, Repair::Copy { bytes: store.copy(piece), piece }, out);
                return Ok(());
            }
            Repair::AskPart(piece, range) => {
                let (start, (length, bytes)) = (range.start, store.copy_part(piece, range));
                self.send(from, Repair::Part { piece, start, length, bytes }, out);
                return Ok(());
            }
            Repair::Copy { piece, bytes } => (piece, bytes),
            Repair::Part { piece, start, length, bytes } => {
                let arriving = self.arriving.get_mut(&(piece, from));
                let Some(arriving) = arriving.filter(|it| it.bytes.len() == start as usize) else {
                    return Ok(());
                };
                arriving.bytes.extend_from_slice(&bytes);
                if !bytes.is_empty() && arriving.bytes.len() < length as usize {
                    self.ask_next_part(from, piece, view, out);
                    return Ok(());
                }
                let rounds = (length / view.limits.copy_bytes).min(ROUNDS_OF_REST_MAX);
                arriving.rests_until = view.now + view.timing.ask_copy_every * rounds;
                (piece, std::mem::take(&mut arriving.bytes).into())
            }
        };
        let peer = view.placement().replicas(self.id).replica_on(from);
        peer.map_or(Ok(()), |peer| store.take_copy(peer, piece, bytes))
    }

    pub fn next_wakeup(&self) -> Moment {
        self.asked.iter().map(|(_, again_at)| *again_at).min().unwrap_or(Moment::MAX)
    }

    fn send(&self, to: NodeId, message: Repair, out: &mut Outputs) {
        out.send(to, Message::Replica(self.id, ToReplica::Repair(message)));
    }
}
