//! Eras tell the identifiers of a restored cluster from those of the past that it left behind.
//!
//! A restore begins an era at its cut, with a random tag. The cluster that it was made from may have
//! issued identifiers above that cut, and may still be issuing them, so no span of time could tell
//! the two apart. Users therefore see each identifier with the tag of its era. Nothing that is
//! stored or hashed has a tag.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use crate::{HistoryId, InvalidHistoryId, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    /// The cut of the restore that began it.
    pub after: HistoryId,
    pub tag: u64,
    /// The transactions from `after` up to here ran before the restore. It kept them, but could not
    /// vouch that none between them is missing, so they have this era's identifiers.
    pub kept_through: HistoryId,
}

/// The restores that led to a cluster, oldest first. They never change while it lives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<Era>")]
pub struct Eras(
    // `None` if there are none, so that most clusters count no references for each transaction.
    Option<Arc<[Era]>>,
);

/// A history identifier as users see it. Comparing two of one cluster as strings gives their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicId {
    id: HistoryId,
    /// `None` before the first restore.
    tag: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AbandonedHistory {
    #[error(
        "{given} is from a past that this cluster does not share, since it was restored to the cut \
         {cut}; start again from that cut, or from an earlier identifier"
    )]
    Dropped { given: PublicId, cut: PublicId },
    #[error("{0} is from another cluster, made by a restore, whose past this one does not share")]
    Foreign(PublicId),
}

impl Era {
    /// From what [`Eras::spelled`] gives.
    pub fn parse(after: &str, tag: &str, kept: Option<&str>) -> Result<Self, InvalidHistoryId> {
        let kept_through = kept.unwrap_or(after).parse::<PublicId>()?.id;
        Ok(Self { after: after.parse::<PublicId>()?.id, tag: parse_tag(tag)?, kept_through })
    }

    /// The end of what its restore kept above the cut, if that is anything.
    pub fn kept_above_cut(&self) -> Option<HistoryId> {
        Some(self.kept_through).filter(|&kept| kept > self.after)
    }
}

fn parse_tag(text: &str) -> Result<u64, InvalidHistoryId> {
    hex::FromHex::from_hex(text).map(u64::from_be_bytes).map_err(|_| InvalidHistoryId)
}

impl Eras {
    /// Each one's cut, tag and [`Era::kept_above_cut`], as users see them.
    pub fn spelled(&self) -> impl Iterator<Item = (String, String, Option<String>)> {
        self.iter().map(|era| {
            let kept =
                era.kept_above_cut().map(|id| PublicId { id, tag: Some(era.tag) }.to_string());
            (self.publish(era.after).to_string(), format!("{:016x}", era.tag), kept)
        })
    }

    pub fn iter(&self) -> std::slice::Iter<'_, Era> {
        self.0.as_deref().unwrap_or_default().iter()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Those that had begun by `id`.
    pub fn up_to(&self, id: HistoryId) -> Self {
        self.only(|era| era.after < id)
    }

    /// Those that a transaction of this time ran under, however many restores have followed.
    pub fn as_of(&self, time: Time) -> Self {
        self.only(|era| era.kept_through < HistoryId { time, serial: 0 })
    }

    fn only(&self, is_wanted: impl Fn(&Era) -> bool) -> Self {
        match self.iter().all(&is_wanted) {
            true => self.clone(),
            false => Vec::from_iter(self.iter().copied().filter(is_wanted)).into(),
        }
    }

    /// The eras of a cluster that is restored from this one at `cut`, and keeps nothing above it.
    pub fn restored_at(&self, cut: HistoryId, tag: u64) -> Self {
        self.followed_by(Era { after: cut, tag, kept_through: cut })
    }

    pub fn followed_by(&self, era: Era) -> Self {
        Vec::from_iter(self.up_to(era.after).iter().copied().chain([era])).into()
    }

    pub fn publish(&self, id: HistoryId) -> PublicId {
        PublicId { id, tag: self.iter().rfind(|era| era.after < id).map(|era| era.tag) }
    }

    pub fn resolve(&self, given: PublicId) -> Result<HistoryId, AbandonedHistory> {
        if self.publish(given.id) == given {
            return Ok(given.id);
        }
        // The restore that ended the identifier's era, if that era is one of ours.
        let ended_by = match given.tag {
            None => self.iter().next(),
            Some(tag) => self.iter().skip_while(|era| era.tag != tag).nth(1),
        };
        Err(match ended_by.filter(|era| era.after < given.id) {
            Some(era) => AbandonedHistory::Dropped { given, cut: self.publish(era.after) },
            None => AbandonedHistory::Foreign(given),
        })
    }
}

