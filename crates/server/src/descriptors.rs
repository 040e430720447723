//! Shares out the limit on open files, so that no number of connections leaves the disk or the
//! other nodes without one.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing::warn;

use crate::peer::HANDSHAKES_MAX;

const CLIENTS_MAX: usize = 16_384;
/// The log's segments, the runs of the indexes, and the runtimes' own.
const FILES_MIN: usize = 128;
/// One each way on both channels, or their successors while a link is being replaced.
const SOCKETS_PER_PEER: usize = 4;
/// A limit this low leaves nothing to share out, but the operator must still get in.
const CLIENTS_MIN: usize = 32;
/// Each has up to two sockets, or two of the 512 threads on which a runtime may block.
const PERSONAL_TURNS_MAX: usize = 128;

/// How many connections each port may have open, and how many files the stores.
#[derive(Clone, Copy, Debug)]
pub struct Shares {
    /// On the peers' port, until they have proved the secret.
    pub handshakes: usize,
    pub clients: usize,
    /// Half of the disk's share. The rest is for the log, open segments, merges and the archive.
    pub stores: usize,
    /// Requests that may be at the store of personal data at once. They come out of that rest.
    pub personal_turns: usize,
}

impl Shares {
    /// Under the limit as it is now. An operator may change it while the node runs.
    pub fn current(nodes: usize) -> Self {
        let limit = getrlimit(Resource::Nofile).current;
        Self::under(limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX), nodes)
    }

    fn under(limit: usize, nodes: usize) -> Self {
        let (files, handshakes) = (FILES_MIN.max(limit / 4), HANDSHAKES_MAX.min(limit / 8));
        let left = limit.saturating_sub(files + handshakes + SOCKETS_PER_PEER * nodes);
        let (clients, stores) = (left.clamp(CLIENTS_MIN, CLIENTS_MAX), files / 2);
        Self { handshakes, clients, stores, personal_turns: PERSONAL_TURNS_MAX.min(files / 16) }
    }
}

/// The usual soft limit of 1,024 is less than a large cluster's peers, clients and files.
pub fn raise_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        warn!(%error, "cannot raise the limit on open files");
    }
}
