//! What a cluster needs from its operator before it may serve, after a restore or after reboots.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use hopwire_model::{ControllerId, Digest, GroupId, HistoryId, Rfc3339, Time};
use serde::{Deserialize, Serialize};

use super::trust::End;
use super::{Catalog, CatalogVersion};
use crate::{Credential, Rejection, since};

/// A backup that ends earlier had stopped following, and says nothing of where the cluster stopped.
const BACKUP_LAG_MAX: Duration = Duration::from_secs(60);
const WAYS_OUT: &str = "boot the machines from newer disks, or use `hopwire restore`";

/// The first two variants are encoded as protocol 26 encodes an `Option<Unopened>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Opening {
    Usual,
    Restored(Unopened),
    Unconfirmed(Unconfirmed, Option<Unopened>),
    /// From protocol 28: restored and not yet opened, but an operator has confirmed its cut.
    Confirmed(Unopened),
}

/// What a restore leaves for the operator who first opens its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Unopened {
    suspends_tokens_before: Time,
}

/// So many machines have rebooted that the cluster may have gone back in time, or it has just been started
/// from the folders of a restore. It serves nothing, and believes no token, until an operator shows where
/// its history should end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unconfirmed {
    pub name: ClosureName,
    /// The group whose machines rebooted. If several groups' did, the first that was noticed.
    pub rebooted: GroupId,
    /// The history ends at the cut of a restore.
    pub is_restored: bool,
    /// The last evidence that was given, unless none was. A lost landmark is never replaced.
    pub refused: Option<Evidence>,
    /// The disks hold nothing that was served later.
    pub(super) ends_by: Time,
    /// The version in which the closure got its name.
    since: CatalogVersion,
}

/// Evidence counts only with this, so none that was given earlier can confirm a later closure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosureName(u32);

/// How far the directory's log has come, when it applies an order to close.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    /// The random mark of the leader's term. Disks that go back cannot draw it again.
    pub mark: u64,
    /// `None` if the cluster has never told the time.
    pub dated_through: Option<Time>,
}

/// What shows, from outside the cluster's machines, when it last served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// The operator's word, which rests on a history identifier and so is in the cluster's own time.
    LastServed(Time),
    /// A word that may rest on a wall clock alone, and accepts the loss that this would hide.
    /// A restore may lack `accepted` more.
    Loss { last_served: Time, accepted: Duration },
    /// The latest time that a following backup has reached.
    Backup(Time),
    /// The operator has named this transaction, and no controller has it.
    LostTransaction(HistoryId),
    /// A backup has a landmark that the directory's log lacks.
    LostLandmark,
    /// The operator gave no identifier, and accepted no loss. The cluster's time may have been ahead of
    /// any wall clock, and old disks would then seem to reach that much further.
    WallClock,
    /// From protocol 28: the last identifier is from a past that a restore has left behind, and that loss
    /// is not accepted.
    AbandonedPast,
    /// From protocol 28: a cluster that ran from the folders of this very restore gave out this identifier.
    ServedBefore(HistoryId),
    /// From protocol 28: the word must wait, since too few machines of this controller have been heard.
    Unheard(ControllerId),
}

