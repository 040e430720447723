//! Clients' connections: HTTP, TLS, and what a slow or stalled client may hold.

pub mod connections;
pub mod inflow;
pub mod listening;
pub mod read_budget;
pub mod server;
pub mod stall;
pub mod unread;
pub mod unsent;
