//! Several exports as one source. Each must begin at the cut of the one before.

use std::path::{Path, PathBuf};

use hopwire_model::{GivenCut, HistoryId};

use super::{Export, FirstRuns};
use crate::error::At;
use crate::{Finding, Programs, Result, Source, Window};

pub struct Series {
    /// In order. There is at least one.
    exports: Vec<(PathBuf, Export)>,
    programs: Programs,
    end: HistoryId,
}

impl Series {
    /// Reads up to `end`, or else all of them. They may be given in any order.
    ///
    /// # Panics
    /// If there are none.
    pub fn open(dirs: &[PathBuf], end: Option<GivenCut>) -> Result<Self> {
        let open = |dir: &PathBuf| Ok((dir.clone(), Export::open(dir, None)?));
        let mut exports = dirs.iter().map(open).collect::<Result<Vec<_>>>()?;
        exports.sort_by_key(|(_, export)| export.start());
        let (_, last) = exports.last().expect("there is at least one");
        let (end, mut programs) = (last.resolve_end(end)?, last.programs().clone());
        let mut reached = exports[0].1.start();
        for (dir, export) in &mut exports {
            let (cut, own) = (export.end(), export.programs());
            if export.start() != reached {
                let [start, reached] =
                    [export.start(), reached].map(|it| programs.eras.publish(it));
                let gap =
                    format!("it begins after {start}, but the export before it ends at {reached}");
                return Err(gap).at(dir);
            }
            // A digest covers only what the last one says of these.
            if own.eras != programs.eras.up_to(cut)
                || own.migration.cut != programs.migration.cut.min(cut)
                || (own.dated_id_window != programs.dated_id_window && !own.migration.covers(cut))
            {
                return Err("the later exports are of a cluster that does not share its past")
                    .at(dir);
            }
            for (hash, module) in export.modules() {
                if programs.module(hash).is_none() {
                    programs.add(hash, module.clone())?;
                }
            }
            export.stop_at(end);
            reached = cut;
        }
        Ok(Self { exports, programs, end })
    }
}

impl Source for Series {
    fn start(&self) -> HistoryId {
        self.exports[0].1.start()
    }

    fn end(&self) -> HistoryId {
        self.end
    }

    fn programs(&self) -> &Programs {
        &self.programs
    }

    fn read(&mut self, after: HistoryId, through: HistoryId) -> Result<Window> {
        let begun = self.exports.partition_point(|(_, export)| export.start() <= after);
        let (dir, export) = &mut self.exports[begun.saturating_sub(1)];
        let window = export.read(after, through)?;
        Ok(Window { findings: found_in(dir, window.findings).collect(), ..window })
    }

    fn is_export(&self) -> bool {
        true
    }

    fn check_the_rest(&self) -> Result<Vec<Finding>> {
        let mut findings = Vec::new();
        for (dir, export) in &self.exports {
            findings.extend(found_in(dir, export.check_the_rest()?));
        }
        Ok(findings)
    }

    fn versions_run_by(&self, cut: HistoryId) -> Option<FirstRuns> {
        let begun = self.exports.iter().take_while(|(_, export)| export.start() <= cut);
        Some(begun.fold(None, |earlier, (_, export)| export.all_versions(earlier))?.as_of(cut))
    }

    fn cut_shown(&self) -> Option<HistoryId> {
        self.exports.last()?.1.cut_shown()
    }

    fn first_shown_after(&self, cut: HistoryId) -> Result<Option<HistoryId>> {
        let mut firsts = self.exports.iter().map(|(_, export)| export.first_shown_after(cut));
        firsts.find_map(Result::transpose).transpose()
    }
}

fn found_in(dir: &Path, findings: Vec<Finding>) -> impl Iterator<Item = Finding> {
    let name =
        |it: Finding| Finding { detail: format!("in {}, {}", dir.display(), it.detail), ..it };
    findings.into_iter().map(name)
}
