//! The probe program (`programs/probe`), said again in Rust: its requests, and what they do when
//! run one at a time. A change to either must be made to both. The interpreter, which runs
//! generated scripts, takes the same messages.

mod dated;
mod model;
mod request;
mod script;

pub use dated::{creatable, dated_name};
pub use model::{Cell, Effect, Model, Verdict, Version, millisecond_of, nanosecond_of};
pub use request::{BadStep, Request, Step};
pub use script::{KINDS, is_scripted};

/// Creates the addressed cell, then performs the steps.
pub const OPEN: &str = "open";
/// Performs the steps. The addressed cell must exist.
pub const RUN: &str = "run";
/// The built program, ready to deploy.
pub const MODULE: &[u8] = include_bytes!("../../../../programs/probe/probe.wasm");
/// Its second version, with an added field and an added parameter.
pub const NEXT_MODULE: &[u8] = include_bytes!("../../../../programs/probe-next/probe.wasm");
/// The program that runs scripts.
pub const INTERPRETER: &[u8] = include_bytes!("../../../../programs/interpreter/interpreter.wasm");
