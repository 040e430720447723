//! A store's files: where they are, which of them count, and how they are read and written.

pub mod catalog;
mod consistency;
pub mod copies;
pub mod folder;
mod kept;
pub mod leftovers;
pub mod manifest;
pub mod remote;
pub mod residents;
pub mod stored;
pub mod table;
pub mod twins;
