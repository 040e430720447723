//! The one ordered path for transactions that contend.
//!
//! A transaction holds its objects for about two round trips, so those that want the same object
//! cannot each have a vote of their own. Whoever meets a conflict is handed to its program's
//! [`Lane`], which turns the order round:
//!
//! 1. It **reserves** what the transaction touched, at the owners' leaders, and is sent the values.
//! 2. It **runs** its transactions one at a time, each on what the last one left.
//! 3. It puts many to the **vote** at once, as one attempt, while it runs the next batch. That may
//!    follow before the first is decided.
//!
//! A transaction that touches something new is run speculatively, to find out what to reserve, and
//! those that depend on it speculate behind it. So they all wait for their grants together.
//!
//! A crowded lane reserves only what is contended, and sends unrelated busy objects to side lanes.
//!
//! A lane has no log and decides nothing. Reservations and copies are hints that make a No rare,
//! and the vote validates a batch like any attempt. Only four things here bear on safety: a
//! request is taken once ([`Intake`]), it is never in a batch after it was returned, a batch is
//! dated as its requests demand, and letters that are [`InLine`] keep their order.
//!
//! There is no I/O, and no ambient time. Nothing may depend on the order of a hash map.

mod batch;
mod cache;
mod intake;
mod lane;
mod load;
mod message;
mod reservation;
mod settings;
mod speed;

pub use batch::{Batch, Executed};
pub use intake::Intake;
pub use lane::{Lane, Note, Output, Round, Runner, Scout, Setback, Ticket};
pub use message::{
    Ask, GatewayId, Grant, Grants, HandOver, HandOverId, InLine, LaneId, News, ProgramId, Reply,
    Reserve, Return, Usage,
};
pub use reservation::{Allowance, Reservation};
pub use settings::{Limits, Timing};
