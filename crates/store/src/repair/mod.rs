//! Finding and repairing damage. The work is the saver's, in steps between its other jobs, so
//! nothing here races with a write. Only [`Findings`] is on the replica's thread.
//!
//! | Damaged | Repaired |
//! |---|---|
//! | History | From the peers' copies, a frame at a time (`sites`, `history`, `mend`) |
//! | Summaries | From the history (`history`) |
//! | A run of an index | From the part of the history that it covers (`index`) |
//! | The manifest | From memory, or at a start from its second copy |
//! | The log | By consensus, which writes it again |

mod findings;
mod history;
mod index;
mod mend;
mod scrub;
mod sites;
mod successors;
mod vote;

pub(crate) use self::findings::Findings;
pub(crate) use self::history::{COPY_BYTES_MAX, Extents, PeerCopy};
pub(crate) use self::index::IndexRepair;
pub(crate) use self::scrub::{Scrubbed, Scrubber};
pub(crate) use self::sites::Sites;
pub(crate) use self::vote::blend;
