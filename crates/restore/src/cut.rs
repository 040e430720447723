//! Finds the latest cut at which every transaction is whole.
//!
//! A controller is complete through whatever its backup or its disks reach, and the cut is the lowest
//! of those. Disks that seem whole set no limit. But old disks can seem so, above all without the
//! directory. So the end of history is checked, and a controller that lacks its part of a
//! transaction counts as short from then on.

use std::collections::BTreeSet;
use std::path::PathBuf;

use hopwire_backup::{Expiry, Id};
use hopwire_format12::{Cluster, Controller, Doubt, Range};
use hopwire_model::{Eras, PublicId};

use crate::transactions::{Feed, Transactions};
use crate::writer::{eras_of, history_id, id_of};
use crate::{Error, Result, Sources};

pub struct Cut<'a> {
    pub(crate) sources: &'a Sources,
    pub(crate) at: Id,
    /// Whether the sources are proven to hold all that was ever acknowledged.
    pub(crate) has_whole_sources: bool,
    /// The disks' histories, by controller.
    ranges: Vec<Option<Range>>,
    short: BTreeSet<u16>,
}

/// How far the sources hold one controller's history.
pub struct Reach {
    /// The one that reaches furthest.
    pub source: PathBuf,
    pub through: PublicId,
    /// Nothing shows that it ever had more. Then `through` is the last time that it logged.
    pub seems_whole: bool,
}

impl<'a> Cut<'a> {
    pub fn latest(sources: &'a Sources) -> Result<Self> {
        let seems_whole = |number: &u16| {
            controller(sources, *number).is_some_and(|it| {
                it.seems_whole && sources.copied_through(*number) <= it.at_most_complete_through()
            })
        };
        let mut short =
            BTreeSet::from_iter((0..sources.controllers()).filter(|it| !seems_whole(it)));
        loop {
            let mut lacking = sources.disks.as_ref().map(|it| it.lacking_votes(&short));
            if lacking.as_ref().is_none_or(BTreeSet::is_empty) {
                let cut = Self::given(sources, short.clone())?;
                lacking = Some(cut.lacking_parts()?);
                if lacking.as_ref().is_some_and(BTreeSet::is_empty) {
                    return cut.with_catalog();
                }
            }
            short.extend(lacking.into_iter().flatten());
        }
    }

    /// Moves it back to an identifier as the old cluster showed it.
    pub fn lower_to(&mut self, at: PublicId) -> Result<()> {
        self.lower_to_id(id_of(self.eras().resolve(at)?))
    }

    /// Moves it back to a time, in nanoseconds since 1970.
    pub fn lower_to_time(&mut self, time: u64) -> Result<()> {
        self.lower_to_id(Id::new(time, u64::MAX))
    }

    /// By controller.
    pub fn reaches(&self) -> Vec<Reach> {
        let reach = |number: u16| {
            let (through, sources) = (self.complete_through(number), self.sources);
            let backup =
                sources.backup.as_ref().filter(|_| sources.copied_through(number) == through);
            let disk = controller(sources, number).map(|it| &it.path);
            let last_logged = Id::new(self.range(number).map_or(0, |it| it.newest_time), u64::MAX);
            let seems_whole = through == Id::MAX;
            Reach {
                source: backup.map(|(path, _)| path).or(disk).cloned().unwrap_or_default(),
                through: self.publish(if seems_whole { last_logged } else { through }),
                seems_whole,
            }
        };
        (0..self.sources.controllers()).map(reach).collect()
    }

    /// Nothing at or below this is missing. Without the directory, old disks can pass for whole, and
    /// what they lack may lie below the cut.
    pub(crate) fn sure_through(&self) -> Id {
        let unproven = self.passing_for_whole().filter(|_| !self.sources.has_current_directory());
        unproven.map(|(_, sure)| sure).fold(self.at, Id::min)
    }

    /// As the old cluster showed it.
    pub(crate) fn publish(&self, id: Id) -> PublicId {
        self.eras().publish(history_id(id))
    }

    /// Every transaction above `after` that any source has a part of.
    pub(crate) fn transactions(&self, after: Id) -> Transactions {
        let mut feeds = Vec::new();
        if let Some((path, backup)) = &self.sources.backup {
            for range in backup.ranges() {
                let pages = backup.pages(range, after).map(|page| Ok(page?.rows().collect()));
                feeds.push(Feed::start(path.clone(), pages));
            }
        }
        for (number, range) in self.ranges() {
            let path = controller(self.sources, number).expect("it has a range").path.clone();
            let pages = range.pages(after.max(self.sources.copied_through(number)));
            feeds.push(Feed::start(path, pages.map(|page| Ok(page?))));
        }
        Transactions::merging(feeds)
    }

    /// About how much all the transactions take.
    pub(crate) fn bytes(&self) -> u64 {
        let copied =
            self.sources.backup().into_iter().flat_map(|it| it.ranges()).map(|it| it.bytes);
        let on_disks =
            self.ranges().map(|(number, it)| it.bytes(self.sources.copied_through(number)));
        copied.chain(on_disks).sum()
    }

