//! The modules that declare an audit's sums, which its work folder keeps.
//!
//! A day's export has only the versions that ran on that day, and perhaps none of them has the tally.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use hopwire_storage::fs::{FileSystem, OsFileSystem};

use crate::error::At;
use crate::workspace::Workspace;
use crate::{Programs, Result, Sum};

/// In the work folder. Each file is named by its hash.
const SUMMED: &str = "summed";

impl Sum {
    /// Parses each of `texts`, and divides it `by` those fields. What `programs` do not declare is looked
    /// for in the modules that the `work` folder has kept.
    pub fn parse_all(
        texts: &[String],
        by: &[String],
        programs: &Programs,
        work: Option<&Path>,
    ) -> Result<Vec<Self>> {
        let parse = |programs: &Programs| {
            texts.iter().map(|text| Self::parse(text, programs)?.divided_by(by, programs)).collect()
        };
        match (parse(programs), work) {
            (Err(_), Some(work)) => parse(&with_those_kept(programs.clone(), &work.join(SUMMED))?),
            (parsed, _) => parsed,
        }
    }
}

fn with_those_kept(mut programs: Programs, dir: &Path) -> Result<Programs> {
    let files = match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(programs),
        listed => listed.at(dir)?,
    };
    for file in files {
        let file = file.at(dir)?;
        // Any other is a draft that a crash has left.
        if let Ok(hash) = file.file_name().to_string_lossy().parse() {
            programs.add(hash, fs::read(file.path()).at(&file.path())?.into())?;
        }
    }
    Ok(programs)
}

impl Workspace {
    /// Keeps whichever of `programs` declare the kinds of `sums`.
    pub fn keep_modules_of(&self, sums: &[Sum], programs: &Programs) -> Result<()> {
        let dir = self.dir().join(SUMMED);
        let kinds = sums.iter().flat_map(Sum::kinds);
        for (hash, module) in kinds.filter_map(|kind| programs.widest_version(kind)) {
            let path = dir.join(hash.to_string());
            if !path.exists() {
                OsFileSystem.create_dir(&dir).at(&dir)?;
                crate::workspace::write_whole(&path, module)?;
                fs::File::open(&dir).and_then(|dir| dir.sync_all()).at(&dir)?;
            }
        }
        Ok(())
    }
}
