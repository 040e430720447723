//! Every timeout of a node's tasks.
//!
//! The constants are the grain of time and what all nodes must agree on. The rest is a [`Timing`],
//! so that the simulator can draw it at random and make rare paths common.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// How often waiting work is looked at, while there is any.
pub const TICK: Duration = ms(10);
/// Readers whose cuts are this close together share one raising of the closed timestamp.
pub const CLOSE_TIMESTAMP_EVERY: Duration = ms(2);

/// How often a busy node measures how long its work waits.
pub const MEASURE_LAG_EVERY: Duration = ms(25);

/// How far beyond our own clock a time from a client or a peer may be, and so how far ahead
/// we may date an attempt.
pub const FUTURE_SLACK: Duration = ms(1_000);
/// How far beyond a voter's clock the time may be that a program was told. Its holds last until then.
pub const DATED_AHEAD_MAX: Duration = ms(300);

const GRACE_MAX: Duration = ms(60_000);

/// Any values are safe, and they may differ from node to node. To make progress as well:
///
/// - Each wait for an answer should outlast a round trip. The defaults suit links of up to about
///   100 ms one way.
/// - `withdraw_after < inquire_after < vote_cutoff`, so that a live coordinator is not overruled.
/// - `ahead_within < relaunch_after`, and `2 * lane.patience < lane_timeout`, so that a gateway does
///   not compete with what it has given up on.
/// - `give_up_after` should outlast several attempts.
/// - `lane.renew_every < reservation_life`.
/// - `lane.patience` should outlast [`DATED_AHEAD_MAX`], or a single rival that called `now()` can
///   have a transaction shed.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// How often a watched peer is pinged. It is avoided after a few rounds of silence.
    pub ping_every: Duration,
    /// How long a peer is watched after it was last sent anything, if its link answers.
    pub watch_for: Duration,
    /// A link that fails twice within this time is gone round until it has been steady for as long.
    pub avoid_link_for: Duration,
    /// How often replicas are told again of a peer that is still in doubt.
    pub repeat_doubt_every: Duration,
    /// What a commit may take beyond its round trip before it counts as lag. It leaves room for slow
    /// disks, and yet a vote that takes this long is not withdrawn.
    pub commit_slack: Duration,
    /// How long news of a full disk is believed, so that a stopped node holds nobody up.
    pub full_disk_lasts: Duration,
    /// How often a node reports what members have stored, and asks for their totals.
    pub sum_stored_every: Duration,
    /// How often a controller that reports on nothing is sent one of its prepares again.
    pub probe_every: Duration,

    /// How long an unanswered prepare, withdrawal, inquiry or read waits to be sent again.
    pub resend_after: Duration,
    /// How long a program may be away before a second copy is launched. Doubles each time.
    pub relaunch_after: Duration,
    /// How long after its launch a program may still send prepares ahead. Later its gateway may have
    /// launched another, which would only meet this one's holds.
    pub ahead_within: Duration,
    /// How long a program waits in one place before it goes home with the reason, or a read is dropped.
    /// If the replica itself held it up, it tries one other first.
    pub run_patience: Duration,
    /// How long a replica that lost its leader expects an election to bring a new one.
    pub election_patience: Duration,

    /// How long a coordinator waits for votes before it withdraws. On long links it waits longer:
    /// see [`View::vote_patience`](crate::View::vote_patience).
    pub withdraw_after: Duration,
    /// How long a participant waits for an outcome before it asks the others.
    pub inquire_after: Duration,

    /// How long a reservation lasts unless its lane renews it.
    pub reservation_life: Duration,
    /// How long a gateway waits for the reply to a hand-over. No batch takes it after that.
    pub lane_timeout: Duration,
    /// How long a controller is passed over after it had no lane.
    pub avoid_lane_for: Duration,
    /// The longest that an object counts as hot after a lane has last found it so.
    pub mark_life: Duration,
    pub lane: hopwire_lane::Timing,
    pub lease: LeaseTiming,
    /// How long a transaction is tried again before the client is told what stands in its way.
    pub give_up_after: Duration,
    /// How long a survey waits for the slowest node.
    pub survey_timeout: Duration,

    /// How long a dispatcher waits to hear of a delivery before it tries again. Doubles each time.
    pub delivery_timeout: Duration,

    /// The age at which an attempt can no longer get a vote, and may start to be forgotten.
    pub vote_cutoff: Duration,
    /// How often old attempts are closed and forgotten.
    pub forget_every: Duration,
    /// For at least how long a resend gets its first answer. The longest among a controller's
    /// replicas counts.
    pub receipt_retention: Duration,
    /// How far from its date a dated id can be created. Unlike the rest, it must be the same on
    /// every node, and for ever.
    pub dated_id_window: Duration,
    /// Whether a cold start follows the wall clocks over an outage of more than a minute. If not,
    /// the cluster starts closed.
    pub trusts_wall_clocks: bool,

    /// How long a leader first bars half of its keys, for what is pending there to end before it
    /// splits. Four round trips are added, and its next tries are up to four times as long.
    pub split_bar: Duration,
    /// How long it lifts the bar between two tries.
    pub split_rest: Duration,
    /// How long a node waits for a parent that lags to make its child, before it fetches that whole.
    pub await_parent_for: Duration,

    /// How long a replica waits for a peer's copy of what is damaged before it asks again.
    pub ask_copy_every: Duration,
    /// How long a leader waits for a follower to verify a copy in the archive before it asks the
    /// other, and how long it first rests after a failure there.
    pub archive_retry_after: Duration,
}