impl From<Vec<Era>> for Eras {
    fn from(eras: Vec<Era>) -> Self {
        Self((!eras.is_empty()).then(|| eras.into()))
    }
}

impl Serialize for Eras {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(self.iter())
    }
}

impl PublicId {
    /// Its place in the order of some cluster. Only [`Eras::resolve`] says whether that is this one.
    pub fn unchecked(self) -> HistoryId {
        self.id
    }

    pub fn has_tag(self) -> bool {
        self.tag.is_some()
    }
}

impl fmt::Display for PublicId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.fmt(f)?;
        self.tag.map_or(Ok(()), |tag| write!(f, "{tag:016x}"))
    }
}

impl FromStr for PublicId {
    type Err = InvalidHistoryId;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (id, tag) = text.split_at_checked(32).ok_or(InvalidHistoryId)?;
        let tag = (!tag.is_empty()).then(|| parse_tag(tag));
        Ok(Self { id: id.parse()?, tag: tag.transpose()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    fn cut(time: u64) -> HistoryId {
        HistoryId::cut_at(Time(time))
    }

    #[test]
    fn a_restored_cluster_shares_the_past_up_to_its_cut_and_no_further() {
        let original = Eras::default();
        let restored = original.restored_at(cut(10), 7);
        assert_eq!(restored.resolve(original.publish(cut(10))), Ok(cut(10)));
        assert_eq!(original.resolve(restored.publish(cut(10))), Ok(cut(10)));
        let (given, cut_shown) = (original.publish(cut(11)), original.publish(cut(10)));
        assert_eq!(
            restored.resolve(given),
            Err(AbandonedHistory::Dropped { given, cut: cut_shown })
        );
        let given = restored.publish(cut(11));
        assert_eq!(restored.resolve(given), Ok(cut(11)));
        assert_eq!(original.resolve(given), Err(AbandonedHistory::Foreign(given)));
        let drill = original.restored_at(cut(10), 8);
        assert_eq!(drill.resolve(given), Err(AbandonedHistory::Foreign(given)));
    }

    #[test]
    fn a_second_restore_keeps_the_eras_below_its_cut_and_drops_the_rest() {
        let first = Eras::default().restored_at(cut(10), 7);
        let later = first.restored_at(cut(20), 8);
        assert_eq!(later.resolve(first.publish(cut(20))), Ok(cut(20)));
        let given = first.publish(cut(21));
        let dropped = AbandonedHistory::Dropped { given, cut: first.publish(cut(20)) };
        assert_eq!(later.resolve(given), Err(dropped));
        assert_eq!(later.as_of(Time(20)), first);
        for earlier in [5, 10].map(|time| later.restored_at(cut(time), 9)) {
            assert_eq!(earlier.iter().count(), 1);
            assert!(earlier.resolve(first.publish(cut(11))).is_err());
        }
    }

    #[test]
    fn what_is_kept_above_the_cut_has_new_identifiers_but_ran_before_the_era() {
        let era = Era { after: cut(10), tag: 7, kept_through: cut(20) };
        let (original, restored) = (Eras::default(), Eras::default().followed_by(era));
        assert!(restored.resolve(original.publish(cut(15))).is_err());
        assert_eq!((restored.as_of(Time(20)), &restored.as_of(Time(21))), (original, &restored));
        let (after, tag, kept) = restored.spelled().next().unwrap();
        assert_eq!(Era::parse(&after, &tag, kept.as_deref()).unwrap(), era);
    }

    #[test]
    fn public_identifiers_keep_their_order_as_strings() {
        let eras = Eras::default().restored_at(cut(10), u64::MAX).restored_at(cut(20), 0);
        let ids = [9, 10, 11, 20, 21].map(|time| eras.publish(cut(time)));
        assert!(ids.map(|id| id.to_string()).is_sorted());
        assert_eq!(ids.map(|id| id.to_string().parse::<PublicId>().unwrap()), ids);
        for tail in ["0", "+000000000000000", "é00000000000000", "00000000000000000"] {
            assert!(format!("{}{tail}", cut(1)).parse::<PublicId>().is_err());
        }
    }

    #[test]
    fn eras_are_encoded_as_a_list() {
        let list = vec![Era { after: cut(10), tag: 7, kept_through: cut(20) }];
        for list in [Vec::new(), list] {
            assert_eq!(encode(&Eras::from(list.clone())), encode(&list));
            assert_eq!(decode::<Eras>(&encode(&list)).unwrap(), list.into());
        }
    }
}
