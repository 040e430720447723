//! Runs real modules: the fixture, built by the AssemblyScript SDK, and hostile ones written by hand.

mod conserved;
mod hops;
mod host_work;
mod hostile;
mod ledger;
mod letters;
mod limits;
mod metering;
mod objects;
mod private_tallies;
mod released_rules;
mod second_start;
