//! The indexer's reads. They go through this node's gateways, which find a replica that can answer.

use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use futures_util::{StreamExt, TryStreamExt, stream};
use hopwire_indexer::{Audiences, Changed};
use hopwire_model::encoding::{Malformed, decode};
use hopwire_model::{
    Caller, Change, Entry, HistoryId, Item, KeyRange, ObjectId, Role, Stretch, Time,
};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Failure, Found, Query, Reader, SCAN_PAGE_BYTES, Scan};

use crate::handle::NodeHandle;
use crate::host::Host;
use hopwire_machine::clock;

const TIMEOUT: Duration = Duration::from_secs(10);
const FORMER_STATES_AT_ONCE: usize = 64;
const LISTED_AT_ONCE: u32 = 256;

#[derive(Clone)]
pub struct Source {
    pub host: Arc<Host>,
    node: NodeHandle,
}

/// Every change of some kinds after one identifier, in order.
pub struct Batch {
    pub changes: Vec<Changed>,
    pub through: HistoryId,
}

impl Source {
    pub fn new(host: Arc<Host>) -> Self {
        Self { node: NodeHandle::new(host.clone()), host }
    }

    pub fn passed_time(&self) -> Option<Time> {
        self.host.node.view(clock::now).passed_time()
    }

    async fn read(&self, query: Query, at: HistoryId) -> Result<Found, Failure> {
        // No token has a space in its name, so the indexer shares its turns with nobody.
        let caller = Caller { role: Role::Operator, name: "the indexer".into() };
        let reader = Reader { caller, room: u32::MAX };
        let request = Request::ReadUndated { query, at, timeout: TIMEOUT, reader };
        match self.node.ask_for(Box::new(()), None, request).await {
            Answer::Found { found, .. } => Ok(found),
            Answer::Failed(failure) => Err(failure),
            other => unreachable!("a read was asked for, and not {other:?}"),
        }
    }

    /// It may end before `until`.
    pub async fn changes(
        &self,
        keys: KeyRange,
        kinds: Vec<CompactString>,
        (after, until): (HistoryId, HistoryId),
    ) -> Result<Batch, Failure> {
        let scan = Scan::Entries { after, bytes: SCAN_PAGE_BYTES, kinds };
        let Found::Stretch { stretch, .. } = self.read(Query::Scan(keys, scan), until).await?
        else {
            unreachable!("entries were asked for")
        };
        let owner = || self.host.node.catalog().placement().owner_of_key(keys.first);
        let changes = changes_in(&stretch).map_err(|_| Failure::Damaged(owner()))?;
        Ok(Batch { changes, through: stretch.through })
    }

    /// Gives each destroy of a watched object the state before it, which names its readers.
    pub async fn add_former_states(
        &self,
        changes: &mut [Changed],
        audiences: &Audiences,
    ) -> Result<(), Failure> {
        let destroys = changes
            .iter_mut()
            .filter(|it| it.change == Change::Destroyed && audiences.has(it.object.kind()));
        let add = async |destroy: &mut Changed| {
            let before = self.read(Query::Object(destroy.object.clone()), destroy.id.previous());
            let Found::Object(entry) = before.await? else { unreachable!("one was asked for") };
            destroy.state = entry.and_then(|entry| entry.version.state).unwrap_or_default();
            Ok(())
        };
        stream::iter(destroys).map(Ok).try_for_each_concurrent(FORMER_STATES_AT_ONCE, add).await
    }

    /// Some objects of `kind`, and the id after which there may be more.
    pub async fn list(
        &self,
        (keys, kind): (KeyRange, &str),
        after: Option<ObjectId>,
        at: HistoryId,
    ) -> Result<(Vec<(ObjectId, Entry)>, Option<ObjectId>), Failure> {
        let scan = Scan::Kind { kind: kind.into(), after, limit: LISTED_AT_ONCE };
        let Found::Kind { living, stopped_at, .. } = self.read(Query::Scan(keys, scan), at).await?
        else {
            unreachable!("a list was asked for")
        };
        Ok((living, stopped_at))
    }
}

fn changes_in(stretch: &Stretch) -> Result<Vec<Changed>, Malformed> {
    let mut changes = Vec::new();
    for (_, item) in stretch.rows()? {
        if let Item::Entry(object, entry) = decode(item)? {
            changes.push(Changed::of(object, entry));
        }
    }
    Ok(changes)
}

/// Whether what a read needed is out of reach, though its controller is not.
pub fn is_unreadable(failure: &Failure) -> bool {
    matches!(failure, Failure::Damaged(_) | Failure::ArchiveUnavailable(_))
}
