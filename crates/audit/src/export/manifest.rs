//! An export's table of contents.

use std::collections::BTreeSet;
use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;

use hopwire_model::{DATED_ID_WINDOW_DEFAULT, Digest, Era, Eras, HistoryId, PublicId, Transaction};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{MANIFEST, TABLES, module_path, part_path};
use crate::{Migration, Programs};

/// Raise it with any change to the bytes that a given record makes.
const FORMAT: u32 = 4;
/// Of an export that is all from before a migration. It is byte for byte what that release wrote.
const FORMAT_BEFORE_MIGRATION: u32 = 2;

#[derive(Default)]
pub struct Manifest {
    /// It has only what comes after this.
    pub after: HistoryId,
    pub versions: FirstRuns,
    /// Those that had begun by the export's cut.
    pub eras: Eras,
    /// No later than the export's cut.
    pub migration: Migration,
    /// As [`Migration::named_window`] gives it.
    pub window_seconds: Option<u32>,
    /// In order. The last ends at the export's cut.
    pub parts: Vec<Part>,
}

pub struct Part {
    pub through: HistoryId,
    /// Of its file in each table. They catch accidents; a forger can make them good.
    pub hashes: [Digest; 2],
}

/// Program versions in the order in which they first ran within the export, each with that transaction.
/// If those leave a field unnamed, all that ran before the export come first, each with its start.
///
/// A version that has not run is not in the record, so nothing that is shown may depend on it.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstRuns(Vec<(HistoryId, Digest)>);

#[derive(Serialize, Deserialize)]
struct ManifestJson {
    format: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    after: Option<String>,
    programs: Vec<String>,
    #[serde(default)]
    first_runs: Vec<String>,
    parts: Vec<PartJson>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    eras: Vec<EraJson>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    format12_through: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    dated_id_window_seconds: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct EraJson {
    after: String,
    tag: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    kept_through: Option<String>,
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
        let ManifestJson {
            format,
            after,
            programs,
            first_runs,
            parts,
            eras,
            format12_through,
            dated_id_window_seconds,
        } = serde_json::from_slice(bytes)?;
        if ![FORMAT, FORMAT_BEFORE_MIGRATION].contains(&format) {
            return Err(format!("it is in format {format}, and this reads {FORMAT}").into());
        }
        let after = after.map(|cut| cut.parse().map(PublicId::unchecked)).transpose()?;
        let mut manifest = Self { after: after.unwrap_or_default(), ..Self::default() };
        for PartJson { through, transactions, entries } in parts {
            let through = through.parse::<PublicId>()?.unchecked();
            if (after.is_some() || !manifest.parts.is_empty()) && through <= manifest.cut() {
                return Err("its parts are not in order".into());
            }
            let hashes = [transactions, entries].map(|hash| hash.parse().unwrap_or_default());
            manifest.parts.push(Part { through, hashes });
        }
        for (first_run, program) in first_runs.iter().zip(programs) {
            let first_run = first_run.parse::<PublicId>()?.unchecked();
            let latest = manifest.versions.0.last().map_or(manifest.after, |(id, _)| *id);
            let ran_earlier = manifest.after != HistoryId::default()
                && [latest, first_run] == [manifest.after; 2];
            if ran_earlier || latest < first_run && first_run <= manifest.cut() {
                manifest.versions.0.push((first_run, program.parse()?));
            }
        }
        let eras =
            eras.iter().map(|era| Era::parse(&era.after, &era.tag, era.kept_through.as_deref()));
        manifest.eras = Eras::from(eras.collect::<Result<Vec<_>, _>>()?).up_to(manifest.cut());
        let migrated = format12_through.map(|cut| cut.parse::<PublicId>()).transpose()?;
        manifest.migration.cut = match format {
            FORMAT_BEFORE_MIGRATION => manifest.cut(),
            _ => migrated.map(PublicId::unchecked).unwrap_or_default().min(manifest.cut()),
        };
        Ok(Self { window_seconds: dated_id_window_seconds, ..manifest })
    }

    pub fn encode(&self) -> Vec<u8> {
        let show = |id: &HistoryId| self.eras.publish(*id).to_string();
        let spell = |Part { through, hashes }: &Part| {
            let [transactions, entries] = hashes.map(|hash| hash.to_string());
            PartJson { through: show(through), transactions, entries }
        };
        let is_all_before = self.migration.covers(self.cut());
        let is_partly_before = !is_all_before && self.migration != Migration::default();
        let json = ManifestJson {
            format: if is_all_before { FORMAT_BEFORE_MIGRATION } else { FORMAT },
            after: (self.after != HistoryId::default()).then(|| show(&self.after)),
            format12_through: is_partly_before.then(|| show(&self.migration.cut)),
            dated_id_window_seconds: self
                .migration
                .named_window(self.cut(), self.dated_id_window()),
            programs: self.versions.0.iter().map(|(_, hash)| hash.to_string()).collect(),
            first_runs: self.versions.0.iter().map(|(id, _)| show(id)).collect(),
            parts: self.parts.iter().map(spell).collect(),
            eras: self
                .eras
                .spelled()
                .map(|(after, tag, kept_through)| EraJson { after, tag, kept_through })
                .collect(),
        };
        serde_json::to_vec_pretty(&json).expect("it is only strings and lists")
    }

    pub fn dated_id_window(&self) -> Duration {
        self.window_seconds.map_or(DATED_ID_WINDOW_DEFAULT, |it| Duration::from_secs(it.into()))
    }

    pub fn cut(&self) -> HistoryId {
        self.start_of(self.parts.len())
    }

    /// A part holds what comes after this.
    pub fn start_of(&self, number: usize) -> HistoryId {
        self.parts[..number].last().map_or(self.after, |part| part.through)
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
    /// For an export that begins after `start`.
    pub fn inherited_at(&self, start: HistoryId) -> Self {
        Self(self.up_to(start).map(|hash| (start, hash)).collect())
    }

    /// Whether they name every field in these, which they have been told of. After a rollback, an
    /// object keeps the fields of a version that no longer runs.
    pub fn name_all_in(&self, transactions: &[Transaction], programs: &Programs) -> bool {
        transactions.par_iter().flat_map_iter(|it| &it.entries).all(|(object, entry)| {
            let kind = programs.kind_among(self.up_to(entry.history_id), object.kind());
            entry
                .version
                .state
                .iter()
                .all(|state| kind.is_some_and(|kind| kind.names_all_of(state)))
        })
    }

    /// `transaction` follows all that were noted before.
    pub fn note(&mut self, transaction: &Transaction) {
        transaction.records.iter().for_each(|record| self.add(transaction.id, record.program));
    }

    pub fn followed_by(mut self, later: &Self) -> Self {
        later.0.iter().for_each(|&(id, program)| self.add(id, program));
        self
    }

    fn add(&mut self, id: HistoryId, program: Digest) {
        if !self.0.iter().rev().any(|(_, known)| *known == program) {
            self.0.push((id, program));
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