/// Why evidence did not confirm the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("the disks end at least {:.1} s before the cluster last served; {WAYS_OUT}", .0.as_secs_f64())]
    DisksEndEarlier(Duration),
    #[error(
        "the restore's cut is {:.3} s before the cluster last served; if a cluster has served from these \
         folders before, restore from its disks or its backup; if no source has more, give --accept-loss DURATION",
        .0.as_secs_f64()
    )]
    RestoreEndsEarlier(Duration),
    #[error(
        "--accept-loss takes a duration only at the first start of a restored cluster; leave the duration out"
    )]
    LossWithoutRestore,
    #[error(
        "the backup ends over a minute before the disks do, so it does not show when the cluster \
         last served; give --last-served without it"
    )]
    BackupEndsEarlier,
    #[error("the disks lack the transaction {0}; {WAYS_OUT}")]
    LostTransaction(HistoryId),
    #[error("the disks lack history that the backup has; {WAYS_OUT}")]
    LostLandmark,
    #[error(
        "a time cannot show that the disks are whole, since the cluster's own may have been ahead of it; give \
         --last-served a history identifier, from the last answer or the last probe of /v1/now; if your records \
         have none, add --accept-loss, and acknowledged transactions may then be lost unnoticed"
    )]
    WallClock,
    #[error(
        "the last identifier is from a past that a restore has left behind, so these disks lack it; if this \
         cluster has served since, give --last-served an identifier of its own; otherwise add --accept-loss, \
         with a duration that reaches back to that restore's cut if this is a restored cluster's first start; \
         if that is refused too, you have restored from another cluster's sources, so find the right ones"
    )]
    AbandonedPast,
    #[error(
        "a cluster has served from these folders before, and its identifiers would be used again; restore \
         from its disks or its backup, or from the same sources anew; if only `hopwire dev` ran it, give \
         --last-served the old cluster's last identifier"
    )]
    ServedBefore,
    #[error(
        "too few machines of controller {} have been heard, and they may have half of a transaction that \
         other disks have lost; start them, and the confirmation goes on by itself; if they will never run \
         again, give --gone; to serve without them meanwhile, add --accept-loss",
        .0.0
    )]
    Unheard(ControllerId),
}

impl ClosureName {
    fn of(mark: u64, since: CatalogVersion) -> Self {
        let Digest([a, b, c, d, ..]) =
            Digest::of([mark, since.0].map(u64::to_le_bytes).as_flattened());
        Self(u32::from_le_bytes([a, b, c, d]))
    }
}

impl fmt::Display for ClosureName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

impl FromStr for ClosureName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u32::from_str_radix(text, 16).ok().filter(|_| text.len() == 8);
        number.map(Self).ok_or("give the eight hexadecimal digits that `hopwire status` prints")
    }
}

impl fmt::Display for Evidence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::LastServed(time) => {
                write!(f, "the word that it last served at {}", Rfc3339(time))
            }
            Self::Loss { last_served, accepted: Duration::ZERO } => {
                write!(f, "{}, accepting any loss that this hides", Self::LastServed(last_served))
            }
            Self::Loss { last_served, accepted } => write!(
                f,
                "{}, accepting the loss of the {:.3} s before that",
                Self::LastServed(last_served),
                accepted.as_secs_f64()
            ),
            Self::Backup(time) => write!(f, "a backup that ends at {}", Rfc3339(time)),
            Self::LostTransaction(id) => write!(f, "the transaction {id}, which it lacks"),
            Self::LostLandmark => write!(f, "a backup with history that it lacks"),
            Self::WallClock => write!(f, "a wall clock's time alone"),
            Self::AbandonedPast => {
                write!(f, "an identifier from a past that a restore left behind")
            }
            Self::Unheard(ControllerId(id)) => {
                write!(f, "a word that the machines of controller {id} could not check")
            }
            Self::ServedBefore(id) => write!(f, "{id}, which an earlier start of it gave out"),
        }
    }
}

impl Opening {
    fn of(unconfirmed: Option<Unconfirmed>, unopened: Option<Unopened>) -> Self {
        match unconfirmed {
            Some(unconfirmed) => Self::Unconfirmed(unconfirmed, unopened),
            None => unopened.map_or(Self::Usual, Self::Restored),
        }
    }

    fn unopened(self) -> Option<Unopened> {
        match self {
            Self::Usual => None,
            Self::Restored(unopened) | Self::Confirmed(unopened) => Some(unopened),
            Self::Unconfirmed(_, unopened) => unopened,
        }
    }
}

impl Unconfirmed {
    /// Why the last evidence was refused.
    pub fn mismatch(&self) -> Option<Mismatch> {
        self.check(self.refused?).err()
    }

