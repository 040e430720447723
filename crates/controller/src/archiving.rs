//! Puts sealed files in the archive. The leader uploads one under a fresh name. A follower reads
//! that copy back, and compares it with its own file. Only then does the leader log the name.
//!
//! Nothing here is durable, and no commit waits for it. A new leader starts again under new names,
//! so no old upload can replace a copy that has been verified, however late it arrives.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopwire_model::{
    Archived, Archiving, ControllerId, FileId, Moment, NodeId, Store, StoreError, StoreResult,
};
use hopwire_protocol::{ArchiveCheck, ArchiveStatus, Counter, Message, ToReplica};
use hopwire_task::{Outputs, View};

/// Of one controller. More than one lets it catch up after an outage.
const FILES_AT_ONCE: usize = 4;
/// The rest after a failure doubles up to this. Each try may leave an unused copy behind.
const REST_MAX: Duration = Duration::from_secs(30);
/// Longer than the longest rest, so that an outage is reported without a break.
const FAILURE_SHOWN_FOR: Duration = Duration::from_secs(60);
/// Up to twice this much of an outage counts toward the retention, which its grace covers.
const PROBE_EVERY: Duration = Duration::from_secs(5);

pub struct Archiver {
    controller: ControllerId,
    /// On the leader: the oldest files that are not logged yet.
    uploads: BTreeMap<FileId, Upload>,
    /// On a follower: the copies that it is reading back, and who asked.
    checks: VecDeque<(NodeId, Archived)>,
    /// The store has news, or the leader is new.
    should_look: bool,
    failure: Option<(Moment, String)>,
    /// When the store last showed that it can read its receipts, unless it has failed to since.
    probed_at: Option<Moment>,
    probes: u64,
}

struct Upload {
    step: Step,
    /// When the step is next to be taken. The store wakes its replica for the rest.
    due_at: Moment,
    failures: u32,
}

enum Step {
    Name,
    Put(String),
    /// The followers are asked in turn.
    Verify {
        copy: Archived,
        asked: usize,
        objections: u32,
    },
    Log(Archived),
}

impl Archiver {
    pub fn new(controller: ControllerId) -> Self {
        let (uploads, checks) = Default::default();
        Self {
            controller,
            uploads,
            checks,
            should_look: false,
            failure: None,
            probed_at: None,
            probes: 0,
        }
    }

    pub fn look_again(&mut self) {
        self.should_look = true;
    }

    pub fn handle_message(
        &mut self,
        from: NodeId,
        message: ArchiveCheck,
        view: &View,
        out: &mut Outputs,
    ) {
        match message {
            _ if !view.placement().replicas(self.controller).hosts(from) => {}
            ArchiveCheck::Verify(copy) => {
                self.checks.retain(|(_, earlier)| earlier.file != copy.file);
                self.checks.truncate(FILES_AT_ONCE - 1);
                self.checks.push_front((from, copy));
                self.should_look = true;
            }
            ArchiveCheck::Verdict { file, name, objection } => {
                self.handle_verdict(file, &name, objection, view, out)
            }
        }
    }

    fn handle_verdict(
        &mut self,
        file: FileId,
        name: &str,
        objection: Option<String>,
        view: &View,
        out: &mut Outputs,
    ) {
        let Some(upload) = self.uploads.get_mut(&file) else { return };
        let Step::Verify { copy, objections, .. } = &mut upload.step else { return };
        match objection {
            _ if copy.name != name => {}
            None => {
                out.count(Counter::Archived);
                (upload.step, upload.due_at) = (Step::Log(copy.clone()), view.now);
                self.failure = None;
            }
            Some(objection) => {
                out.count(Counter::ArchiveCopyRejected);
                // The first may only have been unable to reach the archive.
                *objections += 1;
                if *objections > 1 {
                    upload.step = Step::Name;
                }
                upload.rest(view);
                self.note_failure(objection, view.now);
            }
        }
    }

