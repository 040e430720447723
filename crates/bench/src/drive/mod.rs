//! Talking to the cluster: loading it, offering it traffic, and watching what that costs it.

pub mod awkward;
mod generator;
mod load;
mod nodes;
mod record;
mod scrape;
mod settle;

pub use generator::{Plan, generate};
pub use load::{LOAD_KEY_PREFIX, load};
pub use nodes::Nodes;
pub use record::{Fate, Lane, Record, Run, fingerprint};