    /// A backup has shown history that these disks lack. No word can undo that.
    pub fn is_refuted(&self) -> bool {
        self.refused == Some(Evidence::LostLandmark)
    }

    pub fn is_later_than(&self, version: CatalogVersion) -> bool {
        self.since > version
    }

    pub fn reaches(&self, time: Time) -> bool {
        time <= self.ends_by
    }

    pub fn check(&self, evidence: Evidence) -> Result<(), Mismatch> {
        let check_reach = |time: Time, accepted| match time.since(self.ends_by) {
            lacking if lacking <= accepted => Ok(()),
            lacking if self.is_restored => Err(Mismatch::RestoreEndsEarlier(lacking)),
            lacking => Err(Mismatch::DisksEndEarlier(lacking)),
        };
        match evidence {
            _ if self.is_refuted() => Err(Mismatch::LostLandmark),
            Evidence::Backup(time) if self.ends_by.since(time) > BACKUP_LAG_MAX => {
                Err(Mismatch::BackupEndsEarlier)
            }
            Evidence::LastServed(time) | Evidence::Backup(time) => {
                check_reach(time, Duration::ZERO)
            }
            // Only a restore begins an era, without which the identifiers of what is lost would be used again.
            Evidence::Loss { accepted, .. } if !self.is_restored && !accepted.is_zero() => {
                Err(Mismatch::LossWithoutRestore)
            }
            Evidence::Loss { last_served, accepted } => check_reach(last_served, accepted),
            Evidence::LostTransaction(id) => Err(Mismatch::LostTransaction(id)),
            Evidence::LostLandmark => Err(Mismatch::LostLandmark),
            Evidence::WallClock => Err(Mismatch::WallClock),
            Evidence::AbandonedPast => Err(Mismatch::AbandonedPast),
            Evidence::ServedBefore(_) => Err(Mismatch::ServedBefore),
            Evidence::Unheard(controller) => Err(Mismatch::Unheard(controller)),
        }
    }
}

impl Catalog {
    /// Until the cluster is first opened, no token works that was issued before `suspends_tokens_before`.
    pub fn await_opening(&mut self, suspends_tokens_before: Time) {
        self.listing.opening = Opening::Restored(Unopened { suspends_tokens_before });
    }

    /// Whether a restore made the cluster, and nobody has opened it since.
    pub fn awaits_opening(&self) -> bool {
        self.listing.opening.unopened().is_some()
    }

    /// Whether a restore made the cluster, and nobody has confirmed or opened it since.
    pub(super) fn awaits_its_first_word(&self) -> bool {
        matches!(self.listing.opening, Opening::Restored(_))
    }

    /// Whether the token may have a revocation that the restore's sources lacked. The new founding
    /// token is the only one from time zero.
    pub fn suspends(&self, token: &Credential) -> bool {
        let unopened = self.listing.opening.unopened();
        let before = unopened.map_or(Time(0), |it| it.suspends_tokens_before);
        (Time(1)..before).contains(&token.issued)
    }

    pub fn unconfirmed(&self) -> Option<&Unconfirmed> {
        let Opening::Unconfirmed(unconfirmed, _) = &self.listing.opening else { return None };
        Some(unconfirmed)
    }

