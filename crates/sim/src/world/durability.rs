//! Nothing is told before it is durable. Clients would notice a lapse only if several machines
//! failed within the same few milliseconds, so the world looks for it directly.

use hopwire_controller::{Message, Output};
use hopwire_model::{NodeId, REPLICAS};

use super::World;

impl World {
    pub(super) fn demand_durability(&self, node: NodeId, output: &Output) {
        if matches!(output, Output::Send { message, .. } if is_report_by(node, message)) {
            self.demand_majority(node);
        }
    }

    /// A report rests on all that its sender has applied.
    fn demand_majority(&self, node: NodeId) {
        let applied = self.status(node).expect("it has just spoken").consensus.applied;
        let has_it = |&replica: &u8| self.machine(node.sibling(replica)).highest_synced >= applied;
        let disks = (0..REPLICAS).filter(has_it).count();
        assert!(disks >= 2, "{node} reports on entry {applied}, which is on {disks} disks");
    }
}

/// An aide only passes a parcel on, and vouches for nothing in it.
fn is_report_by(node: NodeId, message: &Message) -> bool {
    let said = match message {
        Message::Parcel(parcel) => parcel.peek().filter(|_| parcel.from == node),
        Message::Envelope(it) | Message::FarEnvelope(it) => {
            return it.from == node && it.open().is_some_and(|said| is_report_by(node, &said));
        }
        _ => Some(message),
    };
    matches!(said, Some(Message::Report { .. }))
}
