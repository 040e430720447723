//! Which node a client talks to.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hopwire_client::{Client, ResendBudget};
use rand::seq::IteratorRandom;

use super::map::Phase;
use super::{Map, Nodes};
use crate::job::FirmNo;

/// No node gets more than this many times its share of its region's requests.
const SHARE_MAX: f64 = 1.25;

/// One generator thread's connections.
pub struct Router {
    pub budget: ResendBudget,
    timeout: Duration,
    cluster: RefCell<Nodes>,
    routes: RefCell<Routes>,
    /// The latest cluster time that any node has told, in milliseconds.
    time_told: Cell<u64>,
}

/// Requests are counted anew with each map, so that a node that joins has nothing to make up for.
#[derive(Default)]
struct Routes {
    map: Arc<Map>,
    nodes: Vec<Destination>,
    regions: Vec<Region>,
}

struct Destination {
    client: Rc<Client>,
    requests: u64,
}

struct Region {
    /// Those that its clients use. They are its own, unless none of those is serving.
    nodes: Vec<u16>,
    requests: u64,
}

impl Router {
    pub fn new(nodes: &Nodes, timeout: Duration) -> Result<Self> {
        let (budget, routes, time_told) = Default::default();
        let router = Self { budget, timeout, cluster: nodes.clone().into(), routes, time_told };
        router.follow().map(|()| router)
    }

    /// Another, which shares no connection with this one, and knows of no node that is down.
    pub fn unconnected(&self) -> Result<Self> {
        Self::new(&self.cluster.borrow(), self.timeout)
    }

    fn follow(&self) -> Result<()> {
        let (cluster, old) = (&mut *self.cluster.borrow_mut(), &mut *self.routes.borrow_mut());
        let map = cluster.maps.borrow_and_update().clone();
        let destinations = map.nodes.iter().enumerate().map(|(place, node)| {
            let client = if old.map.nodes.get(place).is_some_and(|known| known.url == node.url) {
                old.nodes[place].client.clone()
            } else {
                let client = cluster.client(node)?.with_timeout(self.timeout);
                client.with_silence(Client::FAILOVER_SILENCE).into()
            };
            Ok(Destination { client, requests: 0 })
        });
        let nodes = destinations.collect::<Result<_>>()?;
        let region = |region| {
            let rank = |place: u16| {
                (map.node(place).phase != Phase::Serving, map.node(place).region != region)
            };
            let all = 0..map.nodes.len() as u16;
            let best = all.clone().map(rank).min();
            Region { nodes: all.filter(|&place| Some(rank(place)) == best).collect(), requests: 0 }
        };
        let regions = (0..map.region_names.len() as u8).map(region).collect();
        *old = Routes { map, nodes, regions };
        Ok(())
    }

    pub fn hear_time_from(&self, client: &Client) {
        self.time_told.update(|time| time.max(client.time_told()));
    }

    pub fn time_told(&self) -> Option<Duration> {
        Some(Duration::from_millis(self.time_told.get())).filter(|time| !time.is_zero())
    }

    pub fn clients_in(&self, region: u8) -> Vec<Rc<Client>> {
        let near = &self.routes.borrow().regions[usize::from(region)];
        near.nodes.iter().map(|&node| self.operator(node).clone()).collect()
    }

    /// The client with which `firm`, or else the operator, sends to `node`.
    pub fn client(&self, node: u16, firm: Option<FirmNo>) -> Rc<Client> {
        let (operator, cluster) = (self.operator(node), self.cluster.borrow());
        let token = firm.and_then(|firm| cluster.member_tokens.get(usize::from(firm.0)));
        match token.map(|token| Client::clone(&operator).with_token(token)) {
            Some(client) => client.expect("the cluster's tokens are printable").into(),
            None => operator.clone(),
        }
    }

    /// The node that a client in `region` first asks about an object of `owner`. One with a replica
    /// saves a hop. But any node will do, so what exceeds its share goes to the least asked.
    pub fn gateway(&self, region: u8, owner: u16) -> u16 {
        if self.cluster.borrow().maps.has_changed().unwrap_or(false) {
            self.follow().expect("the cluster checks its nodes' URLs");
        }
        let Routes { map, nodes: all, regions } = &mut *self.routes.borrow_mut();
        let Region { nodes, requests } = &mut regions[usize::from(region)];
        *requests += 1;
        let most = SHARE_MAX * *requests as f64 / nodes.len() as f64;
        let asked = |node: &&u16| all[usize::from(**node)].requests;
        let replicas = map.controllers[usize::from(owner)].replicas.iter();
        let suits = |node: &&u16| nodes.contains(node) && asked(node) as f64 <= most;
        let gateway = replicas.filter(suits).min_by_key(asked);
        let gateway = *gateway.or_else(|| nodes.iter().min_by_key(asked)).expect("it has a node");
        all[usize::from(gateway)].requests += 1;
        gateway
    }

