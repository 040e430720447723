//! Secondary indexes, and the changes that members watch. This crate does no I/O.
//!
//! Both are derived from committed entries, and live only in memory, so commits do no work for
//! them. A node keeps one [`Shard`] for each controller that it has a replica of, and feeds it that
//! controller's entries in identifier order. Whichever node a client asks puts a [`Question`] to
//! enough nodes to [`Cover`] every key, and merges their parts.
//!
//! Nothing here is trusted with privacy: the node that answers a client checks each state again.

mod audience;
mod budget;
mod changes;
mod cover;
mod definition;
mod message;
mod row;
mod search;
mod shard;
mod table;
#[cfg(test)]
mod tests;

pub use audience::{Audiences, MemberTag};
pub use budget::{Share, shares_to_drop};
pub use changes::{ChangeLog, Changed, merge_changes};
pub use cover::Cover;
pub use definition::Definition;
pub use message::{Part, Question, Refusal, Reply, Wanted};
pub use row::{Row, STRING_BYTES_MAX};
pub use search::{Search, SearchError, Terms};
pub use shard::{Plan, Shard};
pub use table::CUTS_LAST;
