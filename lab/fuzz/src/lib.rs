//! Feeds arbitrary bytes to each of Hopwire's decoders, and to what lies behind it.
//!
//! A [`Target`] fails by panicking. `cargo test` gives each a bounded number of mutated seeds, and
//! `scripts/fuzz` gives the same targets to libFuzzer. Seeds are made afresh from what the real
//! code writes, so they never fall behind a format.

mod cluster;
mod commands;
mod config;
mod log;
mod peers;
mod programs;
mod sockets;
mod store;
mod tls;

use std::cell::RefCell;

pub trait Target {
    /// Inputs that the decoder accepts.
    fn seeds(&mut self) -> Vec<Vec<u8>>;

    fn feed(&mut self, input: &[u8]);
}

type Setup = fn() -> Box<dyn Target>;

pub const TARGETS: [(&str, Setup); 14] = [
    ("arguments", || Box::new(programs::Arguments::new())),
    ("catalog", || Box::new(peers::CatalogCache)),
    ("chunks", || Box::new(store::Chunks::new())),
    ("commands", || Box::new(commands::Commands::new())),
    ("config", || Box::new(config::Config::new())),
    ("continuation", || Box::new(programs::Continuations::new())),
    ("files", || Box::new(store::Files::new())),
    ("handshake", || Box::new(sockets::Handshake::new())),
    ("http", || Box::new(sockets::Http::new())),
    ("lane", || Box::new(peers::Messages::new(true))),
    ("log", || Box::new(log::Log::new())),
    ("message", || Box::new(peers::Messages::new(false))),
    ("module", || Box::new(programs::Modules)),
    ("tls", || Box::new(tls::Tls::new())),
];

pub fn target(name: &str) -> Box<dyn Target> {
    let (_, setup) = TARGETS.iter().find(|(known, _)| *known == name).expect("a target's name");
    setup()
}

/// For a fuzzer, which has one target and nowhere to keep it.
pub fn feed(name: &str, input: &[u8]) {
    thread_local! {
        static TARGET: RefCell<Option<Box<dyn Target>>> = None.into();
    }
    TARGET.with_borrow_mut(|kept| kept.get_or_insert_with(|| target(name)).feed(input));
}