    /// Where to send instead, if `gateway` is down, has stepped aside or has failed the request. The
    /// choice is random, so that a death does not double one neighbour's load. A client leaves its
    /// region only if every node there is down or has stepped aside.
    pub fn choose(&self, gateway: u16, has_failed: bool) -> u16 {
        let is_up = |node: &u16| self.operator(*node).seems_up();
        let is_willing = |node: &u16| is_up(node) && self.operator(*node).wants_another();
        let is_first_choice = is_willing(&gateway);
        if !has_failed && is_first_choice {
            return gateway;
        }
        let Routes { map, regions, .. } = &*self.routes.borrow();
        let near = regions[usize::from(map.node(gateway).region)].nodes.iter().copied();
        let (all, random) = (|| map.serving().map(|(node, _)| node), &mut rand::rng());
        (near.filter(|&node| node != gateway).filter(is_willing).choose(random))
            .or(is_first_choice.then_some(gateway))
            .or_else(|| all().filter(is_willing).choose(random))
            .or_else(|| Some(gateway).filter(is_up))
            .or_else(|| all().filter(is_up).choose(random))
            .unwrap_or(gateway)
    }

    fn operator(&self, node: u16) -> Ref<'_, Rc<Client>> {
        Ref::map(self.routes.borrow(), |routes| &routes.nodes[usize::from(node)].client)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use hopwire_client::{ListedNode, NodeList};
    use hopwire_model::{GroupId, Layout, Placement};

    use super::*;

    /// In three regions, with eight controllers.
    fn list(nodes: u16, layout: Layout) -> NodeList {
        let map = Placement::even(nodes, 3, 8, layout).unwrap();
        let listed = |node| ListedNode {
            name: map.name(node).into(),
            region: map.region_name(map.region(node)).into(),
            url: "http://127.0.0.1:1".into(),
            leaving: false,
            controllers: map.groups_on(node).flat_map(GroupId::controller).map(|it| it.0).collect(),
            leads: Vec::new(),
        };
        NodeList { version: 0, nodes: map.nodes().map(listed).collect() }
    }

    fn router(layout: Layout) -> (Router, Map) {
        let map = Map::new(&list(12, layout), 8);
        (Router::new(&Nodes::of(map.clone()).0, Duration::from_secs(1)).unwrap(), map)
    }

    /// Where so many requests for controller 0 go from region 2.
    fn spread(router: &Router, requests: u32) -> BTreeMap<u16, u32> {
        let mut counts = BTreeMap::new();
        (0..requests).for_each(|_| *counts.entry(router.gateway(2, 0)).or_default() += 1);
        counts
    }

    #[test]
    fn a_client_asks_the_owners_replica_in_its_own_region() {
        let (router, map) = router(Layout::Spread);
        for owner in (0..8).cycle().take(80) {
            let gateway = router.gateway(1, owner);
            assert_eq!(map.node(gateway).region, 1);
            assert!(map.controllers[usize::from(owner)].replicas.contains(&gateway));
        }
    }

    #[test]
    fn requests_for_one_controller_spread_over_the_whole_region() {
        for layout in [Layout::Spread, Layout::Homed] {
            let (router, map) = router(layout);
            for (node, requests) in spread(&router, 4_000) {
                assert_eq!(map.node(node).region, 2);
                assert!((900..=1_251).contains(&requests), "{requests} for node {node}");
            }
        }
    }

    #[test]
    fn a_node_gets_its_share_from_when_it_is_ready_until_it_is_leaving() {
        let (mut map, mut grown) = (Map::new(&list(3, Layout::Spread), 8), list(6, Layout::Spread));
        let (nodes, maps) = Nodes::of(map.clone());
        let router = Router::new(&nodes, Duration::from_secs(1)).unwrap();
        let used = |map: &Map| {
            maps.send_replace(map.clone().into());
            let counts = spread(&router, 1_000);
            assert!(counts.values().all(|&requests| requests > 300), "{counts:?}");
            Vec::from_iter(counts.into_keys())
        };
        map.follow(&grown);
        assert_eq!(used(&map), [2]);
        map.nodes[5].phase = Phase::Serving;
        assert_eq!(used(&map), [2, 5]);
        grown.nodes[2].leaving = true;
        map.follow(&grown);
        assert_eq!(used(&map), [5]);
        grown.nodes.remove(5);
        map.follow(&grown);
        assert_eq!(used(&map), [0, 1]);
    }

    #[tokio::test]
    async fn a_client_leaves_its_region_only_when_every_node_there_is_down() {
        let (router, map) = router(Layout::Spread);
        let gateway = router.gateway(2, 0);
        assert_ne!(router.choose(gateway, true), gateway);
        for _ in 0..4 {
            let near = router.choose(gateway, true);
            assert_eq!(map.node(near).region, 2);
            assert!(!router.client(near, None).is_ready().await, "nothing listens on port 1");
        }
        assert_ne!(map.node(router.choose(gateway, false)).region, 2);
    }
}
