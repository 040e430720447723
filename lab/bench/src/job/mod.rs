//! The job, with no I/O: which objects exist, and which requests are made of them.

mod arguments;
pub mod bourse;
mod opening;
mod population;
mod source;
#[cfg(test)]
pub(crate) mod tests;
mod trade;
mod traffic;
mod workload;

pub use arguments::Arguments;
use opening::in_bulk;
pub use opening::{Opening, Share, openings};
pub use population::*;
pub use source::{Source, Transaction};
pub use trade::{Effect, Life, Object, RequestNo, RunName, Side, Trade, UNAFFORDABLE_PRICE};
pub use traffic::Traffic;
pub use workload::{Division, Mix, Workload};
