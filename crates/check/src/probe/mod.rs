//! The probe program (`programs/probe`), said again in Rust: its requests, and what they do when
//! run one at a time. A change to either must be made to both.

mod model;
mod request;

pub use model::{Cell, Effect, Model, Verdict, Version};
pub use request::{BadStep, Request, Step};

/// Creates the addressed cell, then performs the steps.
pub const OPEN: &str = "open";
/// Performs the steps. The addressed cell must exist.
pub const RUN: &str = "run";
/// The built program, ready to deploy.
pub const MODULE: &[u8] = include_bytes!("../../../../programs/probe/probe.wasm");
/// Its second version, with an added field and an added parameter.
pub const NEXT_MODULE: &[u8] = include_bytes!("../../../../programs/probe-next/probe.wasm");
