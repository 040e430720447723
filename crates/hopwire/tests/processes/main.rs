//! Hopwire's promises, tested on real processes through the public API and the command.

mod damage;
mod harness;
mod ledger;

mod bad_input;
mod bad_setup;
mod bench;
mod checkpoints;
mod commands;
mod crashes;
mod dev;
mod disks;
mod hops;
mod members;
mod objects;
mod payments;
mod seats;
mod unreachable;
