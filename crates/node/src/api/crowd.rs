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
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use hopwire_model::{Caller, Role};
use tokio::sync::Notify;
use tracing::warn;

use super::inflow::Inflow;
use super::problem::{Limit, Problem};
use super::ration::Ration;
use super::unsent::{Exchange, Unsent};

/// The part of all connections that is for strangers, and the part for those that have been told
/// to leave and have not yet.
const STRANGERS_PART: usize = 8;
const LEAVING_PART: usize = 32;
/// Over HTTP/2 a stranger could ask for thousands of answers at once, and read none.
const STRANGER_REQUESTS_MAX: u32 = 256;
const UNSENT_BYTES_MAX: usize = 128 << 20;
/// No caller has a space in its name.
const STRANGERS: &str = "all strangers";

#[derive(Default)]
pub struct Crowd {
    rooms: Mutex<Rooms>,
    unsent_bytes: Arc<AtomicUsize>,
    /// Strangers are one party here, since addresses are cheap.
    strangers_ration: Arc<Ration>,
}

#[derive(Default)]
struct Rooms {
    arrivals: u64,
    strangers: Room<IpAddr>,
    callers: Room<(Role, String)>,
    /// Entries stay: there are no more of them than tokens.
    rations: HashMap<(Role, String), Arc<Ration>>,
}

struct Room<Party> {
    parties: HashMap<Party, Connections>,
    count: usize,
    count_max: usize,
}

/// In order of arrival.
type Connections = BTreeMap<u64, Connection>;

#[derive(Clone)]
struct Connection {
    dismissal: Arc<Notify>,
    unsent: Arc<Unsent>,
}

/// One connection's place in the crowd. It leaves when this is dropped.
pub struct Visit {
    crowd: Arc<Crowd>,
    number: u64,
    address: SocketAddr,
    caller: Mutex<Option<(Role, String)>>,
    /// Once its caller is known. An operator has none.
    ration: OnceLock<Option<Arc<Ration>>>,
    requests: AtomicU32,
    connection: Connection,
}

impl Crowd {
    /// `capacity` is how many connections the node can have open.
    pub fn enter(self: &Arc<Self>, address: SocketAddr, capacity: usize) -> Visit {
        let unsent = Arc::new(Unsent::new(self.unsent_bytes.clone()));
        let connection = Connection { dismissal: Arc::default(), unsent };
        let mut rooms = lock(&self.rooms);
        rooms.strangers.count_max = capacity / STRANGERS_PART;
        rooms.callers.count_max = capacity - capacity / STRANGERS_PART - capacity / LEAVING_PART;
        rooms.arrivals += 1;
        let number = rooms.arrivals;
        rooms.strangers.enter(source(address), number, connection.clone());
        let (caller, ration, requests) = Default::default();
        Visit { crowd: self.clone(), number, address, caller, ration, requests, connection }
    }

    pub fn has_many_strangers(&self) -> bool {
        let strangers = &lock(&self.rooms).strangers;
        strangers.count >= strangers.count_max / 2
    }

    /// Closes the connections of whoever holds most: all of them, since the rest may have as much
    /// on its way. Strangers count as one party, or with enough addresses each could hold less than
    /// a firm does. With more than their part they go first, or they could tip a firm over the limit.
    fn free_memory(&self) {
        if self.unsent_bytes.load(Relaxed) <= UNSENT_BYTES_MAX {
            return;
        }
        let Rooms { strangers, callers, .. } = &*lock(&self.rooms);
        let strangers = (STRANGERS, strangers.parties.values().collect());
        let callers = callers.parties.iter().map(|((_, name), own)| (name.as_str(), vec![own]));
        let parties = callers.chain([strangers]).map(|(name, connections): (_, Vec<_>)| {
            let all: Vec<_> = connections.into_iter().flat_map(BTreeMap::values).collect();
            (all.iter().map(|one| one.unsent.bytes()).sum::<usize>(), name, all)
        });
        let goes_first =
            |name, bytes| name == STRANGERS && bytes > UNSENT_BYTES_MAX / STRANGERS_PART;
        let greediest = parties.max_by_key(|&(bytes, name, _)| (goes_first(name, bytes), bytes));
        if let Some((bytes, of, all)) = greediest {
            warn!(of, bytes, count = all.len(), "closing connections that hold too much memory");
            all.into_iter().for_each(Connection::dismiss);
        }
    }
}

