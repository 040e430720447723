//! The Bourse, the benchmark's second program: its objects, and the requests that are made of it.
//!
//! What a trade of Tallyhall's leaves behind can be worked out from the trade alone. What one of
//! these leaves depends on those before it, so they are checked by replay.

mod calls;
mod objects;
mod shape;

pub use calls::{Call, Calls};
pub use objects::{LOCKERS_PER_FIRM, Objects};
pub use shape::{Shape, Stream};

pub const MODULE: &[u8] = include_bytes!("../../../../../programs/bourse/bourse.wasm");
pub const PROGRAM_NAME: &str = "bourse";