    /// A closure that is in force gets a new name, since the disks may have gone back to before its
    /// confirmation. It keeps its end, since time has gone on while it served nothing.
    pub(crate) fn close_after_reboot(
        &mut self,
        rebooted: GroupId,
        reach: Reach,
        seen: CatalogVersion,
    ) -> Result<(), Rejection> {
        let since = CatalogVersion(self.version().0 + 1);
        let name = ClosureName::of(reach.mark, since);
        if let Some(&old) = self.unconfirmed() {
            // One that its node had not seen was logged after that node's reboot.
            if rebooted == GroupId::Directory && !old.is_later_than(seen) {
                let refused = old.refused.filter(|_| old.is_refuted());
                self.set_unconfirmed(Some(Unconfirmed { name, since, refused, ..old }));
            }
            return Ok(());
        }
        // A late copy would close a cluster whose history has been confirmed since.
        if self.listing.closed.as_ref().is_some_and(|it| it.since > seen) {
            return Err(Rejection::Overtaken("whether the cluster is open".into()));
        }
        let End { time: ends_by, is_the_cut_of_a_restore: is_restored } =
            self.end_of_history(reach.dated_through);
        let closure = Unconfirmed { name, rebooted, is_restored, refused: None, ends_by, since };
        self.set_unconfirmed(Some(closure));
        Ok(())
    }

    /// Evidence that is refused is kept, so that every node can tell the operator why.
    pub(crate) fn confirm_history(
        &mut self,
        name: ClosureName,
        evidence: Evidence,
    ) -> Result<(), Rejection> {
        let Some(&closure) = self.unconfirmed() else { return Ok(()) };
        if closure.name != name {
            return Err(Rejection::Overtaken("whether the cluster is open".into()));
        }
        if !closure.is_refuted() {
            let refused = Unconfirmed { refused: Some(evidence), ..closure };
            self.set_unconfirmed(closure.check(evidence).is_err().then_some(refused));
        }
        Ok(())
    }

