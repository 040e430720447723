//! How far each controller's log has come, by the reports that this process has received.

use hopwire_model::{CONTROLLERS_MAX, ControllerId, LogPosition};
use hopwire_protocol::{Positions, Report};
use parking_lot::Mutex;

pub struct Reported(Vec<Mutex<LogPosition>>);

impl Reported {
    pub(crate) fn new() -> Self {
        Self((0..CONTROLLERS_MAX).map(|_| Mutex::default()).collect())
    }

    pub fn note(&self, report: &Report) {
        if let Some(known) = self.0.get(usize::from(report.from.0)) {
            let mut known = known.lock();
            *known = report.applied.max(*known);
        }
    }

    pub fn of(&self, controller: ControllerId) -> LogPosition {
        self.0.get(usize::from(controller.0)).map(|it| *it.lock()).unwrap_or_default()
    }

    /// Those of the `participants` other than `recipient`.
    pub fn positions(&self, participants: &[ControllerId], recipient: ControllerId) -> Positions {
        participants.iter().filter(|&&it| it != recipient).map(|&it| (it, self.of(it))).collect()
    }
}
