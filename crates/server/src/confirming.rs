//! Holds an operator's evidence against the disks, after reboots or a restore have closed the cluster.
//!
//! The directory judges a time by itself, but only to within 2 s. So whatever names an exact point of
//! the history is first looked up here.

mod witnesses;

use std::sync::Arc;
use std::time::Duration;

use hopwire_directory::{Catalog, ClosureName, Evidence, Landmark, Mismatch, Unconfirmed, since};
use hopwire_machine::clock;
use hopwire_model::{AbandonedHistory, Eras, HistoryId, KeyRange, PublicId, Time};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Found, Query, Reader, SCAN_PAGE_BYTES, Scan};
use tokio::sync::oneshot;
use tracing::{error, info, warn};

use crate::handle::{NodeHandle, Touch};
use crate::host::Host;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const READ_WITHIN: Duration = Duration::from_secs(5);

/// The operator's evidence of when the cluster last served.
#[derive(Clone)]
pub struct Confirmation {
    pub closure: ClosureName,
    pub last_served: Time,
    /// The operator accepts what a wall clock's time would hide, and that a restore lacks this much more.
    pub accepted_loss: Option<Duration>,
    /// The cluster has given these out, so the disks must have each that names a transaction.
    pub identifiers: Vec<PublicId>,
    pub backup: Option<ReadBackup>,
}

/// It may block for minutes, and the flag may be left over from long ago. So it is called beside the running node.
pub type ReadBackup = Arc<dyn Fn() -> Result<BackupEnd, String> + Send + Sync>;

/// How far a backup has come. That can show that disks are too old, but never that they are whole,
/// since the cluster may have served after the backup stopped.
#[derive(Clone, Copy, Debug)]
pub struct BackupEnd {
    pub time: Time,
    pub landmark: Option<Landmark>,
}

/// The closure that the log last told of.
#[derive(Default)]
pub struct ClosureReport(Option<Unconfirmed>);

/// It concerns only a closure that is in force by when this node can tell the time.
pub async fn confirm(host: Arc<Host>, confirmation: Confirmation) {
    let (node, name) = (NodeHandle::new(host.clone()), confirmation.closure);
    let mut reading = confirmation.backup.clone().map(|read| begin_reading(read, name));
    let (mut backup, mut has_heard_witnesses, mut first_seen) = (None, false, None);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if !host.node.is_proven()
            || Touch::current(&host).is_none()
            || !matches!(ask(&node, Request::Refresh).await, Answer::Directory(Ok(())))
        {
            continue;
        }
        let Some(&closure) = node.catalog().unconfirmed() else {
            return info!("ignoring --closure {name}, since the cluster needs no confirmation");
        };
        if closure.name != name {
            return warn!(
                "ignoring --closure {name} and its evidence, since this is another closure; find out anew \
                 when the cluster last served, and see `hopwire status`"
            );
        }
        if closure.is_refuted() {
            return error!("--last-served cannot confirm these disks: {}", Mismatch::LostLandmark);
        }
        let first = *first_seen.get_or_insert(closure);
        let is_overruled = || is_refused_since(&first, node.catalog().unconfirmed());
        if is_overruled() {
            return warn!(
                "ignoring --closure {name}, since later evidence has refused these disks"
            );
        }
        if let Some(reading) = reading.take() {
            let Ok(end) = reading.await else { return };
            backup = Some(end);
            continue;
        }
        if confirmation.accepted_loss.is_none() && !has_heard_witnesses {
            // Disks that end too early are refused without that wait.
            let is_waiting = closure.check(Evidence::LastServed(confirmation.last_served)).is_ok();
            let until_overruled = async {
                while !is_overruled() {
                    tokio::time::sleep(LOOK_EVERY).await;
                }
            };
            tokio::select! {
                () = witnesses::await_all(&host, name), if is_waiting => {}
                () = until_overruled, if is_waiting => {}
                else => {}
            }
            has_heard_witnesses = true;
            continue;
        }
        match confirmation.examine(&closure, backup, &node).await {
            Ok(_) if is_overruled() => {}
            Ok(evidence) => {
                host.node.handle_evidence(name, evidence, clock::now());
                return host.pool.announce(clock::now());
            }
            Err(answer) => {
                warn!(?answer, "cannot check --last-served yet; see `hopwire status`");
                tokio::time::sleep(READ_WITHIN).await;
            }
        }
    }
}

/// A word that is waiting must not open disks which the operator has since been told are refused.
fn is_refused_since(earlier: &Unconfirmed, now: Option<&Unconfirmed>) -> bool {
    let refusal = now.and_then(|it| it.refused).filter(|it| !matches!(it, Evidence::Unheard(_)));
    refusal.is_some() && refusal != earlier.refused
}

/// It gives nothing if the backup cannot be read. A runtime that stops would wait for a thread of its own.
fn begin_reading(read: ReadBackup, name: ClosureName) -> oneshot::Receiver<BackupEnd> {
    let (sender, receiver) = oneshot::channel();
    std::thread::spawn(move || match read() {
        Ok(end) => _ = sender.send(end),
        Err(error) => warn!("ignoring --closure {name}: {error}"),
    });
    receiver
}

