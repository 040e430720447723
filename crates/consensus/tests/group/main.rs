//! Three replicas in a seeded world: random faults first, then particular stories.

mod disks;
mod faults;
mod ledger;
mod service;
mod store;
mod world;
