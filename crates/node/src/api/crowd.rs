//! Who holds this node's client connections, so that nobody can hold them all.
//!
//! A connection is a stranger's until it has carried a valid token. A new connection is never made
//! to wait: when there are too many, the party that holds the most loses its oldest.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hopwire_model::{Caller, Role};
use tokio::sync::Notify;

const STRANGERS_MAX: usize = 2_048;
const CALLERS_MAX: usize = 14_000;
/// With room for those that have been told to leave, and have not yet.
pub const CONNECTIONS_MAX: usize = 16_384;
/// Over HTTP/2 a stranger could ask for thousands of answers at once, and read none.
const STRANGER_REQUESTS_MAX: u32 = 256;

#[derive(Default)]
pub struct Crowd(Mutex<Rooms>);

#[derive(Default)]
struct Rooms {
    arrivals: u64,
    strangers: Room<IpAddr>,
    callers: Room<(Role, String)>,
}

/// By party, and then in order of arrival.
struct Room<Party> {
    parties: HashMap<Party, BTreeMap<u64, Arc<Notify>>>,
    count: usize,
}

/// One connection's place in the crowd. It leaves when this is dropped.
pub struct Visit {
    crowd: Arc<Crowd>,
    number: u64,
    source: IpAddr,
    caller: Mutex<Option<(Role, String)>>,
    is_known: AtomicBool,
    requests: AtomicU32,
    dismissal: Arc<Notify>,
}

impl Crowd {
    pub fn enter(self: &Arc<Self>, address: IpAddr) -> Visit {
        let (source, dismissal) = (source(address), Arc::new(Notify::new()));
        let mut rooms = lock(&self.0);
        rooms.arrivals += 1;
        let number = rooms.arrivals;
        rooms.strangers.enter(source, number, dismissal.clone(), STRANGERS_MAX);
        let (caller, is_known, requests) = Default::default();
        Visit { crowd: self.clone(), number, source, caller, is_known, requests, dismissal }
    }
}

impl Visit {
    pub async fn dismissed(&self) {
        self.dismissal.notified().await;
    }

    /// The connection counts against the first caller that it carries.
    pub fn recognise(&self, caller: &Caller) {
        if self.is_known.swap(true, Relaxed) {
            return;
        }
        let party = (caller.role, caller.name.to_string());
        let mut rooms = lock(&self.crowd.0);
        rooms.strangers.leave(&self.source, self.number);
        rooms.callers.enter(party.clone(), self.number, self.dismissal.clone(), CALLERS_MAX);
        *lock(&self.caller) = Some(party);
    }

    /// For answers that the client is free to leave unread.
    pub fn count_answer(&self) {
        if !self.is_known.load(Relaxed)
            && self.requests.fetch_add(1, Relaxed) >= STRANGER_REQUESTS_MAX
        {
            self.dismissal.notify_one();
        }
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        let mut rooms = lock(&self.crowd.0);
        match lock(&self.caller).take() {
            Some(party) => rooms.callers.leave(&party, self.number),
            None => rooms.strangers.leave(&self.source, self.number),
        };
    }
}

impl<Party> Default for Room<Party> {
    fn default() -> Self {
        Self { parties: HashMap::new(), count: 0 }
    }
}

impl<Party: Clone + Eq + std::hash::Hash> Room<Party> {
    fn enter(&mut self, party: Party, number: u64, dismissal: Arc<Notify>, count_max: usize) {
        if self.count >= count_max {
            self.dismiss_one();
        }
        self.parties.entry(party).or_default().insert(number, dismissal);
        self.count += 1;
    }

    fn dismiss_one(&mut self) {
        let oldest = self.parties.iter().filter_map(|(party, visits)| {
            Some((visits.len(), std::cmp::Reverse(*visits.keys().next()?), party))
        });
        let Some((_, number, party)) = oldest.max_by_key(|&(held, age, _)| (held, age)) else {
            return;
        };
        if let Some(dismissal) = self.leave(&party.clone(), number.0) {
            dismissal.notify_one();
        }
    }

    fn leave(&mut self, party: &Party, number: u64) -> Option<Arc<Notify>> {
        let visits = self.parties.get_mut(party)?;
        let dismissal = visits.remove(&number)?;
        if visits.is_empty() {
            self.parties.remove(party);
        }
        self.count -= 1;
        Some(dismissal)
    }
}

/// Whoever has one IPv6 address has the whole /64.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    fn is_dismissed(visit: &Visit) -> bool {
        pin!(visit.dismissed()).poll(&mut Context::from_waker(Waker::noop())).is_ready()
    }

    fn stranger(crowd: &Arc<Crowd>, host: u8) -> Visit {
        crowd.enter([10, 0, 0, host].into())
    }

    fn member(crowd: &Arc<Crowd>, name: &str) -> Visit {
        let visit = stranger(crowd, 1);
        visit.recognise(&Caller { role: Role::Member, name: name.into() });
        visit
    }

    #[test]
    fn a_flood_of_strangers_pushes_out_only_its_own() {
        let crowd = Arc::default();
        let (acme, newcomer) = (member(&crowd, "acme"), stranger(&crowd, 2));
        let flood: Vec<_> = (0..2 * STRANGERS_MAX).map(|_| stranger(&crowd, 1)).collect();
        assert!(!is_dismissed(&acme) && !is_dismissed(&newcomer));
        assert_eq!(flood.iter().filter(|visit| !is_dismissed(visit)).count(), STRANGERS_MAX - 1);
        drop((acme, newcomer, flood));
        let rooms = lock(&crowd.0);
        assert!(rooms.strangers.parties.is_empty() && rooms.callers.count == 0);
    }

    #[test]
    fn a_firm_that_hoards_connections_pushes_out_only_its_own() {
        let crowd = Arc::default();
        let acme = member(&crowd, "acme");
        let hoard: Vec<_> = (0..CALLERS_MAX).map(|_| member(&crowd, "bolt")).collect();
        assert!(!is_dismissed(&acme) && is_dismissed(&hoard[0]) && !is_dismissed(&hoard[1]));
    }

    #[test]
    fn only_a_stranger_runs_out_of_answers() {
        let crowd = Arc::default();
        let visits = [member(&crowd, "acme"), stranger(&crowd, 1)];
        (0..=STRANGER_REQUESTS_MAX).for_each(|_| visits.iter().for_each(Visit::count_answer));
        assert_eq!(visits.each_ref().map(is_dismissed), [false, true]);
    }
}