impl Confirmation {
    /// Returns what the directory is to judge, or else the answer that ended the search.
    async fn examine(
        &self,
        closure: &Unconfirmed,
        backup: Option<BackupEnd>,
        node: &NodeHandle,
    ) -> Result<Evidence, Answer> {
        let (last_served, catalog) = (self.last_served, node.catalog());
        let in_force = |evidence, id: PublicId| match catalog.may_use(since::CONFIRMED_RESTORES) {
            true => evidence,
            false => Evidence::LostTransaction(id.unchecked()),
        };
        if let Some(id) = self.of_an_earlier_start(closure.is_restored, catalog.eras()) {
            return Ok(in_force(Evidence::ServedBefore(id.unchecked()), id));
        }
        let word = match self.accepted_loss {
            Some(accepted) => Evidence::Loss { last_served, accepted },
            None => Evidence::LastServed(last_served),
        };
        let times = [Some(word), backup.map(|it| Evidence::Backup(it.time))];
        // No controller could be asked about a time that the cluster has yet to reach.
        if let Some(refused) = times.into_iter().flatten().find(|&it| closure.check(it).is_err()) {
            return Ok(refused);
        }
        if let Some(id) = self.last_if_abandoned(closure.is_restored, catalog.eras()) {
            return Ok(in_force(Evidence::AbandonedPast, id));
        }
        if let Some(landmark) = backup.and_then(|it| it.landmark) {
            match ask(node, Request::Compare(landmark)).await {
                Answer::Compared(it) if it.is_lacking => return Ok(Evidence::LostLandmark),
                Answer::Compared(_) => {}
                other => return Err(other),
            }
        }
        // Any later one lies within the loss that is accepted.
        for id in self
            .transactions(closure.is_restored, catalog.eras())
            .filter(|it| closure.reaches(it.time))
        {
            if !has_transaction(id, node).await? {
                return Ok(Evidence::LostTransaction(id));
            }
        }
        let is_unfounded = self.identifiers.is_empty() && self.accepted_loss.is_none();
        Ok(if is_unfounded { Evidence::WallClock } else { word })
    }

    /// One that has the tag of this very restore, and lies beyond what it kept. No loss may be accepted
    /// then, since only another restore would begin an era in which that identifier is not used again.
    fn of_an_earlier_start(&self, is_restored: bool, eras: &Eras) -> Option<PublicId> {
        let era = eras.iter().next_back().filter(|_| is_restored)?;
        let is_new = |&id: &PublicId| eras.resolve(id).is_ok_and(|id| id > era.kept_through);
        self.identifiers.iter().copied().find(is_new)
    }

    /// The last identifier, if a restore has left it behind and that loss is not accepted. The cluster's time
    /// has gone on from that restore, and so says nothing of it.
    fn last_if_abandoned(&self, is_restored: bool, eras: &Eras) -> Option<PublicId> {
        let last = self.identifiers.iter().copied().max_by_key(|it| it.unchecked())?;
        let lost = match eras.resolve(last).err()? {
            AbandonedHistory::Dropped { cut, .. } if is_restored => {
                last.unchecked().time.since(cut.unchecked().time)
            }
            // These sources went on beside the identifier's cluster, so no duration measures what they lack.
            AbandonedHistory::Foreign(_)
                if is_restored && eras.iter().any(|era| last.unchecked() <= era.after) =>
            {
                return Some(last);
            }
            _ => Duration::ZERO,
        };
        self.accepted_loss.is_none_or(|accepted| accepted < lost).then_some(last)
    }

    /// Those of the identifiers that are no cuts. The cut of a restore may lie just before a vote, where
    /// it looks like a transaction's.
    ///
    /// Nor does it give those of the pasts before a restore that has been confirmed already. Whatever is
    /// missing there was accepted then, and is no loss of these disks.
    fn transactions(&self, is_restored: bool, eras: &Eras) -> impl Iterator<Item = HistoryId> {
        let settled_through = eras.iter().rev().nth(usize::from(is_restored)).map(|era| era.after);
        let is_settled = move |id: &&PublicId| match eras.resolve(**id) {
            Ok(id) => Some(id) <= settled_through,
            Err(AbandonedHistory::Dropped { cut, .. }) => Some(cut.unchecked()) <= settled_through,
            Err(AbandonedHistory::Foreign(_)) => false,
        };
        let is_cut = |id: HistoryId| {
            id == HistoryId::cut_at(id.time) || eras.iter().any(|era| era.after == id)
        };
        let open = self.identifiers.iter().filter(move |id| !is_settled(id));
        open.map(|it| it.unchecked()).filter(move |&id| !is_cut(id))
    }
}

