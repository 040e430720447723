//! The job, with no I/O: which objects exist, and which requests are made of them.

mod opening;
mod population;
#[cfg(test)]
mod tests;
mod trade;
mod traffic;
mod workload;

pub use opening::{Opening, Share, openings};
pub use population::*;
pub use trade::{Effect, Life, Object, RequestNo, RunName, Side, Trade, UNAFFORDABLE_PRICE};
pub use traffic::Traffic;
pub use workload::{Mix, Workload};
