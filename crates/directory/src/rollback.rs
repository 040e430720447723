//! Noticing that the directory's disks have gone back in time, by what the other nodes remember.

pub(crate) mod boot;
pub(crate) mod compare;
pub(crate) mod detect;
pub(crate) mod quorum;
pub(crate) mod remember;
pub(crate) mod save;
