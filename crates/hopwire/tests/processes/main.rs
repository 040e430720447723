//! Hopwire's promises, tested on real processes through the public API and the command.

mod damage;
mod forger;
mod harness;
mod ledger;

mod audits;
mod authors;
mod bad_input;
mod bad_setup;
mod bench;
mod checkpoints;
mod client;
mod commands;
mod crashes;
mod dev;
mod disks;
mod exports;
mod feed;
mod forgeries;
mod hops;
mod letters;
mod members;
mod now;
mod objects;
mod payments;
mod races;
mod seats;
mod secrets;
mod tls;
mod tutorial;
mod unreachable;
mod upgrades;
mod watching;
