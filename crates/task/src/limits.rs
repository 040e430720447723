//! How much a node takes on, and how much it holds.

use std::collections::BTreeMap;

/// Any values from 1 up are safe, and they may differ from node to node. They are a value so that
/// the simulator can make them tiny, and reach what happens beyond them.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open at one gateway. No caller has more than it leaves free, so that a few cannot take
    /// every place while they wait on a contended object.
    pub transactions: usize,
    /// Open at one gateway, and shared out in the same way.
    pub reads: usize,
    /// Votes that overtook their program. One that is pushed out costs the wait until its prepare
    /// is sent again.
    pub early_reports: usize,
    /// Programs and reads that wait at one replica, or for the executor. Another is dropped, as if lost on the way, and
    /// its gateway sends it again.
    pub waiters: usize,
    /// Requests that wait for a leader. The same goes for these.
    pub stranded_requests: usize,
    /// What one turn of a replica takes of the requests for its leader. They take it about 15 ms.
    pub requests_per_turn: usize,
    /// For all that waits on one node, and as much again for results, and for messages in transit. No
    /// payer has more of any than it leaves free.
    pub waiting_bytes: usize,
    /// Of the adds that may pile up behind those in doubt, on all of a controller's objects. Each
    /// counts with its whole object, since all their entries are written at once when the doubt ends.
    pub backlog_bytes: usize,
    /// To each controller, so that one that is unreachable delays no letter but its own. No poster
    /// takes more of them than it leaves free.
    pub deliveries: usize,
    /// Beyond those, for as many again that are slow, and one each for posters that have none. So it
    /// takes hundreds of firms with slow letters to shut another out.
    pub spare_deliveries: usize,
    /// Beyond those too, and to all controllers together, for posters whose deliveries are quick. They
    /// are shared out by the same rule.
    pub earned_deliveries: usize,
    /// From this many, the letters of a line go together, and not each after the last has arrived. With
    /// zero, even a single one goes to its lane.
    pub long_line: usize,
    /// A new leader of a busy controller inherits thousands of votes. Asking about all of them at
    /// once would bury it in the answers.
    pub inquiries_per_tick: usize,
    /// About how many questions all of an attempt's participants ask each other in one round. If that is
    /// too few for each to ask each, they ask in turn, and a few of them ask the directory for the rest.
    pub inquiries_per_round: usize,
    /// How many attempts a leader lets pass after it has lost the directory, and so the time. Until
    /// that is back, nobody learns that it has settled them, so nobody can forget them. It is
    /// high, since beyond it the controller takes no work.
    pub votes_without_time: usize,
    /// A single command may be larger, as far as the limits on one transaction allow.
    pub entry_bytes: usize,
    /// A larger table of contents goes to a peer that repairs its own in parts of this size.
    pub copy_bytes: u32,
    /// What a program may read in a row between replicas' turns. It reads as many again through
    /// their windows, and the next is made for it in a turn, as when a replica is busy.
    /// So a low value makes it really suspend within one node.
    pub reads_between_turns: usize,
    /// Anybody's run that burns more is interrupted, and not only a member's long one. So a low value makes
    /// that common.
    pub unbroken_fuel: Option<u64>,
    /// A controller's room for waiting letters. Each is about 150 bytes of every checkpoint.
    pub letters: usize,
    /// What lanes may burn in one turn, before they look at their messages again.
    pub lane_fuel_per_turn: u64,
    pub lane: hopwire_lane::Limits,
    pub lease: LeaseLimits,
}

/// What is worth leasing, and how much of it.
#[derive(Clone, Copy, Debug)]
pub struct LeaseLimits {
    /// One transaction in so many has its reads counted, and makes them at the owners.
    pub sample: u16,
    /// How often an object must be read within [`LeaseTiming::window`](crate::LeaseTiming::window).
    pub reads: u32,
    /// And how often between two appends, at that rate. So the more it is read, the sooner after a write it is leased.
    pub reads_per_append: u32,
    /// For one controller. Every node keeps them all.
    pub objects: usize,
    pub bytes: usize,
}

impl LeaseLimits {
    /// Unless the cluster's configuration says otherwise.
    pub const READS_PER_SECOND: u32 = 200;

    /// For leasing what is read so often. At just that rate, an object must be left alone for 50 s.
    pub fn from_rate(reads_per_second: u32) -> Self {
        let window_seconds = crate::Timing::default().lease.window.as_secs() as u32;
        Self {
            // About three a second, so that a lease is not retired by chance.
            sample: (reads_per_second / 3).clamp(4, 64) as u16,
            reads: reads_per_second.saturating_mul(window_seconds),
            reads_per_append: reads_per_second.saturating_mul(50),
            objects: 64,
            bytes: 256 << 10,
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            transactions: 8_192,
            reads: 16_384,
            early_reports: 256,
            waiters: 32_768,
            stranded_requests: 32_768,
            requests_per_turn: 1_024,
            waiting_bytes: 256 << 20,
            backlog_bytes: 64 << 20,
            deliveries: 64,
            spare_deliveries: 448,
            earned_deliveries: 12_288,
            long_line: 2,
            inquiries_per_tick: 64,
            inquiries_per_round: 256,
            votes_without_time: 1_000_000,
            entry_bytes: 1 << 20,
            copy_bytes: 2 << 20,
            reads_between_turns: usize::MAX,
            unbroken_fuel: None,
            letters: 250_000,
            lane_fuel_per_turn: 4_000_000,
            lane: hopwire_lane::Limits::default(),
            lease: LeaseLimits::from_rate(LeaseLimits::READS_PER_SECOND),
        }
    }
}

/// The number of entries in each table that grows with the work, by the table's name. The
/// simulator demands that they shrink again, so a new table belongs here.
pub type Footprint = BTreeMap<&'static str, usize>;
