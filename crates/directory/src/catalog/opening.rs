//! What a cluster needs from its operator before it may serve, after a restore or after reboots.

use std::fmt;
use std::time::Duration;

use hopwire_model::{GroupId, HistoryId, Rfc3339, Time};
use serde::{Deserialize, Serialize};

use super::{Catalog, CatalogVersion};
use crate::{Credential, Rejection};

/// A backup that ends earlier had stopped following, and says nothing of where the cluster stopped.
const BACKUP_LAG_MAX: Duration = Duration::from_secs(60);
const WAYS_OUT: &str = "boot the machines from newer disks, or use `hopwire restore`";

/// The first two variants are encoded as protocol 26 encodes an `Option<Unopened>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Opening {
    Usual,
    Restored(Unopened),
    Unconfirmed(Unconfirmed, Option<Unopened>),
}

/// What a restore leaves for the operator who first opens its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Unopened {
    suspends_tokens_before: Time,
}

/// So many machines have rebooted that the cluster may have gone back in time unnoticed. It serves
/// nothing, and believes no token, until an operator shows where its history should end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unconfirmed {
    /// The group whose machines rebooted. If several groups' did, the first that was noticed.
    pub rebooted: GroupId,
    /// The last evidence that was given, unless none was.
    pub refused: Option<Evidence>,
    /// The disks hold nothing that was served later.
    ends_by: Time,
    since: CatalogVersion,
}

/// What shows, from outside the cluster's machines, when it last served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// The operator's word.
    LastServed(Time),
    /// The latest time that a following backup has reached.
    Backup(Time),
    /// The operator has named this transaction, and no controller has it.
    LostTransaction(HistoryId),
    /// A backup has a landmark that the directory's log lacks.
    LostLandmark,
}

/// Why evidence did not confirm the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("the disks end at least {:.1} s before the cluster last served; {WAYS_OUT}", .0.as_secs_f64())]
    DisksEndEarlier(Duration),
    #[error(
        "the backup ends over a minute before the disks do, so it does not show when the cluster \
         last served; give --last-served without it"
    )]
    BackupEndsEarlier,
    #[error("the disks lack the transaction {0}; {WAYS_OUT}")]
    LostTransaction(HistoryId),
    #[error("the disks lack history that the backup has; {WAYS_OUT}")]
    LostLandmark,
}

impl fmt::Display for Evidence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::LastServed(time) => {
                write!(f, "the word that it last served at {}", Rfc3339(time))
            }
            Self::Backup(time) => write!(f, "a backup that ends at {}", Rfc3339(time)),
            Self::LostTransaction(id) => write!(f, "the transaction {id}, which it lacks"),
            Self::LostLandmark => write!(f, "a backup with history that it lacks"),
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
            Self::Restored(unopened) => Some(unopened),
            Self::Unconfirmed(_, unopened) => unopened,
        }
    }
}

impl Unconfirmed {
    /// Why the last evidence was refused.
    pub fn mismatch(&self) -> Option<Mismatch> {
        self.check(self.refused?).err()
    }

    pub fn check(&self, evidence: Evidence) -> Result<(), Mismatch> {
        match evidence {
            Evidence::LastServed(time) | Evidence::Backup(time) if time > self.ends_by => {
                Err(Mismatch::DisksEndEarlier(time.since(self.ends_by)))
            }
            Evidence::Backup(time) if self.ends_by.since(time) > BACKUP_LAG_MAX => {
                Err(Mismatch::BackupEndsEarlier)
            }
            Evidence::LastServed(_) | Evidence::Backup(_) => Ok(()),
            Evidence::LostTransaction(id) => Err(Mismatch::LostTransaction(id)),
            Evidence::LostLandmark => Err(Mismatch::LostLandmark),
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

    /// A closure that is in force stays as it is, since time has gone on while it served nothing.
    pub(crate) fn close_after_reboot(
        &mut self,
        rebooted: GroupId,
        ends_by: Time,
        seen: CatalogVersion,
    ) -> Result<(), Rejection> {
        if self.unconfirmed().is_some() {
            return Ok(());
        }
        // A late copy would close a cluster whose history has been confirmed since.
        if self.listing.closed.as_ref().is_some_and(|it| it.since > seen) {
            return Err(Rejection::Overtaken("whether the cluster is open".into()));
        }
        let since = CatalogVersion(self.version().0 + 1);
        self.set_unconfirmed(Some(Unconfirmed { rebooted, refused: None, ends_by, since }));
        Ok(())
    }

    /// Evidence that is refused is kept, so that every node can tell the operator why.
    pub(crate) fn confirm_history(
        &mut self,
        evidence: Evidence,
        seen: CatalogVersion,
    ) -> Result<(), Rejection> {
        let Some(&unconfirmed) = self.unconfirmed() else { return Ok(()) };
        if unconfirmed.since > seen {
            return Err(Rejection::Overtaken("whether the cluster is open".into()));
        }
        let refused = Unconfirmed { refused: Some(evidence), ..unconfirmed };
        self.set_unconfirmed(unconfirmed.check(evidence).is_err().then_some(refused));
        Ok(())
    }

    /// Requests and controllers hear of it as they hear of a halt. A halt that is in force stays so.
    fn set_unconfirmed(&mut self, unconfirmed: Option<Unconfirmed>) {
        self.listing.opening = Opening::of(unconfirmed, self.listing.opening.unopened());
        self.impose_closed(self.is_halted());
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::encoding::encode;

    use super::*;

    const END: Time = Time(100_000_000_000);

    fn rebooted(mut catalog: Catalog) -> Catalog {
        catalog.close_after_reboot(GroupId::Directory, END, catalog.version()).unwrap();
        catalog
    }

    fn confirm(catalog: &mut Catalog, evidence: Evidence) -> Option<Mismatch> {
        catalog.confirm_history(evidence, catalog.version()).unwrap();
        catalog.unconfirmed().and_then(Unconfirmed::mismatch)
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
        ] {
            assert_eq!(confirm(&mut catalog, evidence), Some(mismatch));
            assert!(catalog.is_closed());
        }
        for evidence in [Evidence::LastServed(END), Evidence::Backup(END - 5 * second)] {
            let mut catalog = catalog.clone();
            assert_eq!(confirm(&mut catalog, evidence), None);
            assert!(!catalog.is_closed());
        }
    }

    #[test]
    fn a_second_reboot_does_not_move_the_end_of_the_history() {
        let mut catalog = rebooted(Catalog::example());
        catalog.close_after_reboot(GroupId::Directory, Time::MAX, catalog.version()).unwrap();
        assert!(confirm(&mut catalog, Evidence::LastServed(END.next())).is_some());
    }

    #[test]
    fn late_copies_neither_close_the_cluster_again_nor_confirm_a_later_closure() {
        let mut catalog = rebooted(Catalog::example());
        let first_closure = catalog.version();
        confirm(&mut catalog, Evidence::LastServed(END));
        assert!(catalog.close_after_reboot(GroupId::Directory, END, CatalogVersion(0)).is_err());
        let mut catalog = rebooted(catalog);
        assert!(catalog.confirm_history(Evidence::LastServed(END), first_closure).is_err());
        assert!(catalog.is_closed());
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
