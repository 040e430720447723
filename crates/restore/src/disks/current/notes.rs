//! The small files beside each node's replicas: its copy of the catalog, its landmark and its settings.

use hopwire_directory::{Catalog, Landmark, Program};
use hopwire_format12::Error::{self as DiskError, Damaged};
use hopwire_machine::StoppedDir;
use hopwire_machine::data_dir::{NotedSettings, Unsound};
use hopwire_model::Digest;

/// Those of all the nodes together.
#[derive(Default)]
pub struct Notes {
    /// Each different one. It lacks any program whose file is damaged on every disk that has it.
    pub catalogs: Vec<Catalog>,
    pub landmarks: Vec<Landmark>,
    pub settings: Vec<NotedSettings>,
}

impl Notes {
    /// Damage is added to `found`, and done without.
    pub fn read(dirs: &[StoppedDir], found: &mut Vec<DiskError>) -> Self {
        let mut notes = Self::default();
        for dir in dirs {
            let mut note =
                |Unsound(reason)| found.push(Damaged { path: dir.path().into(), reason });
            notes.landmarks.extend(dir.landmark().map_err(&mut note).ok().flatten());
            notes.settings.extend(dir.settings().map_err(&mut note).ok().flatten());
            if let Ok(Some(mut catalog)) = dir.catalog().map_err(&mut note) {
                catalog.fetch_programs(|hash| dir.program(hash).map_err(&mut note).ok());
                if !notes.catalogs.contains(&catalog) {
                    notes.catalogs.push(catalog);
                }
            }
        }
        notes
    }

    /// Gives each catalog the programs that it lacks, from another catalog or from `elsewhere`.
    pub fn share_programs(&mut self, elsewhere: impl Fn(Digest) -> Option<Program>) {
        let all = self.catalogs.clone();
        let fetch =
            |hash| all.iter().find_map(|it| it.program(hash)).cloned().or_else(|| elsewhere(hash));
        for catalog in &mut self.catalogs {
            catalog.fetch_programs(fetch);
        }
    }
}
