//! The export that `383fbcbf` wrote passes the audit, by the rules that its records ran under.

use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use hopwire_audit::{
    Audit, Check, Export, Exporter, KeptDigest, Migration, Programs, Report, Source, Window,
};
use hopwire_model::letter::Bounce;
use hopwire_model::{HistoryId, Verdict};
use tempfile::TempDir;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/format12");

pub fn unpacked(name: &str) -> (TempDir, PathBuf) {
    let dir = TempDir::new().unwrap();
    let mut tar = Command::new("tar");
    tar.arg("-xzf").arg(format!("{FIXTURES}/{name}.tar.gz")).arg("-C").arg(dir.path());
    assert!(tar.status().unwrap().success());
    let export = dir.path().join(name);
    (dir, export)
}

fn kept_digest() -> String {
    let told = fs::read(Path::new(FIXTURES).join("crashed.json")).unwrap();
    serde_json::from_slice::<serde_json::Value>(&told).unwrap()["digest"].as_str().unwrap().into()
}

pub fn audit_in(workspace: &Path) -> Audit {
    Audit {
        from: HistoryId::default(),
        sums: Vec::new(),
        against: None,
        allows_later: false,
        receipt_retention: Duration::from_secs(86_400),
        believes_shorter_retentions: false,
        workspace: workspace.into(),
        is_temporary: false,
        memory_bytes: 64 << 20,
    }
}

pub fn audit(source: &mut dyn Source, against: Option<KeptDigest>) -> Report {
    let workspace = TempDir::new().unwrap();
    let audit = Audit { against, is_temporary: true, ..audit_in(workspace.path()) };
    audit.run(source, &mut |_| ControlFlow::Continue(())).unwrap()
}

/// The export's record, from a cluster that says that it was migrated elsewhere.
struct Relabelled(Export, Programs, HistoryId);

impl Relabelled {
    fn new(export: &Path, migration: Migration, end: HistoryId) -> Self {
        let export = Export::open(export, None).unwrap();
        let mut programs = export.programs().clone();
        programs.migration = migration;
        Self(export, programs, end)
    }
}

impl Source for Relabelled {
    fn end(&self) -> HistoryId {
        self.2
    }

    fn programs(&self) -> &Programs {
        &self.1
    }

    fn read(&mut self, after: HistoryId, through: HistoryId) -> hopwire_audit::Result<Window> {
        match after < self.0.end() {
            true => self.0.read(after, through),
            false => Ok(Window { through, ..Window::default() }),
        }
    }
}

#[test]
fn the_frozen_export_is_sound_and_has_its_digest() {
    let (_dir, export) = unpacked("export");
    let mut export = Export::open(&export, None).unwrap();
    let report = audit(&mut export, Some(KeptDigest::load(&kept_digest()).unwrap()));
    assert_eq!(report.findings, []);
    assert_eq!(report.digest.line(&Default::default()), kept_digest());
    assert_eq!(report.replayed, report.digest.transactions);

    let all = export.read(HistoryId::default(), export.end()).unwrap().transactions;
    let verdicts = Vec::from_iter(all.iter().flat_map(|it| &it.records).map(|it| &it.verdict));
    for wanted in ["out_of_fuel", "stack_overflow", "trapped"] {
        let is_it = |it: &&Verdict| matches!(it, Verdict::Refused { code, .. } if code == wanted);
        assert!(verdicts.iter().any(is_it), "no {wanted} was run again");
    }
}

/// Today's exports mark a refused delivery, and today's letters have one more field.
#[test]
fn so_is_one_with_a_refused_letter() {
    let (_dir, export) = unpacked("export-with-a-refused-letter");
    let mut export = Export::open(&export, None).unwrap();
    assert_eq!(audit(&mut export, None).findings, []);
    let all = export.read(HistoryId::default(), export.end()).unwrap().transactions;
    assert!(all.iter().any(|it| Bounce::of(&it.records[0], &it.entries).is_some()));
}

#[test]
fn by_todays_rules_it_would_be_unsound() {
    let (_dir, export) = unpacked("export");
    let end = Export::open(&export, None).unwrap().end();
    let report = audit(&mut Relabelled::new(&export, Migration::default(), end), None);
    for check in [Check::Chain, Check::Replay] {
        assert!(report.findings.iter().any(|it| it.check == check), "{:?}", report.findings);
    }
}

#[test]
fn a_migrated_cluster_exports_its_past_as_before_and_says_later_where_it_was_migrated() {
    let (dir, export) = unpacked("export");
    let end = Export::open(&export, None).unwrap().end();
    let later = |seconds| HistoryId::cut_at(end.time + Duration::from_secs(seconds));
    let copy = |name: &str, migrated_at, end| {
        let (to, migration) = (dir.path().join(name), Migration { cut: migrated_at });
        let mut source = Relabelled::new(&export, migration, end);
        Exporter::copy(&mut source, Default::default(), None, &to, &mut |_| {
            ControlFlow::Continue(())
        })
        .unwrap();
        let report = audit(&mut Export::open(&to, None).unwrap(), None);
        assert_eq!(report.findings, []);
        let manifest = fs::read_to_string(to.join("manifest.json")).unwrap();
        (manifest, report.digest.line(&Default::default()))
    };
    let frozen = fs::read_to_string(export.join("manifest.json")).unwrap();
    assert_eq!(copy("past", later(1), end), (frozen, kept_digest()));
    let [(manifest, digest), (_, other)] =
        [1, 2].map(|seconds| copy(&seconds.to_string(), later(seconds), later(3)));
    assert!(manifest.contains(&format!("\"format12_through\": \"{}\"", later(1))), "{manifest}");
    assert_ne!(digest, other, "the digest does not cover all of the manifest");
}
