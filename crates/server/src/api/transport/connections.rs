//! Who holds this node's client connections and their memory, so that nobody can hold it all.
//!
//! A connection is a stranger's until it has carried a valid token. A new connection is never made
//! to wait: when there are too many, the party that holds the most loses its oldest. Before it
//! comes to that, a member is refused more than its quota, or than it leaves free.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use hopwire_model::{Caller, Role};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tracing::warn;

use super::inflow::Inflow;
use super::read_budget::ReadBudget;
use super::unsent::{Exchange, Unsent};
use crate::api::problem::{Limit, Problem};

/// The part of all connections that is for strangers, and the part for those that have been told
/// to leave and have not yet.
const STRANGERS_PART: usize = 8;
/// No caller has a space in its name.
const STRANGERS: &str = "all strangers";
const LEAVING_PART: usize = 32;
/// Over HTTP/2 a stranger could ask for thousands of answers at once, and read none.
const STRANGER_REQUESTS_MAX: u32 = 256;

pub struct Connections {
    pools: Mutex<Pools>,
    unsent_bytes: Arc<AtomicUsize>,
    unsent_bytes_max: usize,
    /// Strangers are one party here, since addresses are cheap.
    strangers_read_budget: Arc<ReadBudget>,
}

#[derive(Default)]
struct Pools {
    arrivals: u64,
    strangers: Pool<IpAddr>,
    callers: Pool<(Role, String)>,
    /// Entries stay: there are no more of them than tokens.
    read_budgets: HashMap<(Role, String), Arc<ReadBudget>>,
}

struct Pool<Party> {
    parties: HashMap<Party, Handles>,
    count: usize,
    count_max: usize,
}

/// In order of arrival.
type Handles = BTreeMap<u64, Handle>;

#[derive(Clone)]
struct Handle {
    dismissal: Arc<Notify>,
    unsent: Arc<Unsent>,
}

/// It counts as open until this is dropped.
pub struct ClientConnection {
    all: Arc<Connections>,
    number: u64,
    address: SocketAddr,
    caller: Mutex<Option<(Role, String)>>,
    /// Once its caller is known. An operator has none.
    read_budget: OnceLock<Option<Arc<ReadBudget>>>,
    requests: AtomicU32,
    handle: Handle,
}

impl Connections {
    pub fn new(unsent_bytes_max: usize) -> Self {
        let (pools, unsent_bytes, strangers_read_budget) = Default::default();
        Self { pools, unsent_bytes, unsent_bytes_max, strangers_read_budget }
    }

    /// `capacity` is how many connections the node can have open.
    pub fn enter(self: &Arc<Self>, address: SocketAddr, capacity: usize) -> ClientConnection {
        let unsent = Arc::new(Unsent::new(self.unsent_bytes.clone()));
        let handle = Handle { dismissal: Arc::default(), unsent };
        let mut pools = self.pools.lock();
        pools.strangers.count_max = capacity / STRANGERS_PART;
        pools.callers.count_max = capacity - capacity / STRANGERS_PART - capacity / LEAVING_PART;
        pools.arrivals += 1;
        let number = pools.arrivals;
        pools.strangers.enter(source(address), number, handle.clone());
        let (caller, read_budget, requests) = Default::default();
        ClientConnection {
            all: self.clone(),
            number,
            address,
            caller,
            read_budget,
            requests,
            handle,
        }
    }

    pub fn has_many_strangers(&self) -> bool {
        let strangers = &self.pools.lock().strangers;
        strangers.count >= strangers.count_max / 2
    }

    /// Closes the connections of whoever holds most: all of them, since the rest may have as much
    /// on its way. Strangers count as one party, or with enough addresses each could hold less than
    /// a firm does. With more than their part they go first, or they could tip a firm over the limit.
    fn free_memory(&self) {
        if self.unsent_bytes.load(Relaxed) <= self.unsent_bytes_max {
            return;
        }
        let Pools { strangers, callers, .. } = &*self.pools.lock();
        let strangers = (STRANGERS, strangers.parties.values().collect());
        let callers = callers.parties.iter().map(|((_, name), own)| (name.as_str(), vec![own]));
        let parties = callers.chain([strangers]).map(|(name, connections): (_, Vec<_>)| {
            let all: Vec<_> = connections.into_iter().flat_map(BTreeMap::values).collect();
            (all.iter().map(|one| one.unsent.bytes()).sum::<usize>(), name, all)
        });
        let goes_first =
            |name, bytes| name == STRANGERS && bytes > self.unsent_bytes_max / STRANGERS_PART;
        let greediest = parties.max_by_key(|&(bytes, name, _)| (goes_first(name, bytes), bytes));
        if let Some((bytes, of, all)) = greediest {
            warn!(of, bytes, count = all.len(), "closing connections that hold too much memory");
            all.into_iter().for_each(Handle::dismiss);
        }
    }
}

