//! How far each controller's log has come, by the reports that this process has received.

use crossbeam_utils::atomic::AtomicCell;
use hopwire_model::{CONTROLLERS_MAX, ControllerId, LogPosition};
use hopwire_protocol::Positions;

/// Reading a position writes nothing, so the cores that read it do not take its cache line from each other.
pub struct Reported(Vec<AtomicCell<LogPosition>>);

impl Reported {
    pub(crate) fn new() -> Self {
        Self((0..CONTROLLERS_MAX).map(|_| AtomicCell::default()).collect())
    }

    pub fn note(&self, (from, applied): (ControllerId, LogPosition)) {
        if let Some(known) = self.0.get(usize::from(from.0)) {
            let _ = known.fetch_update(|known| (known < applied).then_some(applied));
        }
    }

    pub fn of(&self, controller: ControllerId) -> LogPosition {
        self.0.get(usize::from(controller.0)).map(AtomicCell::load).unwrap_or_default()
    }

    /// Those of the `participants` other than `recipient`.
    pub fn positions(&self, participants: &[ControllerId], recipient: ControllerId) -> Positions {
        participants.iter().filter(|&&it| it != recipient).map(|&it| (it, self.of(it))).collect()
    }
}
