//! What a restore tells its operator.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use hopwire_model::PublicId;
use hopwire_restore::{Destination, Halves, Outdated, Reach, Restored, Sources, Tally};
use serde_json::json;

use crate::init;
use crate::output::{Table, say_json};

/// No folder can show this. See journal/bugs/proven-on-a-word.md.
const PROVISO: &str = "no node ran after these disks were taken, in them or in any copy";

pub struct Report<'a> {
    pub sources: &'a Sources,
    pub reaches: Vec<Reach>,
    pub restored: Restored,
    pub destination: &'a Destination,
}

impl Report<'_> {
    pub fn warn(&self) {
        self.warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
        init::warn_of_authority(&self.destination.folder, &self.destination.config);
        init::ask_for_archive(&self.destination.folder, &self.destination.config);
        if !hopwire_local::is_local(&self.destination.config) {
            init::warn_of_shared_machines(&self.destination.config);
        }
    }

    pub fn say(&self) {
        let Restored { cut, transactions, letters_waiting, callers, .. } = &self.restored;
        let reaches = self.reaches.iter().map(|reach| {
            let end = if reach.seems_whole { ", its end" } else { "" };
            [
                reach.controller.to_string(),
                time_of(reach.through) + end,
                reach.source.display().to_string(),
            ]
        });
        say!("{}\n", Table::new(["CONTROLLER", "COMPLETE TO", "SOURCE"], reaches));
        say!("Restored {transactions} transactions, and {letters_waiting} letters that wait.");
        say!("The cut is {cut}, at {}.", time_of(*cut));
        say!("{}", self.verdict());
        if !callers.is_empty() {
            let rows = callers.iter().map(|Tally { name, dropped, in_doubt, file, .. }| {
                let name = name.clone().unwrap_or("(record lost)".into());
                [name, dropped.to_string(), in_doubt.to_string(), file.display().to_string()]
            });
            say!("\n{}", Table::new(["CALLER", "DROPPED", "IN DOUBT", "LIST"], rows));
        }
        let Destination { folder, config, .. } = self.destination;
        say!();
        if hopwire_local::is_local(config) {
            say!("To run it:\n  hopwire dev --dir '{}'", folder.path().display());
        } else {
            init::describe(folder, config);
        }
        say!(
            "
It starts closed to members and to letters, with its time at {} or later.
Nodes that `hopwire dev` does not run serve nothing until you confirm its history, and `hopwire status` says how.
Stop the old cluster for good, check the clocks, and then run `hopwire open`. Never open a drill.
Old tokens {}. A new operator's is in {}.",
            humantime::format_rfc3339_seconds(self.restored.resumes_at),
            if self.sources.may_lack_a_revocation() {
                "wait for `open --keep-tokens`"
            } else {
                "work"
            },
            folder.token_path().display(),
        );
    }

    pub fn say_as_json(&self) -> Result<()> {
        let Restored { cut, is_whole, transactions, letters_waiting, callers, halves, .. } =
            &self.restored;
        let reaches = self.reaches.iter().map(|Reach { controller, source, through, seems_whole }| {
            let (source, through) = (source.to_string_lossy(), through.to_string());
            json!({"controller": controller, "source": source, "complete_through": through, "seems_whole": seems_whole})
        });
        let callers = callers.iter().map(|Tally { role, name, dropped, in_doubt, file }| {
            let file = file.to_string_lossy();
            json!({"role": role, "name": name, "dropped": dropped, "in_doubt": in_doubt, "file": file})
        });
        let mut report = json!({
            "cut": cut.to_string(),
            "cut_time": time_of(*cut),
            "whole": is_whole,
            "seems_whole": self.restored.seems_whole,
            "proviso": is_whole.then_some(PROVISO),
            "kept_through": self.restored.kept_through.to_string(),
            "kept_above_cut": self.restored.kept_above_cut,
            "prepared_through": self.restored.prepared_through.map(|id| id.to_string()),
            "dropped": self.dropped(),
            "in_doubt": self.in_doubt(),
            "transactions": transactions,
            "letters_waiting": letters_waiting,
            "halves": halves.as_ref().map_or(0, |halves| halves.count),
            "halves_file": halves.as_ref().map(|halves| halves.file.to_string_lossy()),
            "callers": Vec::from_iter(callers),
            "controllers": Vec::from_iter(reaches),
            "build_again": Vec::from_iter(self.restored.outdated.iter().map(|it| &it.name)),
            "damage": self.sources.damage(),
            "warnings": self.warnings(),
        });
        let founded = init::describe_as_json(&self.destination.folder, &self.destination.config)?;
        for (name, value) in founded.as_object().into_iter().flatten() {
            report[name] = value.clone();
        }
        say_json(&report)
    }

    fn verdict(&self) -> String {
        if self.restored.is_whole {
            return format!(
                "It is whole if --stopped is true: that {PROVISO}.
Above the cut, {} transactions are kept under new identifiers.",
                self.restored.kept_above_cut
            );
        }
        format!(
            "It may not be whole. Above the cut, {} transactions are kept under new identifiers, {} are dropped, and {} are in doubt.
Others may have left no trace, so members must send again all that is above the cut, with the same keys.",
            self.restored.kept_above_cut,
            self.dropped(),
            self.in_doubt(),
        )
    }

    fn warnings(&self) -> Vec<String> {
        let Restored { halves, unexplained_half, unfounded, .. } = &self.restored;
        let copy = self.sources.possible_copy().filter(|_| self.sources.has_newest_catalog());
        let is_unconfirmed = self.sources.are_disks_unconfirmed();
        let copy = copy.filter(|_| self.sources.word_stands.is_none() && !is_unconfirmed);
        let mut warnings = Vec::from_iter(copy.map(|path| {
            format!(
                "{} may be a copy, and a copy cannot show that its cluster did not go on; if every node had stopped before any disk was copied, and none ran again, delete this cluster and restore with --stopped",
                path.display()
            )
        }));
        if self.restored.seems_whole && !self.restored.is_whole {
            warnings.push(format!("these disks show no loss, but their cut holds only if {PROVISO}, which no folder can show; if you know that, restore with --stopped to have the result called whole"));
        }
        if is_unconfirmed {
            warnings.push("these disks are of a cluster that awaited a confirmation, so they may have gone back in time, and count as copies even with --stopped; repeat the latest changes to tokens, quotas and programs before you open the cluster".into());
        } else if self.sources.word_stands == Some(false) {
            warnings.push("--stopped was ignored, since some group's disks are missing or behind another source; later disks would lose less".into());
        }
        if self.sources.has_forked_catalogs {
            warnings.push("the sources' catalogs are of different pasts, and the changes of only one are in force; check `hopwire changes`, and repeat the other's before you open the cluster".into());
        }
        if !self.sources.is_of_one_past {
            warnings.push("without the archive, or across damaged history, the backup and the disks cannot be shown to be of one past; if the disks were ever put back to a snapshot, restore from one of them alone".into());
        }
        warnings.extend(self.restored.prepared_through.map(|id| {
            format!(
                "history up to {} stays in the old cluster's prepared folder of the archive, and was not read; never delete that folder, and keep the backup until `hopwire audit` has passed",
                time_of(id)
            )
        }));
        warnings.extend(unfounded.map(|id| {
            format!(
                "transaction {id} read what no source has, so nothing from there on is kept; some controller's disks are old, and later ones would lose less"
            )
        }));
        warnings.extend(halves.as_ref().map(|Halves { count, file }| {
            format!(
                "{count} transactions were half done in the old cluster, by an earlier loss, and still are; {} lists them",
                file.display()
            )
        }));
        warnings.extend(unexplained_half.map(|id| {
            format!(
                "transaction {id} is half done on disks that go on past it, so nothing from there on is kept; a group once went on from old disks, and what it forgot may be earlier still"
            )
        }));
        warnings.extend(self.restored.outdated.iter().map(|Outdated { name, refusal }| match refusal {
            Some(why) => format!("the program {name} cannot run here ({why}); build and deploy it again before you open the cluster"),
            None => format!("the program {name} is from before tallies were private, and keeps none so; build and deploy it again, or open the cluster with --share-tallies"),
        }));
        if !self.sources.has_newest_catalog() {
            warnings.push("without most of the directory's disks, the latest changes to tokens, quotas and programs may be missing; repeat them before you open the cluster".into());
        }
        if self.sources.may_lack_a_revocation() {
            warnings.push("a token may have been revoked after these sources end, so the old ones are suspended; revoke any such again, and open the cluster with --keep-tokens".into());
        }
        if self.sources.may_lack_scoped_tokens() {
            warnings.push("the backup has no log of changes; if its cluster was at protocol 27 or later, an earlier release wrote it and left out every scoped token too, so issue those again".into());
        }
        if self.sources.lacks_a_deployment() {
            warnings.push("a controller had heard of a deployment or a halt that no source has; deploy your programs again before you open the cluster".into());
        }
        if !self.sources.has_founding_token {
            warnings.push("the sources do not show which operator's token the old cluster.toml named last, so none that it named works here; use the new one, and check the new cluster.toml's settings".into());
        }
        warnings
    }

    fn dropped(&self) -> u64 {
        self.restored.callers.iter().map(|caller| caller.dropped).sum()
    }

    fn in_doubt(&self) -> u64 {
        self.restored.callers.iter().map(|caller| caller.in_doubt).sum()
    }
}

pub fn time_of(id: PublicId) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_nanos(id.unchecked().time.0);
    humantime::format_rfc3339_millis(time).to_string()
}
