//! The node's copy of the catalog. It is written again at every change, such as a new token, so the
//! programs lie beside it in files of their own. Those are durable before any catalog that names them.

use std::collections::BTreeSet;
use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use hopwire_directory::{Catalog, CatalogVersion, Program, since};
use hopwire_model::Digest;
use tracing::warn;

use super::offline::{Unsound, read_file};
use super::{CATALOG, DataDir};

const PROGRAMS: &str = "programs";

/// What this process knows to be on the disk.
#[derive(Default)]
pub struct Saved {
    /// Of the last catalog that it has written.
    version: Option<CatalogVersion>,
    /// Those whose files it has written, or has read and found sound.
    programs: BTreeSet<Digest>,
}

impl Saved {
    pub fn forget_deleted(&mut self, dir: &Path) {
        let count = self.programs.len();
        self.programs.retain(|&hash| dir.join(file_of(hash)).exists());
        if self.programs.len() < count || !dir.join(CATALOG).exists() {
            self.version = None;
        }
    }
}

impl DataDir {
    /// Lets a restarted node find replaced machines, and replay its log, before the directory answers.
    pub fn cached_catalog(&self) -> Option<Catalog> {
        let mut saved = self.cached.lock();
        read(&self.path, |hash| _ = saved.programs.insert(hash))
    }

    /// Returns whether this or a later one is now safe on the disk.
    pub fn cache_catalog(&self, catalog: &Catalog) -> bool {
        let (mut saved, version) = (self.cached.lock(), Some(catalog.version()));
        if saved.version >= version {
            return true;
        }
        let is_saved = match catalog.may_use(since::PROGRAMS_APART) {
            true => {
                let programs = self.save_programs(catalog, &mut saved.programs);
                let warn =
                    |error: &_| warn!(%error, "cannot cache the catalog; carrying on without");
                programs.inspect_err(warn).is_ok()
                    && self.cache(CATALOG, &catalog.without_programs())
            }
            false => self.cache(CATALOG, catalog),
        };
        if is_saved {
            saved.version = version;
        }
        is_saved
    }

    fn save_programs(&self, catalog: &Catalog, saved: &mut BTreeSet<Digest>) -> io::Result<()> {
        let unsaved = Vec::from_iter(catalog.versions().filter(|hash| !saved.contains(hash)));
        if !unsaved.is_empty() {
            self.anchored(|| {
                match DirBuilder::new().mode(0o700).create(self.path.join(PROGRAMS)) {
                    Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                    made => made?,
                }
                File::open(&self.path)?.sync_all()
            })?;
        }
        for program in unsaved.into_iter().filter_map(|hash| catalog.program(hash)) {
            self.save(&file_of(program.hash), program)?;
            saved.insert(program.hash);
        }
        Ok(())
    }
}

/// `None` unless all of it is sound. `note_sound` is told of each program's file that is.
pub fn read(dir: &Path, mut note_sound: impl FnMut(Digest)) -> Option<Catalog> {
    let catalog: Catalog = read_file(dir, CATALOG).ok()??;
    catalog.with_programs(|hash| read_program(dir, hash).ok().inspect(|_| note_sound(hash)))
}

/// For a program that the catalog names, so a missing file is damage too.
pub fn read_program(dir: &Path, hash: Digest) -> Result<Program, Unsound> {
    let program: Option<Program> = read_file(dir, &file_of(hash))?;
    let lacking = || Unsound(format!("its catalog needs the file {}", file_of(hash)));
    program.filter(|it| it.hash == hash).ok_or_else(lacking)
}

fn file_of(hash: Digest) -> String {
    format!("{PROGRAMS}/{hash}")
}
