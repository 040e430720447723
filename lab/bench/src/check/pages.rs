//! The entries in one range of keys, in identifier order, from all of its replicas at once.

use bytes::Bytes;
use hopwire_audit::{Fetcher, Slices};
use hopwire_client::KeyRange;
use hopwire_model::{Eras, HistoryId};

use crate::drive::Reader;

/// Hides a slow link, and leaves a node places for other generators' scans.
const SLICES_PER_REPLICA: usize = 3;

#[derive(Clone)]
struct Replica {
    reader: Reader,
    range: KeyRange,
    /// Only a replay needs the transactions' records beside the entries.
    with_records: bool,
}

/// There is one of `readers` for each replica that shares the work.
pub fn pages(
    range: KeyRange,
    readers: &[Reader],
    (cut, eras): (HistoryId, Eras),
    with_records: bool,
) -> Slices<impl Fetcher + use<>> {
    let readers = readers.iter().cycle().take(SLICES_PER_REPLICA * readers.len());
    let replica = |it: &Reader| Replica { reader: it.clone(), range: range.clone(), with_records };
    Slices::new(readers.map(replica).collect(), eras, (HistoryId::default(), cut))
}

impl Fetcher for Replica {
    async fn fetch(&mut self, after: &str, at: &str) -> hopwire_audit::Result<Bytes> {
        let client = self.reader.client();
        Ok(match self.with_records {
            true => client.scan_page(&self.range, after, at, false).await?,
            false => client.entries(&self.range, after, at).await?,
        })
    }
}
