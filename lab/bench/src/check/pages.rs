//! The entries in one range of keys, in identifier order, from all of its replicas at once.

use bytes::Bytes;
use hopwire_audit::{Fetcher, Slices};
use hopwire_client::{Client, KeyRange};
use hopwire_model::{Eras, HistoryId};

/// Hides a slow link, and leaves a node places for other generators' scans.
const SLICES_PER_REPLICA: usize = 3;

#[derive(Clone)]
struct Replica {
    client: Client,
    range: KeyRange,
    /// Only a replay needs the transactions' records beside the entries.
    with_records: bool,
}

/// There is one of `clients` for each replica that shares the work.
pub fn pages(
    range: KeyRange,
    clients: &[Client],
    (cut, eras): (HistoryId, Eras),
    with_records: bool,
) -> Slices<impl Fetcher + use<>> {
    let clients = clients.iter().cycle().take(SLICES_PER_REPLICA * clients.len());
    let replica = |it: &Client| Replica { client: it.clone(), range: range.clone(), with_records };
    Slices::new(clients.map(replica).collect(), eras, (HistoryId::default(), cut))
}

impl Fetcher for Replica {
    async fn fetch(&mut self, after: &str, at: &str) -> hopwire_audit::Result<Bytes> {
        Ok(match self.with_records {
            true => self.client.scan_page(&self.range, after, at, false).await?,
            false => self.client.entries(&self.range, after, at).await?,
        })
    }
}
