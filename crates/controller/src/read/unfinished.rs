//! What has been read so far of the pages that wait for the disk or the archive.
//!
//! A page takes many cold reads, and a store keeps only its latest answers. If each try began again at
//! the first entry, enough readers would push each other's answers out, and none would ever finish.

use std::collections::BTreeMap;

use hopwire_model::{Entry, HistoryId, Moment, NodeId, REPLICAS};
use hopwire_protocol::{Portion, Query, Read, entry_bytes};
use hopwire_task::{Footprint, View};

use super::scan::Listing;

/// A read uses at most one of these. All of it is at or below the read's cut, and so never changes.
#[derive(Default)]
pub struct Gathered {
    pub history: Vec<Entry>,
    pub list: Option<Listing>,
}

/// By the read's node, gateway and serial, so that a read which its gateway sends again goes on too.
#[derive(Default)]
pub struct UnfinishedPages(BTreeMap<(NodeId, u8, u64), Unfinished>);

struct Unfinished {
    /// A scan's serial stays the same from one range of keys to the next.
    question: (Query, HistoryId),
    gathered: Gathered,
    kept_until: Moment,
    _portion: Portion,
}

impl UnfinishedPages {
    pub fn take(&mut self, read: &Read) -> Gathered {
        let kept = self.0.remove(&(read.node, read.gateway, read.serial));
        let is_same = |Unfinished { question: (query, at), .. }: &Unfinished| {
            *query == read.query && *at == read.at
        };
        kept.filter(is_same).map(|it| it.gathered).unwrap_or_default()
    }

    /// It counts against the reader's memory. A page that finds no room begins again, and so leaves its
    /// room to the reader's others.
    pub fn keep(&mut self, read: &Read, gathered: Gathered, view: &View) {
        let bytes = gathered.history.iter().map(entry_bytes).sum::<usize>()
            + gathered.list.as_ref().map_or(0, Listing::bytes);
        if bytes > 0
            && let Some(_portion) = view.pool().take(Some(&read.reader.caller), bytes)
        {
            // By then its gateway has been round all the replicas, if it still waits.
            let kept_until = view.now + 2 * view.timing.resend_after * (u32::from(REPLICAS) + 1);
            let question = (read.query.clone(), read.at);
            let unfinished = Unfinished { question, gathered, kept_until, _portion };
            self.0.insert((read.node, read.gateway, read.serial), unfinished);
        }
    }

    pub fn expire(&mut self, now: Moment) {
        self.0.retain(|_, it| now < it.kept_until);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("unfinished pages", self.0.len());
    }
}
