//! What a node tells each of its tasks for a turn, and what it takes from them.
//!
//! A task is a state machine with a mailbox: a gateway, a replica, a lane. It has no I/O, no thread
//! and no ambient time. In each turn it is given a [`View`], which it only reads, and [`Outputs`],
//! which it only writes. Different tasks may take their turns at once, on different threads.
//!
//! The simulator replays tasks from a seed, so nothing in one may depend on the order of a hash map.
//! Hash maps are for lookups; whatever is walked is ordered.

mod bundling;
mod choice;
mod dates;
pub mod fuel;
mod knowledge;
mod leases;
mod limits;
mod local;
mod outputs;
mod patience;
mod peers;
mod programs;
mod reported;
mod retentions;
mod room;
pub mod timing;

pub use choice::DETOUR_FROM;
pub use dates::{Dates, Wants};
pub use knowledge::{Knowledge, Snapshot, View};
pub use leases::{HeldLease, Leased, Leases, RenewedTo};
pub use limits::{Footprint, LeaseLimits, Limits};
pub use local::{Delivery, Local, Obstacle};
pub use outputs::{Counts, Effect, Outputs};
pub use peers::{Peers, Reach};
pub use programs::Programs;
pub use timing::{LeaseTiming, Timing};