    /// The backup may settle some of them.
    pub(crate) fn doubts(&self) -> impl Iterator<Item = &Doubt> {
        self.ranges().flat_map(|(_, range)| &range.doubts)
    }

    /// The latest time that any source shows to have been used, in nanoseconds.
    pub(crate) fn newest_time(&self) -> u64 {
        let copied =
            (0..self.sources.controllers()).map(|it| self.sources.copied_through(it).time());
        copied.chain(self.ranges().map(|(_, range)| range.newest_time)).max().unwrap_or(0)
    }

    pub(crate) fn time_ceiling(&self) -> u64 {
        self.sources.disks.as_ref().map_or(0, |disks| disks.time_ceiling)
    }

    /// Which of a controller's receipts had expired at the cut, or fewer.
    pub(crate) fn expiry(&self, number: u16) -> Expiry {
        let on_disk = controller(self.sources, number).map(Controller::expiry).map(|it| {
            // They were kept for that long at least, so no more than this can have gone by the cut.
            let latest = self.at.time().saturating_sub(it.expired_under.as_nanos() as u64);
            Expiry { expired_before: it.expired_before.min(latest), ..it }
        });
        let copied = self.sources.copied(number).map(|range| range.expiry_at(self.at));
        copied.chain(on_disk).max_by_key(|expiry| expiry.expired_before).unwrap_or_default()
    }

    fn given(sources: &'a Sources, short: BTreeSet<u16>) -> Result<Self> {
        let disks = sources.disks.as_ref();
        let mut cut = Self {
            sources,
            at: Id::MAX,
            has_whole_sources: short.is_empty() && sources.has_current_directory(),
            ranges: disks.map(|disks| Cluster::settle(disks, &short)).unwrap_or_default(),
            short,
        };
        for controller in 0..sources.controllers() {
            match cut.complete_through(controller) {
                through if through.time() > 0 => cut.at = cut.at.min(through),
                _ => return Err(Error::NoCut { controller, sources: sources.names() }),
            }
        }
        cut.at = cut.at.min(Id::new(cut.newest_time(), u64::MAX));
        Ok(cut)
    }

    fn with_catalog(self) -> Result<Self> {
        match self.sources.catalog.version > 0 || self.sources.has_newest_catalog() {
            true => Ok(self),
            false => Err(Error::NoCatalog(self.sources.names())),
        }
    }

    /// The controllers that pass for whole, and may be why a transaction below the cut is not.
    fn lacking_parts(&self) -> Result<BTreeSet<u16>> {
        let count = self.sources.controllers();
        let whole = Vec::from_iter(self.passing_for_whole());
        let (mut lacking, mut suspects) = (BTreeSet::new(), BTreeSet::new());
        let Some(after) = whole.iter().map(|(_, sure)| *sure).min() else { return Ok(lacking) };
        let inherited_through = self.sources.inherits_halves_through();
        for transaction in self.transactions(after) {
            let transaction = transaction?;
            if transaction.id > self.at {
                break;
            } else if transaction.is_whole() {
                continue;
            }
            let unsure = whole.iter().filter(|(_, sure)| transaction.id > *sure).map(|it| it.0);
            let owners = BTreeSet::from_iter(transaction.missing().map(|it| it.slot() % count));
            lacking.extend(unsure.clone().filter(|number| owners.contains(number)));
            // Nothing says where a record was, but a controller has all of its part or none.
            if transaction.record().is_none() && transaction.id > inherited_through {
                let has_part =
                    |number| transaction.parts.iter().any(|it| it.slot % count == number);
                suspects.extend(unsure.filter(|&number| !has_part(number)));
            }
        }
        Ok(if lacking.is_empty() { suspects } else { lacking })
    }

    /// The controllers that are not short, each with the point through which it is complete even if old.
    fn passing_for_whole(&self) -> impl Iterator<Item = (u16, Id)> {
        let whole = (0..self.sources.controllers()).filter(|number| !self.short.contains(number));
        whole.filter_map(|number| {
            let on_disks = controller(self.sources, number)?.surely_complete_through();
            Some((number, on_disks.max(self.sources.copied_through(number))))
        })
    }

    fn lower_to_id(&mut self, at: Id) -> Result<()> {
        if at > self.at {
            return Err(Error::AboveLatest { latest: self.publish(self.at) });
        }
        self.at = at;
        Ok(())
    }

    fn complete_through(&self, number: u16) -> Id {
        let on_disks = self.range(number).map(|range| range.complete_through).unwrap_or_default();
        on_disks.max(self.sources.copied_through(number))
    }

    fn range(&self, number: u16) -> Option<&Range> {
        self.ranges.get(usize::from(number))?.as_ref()
    }

    fn ranges(&self) -> impl Iterator<Item = (u16, &Range)> {
        (0..).zip(&self.ranges).filter_map(|(number, range)| Some((number, range.as_ref()?)))
    }

    fn eras(&self) -> Eras {
        eras_of(&self.sources.catalog.eras)
    }
}

fn controller(sources: &Sources, number: u16) -> Option<&Controller> {
    sources.disks.as_ref()?.controllers.get(usize::from(number))?.as_ref()
}