impl ClientConnection {
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub async fn dismissed(&self) {
        self.handle.dismissal.notified().await;
    }

    /// The connection counts against the first caller that it carries, and that has room for it.
    /// `quota` gives `None` for a caller that is exempt from fair shares.
    pub fn recognise(
        &self,
        caller: &Caller,
        quota: impl FnOnce() -> Option<u64>,
    ) -> Result<(), Problem> {
        if self.is_known() {
            return Ok(());
        }
        let (party, quota) = ((caller.role, caller.name.to_string()), quota());
        let mut pools = self.all.pools.lock();
        if let Some(quota) = quota {
            pools.callers.check_share(&party, quota)?;
        }
        pools.strangers.leave(&source(self.address), self.number);
        pools.callers.enter(party.clone(), self.number, self.handle.clone());
        let read_budget = || pools.read_budgets.entry(party.clone()).or_default().clone();
        self.read_budget.get_or_init(|| quota.is_some().then(read_budget));
        *self.caller.lock() = Some(party);
        self.handle.unsent.recognise();
        Ok(())
    }

    pub fn count_inflow(&self, inflow: &Inflow) {
        self.handle.unsent.count_inflow(inflow);
        self.all.free_memory();
    }

    pub fn is_known(&self) -> bool {
        self.read_budget.get().is_some()
    }

    pub fn read_budget(&self) -> Option<&Arc<ReadBudget>> {
        self.read_budget.get().map_or(Some(&self.all.strangers_read_budget), Option::as_ref)
    }

    pub fn begin_exchange(&self) -> Exchange {
        self.all.free_memory();
        self.handle.unsent.begin()
    }

    /// It comes before the answer is counted, so that one alone can be of any size.
    pub fn make_room_for_answer(&self) {
        self.all.free_memory();
    }

    /// For answers that the client is free to leave unread.
    pub fn count_answer(&self) {
        if !self.is_known() && self.requests.fetch_add(1, Relaxed) >= STRANGER_REQUESTS_MAX {
            self.handle.dismiss();
        }
    }
}

impl Drop for ClientConnection {
    fn drop(&mut self) {
        self.handle.unsent.close();
        let mut pools = self.all.pools.lock();
        match self.caller.lock().take() {
            Some(party) => pools.callers.leave(&party, self.number),
            None => pools.strangers.leave(&source(self.address), self.number),
        };
    }
}

impl Handle {
    fn dismiss(&self) {
        self.unsent.close();
        self.dismissal.notify_one();
    }
}

impl<Party> Default for Pool<Party> {
    fn default() -> Self {
        Self { parties: HashMap::new(), count: 0, count_max: 0 }
    }
}

impl<Party: Clone + Eq + std::hash::Hash> Pool<Party> {
    fn check_share(&self, party: &Party, quota: u64) -> Result<(), Problem> {
        let held = self.parties.get(party).map_or(0, BTreeMap::len);
        let limit = if held as u64 >= quota {
            format!("your quota of {quota} connections")
        } else if held > self.count_max.saturating_sub(self.count) {
            "your fair share of connections".into()
        } else {
            return Ok(());
        };
        let advice = "close some, or send everything down one with HTTP/2";
        Err(Limit::ConnectionQuota.met(format_args!("you are over {limit} to this node; {advice}")))
    }

    fn enter(&mut self, party: Party, number: u64, handle: Handle) {
        while self.count >= self.count_max.max(1) {
            self.dismiss_one();
        }
        self.parties.entry(party).or_default().insert(number, handle);
        self.count += 1;
    }

    fn dismiss_one(&mut self) {
        let oldest = self.parties.iter().filter_map(|(party, handles)| {
            Some((handles.len(), std::cmp::Reverse(*handles.keys().next()?), party))
        });
        let Some((_, number, party)) = oldest.max_by_key(|&(held, age, _)| (held, age)) else {
            return;
        };
        if let Some(handle) = self.leave(&party.clone(), number.0) {
            handle.dismiss();
        }
    }

    fn leave(&mut self, party: &Party, number: u64) -> Option<Handle> {
        let handles = self.parties.get_mut(party)?;
        let handle = handles.remove(&number)?;
        if handles.is_empty() {
            self.parties.remove(party);
        }
        self.count -= 1;
        Some(handle)
    }
}

/// Whoever has one IPv6 address has the whole /64.
fn source(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
