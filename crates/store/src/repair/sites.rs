//! All the repairs of history that are under way, and whose turn it is to ask the peers.
//!
//! A site is a block, with every finding in it. Any number are kept. Only asking is limited, since
//! the answers take memory, and a site that the peers cannot help gives way to the others.

use std::collections::BTreeMap;
use std::ops::Range;

use hopwire_model::{Part, StoreError, StoreResult};
use tracing::warn;

use super::history::{Extents, HistoryRepair, PeerCopy, Progress};
use crate::block::BlockFiles;
use crate::saver::Report;

/// Each may hold a few blocks in memory.
const PLACES: usize = 16;

pub(crate) struct Sites {
    block_bytes: u64,
    all: Vec<Site>,
    turns: u64,
}

/// What was last reported of a finding: the bytes that it wants, and whether it is stuck.
type Said = Option<(Option<Range<u64>>, bool)>;

struct Site {
    repair: HistoryRepair,
    parts: BTreeMap<Part, Said>,
    has_place: bool,
    /// The number of its last turn, or zero.
    last_turn: u64,
}

impl Sites {
    pub fn new(block_bytes: u64) -> Self {
        Self { block_bytes, all: Vec::new(), turns: 0 }
    }

    /// Returns false if `part` is not in the history that is kept.
    pub fn add(&mut self, part: Part, files: &BlockFiles, extents: Extents) -> StoreResult<bool> {
        // A finding has one site, or each would unsay what the other waits for.
        if let Some(site) = self.all.iter_mut().find(|site| site.parts.contains_key(&part)) {
            site.repair.take_on(part);
            site.last_turn = 0;
        } else if let Some(place) = self.all.iter_mut().position(|site| site.repair.take_on(part)) {
            self.all[place].parts.entry(part).or_default();
            self.all[place].last_turn = 0;
        } else if let Some(repair) = self.plan(part, files, extents)? {
            self.open(repair, [(part, None)].into(), false);
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Summaries that do not fit together are all given up, and then made again like any that are lost.
    fn plan(
        &self,
        part: Part,
        files: &BlockFiles,
        extents: Extents,
    ) -> StoreResult<Option<HistoryRepair>> {
        let Extents { saved, written } = extents;
        if extents.is_summary_amiss(part, files) && !files.do_summaries_fit(saved, written) {
            warn!("the summaries of blocks are not all this replica's; making them again");
            files.erase_summaries(0..written.blocks)?;
        }
        Ok(HistoryRepair::of(part, files, extents, self.block_bytes))
    }

    pub fn take_copy(&mut self, copy: &PeerCopy) {
        self.all.iter_mut().filter(|it| it.has_place).for_each(|it| it.repair.take_copy(copy));
    }

    /// What there is to report, or `None` if there was nothing to do.
    pub fn step(
        &mut self,
        files: &BlockFiles,
        extents: Extents,
    ) -> StoreResult<Option<Vec<Report>>> {
        self.fill_a_place();
        let Some(place) = self.all.iter().position(|site| !site.repair.is_waiting) else {
            return Ok(None);
        };
        files.read_again()?;
        let (mut site, mut reports) = (self.all.remove(place), Vec::new());
        match site.repair.step(files)? {
            Progress::Busy => self.all.push(site),
            Progress::Waiting => {
                if site.repair.is_stuck || site.repair.has_had_its_turn() {
                    site.sort_out(files, extents, &mut reports)?;
                }
                // At the end of a turn too: a slow saver may find every turn over when it looks.
                site.say_what_it_waits_for(&mut reports);
                if site.repair.has_had_its_turn() {
                    self.turns += 1;
                    (site.has_place, site.last_turn) = (false, self.turns);
                    site.repair.end_turn();
                }
                self.all.push(site);
            }
            Progress::Done => {
                let mut next = None;
                if site.repair.has_written {
                    files.sync()?;
                    // Damage to one block often reaches into the next.
                    let part = Part::Summary(site.repair.blocks.end);
                    next = self.plan(part, files, extents)?;
                }
                let left = site.parts.extract_if(.., |&part, _| site.repair.has_bridged(part));
                let left: Vec<_> = left.map(|(part, _)| part).collect();
                match next.filter(|next| !self.all.iter().any(|it| overlap(&it.repair, next))) {
                    Some(next) => self.open(next, site.parts, site.has_place),
                    None => reports.extend(site.parts.into_keys().map(Report::Repaired)),
                }
                // Their blocks now have summaries, and are repaired like any other.
                for part in left {
                    self.add(part, files, extents)?;
                }
                let holes = site.repair.bridged.iter().map(|hole| Part::History(hole.start));
                reports.extend(holes.map(|part| Report::Found(files.damage(part))));
            }
        }
        Ok(Some(reports))
    }

    /// Two repairs must not write the same summaries, for each would end its blocks elsewhere. So
    /// the new one, which has seen the summaries as they are now, takes over from any other.
    fn open(
        &mut self,
        mut repair: HistoryRepair,
        mut parts: BTreeMap<Part, Said>,
        has_place: bool,
    ) {
        for mut other in
            self.all.extract_if(.., |it| overlap(&it.repair, &repair)).collect::<Vec<_>>()
        {
            repair.has_written |= other.repair.has_written;
            parts.append(&mut other.parts);
        }
        self.all.push(Site { repair, parts, has_place, last_turn: 0 });
    }

    /// Damage that no peer has yet been asked about goes first.
    fn fill_a_place(&mut self) {
        if self.all.iter().filter(|site| site.has_place).count() < PLACES {
            let queue =
                self.all.iter_mut().filter(|it| !it.has_place && it.repair.wanted().is_some());
            if let Some(site) = queue.min_by_key(|site| site.last_turn) {
                (site.has_place, site.repair.is_waiting) = (true, false);
            }
        }
    }
}

impl Site {
    /// The block may never be whole. So whoever waits for a frame that is sound by now is let go,
    /// and each hole becomes a finding of its own.
    fn sort_out(
        &mut self,
        files: &BlockFiles,
        extents: Extents,
        reports: &mut Vec<Report>,
    ) -> StoreResult<()> {
        let Self { repair, parts, .. } = self;
        if std::mem::take(&mut repair.has_written) {
            files.sync()?;
            let next = repair.blocks.end;
            if next < extents.written.blocks
                && let Err(StoreError::Damaged(damage)) =
                    files.check_on_device(next, extents.written)
            {
                reports.push(Report::Found(damage));
            }
        }
        for (part, hole) in repair.lacking() {
            let is_listed = |&listed: &Part| match (listed, part) {
                (Part::History(offset), _) => hole.contains(&offset),
                (_, Part::Summary(_)) => repair.lacks(listed),
                _ => false,
            };
            if !parts.keys().any(is_listed) {
                parts.insert(part, None);
                reports.push(Report::Found(files.damage(part)));
            }
        }
        let sound = parts.extract_if(.., |&part, _| !repair.lacks(part));
        reports.extend(sound.map(|(part, _)| Report::Repaired(part)));
        Ok(())
    }

    /// One of its findings asks for all.
    fn say_what_it_waits_for(&mut self, reports: &mut Vec<Report>) {
        let mut wanted = self.repair.wanted().filter(|_| self.has_place);
        if wanted.is_none() {
            self.has_place = false;
            self.repair.drop_copies();
        }
        for (&part, said) in &mut self.parts {
            let was_stuck = matches!(said, Some((_, true)));
            let now = (wanted.take(), was_stuck || self.repair.is_stuck);
            if said.replace(now.clone()).as_ref() != Some(&now) {
                reports.push(Report::Waiting { part, wanted: now.0, is_stuck: now.1 });
            }
        }
    }
}

fn overlap(one: &HistoryRepair, other: &HistoryRepair) -> bool {
    one.blocks.start < other.blocks.end && other.blocks.start < one.blocks.end
}

#[cfg(test)]
mod tests {
    use hopwire_model::{HistoryCopy, Shared};

    use super::*;
    use crate::block::{Block, Extent};

    /// However many answers come between two steps, and whether or not there are places for all.
    #[test]
    fn every_lost_block_is_said_to_be_stuck_at_any_pace_of_answers() {
        for (blocks, rounds) in
            [1, 2, 5, 3 * PLACES].into_iter().flat_map(|it| [1, 3, 50].map(|r| (it, r)))
        {
            let (dir, mut written) = (tempfile::tempdir().unwrap(), Extent::default());
            let files = BlockFiles::open(dir.path(), written, &mut Vec::new()).unwrap();
            for _ in 0..blocks {
                let block = Block::new(written.end, vec![9; 100].into(), Default::default());
                files.append(&mut written, &block).unwrap();
            }
            files.overwrite(&vec![0; 100 * blocks], 0).unwrap();
            let (mut sites, extents) = (Sites::new(100), Extents { saved: written, written });
            for block in 0..blocks as u64 {
                assert!(sites.add(Part::History(100 * block), &files, extents).unwrap());
            }
            let mut said = BTreeMap::new();
            for _ in 0..20 * blocks {
                for report in sites.step(&files, extents).unwrap().unwrap_or_default() {
                    if let Report::Waiting { part, wanted, is_stuck } = report {
                        said.insert(part, (wanted, is_stuck));
                    }
                }
                for range in said.values().filter_map(|(wanted, _)| wanted.clone()) {
                    for peer in [1, 2].repeat(rounds) {
                        let (range, copy) = (range.clone(), HistoryCopy::default());
                        sites.take_copy(&PeerCopy::new(peer, range, copy, Shared::Everything));
                    }
                }
            }
            let stuck = said.values().filter(|(_, is_stuck)| *is_stuck).count();
            assert_eq!(stuck, blocks, "with {rounds} rounds of answers to a step");
        }
    }
}
