//! Following a cluster as nodes join and leave.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use http::Method;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::client::trimmed;
use crate::endpoint::{Endpoint, lock};
use crate::{Client, Error, Trust};

const ASK_EVERY: Duration = Duration::from_secs(5);
/// Each costs a connection, and a cluster may have a thousand.
const NODES_PER_REGION: usize = 3;

/// Whether a client uses the nodes that the cluster lists.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Following {
    Never,
    /// If the cluster lists none of a client's URLs, they are a proxy's or a tunnel's.
    UnlessProxied,
    Always,
}

/// The nodes that a client and its clones use.
pub(crate) struct Endpoints {
    given: Arc<[Arc<Endpoint>]>,
    /// Those that it has discovered, and then the rest of those that it was given.
    current: Mutex<Arc<[Arc<Endpoint>]>>,
    made_at: Instant,
    next_asking: Mutex<Instant>,
    /// At most one of these two is set by the first list that a client hears.
    is_following: AtomicBool,
    is_proxied: AtomicBool,
    /// Each client ranks the nodes in an order of its own (rendezvous hashing). So clients spread
    /// evenly, and a node that joins takes its share of them and moves no others.
    order: RandomState,
}

/// The nodes of a cluster, whether they are up or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeList {
    /// Of two lists, the one with the higher version is the later.
    pub version: u64,
    /// All but the retired.
    pub nodes: Vec<ListedNode>,
}

/// As much of a node as a client needs, to choose one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedNode {
    /// Such as `east-1`.
    pub name: String,
    /// Such as `east`.
    pub region: String,
    /// Where it serves clients.
    pub url: String,
    /// It is being drained, or its machine has been revoked.
    pub leaving: bool,
    /// Those of which it serves a replica.
    pub controllers: Vec<u16>,
    /// Those of them that it leads when all is well.
    pub leads: Vec<u16>,
}

impl Endpoints {
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Arc<Self>, Error> {
        let urls = urls.into_iter().filter(|url| !trimmed(url.as_ref()).is_empty());
        let given = urls.map(|url| Endpoint::new(trimmed(url.as_ref())).map(Arc::new));
        let given: Arc<[_]> = given.collect::<Result<_, _>>()?;
        if given.is_empty() { Err(Error::NoUrls) } else { Ok(Self::of(given)) }
    }

    fn of(given: Arc<[Arc<Endpoint>]>) -> Arc<Self> {
        let made_at = Instant::now();
        Arc::new(Self {
            current: given.clone().into(),
            given,
            made_at,
            next_asking: made_at.into(),
            is_following: false.into(),
            is_proxied: false.into(),
            order: RandomState::new(),
        })
    }

    pub fn is_following(&self) -> bool {
        self.is_following.load(Ordering::Relaxed)
    }

    pub fn is_alone(&self) -> bool {
        self.given.len() == 1 && !self.is_following()
    }

    fn has_any_given_in(&self, list: &NodeList) -> bool {
        let mut listed = list.nodes.iter().filter_map(|node| Endpoint::new(&node.url).ok());
        listed.any(|listed| self.given.iter().any(|given| given.url == listed.url))
    }

    pub fn trust(&self) -> &Trust {
        &self.given[0].trust
    }

    pub fn trusting(&self, trust: &Trust) -> Arc<Self> {
        Self::of(self.given.iter().map(|endpoint| endpoint.trusting(trust).into()).collect())
    }

    /// Never empty.
    pub fn current(&self) -> Arc<[Arc<Endpoint>]> {
        lock(&self.current).clone()
    }

    fn follow(&self, NodeList { mut nodes, .. }: NodeList) {
        nodes.sort_by_key(|node| self.order.hash_one(&node.url));
        let (before, mut after, mut taken) = (self.current(), Vec::new(), BTreeMap::new());
        for node in nodes.iter().filter(|node| !node.leaving) {
            let Ok(new) = Endpoint::new(&node.url) else { continue };
            let in_region = taken.entry(&node.region).or_insert(0);
            // Behind a proxy that ends TLS, the token must not start to travel in the clear.
            if *in_region < NODES_PER_REGION && new.scheme == self.given[0].scheme {
                *in_region += 1;
                let known = before.iter().find(|known| known.url == new.url).cloned();
                after.push(known.unwrap_or_else(|| new.trusting(self.trust()).into()));
            }
        }
        for given in self.given.iter() {
            if after.iter().all(|it| it.url != given.url) {
                after.push(given.clone());
            }
        }
        *lock(&self.current) = after.into();
    }
}

