//! How much of the disk each replica takes, so that the balancer sends none where it cannot fit.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use hopwire_balancer::DiskUse;
use hopwire_model::{ControllerId, Placement};

use hopwire_machine::data_dir::DataDir;

/// It looks at every file.
const MEASURE_EVERY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ReplicaSizes {
    measured: Option<Instant>,
    sizes: DiskUse,
}

impl ReplicaSizes {
    pub fn get(&mut self, directory: &DataDir, map: &Placement) -> DiskUse {
        if self.measured.is_none_or(|at| at.elapsed() >= MEASURE_EVERY) {
            let running =
                map.controllers().filter_map(|it| measure(it, directory.replica(it.into())));
            self.sizes.replica_bytes = running.collect();
            // A transfer that never ended has no file to share.
            let aside = directory.copies_set_aside().into_iter().filter(|it| it.index > 0);
            self.sizes.set_aside_bytes =
                aside.filter_map(|it| measure(it.group.controller()?, it.store())).collect();
            self.measured = Some(Instant::now());
        }
        self.sizes.clone()
    }
}

fn measure(controller: ControllerId, store: PathBuf) -> Option<(ControllerId, u64)> {
    let files = fs::read_dir(store).ok()?.flatten();
    Some((controller, files.flat_map(|it| it.metadata()).map(|it| it.len()).sum()))
}
