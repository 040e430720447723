//! The format of a backup folder, with its [`Writer`] and its reader, [`Backup`].
//!
//! ```text
//! manifest                    how far each range of keys is complete, and where its files end
//! catalog                     the newest programs, tokens, quotas and eras
//! modules/HASH.wasm           every version of every program
//! history/FIRST-LAST/NUMBER   one range's entries and records, in identifier order
//! lock                        held by the one writer
//! ```
//!
//! History is only ever appended to. The manifest is replaced atomically, after all that it names
//! is on the disk. So whatever interrupts a writer, the folder is a whole backup as of its
//! manifest, and a reader needs no lock. Every byte that a reader uses is under a checksum.
//!
//! The format knows ranges of keys, and not the controllers that held them. Entries and records
//! stay in the encoding that [`Identity::item_encoding`] names, which this crate never looks into.

mod catalog;
mod document;
mod error;
mod files;
mod history;
mod ids;
mod manifest;
mod page;
mod reader;
mod transfer;
mod writer;

pub use catalog::{Catalog, Era, Program, Quota, Role, Settings, Token};
pub use error::{Error, Result};
pub use history::Pages;
pub use ids::{ClusterId, Hash, Id, InvalidId, KeyRange, KeySpace};
pub use manifest::{Expiry, Identity, Range};
pub use page::{Page, Row};
pub use reader::{Backup, Rows};
pub use transfer::{Delivery, Holder, Offer};
pub use writer::Writer;

/// Of the folder's layout. A reader refuses a later one.
pub const VERSION: u32 = 1;