async fn has_transaction(id: HistoryId, node: &NodeHandle) -> Result<bool, Answer> {
    let scan = Scan::Stretch { after: id.previous(), bytes: SCAN_PAGE_BYTES };
    let read = Request::Read {
        query: Query::Scan(KeyRange::ALL, scan),
        at: Some(id),
        priority: Priority::FIRST,
        timeout: READ_WITHIN,
        reader: Reader::unlimited(),
    };
    match ask(node, read).await {
        Answer::Found { found: Found::Stretch { stretch, .. }, .. } => {
            Ok(stretch.rows().is_ok_and(|rows| !rows.is_empty()))
        }
        other => Err(other),
    }
}

async fn ask(node: &NodeHandle, request: Request) -> Answer {
    node.ask_for(Box::new(()), None, request).await
}

impl ClosureReport {
    pub fn update(&mut self, catalog: &Catalog) {
        let closure = catalog.unconfirmed().copied();
        if std::mem::replace(&mut self.0, closure) == closure {
            return;
        }
        match closure.map(|it| (it, it.mismatch())) {
            Some((_, Some(mismatch))) => error!("the cluster stays closed: {mismatch}"),
            Some((Unconfirmed { is_restored: true, .. }, None)) => warn!(
                "the cluster is closed, since it was restored; `hopwire status` says how to confirm its history"
            ),
            Some((Unconfirmed { rebooted: group, .. }, None)) => warn!(
                %group,
                "the cluster is closed, since that group's machines have rebooted and may have gone back \
                 in time; `hopwire status` says how to confirm its history"
            ),
            None => info!("an operator has confirmed where the cluster's history ends"),
        }
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::Era;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn at(seconds: u32) -> HistoryId {
        HistoryId { time: Time(0) + seconds * SECOND, serial: 7 }
    }

    /// The cut is at 10 s, and the restore has kept what it found up to 12 s.
    fn restored() -> Eras {
        Eras::default().followed_by(Era { after: at(10), tag: 1, kept_through: at(12) })
    }

    fn word(identifiers: &[PublicId], accepted_loss: Option<Duration>) -> Confirmation {
        let (closure, identifiers) = ("00000000".parse().unwrap(), identifiers.into());
        Confirmation { closure, last_served: Time(0), accepted_loss, identifiers, backup: None }
    }

    #[test]
    fn the_cut_of_a_restore_is_not_looked_up_as_a_transaction() {
        let given = [at(9), at(10), HistoryId::cut_at(Time(5))].map(|it| restored().publish(it));
        assert_eq!(Vec::from_iter(word(&given, None).transactions(true, &restored())), [at(9)]);
    }

    #[test]
    fn what_an_earlier_restore_lacked_is_not_held_against_later_disks() {
        let [old, lost] = [at(9), at(13)].map(|it| Eras::default().publish(it));
        let given = word(&[old, lost, restored().publish(at(20))], None);
        let looked_up = |is_restored, eras| Vec::from_iter(given.transactions(is_restored, &eras));
        assert_eq!(looked_up(true, restored()), [at(9), at(13), at(20)]);
        assert_eq!(looked_up(false, restored()), [at(20)]);
        assert_eq!(looked_up(true, restored().restored_at(at(40), 2)), [at(20)]);
    }

    #[test]
    fn no_accepted_loss_passes_sources_that_went_on_beside_the_identifiers_cluster() {
        let (moved, eras) = (restored().publish(at(30)), Eras::default().restored_at(at(40), 2));
        let found = word(&[moved], Some(3600 * SECOND)).last_if_abandoned(true, &eras);
        assert_eq!(found, Some(moved));
    }

    #[test]
    fn an_identifier_of_a_restores_own_era_shows_that_it_has_been_started_before() {
        let [old, kept, new] = [
            Eras::default().publish(at(13)),
            restored().publish(at(12)),
            restored().publish(at(13)),
        ];
        let found = |given: &[_], is_restored| {
            word(given, Some(Duration::MAX)).of_an_earlier_start(is_restored, &restored())
        };
        assert_eq!(found(&[old, kept], true), None);
        assert_eq!(found(&[old, new], true), Some(new));
        assert_eq!(found(&[new], false), None);
    }

    #[test]
    fn an_identifier_that_a_restore_left_behind_confirms_nothing_unless_its_loss_is_accepted() {
        let eras = restored().restored_at(at(40), 2);
        let [below, lost, own] =
            [eras.publish(at(9)), Eras::default().publish(at(13)), eras.publish(at(50))];
        for (given, accepted, is_restored, found) in [
            (&[below][..], None, true, None),
            (&[below, lost], None, true, Some(lost)),
            (&[lost], Some(2 * SECOND), true, Some(lost)),
            (&[lost], Some(3 * SECOND), true, None),
            (&[lost], None, false, Some(lost)),
            (&[lost], Some(Duration::ZERO), false, None),
            (&[lost, own], None, false, None),
        ] {
            assert_eq!(word(given, accepted).last_if_abandoned(is_restored, &eras), found);
        }
    }
}
