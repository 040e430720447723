//! The format of a backup folder, with its [`Writer`] and its reader, [`Backup`].
//!
//! ```text
//! manifest                    how far each range of keys is complete, and where its files end
//! catalog                     the newest programs, tokens, quotas and eras, and the log of changes
//! modules/HASH.wasm           every version of every program
//! history/FIRST-LAST/NUMBER   one range's entries and records, in identifier order
//! lock                        held by the one writer, as the folder itself is
//! ```
//!
//! History is only ever appended to. The manifest is replaced atomically, after all that it names
//! is on the disk. So whatever interrupts a writer, the folder is a whole backup as of its
//! manifest, and a reader needs no lock. Every byte that a reader uses is under a checksum.
//!
//! A bucket has the same names, but no `lock`. Its manifest has a `claim` instead, and ends with
//! inline copies of the latest objects, which count in place of those in the bucket. Once it has been
//! followed it also has `manifest.1` to `manifest.15`, for commits that overlap. `slots.rs` says which
//! of them counts. The empty object `probe` is only for testing the server.
//!
//! The format knows ranges of keys, and not the controllers that held them. Entries and records
//! stay in the encoding that [`Identity::item_encoding`] names, which this crate never looks into.

mod catalog;
mod conditions;
mod document;
mod error;
mod files;
mod folder;
mod history;
mod ids;
mod inline;
mod inventory;
mod link;
mod manifest;
mod page;
mod place;
mod reader;
mod scrub;
mod slots;
mod transfer;
mod uploader;
mod writer;

pub use catalog::{Catalog, Era, Program, Quota, Role, Settings, Token};
pub use error::{Error, Result};
pub use files::MANIFEST;
pub use history::Pages;
pub use ids::{ClusterId, Hash, Id, InvalidId, KeyRange, KeySpace, Landmark};
pub use manifest::{Expiry, Identity, Range, Retentions};
pub use page::{Page, Row};
pub use place::{Bucket, Condition, ETag, Place, Put};
pub use reader::{Backup, Rows};
pub use scrub::{Scrub, ScrubPosition};
pub use transfer::{Delivery, Holder, Offer, Report};
pub use writer::Writer;

/// Of the folder's layout. A reader refuses a later one. Version 2 added scoped tokens, the log of changes,
/// and manifests that rely on those in other slots. Only a document that has one of these is marked with it.
pub const VERSION: u32 = 2;
