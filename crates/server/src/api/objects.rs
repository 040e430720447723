//! The routes that send to objects, or read them and their histories.

pub mod bulk;
pub mod feed;
pub mod index;
pub mod query;
pub mod read;
pub mod scan;
pub mod send;
pub mod statement;
pub mod watch;
