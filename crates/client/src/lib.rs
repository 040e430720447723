#![doc = include_str!("../README.md")]
#![warn(missing_docs)]

mod answer;
mod backoff;
mod budget;
mod choice;
mod client;
mod dates;
mod endpoint;
mod error;
mod health;
mod operate;
mod outcome;
mod quotas;
mod read;
mod scan;
mod send;
mod tokens;
mod trust;
mod unhurried;

pub use answer::{BlockedLetter, Cluster, Deployed, Entry, InDoubt, Node, Object};
pub use budget::ResendBudget;
pub use client::{Client, Response};
pub use error::Error;
pub use http::Method;
pub use operate::Era;
pub use outcome::{Committed, Outcome, Problem, Refused};
pub use quotas::{QuotaList, Quotas};
pub use read::Page;
pub use scan::{Append, Controllers, Cursor, FeedPage, ListPage, Listed, Replica, Transaction};
pub use send::fresh_key;
pub use tokens::{Issued, Token};
pub use trust::Trust;