    /// Returns the copies that the leader should log.
    pub fn advance(
        &mut self,
        leads: bool,
        store: &mut impl Store,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<Vec<Archived>> {
        if !leads {
            self.uploads.clear();
        }
        let mut verified = Vec::new();
        if !std::mem::take(&mut self.should_look) && view.now < self.next_wakeup() {
            return Ok(verified);
        }
        self.check_copies(store, view, out);
        let files = if leads { store.unarchived(FILES_AT_ONCE) } else { Vec::new() };
        let mut under_way = std::mem::take(&mut self.uploads);
        for file in files {
            let new = Upload { step: Step::Name, due_at: view.now, failures: 0 };
            let mut upload = under_way.remove(&file).unwrap_or(new);
            if view.now >= upload.due_at || matches!(upload.step, Step::Put(_)) {
                verified.extend(self.pursue(file, &mut upload, store, view, out)?);
            }
            self.uploads.insert(file, upload);
        }
        Ok(verified)
    }

    fn pursue(
        &mut self,
        file: FileId,
        upload: &mut Upload,
        store: &mut impl Store,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<Option<Archived>> {
        upload.due_at = view.now + view.timing.archive_retry_after;
        if let Step::Name = upload.step {
            // Each process begins its serials at random.
            let (controller, node, serial) = (self.controller.0, view.me.0, view.serial());
            upload.step = Step::Put(format!("controller-{controller}/{file}.{node}-{serial:x}"));
        }
        if let Step::Put(name) = &upload.step {
            match store.upload(file, name) {
                Ok(copy) => upload.step = Step::Verify { copy, asked: 0, objections: 0 },
                Err(StoreError::Pending) => {}
                Err(error) => {
                    upload.step = Step::Name;
                    upload.rest(view);
                    match error {
                        StoreError::Unavailable(why) => self.note_failure(why, view.now),
                        StoreError::Damaged(damage) => store.repair(damage)?,
                        fatal => return Err(fatal),
                    }
                }
            }
        }
        match &mut upload.step {
            Step::Name | Step::Put(_) => {}
            Step::Verify { copy, asked, .. } => {
                let followers =
                    Vec::from_iter(view.placement().replicas(self.controller).other_than(view.me));
                let follower = followers[(file.first as usize + *asked) % followers.len()];
                *asked += 1;
                self.send(follower, ArchiveCheck::Verify(copy.clone()), out);
            }
            Step::Log(copy) => return Ok(Some(copy.clone())),
        }
        Ok(None)
    }

    /// A follower that lags has nothing to compare a copy with. It looks again when it has news.
    fn check_copies(&mut self, store: &mut impl Archiving, view: &View, out: &mut Outputs) {
        if self.checks.is_empty() {
            return;
        }
        // The leader's may be further on, by those that it has just logged.
        let own = store.unarchived(2 * FILES_AT_ONCE);
        for (asker, copy) in std::mem::take(&mut self.checks) {
            let objection = match own.contains(&copy.file).then(|| store.verify(&copy)) {
                None | Some(Err(StoreError::Pending)) => {
                    self.checks.push_back((asker, copy));
                    continue;
                }
                Some(Ok(true)) => None,
                Some(Ok(false)) => Some(format!("{} reads back wrongly", copy.name)),
                Some(Err(StoreError::Unavailable(why))) => Some(why),
                Some(Err(error)) => Some(error.to_string()),
            };
            let reader = view.placement().name(view.me);
            let objection = objection.map(|why| format!("on {reader}, {why}"));
            let Archived { file, name, .. } = copy;
            self.send(asker, ArchiveCheck::Verdict { file, name, objection }, out);
        }
    }

    fn send(&self, to: NodeId, message: ArchiveCheck, out: &mut Outputs) {
        let message = ToReplica::ArchiveCheck(Box::new(message));
        out.send(to, Message::Replica(self.controller.into(), message));
    }

    /// Whether a resend would be kept from its receipt, which lies in an archive that is failing.
    /// Uploads do not show that: an idle controller makes none, and a bucket may refuse only reads.
    pub fn withholds_receipts(&mut self, store: &mut impl Archiving, now: Moment) -> bool {
        if self.probed_at.is_none_or(|at| now >= at + PROBE_EVERY) {
            match store.probe_receipts(self.probes) {
                Err(StoreError::Pending) => {}
                result => {
                    (self.probed_at, self.probes) = (result.ok().map(|()| now), self.probes + 1)
                }
            }
        }
        self.probed_at.is_none_or(|at| now >= at + 2 * PROBE_EVERY)
    }

    pub fn note_failed_read(&mut self, why: String, now: Moment, out: &mut Outputs) {
        out.count(Counter::ArchiveReadFailed);
        if why != StoreError::TOO_MANY_READS {
            self.note_failure(why, now);
        }
    }

    fn note_failure(&mut self, why: String, now: Moment) {
        self.failure = Some((now, why));
    }

    pub fn next_wakeup(&self) -> Moment {
        self.uploads.values().map(|upload| upload.due_at).min().unwrap_or(Moment::MAX)
    }

    pub fn status(&self, store: &impl Archiving, now: Moment) -> ArchiveStatus {
        let failure = self.failure.as_ref().filter(|(at, _)| now < *at + FAILURE_SHOWN_FOR);
        ArchiveStatus {
            files_waiting: store.unarchived(usize::MAX).len() as u32,
            failure: failure.map(|(_, why)| why.clone()).or_else(|| store.drop_failure()),
        }
    }
}

impl Upload {
    fn rest(&mut self, view: &View) {
        let rest = view.timing.archive_retry_after * (1 << self.failures.min(16));
        (self.due_at, self.failures) = (view.now + rest.min(REST_MAX), self.failures + 1);
    }
}
