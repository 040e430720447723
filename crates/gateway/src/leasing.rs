//! One transaction's dealings with read leases: whether it reads under them, and waiting for one to
//! end so that it may write.

use std::collections::BTreeSet;
use std::time::Duration;

use hopwire_model::{Claim, Moment, ObjectId, RequestKey, Time};
use hopwire_protocol::{Address, LeaderRequest, LeaseUse, Leasing, Recall, Standing};
use hopwire_task::{Outputs, View};

/// A node's copy may be out of date, and a renewal may cross the recall. The third end is the owner's last word.
const ENDS_EXCUSED: u8 = 3;

/// A writer looks again after this long, which is a lease's usual term. A lease seems to last far
/// longer if its owner has made a leap of time that this node has yet to hear of.
const WAIT_MAX: Duration = Duration::from_secs(1);

/// A lease that keeps a transaction from appending.
pub struct Barrier {
    pub object: ObjectId,
    pub end: Time,
    /// If not, `end` may still rise.
    pub is_recalled: bool,
}

impl Barrier {
    pub fn recalled((object, end): (ObjectId, Time)) -> Self {
        Self { object, end, is_recalled: true }
    }

    /// Those that this node knows of. A vote finds any others.
    pub fn all_before(claims: &[Claim], view: &View) -> Vec<Self> {
        let leased = view.leases.load();
        let barrier = |claim: &Claim| {
            let held = leased.get(&claim.object)?;
            let (end, is_recalled) = (held.end(), held.lease.standing != Standing::Renewed);
            (view.attempt_time()? <= end).then(|| Self {
                object: claim.object.clone(),
                end,
                is_recalled,
            })
        };
        claims.iter().filter(|claim| claim.appends()).filter_map(barrier).collect()
    }

    /// Until it is worth running the program again. Dating the write ahead instead would raise
    /// closed timestamps beyond the clock, and every later commit would have to wait.
    pub fn wait(&self, view: &View) -> Duration {
        self.left(view).min(if self.is_recalled { WAIT_MAX } else { view.timing.resend_after })
    }

    pub fn left(&self, view: &View) -> Duration {
        self.end.next().since(view.attempt_time().unwrap_or(self.end))
    }
}

/// The objects that a writer wants left free of leases. Their owners wait for it only so long, so it
/// asks again for as long as it lives.
#[derive(Default)]
pub struct Recalls {
    objects: BTreeSet<ObjectId>,
    again_at: Option<Moment>,
}

impl Recalls {
    pub fn add(&mut self, barriers: Vec<Barrier>) {
        self.objects.extend(barriers.into_iter().map(|barrier| barrier.object));
    }

    pub fn next_due(&self) -> Moment {
        self.again_at.unwrap_or(Moment::MAX)
    }

    /// `trip` is how long the request's program takes to run.
    pub fn send(
        &mut self,
        (request, trip): (&RequestKey, Duration),
        me: Address,
        view: &View,
        out: &mut Outputs,
    ) {
        self.again_at = Some(view.now + view.timing.vote_cutoff / 2);
        for object in self.objects.iter().cloned() {
            let owner = view.placement().owner(&object);
            let recall = Recall { object, request: request.clone(), patience: 2 * trip };
            out.tell_leader(owner, me, LeaderRequest::Recall(recall), view);
        }
    }
}

/// A slow run whose leases have no time left for a vote has its reads validated by their owners, like
/// any others. Running it again would take as long, and might not fit in its request's time.
pub fn forgo_if_outlasted(leasing: &mut Leasing, trip: Duration, view: &View) {
    let has_run_out = |(end, time): (Time, Time)| time + view.timing.lease.margin > end;
    if is_slow(trip, view) && leasing.end().zip(view.attempt_time()).is_some_and(has_run_out) {
        (leasing.reads, leasing.span) = Default::default();
    }
}

fn is_slow(trip: Duration, view: &View) -> bool {
    2 * trip > view.timing.lease.term
}

pub struct LeasePolicy {
    lease_use: LeaseUse,
    has_waited: bool,
    has_missed: bool,
    /// The latest end that it has waited for, and how many times that has risen.
    awaited: (Time, u8),
}

impl LeasePolicy {
    /// The transaction's `serial` decides whether it is in the sample.
    pub fn new(serial: u64, view: &View) -> Self {
        let (one_in, mixed) =
            (view.limits.lease.sample, serial.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let is_sampled = (mixed >> 32).is_multiple_of(one_in.into());
        let lease_use = if is_sampled { LeaseUse::Sample(one_in) } else { LeaseUse::Wherever };
        Self { lease_use, has_waited: false, has_missed: false, awaited: Default::default() }
    }

    pub fn for_a_run(&self) -> Leasing {
        Leasing { has_waited: self.has_waited, ..Leasing::new(self.lease_use) }
    }

    pub fn note_run(&mut self, leasing: &Leasing) {
        self.has_waited |= leasing.has_waited;
    }

    /// A lease ended before the vote. A quick program probably met a recall, and tries leases once
    /// more, since at the owner it would be in the writer's way.
    pub fn note_miss(&mut self, trip: Duration, view: &View) {
        if std::mem::replace(&mut self.has_missed, true) || is_slow(trip, view) {
            self.lease_use = LeaseUse::Never;
        }
    }

    pub fn has_met_a_barrier(&self) -> bool {
        self.awaited.1 > 0
    }

    /// Returns whether its patience begins again at `end`.
    pub fn note_barrier(&mut self, end: Time) -> bool {
        // As a reader it would wait for the lease that follows its own write.
        self.lease_use = LeaseUse::Never;
        let (latest, rises) = self.awaited;
        let is_excused = end > latest && rises < ENDS_EXCUSED;
        if is_excused {
            self.awaited = (end, rises + 1);
        }
        is_excused
    }
}
