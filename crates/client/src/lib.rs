#![doc = include_str!("../README.md")]
#![warn(missing_docs)]

mod answer;
mod arrivals;
mod backoff;
mod balance;
mod barred;
mod budget;
mod carriers;
mod changes;
mod choice;
mod client;
mod cluster;
mod dates;
mod discovery;
mod endpoint;
mod error;
mod events;
mod feed;
mod gather;
mod health;
mod http1;
mod index;
mod operate;
mod outcome;
mod personal;
mod query;
mod quotas;
mod read;
mod receipts;
mod resolver;
mod scan;
mod send;
mod split;
mod statement;
mod switches;
mod tokens;
mod trust;
mod unhurried;
mod watch;
mod window;

pub use answer::{Deployed, Entry, Object};
pub use balance::{Balancer, Drain, Load, Move, Standing};
pub use barred::Barred;
pub use budget::ResendBudget;
pub use changes::{Author, ChangesPage, LoggedChange, NamedToken};
pub use client::{Client, Response};
pub use cluster::{
    BlockedLetter, Build, Certificate, Cluster, Detour, Group, InDoubt, KeyRange, Node, Outage,
    Placement, ReplicaStatus, Service, Split, Unconfirmed,
};
pub use discovery::{ListedNode, NodeList};
pub use error::Error;
pub use feed::{Feed, FeedOptions};
pub use http::Method;
pub use index::Search;
pub use operate::{Accepted, Era, Invitation, Risks};
pub use outcome::{Committed, Outcome, Problem, Refused};
pub use personal::{Erased, Personal};
pub use query::{Queried, Verdict};
pub use quotas::{QuotaList, Quotas, ShortOfStorage};
pub use read::{Page, dated_id};
// The nodes use it too.
#[doc(hidden)]
pub use resolver::Resolver;
pub use scan::{
    Append, Controller, Controllers, Cursor, FeedPage, ListPage, Listed, Replica, Transaction,
};
pub use send::fresh_key;
pub use split::SplitOrder;
pub use statement::{Line, StatementEntry, StatementPage, StatementPart};
pub use tokens::{Issued, Token, TokenOptions};
pub use trust::Trust;
pub use watch::{Change, Event, Watch, WatchOptions};
// The nodes use it too.
#[doc(hidden)]
pub use unhurried::Unhurried;
pub use window::Window;
