//! An export's table of contents.

use std::collections::BTreeSet;
use std::error::Error;
use std::path::PathBuf;

use hopwire_model::{Digest, HistoryId, Transaction};
use serde::{Deserialize, Serialize};

use super::{MANIFEST, TABLES, module_path, part_path};

/// Raise it with any change to the bytes that a given record makes.
const FORMAT: u32 = 4;

#[derive(Default)]
pub struct Manifest {
    pub versions: FirstRuns,
    /// In order. The last ends at the export's cut.
    pub parts: Vec<Part>,
}

pub struct Part {
    pub through: HistoryId,
    /// Of its file in each table. They catch accidents; a forger can make them good.
    pub hashes: [Digest; 2],
}

/// Program versions in the order in which they first ran, each with that transaction.
///
/// A version that has not run is not in the record, so nothing that is shown may depend on it.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct FirstRuns(Vec<(HistoryId, Digest)>);

#[derive(Serialize, Deserialize)]
struct ManifestJson {
    format: u32,
    programs: Vec<String>,
    #[serde(default)]
    first_runs: Vec<String>,
    parts: Vec<PartJson>,
}

#[derive(Serialize, Deserialize)]
struct PartJson {
    through: String,
    transactions: String,
    entries: String,
}

impl Manifest {
    /// It passes over what no export could say, so only [`Self::encode`] shows whether it was there.
    pub fn decode(bytes: &[u8]) -> Result<Self, Box<dyn Error>> {
        let ManifestJson { format, programs, first_runs, parts } = serde_json::from_slice(bytes)?;
        if format != FORMAT {
            return Err(format!("it is in format {format}, and this reads {FORMAT}").into());
        }
        let mut manifest = Self::default();
        for PartJson { through, transactions, entries } in parts {
            let through = through.parse()?;
            if !manifest.parts.is_empty() && through <= manifest.cut() {
                return Err("its parts are not in order".into());
            }
            let hashes = [transactions, entries].map(|hash| hash.parse().unwrap_or_default());
            manifest.parts.push(Part { through, hashes });
        }
        for (first_run, program) in first_runs.iter().zip(programs) {
            let first_run = first_run.parse()?;
            let latest = manifest.versions.0.last().map_or(HistoryId::default(), |(id, _)| *id);
            if latest < first_run && first_run <= manifest.cut() {
                manifest.versions.0.push((first_run, program.parse()?));
            }
        }
        Ok(manifest)
    }

    pub fn encode(&self) -> Vec<u8> {
        let spell = |Part { through, hashes }: &Part| {
            let [transactions, entries] = hashes.map(|hash| hash.to_string());
            PartJson { through: through.to_string(), transactions, entries }
        };
        let json = ManifestJson {
            format: FORMAT,
            programs: self.versions.0.iter().map(|(_, hash)| hash.to_string()).collect(),
            first_runs: self.versions.0.iter().map(|(id, _)| id.to_string()).collect(),
            parts: self.parts.iter().map(spell).collect(),
        };
        serde_json::to_vec_pretty(&json).expect("it is only strings and lists")
    }

    pub fn cut(&self) -> HistoryId {
        self.start_of(self.parts.len())
    }

    /// A part holds what comes after this.
    pub fn start_of(&self, number: usize) -> HistoryId {
        self.parts[..number].last().map_or(HistoryId::default(), |part| part.through)
    }

    pub fn modules(&self) -> impl Iterator<Item = Digest> {
        self.versions.up_to(self.cut())
    }

    /// Every file of the export.
    pub fn files(&self) -> BTreeSet<PathBuf> {
        let paths = |number| TABLES.map(|table| part_path(&table, number));
        let parts = (0..self.parts.len()).flat_map(paths);
        parts.chain(self.modules().map(module_path)).chain([MANIFEST.into()]).collect()
    }
}

impl FirstRuns {
    /// `transaction` follows all that were noted before.
    pub fn note(&mut self, transaction: &Transaction) {
        for record in &transaction.records {
            if !self.0.iter().rev().any(|(_, known)| *known == record.program) {
                self.0.push((transaction.id, record.program));
            }
        }
    }

    /// Those that had run by `cut`, the earliest first.
    pub fn up_to(&self, cut: HistoryId) -> impl DoubleEndedIterator<Item = Digest> {
        self.0.iter().filter(move |(id, _)| *id <= cut).map(|(_, hash)| *hash)
    }

    pub fn as_of(&self, cut: HistoryId) -> Self {
        Self(self.0.iter().copied().filter(|(id, _)| *id <= cut).collect())
    }
}