impl Visit {
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub async fn dismissed(&self) {
        self.connection.dismissal.notified().await;
    }

    /// The connection counts against the first caller that it carries, and that has room for it.
    pub fn recognise(&self, caller: &Caller, quota: impl FnOnce() -> u64) -> Result<(), Problem> {
        if self.is_known() {
            return Ok(());
        }
        let party = (caller.role, caller.name.to_string());
        let mut rooms = lock(&self.crowd.rooms);
        if caller.role != Role::Operator {
            rooms.callers.check_share(&party, quota())?;
        }
        rooms.strangers.leave(&source(self.address), self.number);
        rooms.callers.enter(party.clone(), self.number, self.connection.clone());
        let ration = || rooms.rations.entry(party.clone()).or_default().clone();
        self.ration.get_or_init(|| (caller.role != Role::Operator).then(ration));
        *lock(&self.caller) = Some(party);
        self.connection.unsent.recognise();
        Ok(())
    }

    pub fn is_known(&self) -> bool {
        self.ration.get().is_some()
    }

    pub fn ration(&self) -> Option<&Arc<Ration>> {
        self.ration.get().map_or(Some(&self.crowd.strangers_ration), Option::as_ref)
    }

    pub fn begin_exchange(&self) -> Exchange {
        self.crowd.free_memory();
        self.connection.unsent.begin()
    }

    pub fn count_inflow(&self, inflow: &Inflow) {
        self.connection.unsent.count_inflow(inflow);
        self.crowd.free_memory();
    }

    /// It comes before the answer is counted, so that one alone can be of any size.
    pub fn make_room_for_answer(&self) {
        self.crowd.free_memory();
    }

    /// For answers that the client is free to leave unread.
    pub fn count_answer(&self) {
        if !self.is_known() && self.requests.fetch_add(1, Relaxed) >= STRANGER_REQUESTS_MAX {
            self.connection.dismiss();
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.connection.unsent.close();
        let mut rooms = lock(&self.crowd.rooms);
        match lock(&self.caller).take() {
            Some(party) => rooms.callers.leave(&party, self.number),
            None => rooms.strangers.leave(&source(self.address), self.number),
        };
    }
}

impl Connection {
    fn dismiss(&self) {
        self.unsent.close();
        self.dismissal.notify_one();
    }
}

impl<Party> Default for Room<Party> {
    fn default() -> Self {
        Self { parties: HashMap::new(), count: 0, count_max: 0 }
    }
}

impl<Party: Clone + Eq + std::hash::Hash> Room<Party> {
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

    fn enter(&mut self, party: Party, number: u64, connection: Connection) {
        while self.count >= self.count_max.max(1) {
            self.dismiss_one();
        }
        self.parties.entry(party).or_default().insert(number, connection);
        self.count += 1;
    }

    fn dismiss_one(&mut self) {
        let oldest = self.parties.iter().filter_map(|(party, visits)| {
            Some((visits.len(), std::cmp::Reverse(*visits.keys().next()?), party))
        });
        let Some((_, number, party)) = oldest.max_by_key(|&(held, age, _)| (held, age)) else {
            return;
        };
        if let Some(connection) = self.leave(&party.clone(), number.0) {
            connection.dismiss();
        }
    }

    fn leave(&mut self, party: &Party, number: u64) -> Option<Connection> {
        let visits = self.parties.get_mut(party)?;
        let connection = visits.remove(&number)?;
        if visits.is_empty() {
            self.parties.remove(party);
        }
        self.count -= 1;
        Some(connection)
    }
}

/// Whoever has one IPv6 address has the whole /64.
fn source(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