/// Leases are of use only if `term` outlasts `renew_every`, a commit and `margin` together.
#[derive(Clone, Copy, Debug)]
pub struct LeaseTiming {
    /// The furthest ahead that a renewal puts the end, and so the longest that a writer waits for it.
    /// While readers are quick it is three fifths of this.
    pub term: Duration,
    pub renew_every: Duration,
    /// What must be left of a lease when it is read, for the rest of the run and the vote.
    pub margin: Duration,
    /// How long after a lease's end its readers wait for the next.
    pub reader_patience: Duration,
    /// How long after a recalled lease's end its object is left free for the writers.
    pub writer_patience: Duration,
    /// Over how long reads are counted.
    pub window: Duration,
    /// How long a lease is renewed after the last read in the sample.
    pub unread_for: Duration,
    /// An object whose appends come closer than this is not leased, however much it is read.
    pub appends_apart: Duration,
}

impl Timing {
    /// How long a request may be on its way to a vote. Receipts are kept so much longer, so a resend
    /// that came in time finds its receipt however long it is held up, or else gets No.
    pub fn grace(&self) -> Duration {
        self.grace_under(self.receipt_retention)
    }

    /// Age is judged by a closed timestamp, which is up to a lease ahead once the witnesses have
    /// stood still.
    pub fn grace_under(&self, retention: Duration) -> Duration {
        (retention / 4).min(GRACE_MAX).max(self.vote_cutoff).max(hopwire_clock::LEASE)
    }
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            ping_every: ms(100),
            watch_for: ms(2_000),
            avoid_link_for: ms(8_000),
            repeat_doubt_every: ms(1_000),
            commit_slack: ms(200),
            full_disk_lasts: ms(2_000),
            sum_stored_every: ms(1_000),
            probe_every: ms(100),
            resend_after: ms(200),
            relaunch_after: ms(500),
            ahead_within: ms(300),
            run_patience: ms(1_000),
            election_patience: ms(1_200),
            withdraw_after: ms(600),
            inquire_after: ms(800),
            reservation_life: ms(500),
            lane_timeout: ms(1_800),
            avoid_lane_for: ms(300),
            mark_life: ms(10_000),
            lane: hopwire_lane::Timing::default(),
            lease: LeaseTiming {
                term: ms(1_000),
                renew_every: ms(150),
                margin: ms(100),
                reader_patience: ms(700),
                writer_patience: ms(1_000),
                window: ms(5_000),
                unread_for: ms(3_000),
                appends_apart: ms(750),
            },
            give_up_after: ms(1_500),
            survey_timeout: ms(500),
            delivery_timeout: ms(5_000),
            vote_cutoff: ms(5_000),
            forget_every: ms(500),
            trusts_wall_clocks: false,
            receipt_retention: Duration::from_secs(24 * 60 * 60),
            dated_id_window: hopwire_model::DATED_ID_WINDOW_DEFAULT,
            split_bar: ms(300),
            split_rest: ms(1_000),
            await_parent_for: ms(3_000),
            ask_copy_every: ms(500),
            archive_retry_after: ms(1_000),
        }
    }
}
