//! Talking to the cluster: loading it, offering it traffic, and watching what that costs it.

pub mod awkward;
pub mod close;
pub mod doubt;
pub mod flood;
mod generator;
mod load;
mod map;
mod nodes;
mod record;
mod router;
pub mod scrape;
mod settle;
pub mod stampede;
pub mod streams;
mod target;

pub use generator::{Arrival, Counts, Plan, Target, generate, generate_counting};
pub use load::{LOAD_KEY_PREFIX, load};
pub use map::Map;
pub use nodes::Nodes;
pub use record::{Fate, Lane, Record, Run, fingerprint, verdict_fingerprint};
pub use settle::Manners;
