//! The routes that show or change the cluster itself.

pub mod activity;
pub mod backup;
pub mod backup_landmark;
pub mod barred;
pub mod catalog;
pub mod changes;
pub mod closing;
pub mod cluster;
pub mod draining;
pub mod founding;
pub mod inspector;
pub mod machines;
pub mod nodes;
pub mod placement;
pub mod quotas;
pub mod revoking;
pub mod splitting;
pub mod switches;
pub mod tokens;
pub mod upgrading;
