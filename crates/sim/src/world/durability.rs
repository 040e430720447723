//! Nothing is told before it is durable. Clients would notice a lapse only if several machines
//! failed within the same few milliseconds, so the world looks for it directly.

use hopwire_controller::{Answer, Message, Output};
use hopwire_model::{NodeId, REPLICAS, Record};

use super::World;

impl World {
    pub(super) fn demand_durability(&self, node: NodeId, output: &Output) {
        match output {
            Output::Send { message, .. } if is_report_by(node, message) => {
                self.demand_majority(node)
            }
            Output::Answer { answer: Answer::Settled { receipt, .. }, .. } => {
                self.demand_amendment(node, &receipt.record);
            }
            _ => {}
        }
    }

    /// A report rests on all that its sender has applied.
    fn demand_majority(&self, node: NodeId) {
        let applied = self.status(node).expect("it has just spoken").consensus.applied;
        let has_it = |&replica: &u8| self.machine(node.sibling(replica)).highest_synced >= applied;
        let disks = (0..REPLICAS).filter(has_it).count();
        assert!(disks >= 2, "{node} reports on entry {applied}, which is on {disks} disks");
    }

    /// A vote holds only the first run's record, so an amended one must have been committed.
    fn demand_amendment(&self, node: NodeId, record: &Record) {
        let home = self.topology().owner(&record.call.object);
        if record.amended.contains(&home) {
            let key = record.call.receipt_key();
            let mut running = home.replicas().into_iter().filter_map(|node| self.process(node));
            let is_applied = running.any(|process| process.store.has_receipt(key))
                || self.chronicles.get(&Some(home)).is_some_and(|past| past.has_receipt(key));
            assert!(is_applied, "{node} answers before controller {home} has {record:?}");
        }
    }
}

/// An aide only passes a parcel on, and vouches for nothing in it.
fn is_report_by(node: NodeId, message: &Message) -> bool {
    let said = match message {
        Message::Parcel(parcel) => parcel.peek().filter(|_| parcel.from == node),
        _ => Some(message),
    };
    matches!(said, Some(Message::Report { .. }))
}
