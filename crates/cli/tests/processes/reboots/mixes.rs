//! Restores from every mix of sources that snapshots leave behind.
//!
//! A cluster pays, deploys and revokes after its snapshots were taken. In each mix, whatever it acknowledged
//! must be in the restored cluster, or the operator must have to accept its loss.

use std::fs;
use std::path::{Path, PathBuf};

use hopwire_machine::StoppedDir;
use hopwire_model::Digest;
use serde_json::Value;

use super::{Machines, PARTS};
use crate::harness::{Ran, copy_dir, eventually, hopwire, run};
use crate::restoring::named_apart;

const PROBE: &[u8] = include_bytes!("../../../../../programs/probe/probe.wasm");
const NEXT_PROBE: &[u8] = include_bytes!("../../../../../programs/probe-next/probe.wasm");
const RESTORES_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disks {
    Lost,
    Current,
    /// The rest are all of one snapshot.
    NeverStarted,
    /// One at a time, so that no node was proven, and the cluster was not closed.
    Started,
    Closed,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Backup {
    Lost,
    Behind,
    /// It has the first payment after the snapshot, and the deployment.
    Ahead,
}

#[derive(Clone, Copy, Debug)]
struct Mix {
    directory: Disks,
    controller: Disks,
    backup: Backup,
    is_called_stopped: bool,
}

struct Disaster {
    folder: PathBuf,
    /// The two payments after the snapshot, which are the last transactions.
    payments: [String; 2],
    transactions: u64,
}

/// What a data directory's catalog says of the changes after the snapshot.
#[derive(Clone, Copy, Default)]
struct Known {
    has_deployment: bool,
    has_revocation: bool,
    suspends_token: bool,
}

impl Known {
    fn on(disk: &Path) -> Self {
        let dir = StoppedDir::lock(disk).unwrap().unwrap();
        let catalog = dir.catalog().unwrap().unwrap().with_programs(|it| dir.program(it).ok());
        let catalog = catalog.unwrap();
        let token = catalog.credentials().find(|it| it.caller.name == "thief");
        Self {
            has_deployment: catalog.programs().any(|it| it.hash == Digest::of(NEXT_PROBE)),
            has_revocation: token.is_none_or(|it| it.revoked),
            suspends_token: token.is_some_and(|it| catalog.suspends(it)),
        }
    }
}

impl Disaster {
    async fn stage(machines: &Machines) -> Self {
        let (cluster, names) = (&machines.cluster, machines.cluster.names());
        let folder = cluster.folder().path().to_owned();
        let back_up = |backup: Backup| {
            let to = folder.join(format!("backup-{backup:?}"));
            run(cluster.hopwire(["backup", "--patience=90s", "--to"]).arg(to)).expect_code(0);
        };
        cluster.client.deploy(PROBE).await.unwrap();
        let thief =
            cluster.client.issue_tokens("member", &["thief"], None).await.unwrap().remove(0);
        back_up(Backup::Behind);
        machines.pay().await;
        let snapshots = machines.take_snapshots().await;
        let first = machines.pay().await;
        cluster.client.deploy(NEXT_PROBE).await.unwrap();
        back_up(Backup::Ahead);
        cluster.client.revoke_token(&thief.about.id).await.unwrap();
        let payments = [first, machines.pay().await];
        for name in &names {
            let has_saved = async || {
                let cached = fs::read(folder.join("nodes").join(name).join("catalog")).ok()?;
                String::from_utf8_lossy(&cached).contains("token-revoke").then_some(())
            };
            eventually("a node to save the revocation", has_saved).await;
        }

        // A rename leaves the very files in which the nodes ran.
        let keep_as = |disks: Disks| {
            cluster.kill_all();
            drop(fs::remove_dir_all(folder.join("memory")));
            fs::rename(folder.join("nodes"), folder.join(format!("{disks:?}"))).unwrap();
            fs::remove_dir_all(folder.join("cluster.notes")).unwrap();
            PARTS.iter().for_each(|it| copy_dir(&snapshots.path().join(it), &folder.join(it)));
        };
        keep_as(Disks::Current);
        keep_as(Disks::NeverStarted);
        for name in &names {
            machines.start_node(name, &[]);
            machines.await_start_of(name).await;
            cluster.kill(name).unwrap();
        }
        keep_as(Disks::Started);
        machines.start_all();
        machines.await_closure(|_| true).await;
        keep_as(Disks::Closed);
        machines.start_all();
        machines.give_evidence(&names[0], &["--last-served", &payments[0]]).await;
        machines.await_closure(|it| it.refusal.is_some()).await;
        keep_as(Disks::Refused);

        let mut disaster = Self { folder, payments, transactions: 0 };
        let (directory, controller) = (Disks::Current, Disks::Current);
        let all = Mix { directory, controller, backup: Backup::Lost, is_called_stopped: true };
        let report = disaster.restore(all, &[]).0.expect_code(0).json();
        assert_eq!(report["whole"], true);
        disaster.transactions = report["transactions"].as_u64().unwrap();
        disaster
    }

    fn disks(&self, stage: Disks, of_the_directory: bool) -> Vec<PathBuf> {
        let all = fs::read_dir(self.folder.join(format!("{stage:?}"))).into_iter().flatten();
        let all = all.map(|it| it.unwrap().path());
        all.filter(|it| it.join("data/directory").exists() == of_the_directory).collect()
    }

    fn restore(&self, mix: Mix, flags: &[&str]) -> (Ran, Option<Known>) {
        let (new, mut command) = (tempfile::tempdir().unwrap(), hopwire(["restore", "--json"]));
        command.args(["--nodes=3", "--dir"]).arg(new.path()).args(flags);
        for disk in [self.disks(mix.directory, true), self.disks(mix.controller, false)].concat() {
            command.arg("--disks").arg(disk);
        }
        if mix.backup != Backup::Lost {
            command.arg("--from").arg(self.folder.join(format!("backup-{:?}", mix.backup)));
        }
        let ran = run(command.args(mix.is_called_stopped.then_some("--stopped")));
        let node = new.path().join("nodes/east-1");
        (ran, node.exists().then(|| Known::on(&node)))
    }

    /// What the soundest of the sources know.
    fn known_to(&self, mix: Mix) -> Known {
        let is_current = [mix.directory, mix.controller].contains(&Disks::Current);
        let has_deployment = is_current || mix.backup == Backup::Ahead;
        Known { has_deployment, has_revocation: is_current, suspends_token: false }
    }

    /// Returns each promise that the restore has broken.
    fn judge(
        &self,
        mix: Mix,
        sources: Known,
        report: &Value,
        restored: Known,
    ) -> Vec<&'static str> {
        let lost = (self.transactions - report["transactions"].as_u64().unwrap()) as usize;
        let first_lost = (lost > 0).then(|| &*self.payments[2_usize.saturating_sub(lost)]);
        let has_all = lost == 0 && restored.has_deployment && restored.has_revocation;
        let is_warned = report["warnings"].as_array().unwrap().iter().any(|it| {
            ["repeat", "may be a copy"].iter().any(|words| it.as_str().unwrap().contains(words))
        });
        let is_asked = restored.has_revocation || restored.suspends_token;
        let is_misled = mix.misleads_the_restore();
        let promises = [
            (
                "a lost payment is above the cut",
                first_lost.is_none_or(|it| report["cut"].as_str().unwrap() < it),
            ),
            ("it has a source's deployment", restored.has_deployment || !sources.has_deployment),
            ("it has a source's revocation", restored.has_revocation || !sources.has_revocation),
            ("no revoked token works unasked", is_asked || is_misled),
            ("it warns of a lost deployment", restored.has_deployment || is_warned || is_misled),
            (
                "what seems whole has everything",
                has_all || report["seems_whole"] == false || is_misled,
            ),
        ];
        promises.into_iter().filter(|(_, is_kept)| !is_kept).map(|(what, _)| what).collect()
    }

    fn check(&self, mix: Mix) -> Vec<String> {
        let broken = match self.restore(mix, &[]) {
            (ran, Some(restored)) => self.judge(mix, self.known_to(mix), &ran.json(), restored),
            (_, None) if mix.must_make_a_cluster() => vec!["it makes a cluster"],
            (_, None) => Vec::new(),
        };
        broken.into_iter().map(|promise| format!("{mix:?} breaks: {promise}")).collect()
    }

    /// Harms `file` on each of the controllers' current disks, and puts it back afterwards.
    fn check_harm(&self, file: &str, is_deleted: bool, mix: Mix) {
        let paths =
            Vec::from_iter(self.disks(Disks::Current, false).iter().map(|it| it.join(file)));
        let sound = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
        for (path, bytes) in paths.iter().zip(&sound) {
            let flipped = Vec::from_iter(bytes.iter().map(|byte| byte ^ 1));
            if is_deleted { fs::remove_file(path) } else { fs::write(path, flipped) }.unwrap();
        }
        // Only a module is known to have been there.
        let is_damage = !is_deleted || file.starts_with("programs/");
        if is_damage {
            self.restore(mix, &[]).0.expect_code(1).expect_text(file).expect_text("--salvage");
        }
        let (ran, restored) = self.restore(mix, &["--salvage"]);
        let report = ran.expect_code(0).json();
        assert_eq!(report["damage"].to_string().contains(file), is_damage, "{file}, {mix:?}");
        let controller = if file == "catalog" { Disks::Lost } else { Disks::Current };
        let sources = self.known_to(Mix { controller, ..mix });
        let broken = self.judge(mix, sources, &report, restored.unwrap());
        assert!(broken.is_empty(), "without {file}, {mix:?} breaks {broken:?}");
        paths.iter().zip(sound).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
}

impl Mix {
    fn all() -> Vec<Self> {
        use Disks::*;
        let (stages, mut all) =
            ([Lost, Current, NeverStarted, Started, Closed, Refused], Vec::new());
        for (directory, controller) in
            stages.into_iter().flat_map(|it| stages.map(|other| (it, other)))
        {
            for backup in [Backup::Lost, Backup::Behind, Backup::Ahead] {
                let mix =
                    |is_called_stopped| Self { directory, controller, backup, is_called_stopped };
                all.extend([false, true].map(mix));
            }
        }
        all
    }

    /// `--stopped` is untrue of a snapshot, and no source here can show that.
    fn misleads_the_restore(self) -> bool {
        let has_any = |stages: [Disks; 2]| {
            stages.contains(&self.directory) || stages.contains(&self.controller)
        };
        self.is_called_stopped
            && has_any([Disks::NeverStarted, Disks::Started])
            && !has_any([Disks::Closed, Disks::Refused])
            && self.backup != Backup::Ahead
    }

    /// Any other may be refused, as incomplete or as of two pasts.
    fn must_make_a_cluster(self) -> bool {
        self.controller != Disks::Lost && [Disks::Lost, self.controller].contains(&self.directory)
    }
}

#[tokio::test]
async fn no_mix_of_sources_loses_what_was_acknowledged_without_the_operators_word() {
    let machines = Machines::start(named_apart(3)).await;
    let (disaster, mixes) = (&Disaster::stage(&machines).await, Mix::all());
    let broken: Vec<String> = std::thread::scope(|scope| {
        let shares = mixes.chunks(mixes.len().div_ceil(RESTORES_AT_ONCE));
        let check = |share: &[Mix]| Vec::from_iter(share.iter().flat_map(|&it| disaster.check(it)));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || check(share))));
        threads.into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    assert!(broken.is_empty(), "{}", broken.join("\n"));

    let old_module = format!("programs/{}", Digest::of(PROBE));
    for file in ["catalog", &old_module, "landmark", "settings"] {
        for (directory, backup) in [(Disks::Lost, Backup::Behind), (Disks::Current, Backup::Lost)] {
            let mix =
                Mix { directory, controller: Disks::Current, backup, is_called_stopped: true };
            [false, true].into_iter().for_each(|it| disaster.check_harm(file, it, mix));
        }
    }
}
