//! The Rust client for Hopwire. It knows the HTTP API and nothing of the server.
//!
//! ```no_run
//! use hopwire_client::{Client, Outcome};
//! use serde_json::json;
//!
//! # async fn example() -> Result<(), hopwire_client::Error> {
//! let client = Client::new(["http://127.0.0.1:7400", "http://127.0.0.1:7402"], "TOKEN")?;
//! match client.send("account:acme", "pay", &json!({"to": "account:bolt", "amount": 250})).await {
//!     Outcome::Committed(commit) => {
//!         let payee = client.get("account:bolt", Some(&commit.history_id)).await?;
//!         println!("paid; the payee is now {payee:?}");
//!     }
//!     other => println!("{other}"),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! Integers are exact in both directions: no 64-bit value passes through a float.

#![warn(missing_docs)]

mod answer;
mod client;
mod endpoint;
mod error;
mod health;
mod operate;
mod outcome;
mod read;
mod scan;
mod send;
mod tokens;
mod trust;

pub use answer::{Cluster, Deployed, Entry, InDoubt, Node, Object};
pub use client::{Client, Response};
pub use error::Error;
pub use http::Method;
pub use outcome::{Committed, Outcome, Problem, Refused};
pub use read::Page;
pub use scan::{Append, Cursor, FeedPage, ListPage, Listed, Replica, Transaction};
pub use send::fresh_key;
pub use tokens::{Issued, Token};
pub use trust::Trust;