impl Client {
    /// Asks the cluster for its nodes, in the background and every 5 s from its first use. It then
    /// prefers a near one of its own choosing, and falls back on those that it was given. So it
    /// outlives those, and clients spread over nodes that join. Unlike a client that is only
    /// [`new`](Self::new), it does so at once, and even from behind a proxy.
    #[must_use]
    pub fn following_nodes(mut self) -> Self {
        self.following = Following::Always;
        self.with_silence(Self::FAILOVER_SILENCE).preferring_nearest()
    }

    pub(crate) fn discover_if_due(&self) {
        let is_wanted = match self.following {
            Following::Never => false,
            // A short-lived client would gain nothing from connections to further nodes.
            Following::UnlessProxied => {
                !self.endpoints.is_proxied.load(Ordering::Relaxed)
                    && self.endpoints.made_at.elapsed() >= ASK_EVERY
            }
            Following::Always => true,
        };
        if !is_wanted {
            return;
        }
        let (mut due, now) = (lock(&self.endpoints.next_asking), Instant::now());
        if now >= *due {
            *due = now + ASK_EVERY;
            let (client, due) = (self.clone(), *due);
            tokio::spawn(async move {
                let node = client.best_endpoint();
                let asking = client.ask(&node, Method::GET, "/v1/nodes", None, "".into());
                match timeout_at(due, asking).await.map(|answer| answer?.success()?.json()) {
                    Ok(Ok(list)) => client.hear_of_nodes(&node, list).await,
                    // Another clone may have a better token.
                    Ok(Err(Error::Answered(problem))) if problem.status == Some(401) => return,
                    _ => {}
                }
                sleep_until(due).await;
                // Also while nothing is sent, since every node that it knows may leave meanwhile.
                if Arc::strong_count(&client.endpoints) > 1 {
                    client.discover_if_due();
                }
            });
        }
    }

    async fn hear_of_nodes(&self, asked: &Endpoint, list: NodeList) {
        let endpoints = &self.endpoints;
        if self.following == Following::UnlessProxied && !endpoints.is_following() {
            if !endpoints.has_any_given_in(&list) {
                return endpoints.is_proxied.store(true, Ordering::Relaxed);
            }
            // Once measured, it is preferred to any new node until that has answered too.
            self.measure(asked).await;
            endpoints.is_following.store(true, Ordering::Relaxed);
            if endpoints.given.len() == 1 {
                // It was opened with the long silence of a client that has no other node.
                asked.retire_connection();
            }
        }
        endpoints.follow(list);
    }

    /// Where the nodes are. Any caller may ask, and it costs the cluster little.
    pub async fn nodes(&self) -> Result<NodeList, Error> {
        self.fetch("/v1/nodes").await?.success()?.json()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(count: u16, scheme: &str) -> NodeList {
        let node = |number| ListedNode {
            name: format!("east-{number}"),
            region: "east".into(),
            url: format!("{scheme}://east-{number}:7400"),
            leaving: number == 0,
            controllers: Vec::new(),
            leads: Vec::new(),
        };
        NodeList { version: 0, nodes: (0..=count).map(node).collect() }
    }

    #[test]
    fn when_a_region_doubles_half_its_clients_move_to_the_new_nodes_and_the_rest_stay() {
        let mut moved = 0;
        for _ in 0..1_000 {
            let endpoints = Endpoints::new(["https://east-0:7400"]).unwrap();
            let [before, after] = [4, 8].map(|count| {
                endpoints.follow(list(count, "https"));
                assert_eq!(endpoints.current().len(), NODES_PER_REGION + 1);
                endpoints.current()[0].clone()
            });
            assert!(!before.url.contains("east-0"), "it is leaving");
            let is_new = after.url.as_str() > "https://east-5";
            assert!(is_new || Arc::ptr_eq(&before, &after));
            moved += u32::from(is_new);
        }
        assert!((400..600).contains(&moved), "{moved}");
    }

    #[test]
    fn a_client_that_was_given_https_adopts_no_url_without_it() {
        let endpoints = Endpoints::new(["https://proxy"]).unwrap();
        endpoints.follow(list(4, "http"));
        assert_eq!(endpoints.current().len(), 1);
    }
}
