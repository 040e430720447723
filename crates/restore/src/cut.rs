//! Finds the latest cut at which every transaction is whole.
//!
//! A share of the keys is complete through whatever its backup or its disks reach, and the cut is the lowest
//! of those. Disks that seem whole set no limit. But old disks can seem so, above all without the
//! directory. So the end of history is checked, and a controller that lacks its part of a
//! transaction counts as short from then on.
//!
//! Old disks that lack only their own controller's transactions pass even that. Unless the sources rule
//! them out, the cut that users are given is therefore lower: [`Cut::sure_through`]. What is found between
//! the two is kept, in the new era.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use hopwire_backup::{Expiry, Id, KeyRange, KeySpace};
use hopwire_model::{Eras, Item, PublicId, Record, Retentions, Time};

use crate::disks::{Holding, Settled};
use crate::sources::key_in;
use crate::terms::{eras_of, history_id, id_of};
use crate::transactions::{Feed, Transactions, decode};
use crate::{Error, Result, Sources};

pub struct Cut<'a> {
    pub(crate) sources: &'a Sources,
    /// Nothing above this is kept.
    pub(crate) at: Id,
    /// Whether the sources hold all that was acknowledged before the disks were taken.
    pub(crate) has_whole_sources: bool,
    /// The disks' histories, by share.
    ranges: Vec<Option<Settled>>,
    short: BTreeSet<usize>,
}

/// How far the sources hold one controller's history.
pub struct Reach {
    pub controller: u16,
    /// The one that reaches furthest.
    pub source: PathBuf,
    pub through: PublicId,
    /// Nothing shows that it ever had more. Then `through` is the last time that it logged.
    pub seems_whole: bool,
}

impl<'a> Cut<'a> {
    pub fn latest(sources: &'a Sources) -> Result<Self> {
        let seems_whole = |share: &usize| {
            disk(sources, *share).is_some_and(|it| {
                it.seems_whole && sources.copied_up_to(*share) <= it.at_most_complete_through
            })
        };
        let mut short =
            BTreeSet::from_iter((0..sources.shares.len()).filter(|it| !seems_whole(it)));
        loop {
            let mut lacking = sources.disks.as_ref().map(|it| it.votes.lacking(&short));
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

    /// In order of keys.
    pub fn reaches(&self) -> Vec<Reach> {
        let reach = |share: usize| {
            let (through, sources) = (self.complete_through(share), self.sources);
            let backup =
                sources.backup.as_ref().filter(|_| sources.copied_through(share) == through);
            let disk = disk(sources, share).map(|it| &it.path);
            let last_logged = Id::new(self.range(share).map_or(0, |it| it.newest_time), u64::MAX);
            let seems_whole = through == Id::MAX;
            Reach {
                controller: sources.shares[share].controller,
                source: backup.map(|(path, _)| path).or(disk).cloned().unwrap_or_default(),
                through: self.publish(if seems_whole { last_logged } else { through }),
                seems_whole,
            }
        };
        (0..self.sources.shares.len()).map(reach).collect()
    }

    /// Nothing at or below this is missing, even if the disks that pass for whole are old.
    pub(crate) fn sure_through(&self) -> Id {
        let unproven = self.passing_for_whole().filter(|_| !self.sources.show_old_disks());
        // A backup vouches for what it has, whatever has happened to the disks since.
        let copied = self.sources.backup().and_then(|it| it.cut()).unwrap_or_default();
        let unconfirmed = self.sources.unconfirmed_above().map(|cut| cut.max(copied));
        unproven.map(|(_, sure)| sure).chain(unconfirmed).fold(self.at, Id::min)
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
                let (path, encoding) = (path.clone(), backup.identity().item_encoding);
                let pages = backup.pages(range, after);
                feeds.push(Feed::start(
                    pages.map(move |page| decode(page?.rows(), encoding, &path)),
                ));
            }
        }
        for (share, range) in self.ranges() {
            let (space, least) = (self.sources.key_space, self.sources.copied_through(share));
            let further =
                Vec::from_iter(self.sources.copied_parts(share).filter(|it| it.1 > least));
            let is_copied = move |item: &Item| {
                further.iter().any(|&(keys, through)| {
                    id_of(item.history_id()) <= through
                        && keys.contains(key_in(space, item.object()))
                })
            };
            feeds.push(Feed::start(
                range.history.pages(after.max(least)).map(move |page| {
                    Ok(page?.into_iter().filter(|item| !is_copied(item)).collect())
                }),
            ));
        }
        Transactions::merging(feeds)
    }

    /// About how much all the transactions take.
    pub(crate) fn bytes(&self) -> u64 {
        let copied = self.sources.copied(KeyRange::ALL).map(|range| range.bytes);
        let on_disks =
            self.ranges().map(|(share, it)| it.history.bytes(self.sources.copied_through(share)));
        copied.chain(on_disks).sum()
    }

    /// The backup may settle some of them.
    pub(crate) fn doubts(&self) -> impl Iterator<Item = &(Id, Record)> {
        self.ranges().flat_map(|(_, range)| &range.doubts)
    }

    /// The latest time that any source shows to have been used, in nanoseconds.
    pub(crate) fn newest_time(&self) -> u64 {
        let copied = self.sources.copied(KeyRange::ALL).map(|range| range.complete_through.time());
        copied.chain(self.ranges().map(|(_, range)| range.newest_time)).max().unwrap_or(0)
    }

    pub(crate) fn time_ceiling(&self) -> u64 {
        self.sources.disks.as_ref().map_or(0, |disks| disks.time_ceiling)
    }

