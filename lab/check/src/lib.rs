//! Judges a cluster by what its clients saw. It shares no code with the server, so that a
//! mistake made there is not repeated here.
//!
//! A [`Workload`] invents calls to the probe program and keeps a [`Record`] of them. [`check`]
//! holds that record against each [`Promise`]. Neither does I/O or reads a clock, so a simulator
//! and a real client drive them alike:
//!
//! 1. Deploy [`probe::MODULE`], and [`probe::INTERPRETER`] if there are [`Programs`]. Receipts
//!    must be kept for longer than the run lasts.
//! 2. Whenever a client is free, take [`Workload::next_call`], make it once to any node, and give
//!    the reply to [`Workload::handle_reply`]. The workload does its own resending.
//! 3. Heal the faults, reply to every open call (with [`Reply::Lost`] if need be), and call
//!    [`Workload::begin_audit`]. Carry on as in step 2 until [`Workload::is_finished`].
//! 4. Pass [`Workload::into_record`] to [`check`].

mod answer;
mod checker;
mod edition;
pub mod elle;
pub mod probe;
mod record;
mod report;
mod workload;

pub use checker::check;
pub use edition::{Edition, redeclare};
pub use record::{Call, Exchange, Record, Reply};
pub use report::{Counts, Promise, Report, Violation};
pub use workload::{DatedIds, Pattern, Program, Programs, Shape, Ticket, Workload};
