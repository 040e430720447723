//! Gets a store what it needs to repair itself: its peers' copies of the history. Any replica gives
//! copies, whether or not it is ready or has a leader.

use hopwire_consensus::Group;
use hopwire_model::{GroupId, Moment, NodeId, Part, Piece, Repairs, StoreResult};
use hopwire_protocol::{Counter, Message, Repair, ToReplica};
use hopwire_task::{Outputs, View};

pub struct Repairer {
    id: GroupId,
    /// Damage that was known at the start. It may be what stopped the last incarnation, and would
    /// stop this one too, so nothing is applied until it has been repaired, or a peer's checkpoint
    /// has brought the replica past it.
    awaited: Vec<Part>,
    /// What the peers have been asked for, and when to ask again.
    asked: Vec<(Piece, Moment)>,
}

impl Repairer {
    pub fn new(id: GroupId, store: &impl Repairs, group: &mut Group) -> Self {
        let awaited = Vec::from_iter(store.health().repairs.into_iter().map(|it| it.damage.part));
        group.set_suspended(!awaited.is_empty());
        Self { id, awaited, asked: Vec::new() }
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
        for piece in health.repairs.into_iter().flat_map(|repair| repair.wanted) {
            if self.asked.iter().all(|(asked, _)| *asked != piece) {
                out.count(Counter::CopyAskedFor);
                let replicas = view.placement().replicas(self.id);
                for peer in replicas.other_than(view.me) {
                    // Its successor is filled past lost history only once every peer has answered.
                    match replicas.replica_on(peer).filter(|_| view.catalog().is_revoked(peer)) {
                        Some(revoked) => store.take_copy(revoked, piece, Default::default())?,
                        None => self.send(peer, Repair::AskCopy(piece), out),
                    }
                }
                self.asked.push((piece, view.now + view.timing.ask_copy_every));
            }
        }
        Ok(())
    }

    pub fn handle_message(
        &self,
        from: NodeId,
        message: Repair,
        store: &mut impl Repairs,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        match message {
            Repair::AskCopy(piece) => {
                self.send(from, Repair::Copy { bytes: store.copy(piece), piece }, out);
                Ok(())
            }
            Repair::Copy { piece, bytes } => (view.placement().replicas(self.id).replica_on(from))
                .map_or(Ok(()), |peer| store.take_copy(peer, piece, bytes)),
        }
    }

    pub fn next_wakeup(&self) -> Moment {
        self.asked.iter().map(|(_, again_at)| *again_at).min().unwrap_or(Moment::MAX)
    }

    fn send(&self, to: NodeId, message: Repair, out: &mut Outputs) {
        out.send(to, Message::Replica(self.id, ToReplica::Repair(message)));
    }
}
