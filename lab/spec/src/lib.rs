//! Hopwire's protocols as small models, checked in every reachable state.
//!
//! The simulator runs the real code down some schedules. These run an abstract of it down all of
//! them. Nothing ties a model to the code but its reader, so each names the files it stands for,
//! and a change to a rule there belongs here first.
//!
//! A model numbers its attempts and versions, and so assumes that two are never confused. The
//! simulator's `world/assumptions.rs` holds the code to that.
//!
//! Each model lists its rules in a `Rule` enum, and can be built `without` one. Its tests demand
//! that the promises hold with every rule, and that a named promise breaks without each. So no
//! rule is superstition, and no promise holds merely because the model cannot reach the danger.
//!
//! `cargo test -p hopwire-spec -- --nocapture` prints the state counts and the counterexamples.

pub mod adds;
pub mod admission;
pub mod batches;
pub mod chains;
pub mod commit;
pub mod dating;
pub mod explore;
pub mod forgetting;
pub mod granted;
pub mod hand_over;
pub mod leases;
pub mod lines;
mod logs;
pub mod orders;
pub mod outgrown;
pub mod outsiders;
pub mod quorum;
pub mod reboots;
pub mod receipt;
pub mod rejoin;
pub mod roll_call;
pub mod seats;
pub mod splits;
pub mod testimony;
