//! How much of the disk each replica takes, so that the balancer sends none where it cannot fit.

use std::fs;
use std::time::{Duration, Instant};

use hopwire_model::{ControllerId, Placement};

use crate::data_dir::DataDir;

/// It looks at every file.
const MEASURE_EVERY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ReplicaSizes {
    measured: Option<Instant>,
    bytes: Vec<(ControllerId, u64)>,
}

impl ReplicaSizes {
    pub fn get(&mut self, directory: &DataDir, map: &Placement) -> Vec<(ControllerId, u64)> {
        if self.measured.is_none_or(|at| at.elapsed() >= MEASURE_EVERY) {
            let measure = |controller: ControllerId| {
                let files = fs::read_dir(directory.replica(controller.into())).ok()?.flatten();
                Some((controller, files.flat_map(|it| it.metadata()).map(|it| it.len()).sum()))
            };
            self.bytes = map.controllers().filter_map(measure).collect();
            self.measured = Some(Instant::now());
        }
        self.bytes.clone()
    }
}
