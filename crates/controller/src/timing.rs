//! Every timeout of the transaction layer. Only [`LOAN_SPAN`] bears on safety. They suit links of
//! up to about 100 ms one way.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// How often waiting work is looked at, while there is any.
pub const TICK: Duration = ms(10);
/// How often the store is asked for a stretch that it is gathering.
pub const STRETCH_POLL: Duration = ms(1);

/// How long a message that no client waits for may wait for company.
pub const UNHURRIED_BEAT: Duration = ms(20);
/// How often a very busy replica and its aides write to each other.
pub const FUNNEL_BEAT: Duration = ms(3);
/// A group batches for this part of its round trip, so replicas that are close do not wait at all.
pub const BEATS_PER_ROUND_TRIP: u32 = 30;
pub const BEAT_MAX: Duration = ms(4);
/// How many beats an entry waits if it has nothing but outcomes.
pub const BEATS_FOR_OUTCOMES: u32 = 4;

/// Silence from a node that owes us work, after which it is pinged.
pub const PING_AFTER: Duration = ms(150);
/// Silence after a ping, after which a node is avoided.
pub const SUSPECT_AFTER: Duration = ms(300);
/// How long after it was given work a node is pinged even if it is not silent.
pub const PROVE_AFTER: Duration = ms(1_000);

/// How long an unanswered prepare, withdrawal, inquiry or read waits to be sent again.
pub const RESEND_AFTER: Duration = ms(200);
/// How long a program may be away before a second copy is launched. Doubles each time.
pub const RELAUNCH_AFTER: Duration = ms(500);
/// How long after its launch a program may still send prepares ahead. Later its gateway may have
/// launched another, which would only meet this one's holds.
pub const AHEAD_WITHIN: Duration = ms(300);
/// How long a program waits in one place before it goes home with the reason, or a read is dropped.
pub const RUN_PATIENCE: Duration = ms(1_000);
/// How long a replica that lost its leader expects an election to bring a new one.
pub const ELECTION_PATIENCE: Duration = ms(1_200);

/// How long a prepare waits for younger holders before it gets a No.
pub const PREPARE_PATIENCE: Duration = ms(400);
/// The same for a decider. It may be waiting for a voter that waits for it, so it outlasts that
/// voter and the news of its No. Otherwise both would fail, and meet again.
pub const DECIDER_PATIENCE: Duration = ms(600);
/// How long a coordinator waits for votes before it withdraws.
pub const WITHDRAW_AFTER: Duration = ms(600);
/// How long a participant waits for an outcome before it asks the others.
pub const INQUIRE_AFTER: Duration = ms(800);
const _: () = assert!(WITHDRAW_AFTER.as_nanos() < INQUIRE_AFTER.as_nanos());

/// How long a reservation lasts if its transaction is not heard from.
pub const RESERVATION_LIFE: Duration = ms(500);
/// How long a transaction is tried again before the client is told what stands in its way.
pub const GIVE_UP_AFTER: Duration = ms(1_500);
/// How long after it began a transaction may expect to be still queueing for a hot object.
pub const QUEUE_PATIENCE: Duration = ms(900);
/// How long after it began a transaction may still get a loan. Its decider may have to wait too,
/// and the client is to hear within two seconds.
pub const LAST_LOAN: Duration = ms(1_200);
/// How far apart the attempts that share a loan may be. It is held against the times that they bear
/// and never against a clock, so any value is safe. But a lender and a decider must have the same,
/// and old votes must obey it: to change it, raise the peers' protocol and the store's format.
pub const LOAN_SPAN: Duration = ms(250);
/// How long after its launch a program gets no more turns. Its gateway has moved on by then.
pub const LAST_TURN: Duration = ms(3_000);
/// How long a survey waits for the slowest node.
pub const SURVEY_TIMEOUT: Duration = ms(500);

/// How long a courier waits to hear of a delivery before it tries again.
pub const DELIVERY_TIMEOUT: Duration = ms(5_000);

/// The age at which an attempt can no longer get a vote, and may start to be forgotten.
pub const CLOSE_AFTER: Duration = ms(5_000);
/// How often old attempts are closed and forgotten.
pub const FORGET_EVERY: Duration = ms(500);
/// The least time between two raisings of the floor for readers.
pub const FLOOR_EVERY: Duration = ms(2);
/// How far beyond our own clock a time from a client or a peer may be, and so how far ahead
/// we may date an attempt.
pub const FUTURE_SLACK: Duration = ms(1_000);