    /// Requests and controllers hear of it as they hear of a halt. A halt that is in force stays so.
    fn set_unconfirmed(&mut self, unconfirmed: Option<Unconfirmed>) {
        self.listing.opening = match Opening::of(unconfirmed, self.listing.opening.unopened()) {
            Opening::Restored(unopened) if self.may_use(since::CONFIRMED_RESTORES) => {
                Opening::Confirmed(unopened)
            }
            opening => opening,
        };
        self.impose_closed(self.is_halted());
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::encoding::encode;
    use hopwire_model::{Era, Eras};

    use super::*;

    const END: Time = Time(100_000_000_000);

    const REACH: Reach = Reach { mark: 1, dated_through: Some(END) };
    const SECOND: Duration = Duration::from_secs(1);

    fn closed(mut catalog: Catalog, reach: Reach) -> Catalog {
        catalog.close_after_reboot(GroupId::Directory, reach, catalog.version()).unwrap();
        catalog
    }

    fn rebooted(catalog: Catalog) -> Catalog {
        closed(catalog, REACH)
    }

    fn name_of(catalog: &Catalog) -> ClosureName {
        catalog.unconfirmed().unwrap().name
    }

    fn confirm(catalog: &mut Catalog, evidence: Evidence) -> Option<Mismatch> {
        catalog.confirm_history(name_of(catalog), evidence).unwrap();
        catalog.unconfirmed().and_then(Unconfirmed::mismatch)
    }

    fn loss(last_served: Time, seconds: u32) -> Evidence {
        Evidence::Loss { last_served, accepted: seconds * SECOND }
    }

    #[test]
    fn what_protocol_26_can_say_is_encoded_as_it_was() {
        let unopened = Unopened { suspends_tokens_before: END };
        for old in [None, Some(unopened)] {
            assert_eq!(encode(&Opening::of(None, old)), encode(&old));
        }
    }

    #[test]
    fn only_evidence_that_the_disks_reach_confirms_them() {
        let (mut catalog, second) = (rebooted(Catalog::example()), Duration::from_secs(1));
        for (evidence, mismatch) in [
            (Evidence::LastServed(END + second), Mismatch::DisksEndEarlier(second)),
            (Evidence::Backup(END + second), Mismatch::DisksEndEarlier(second)),
            (Evidence::Backup(END - 61 * second), Mismatch::BackupEndsEarlier),
            (loss(END + second, 5), Mismatch::LossWithoutRestore),
            (loss(END + second, 0), Mismatch::DisksEndEarlier(second)),
            (Evidence::WallClock, Mismatch::WallClock),
        ] {
            assert_eq!(confirm(&mut catalog, evidence), Some(mismatch));
            assert!(catalog.is_closed());
        }
        for evidence in
            [Evidence::LastServed(END), Evidence::Backup(END - 5 * second), loss(END, 0)]
        {
            let mut catalog = catalog.clone();
            assert_eq!(confirm(&mut catalog, evidence), None);
            assert!(!catalog.is_closed());
        }
    }

    #[test]
    fn a_second_reboot_does_not_move_the_end_of_the_history() {
        let later = Reach { dated_through: Some(Time::MAX), ..REACH };
        let mut catalog = closed(rebooted(Catalog::example()), later);
        assert!(confirm(&mut catalog, Evidence::LastServed(END.next())).is_some());
    }

    #[test]
    fn late_copies_neither_close_the_cluster_again_nor_confirm_a_later_closure() {
        let mut catalog = rebooted(Catalog::example());
        let first_closure = name_of(&catalog);
        confirm(&mut catalog, Evidence::LastServed(END));
        assert!(catalog.close_after_reboot(GroupId::Directory, REACH, CatalogVersion(0)).is_err());
        let mut catalog = rebooted(catalog);
        assert!(catalog.confirm_history(first_closure, Evidence::LastServed(END)).is_err());
        assert!(catalog.is_closed());
    }

    #[test]
    fn disks_that_go_back_to_before_a_closure_or_into_it_do_not_repeat_its_name() {
        let (first, again) = (rebooted(Catalog::example()), Reach { mark: 2, ..REACH });
        for snapshot in [Catalog::example(), first.clone()] {
            assert_ne!(name_of(&closed(snapshot, again)), name_of(&first));
        }
        assert_eq!(name_of(&first).to_string().parse(), Ok(name_of(&first)));
    }

    #[test]
    fn nodes_that_close_it_together_give_it_one_name() {
        let mut catalog = rebooted(Catalog::example());
        let (name, seen) = (name_of(&catalog), Catalog::example().version());
        catalog.close_after_reboot(GroupId::Directory, REACH, seen).unwrap();
        assert_eq!(name_of(&catalog), name);
    }

    #[test]
    fn a_lost_landmark_outlasts_any_word_and_another_reboot() {
        let mut catalog = rebooted(Catalog::example());
        confirm(&mut catalog, Evidence::LostLandmark);
        for mut catalog in [catalog.clone(), rebooted(catalog)] {
            let refusal = confirm(&mut catalog, Evidence::LastServed(END));
            assert_eq!(refusal, Some(Mismatch::LostLandmark));
        }
    }

    #[test]
    fn a_restore_ends_at_its_cut_and_may_lack_only_what_the_operator_accepts() {
        let (mut restored, cut) = (Catalog::example(), HistoryId::cut_at(END));
        restored.begin_era(Eras::from(vec![Era { after: cut, tag: 1, kept_through: cut }]));
        let mut catalog = closed(restored, Reach { dated_through: None, ..REACH });
        let last_served = END + 3 * SECOND;
        for evidence in [Evidence::LastServed(last_served), loss(last_served, 2)] {
            let refusal = confirm(&mut catalog, evidence);
            assert_eq!(refusal, Some(Mismatch::RestoreEndsEarlier(3 * SECOND)));
        }
        for evidence in [Evidence::LastServed(END), loss(last_served, 3)] {
            assert_eq!(confirm(&mut catalog.clone(), evidence), None);
        }
    }

    #[test]
    fn a_confirmation_leaves_a_restored_cluster_to_be_opened() {
        let mut restored = Catalog::example();
        restored.begin_era(Default::default());
        restored.await_opening(END);
        let mut catalog = rebooted(restored);
        confirm(&mut catalog, Evidence::LastServed(END));
        assert!(catalog.is_closed() && catalog.awaits_opening() && catalog.unconfirmed().is_none());
    }
}