    /// Which receipts of the objects with these keys had expired at the cut that users are given, or
    /// fewer. They resend all that is above it, however long the old cluster worked on.
    pub(crate) fn expiry(&self, keys: KeyRange) -> Expiry {
        let cut = self.sure_through();
        // Slots say nothing of today's keys, so each new controller has objects of every old one.
        let keys = if self.sources.key_space == KeySpace::Hashed { keys } else { KeyRange::ALL };
        let expiry_of = |share: usize, part: KeyRange| {
            let on_disk = disk(self.sources, share).map(|Holding { expiry, .. }| {
                // They were kept for that long at least, so no more than this can have gone by the cut.
                let latest = cut.time().saturating_sub(expiry.expired_under.as_nanos() as u64);
                Expiry { expired_before: expiry.expired_before.min(latest), ..*expiry }
            });
            let copied = self.sources.copied(part).map(|range| range.expiry_at(cut));
            copied.chain(on_disk).max_by_key(|expiry| expiry.expired_before).unwrap_or_default()
        };
        let parts = (0..self.sources.shares.len())
            .filter(|&it| self.sources.shares[it].keys.overlaps(keys));
        let parts =
            parts.flat_map(|share| self.sources.copied_parts(share).map(move |it| (share, it.0)));
        let expiries = parts.map(|(share, part)| expiry_of(share, part));
        expiries.min_by_key(|expiry| expiry.expired_before).unwrap_or_default()
    }

    /// All under which any receipt has expired. The earlier formats kept only the last, and their logs.
    pub(crate) fn retentions(&self) -> Retentions {
        let (sources, mut all) = (self.sources, Retentions::default());
        let disks = sources.shares.iter().filter_map(|share| share.disk.as_ref());
        all.extend(disks.flat_map(|disk| disk.retentions.iter()));
        let copied = sources.backup().into_iter().flat_map(|backup| backup.retentions());
        all.extend(copied.map(|(&span, &before)| (Duration::from_millis(span), Time(before))));
        if sources.format12_through() == Id::MAX {
            let copied = sources.copied(KeyRange::ALL).map(|range| range.expiry_at(Id::MAX));
            all.extend(copied.map(|it| (it.expired_under, Time(it.expired_before))));
            all.extend(sources.settings().receipt_retention.map(|it| (it, Time(self.at.time()))));
        }
        all
    }

    fn given(sources: &'a Sources, short: BTreeSet<usize>) -> Result<Self> {
        let ranges = sources.disks.as_ref().map(|disks| disks.votes.settle(&short));
        let mut cut = Self {
            sources,
            at: Id::MAX,
            has_whole_sources: short.is_empty() && sources.show_old_disks(),
            ranges: ranges.transpose()?.unwrap_or_default(),
            short,
        };
        for (share, held) in sources.shares.iter().enumerate() {
            match cut.complete_through(share) {
                through if through.time() > 0 => cut.at = cut.at.min(through),
                _ => {
                    return Err(Error::NoCut {
                        controller: held.controller,
                        sources: sources.names(),
                    });
                }
            }
        }
        // A client may hold a later cut that no controller logged, as from `/v1/now` or a stream's opening.
        let are_originals = cut.has_whole_sources && sources.possible_copy().is_none();
        let told = if are_originals { cut.time_ceiling() } else { 0 };
        cut.at = cut.at.min(Id::new(cut.newest_time().max(told), u64::MAX));
        Ok(cut)
    }

    fn with_catalog(self) -> Result<Self> {
        match self.sources.catalog.version > 0 || self.sources.has_newest_catalog() {
            true => Ok(self),
            false => Err(Error::NoCatalog(self.sources.names())),
        }
    }

    /// The shares that pass for whole, and may be why a transaction below the cut is not.
    fn lacking_parts(&self) -> Result<BTreeSet<usize>> {
        let share_of = |object: &_| self.sources.share_of(object);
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
            let owners = BTreeSet::from_iter(transaction.missing().map(share_of));
            lacking.extend(unsure.clone().filter(|share| owners.contains(share)));
            // Nothing says where a record was, but a controller has all of its part or none.
            if transaction.record().is_none() && transaction.id > inherited_through {
                let has_part =
                    |share| transaction.parts.iter().any(|it| share_of(it.object()) == share);
                suspects.extend(unsure.filter(|&share| !has_part(share)));
            }
        }
        Ok(if lacking.is_empty() { suspects } else { lacking })
    }

    /// The shares that are not short, each with the point through which it is complete even if old.
    fn passing_for_whole(&self) -> impl Iterator<Item = (usize, Id)> {
        let whole = (0..self.sources.shares.len()).filter(|share| !self.short.contains(share));
        whole.filter_map(|share| {
            let on_disks = disk(self.sources, share)?.surely_complete_through;
            Some((share, on_disks.max(self.sources.copied_through(share))))
        })
    }

    fn lower_to_id(&mut self, at: Id) -> Result<()> {
        if at > self.at {
            return Err(Error::AboveLatest { latest: self.publish(self.at) });
        }
        self.at = at;
        Ok(())
    }

    fn complete_through(&self, share: usize) -> Id {
        let on_disks = self.range(share).map(|range| range.complete_through).unwrap_or_default();
        on_disks.max(self.sources.copied_through(share))
    }

    fn range(&self, share: usize) -> Option<&Settled> {
        self.ranges.get(share)?.as_ref()
    }

    fn ranges(&self) -> impl Iterator<Item = (usize, &Settled)> {
        self.ranges.iter().enumerate().filter_map(|(share, range)| Some((share, range.as_ref()?)))
    }

    pub(crate) fn eras(&self) -> Eras {
        eras_of(&self.sources.catalog.eras)
    }
}

fn disk(sources: &Sources, share: usize) -> Option<&Holding> {
    sources.shares[share].disk.as_ref()
}
