//! A whole cluster in one thread, under faults drawn from a seed.
//!
//! Every node is a real [`hopwire_node::Node`]. Only what lies around it is simulated:
//! the [`world`] of machines, threads, clocks, disks and links. A seed draws a [`Plan`], and [`simulate`]
//! carries it out: clients call the probe and generated programs while a storm of faults rages, the faults end,
//! the cluster must heal unaided and give its memory back, and the clients' record goes to the checker.
//! Some seeds go through a harder [`Trial`] as well.
//!
//! A seed replays exactly. Whatever goes wrong is a panic, be it a node's own assertion or one
//! of the simulator's demands.

mod batch;
mod chance;
mod clients;
mod cluster;
mod coverage;
mod deployments;
mod disk;
mod faults;
mod feed;
mod healing;
pub mod interface;
mod keys;
mod knobs;
mod leases;
mod memory;
mod plan;
mod simulation;
mod splitting;
mod trials;
pub mod world;

pub use batch::{Batch, fresh_seeds};
pub use cluster::Cluster;
pub use coverage::Coverage;
pub use deployments::deployment_of;
pub use disk::{Ailment, CheckedStore, StoragePlan};
pub use healing::{await_directory_spread, await_drained, await_service};
pub use plan::Plan;
pub use simulation::rate::{Figures, Throughput, simulate_at_rate};
pub use simulation::{Summary, simulate};
pub use trials::Trial;
