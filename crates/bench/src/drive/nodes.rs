//! Which node a client talks to.

use std::borrow::Cow;
use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hopwire_client::{Client, Cluster, ResendBudget, Trust};
use hopwire_model::{REGIONS, REPLICAS};

use crate::job::FirmNo;

/// Loading and checking are not measured, and must outlast a cluster that is working off a backlog.
const CHORE_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Node {
    name: String,
    controller: Option<u16>,
    region: u8,
    url: String,
}

/// The cluster's nodes, and where the clients stand.
#[derive(Clone)]
pub struct Nodes {
    pub all: Vec<Node>,
    pub controllers: u16,
    pub token: String,
    /// By firm. Without them the operator sends every trade.
    pub member_tokens: Arc<[String]>,
    trust: Trust,
    /// The regions that this generator's clients are in.
    pub regions: Vec<u8>,
}

impl Nodes {
    pub fn new(cluster: &Cluster, token: &str, trust: Trust, regions: Vec<u8>) -> Result<Self> {
        let Cluster { controllers, nodes, .. } = cluster;
        let replicas = |owner| nodes.iter().filter(|node| node.controller == Some(owner)).count();
        let whole = *controllers > 0 && (0..*controllers).all(|c| replicas(c) >= REPLICAS.into());
        ensure!(whole, "/v1/cluster does not list every controller's replicas");
        let all = nodes.iter().cloned().map(
            |hopwire_client::Node { name, controller, region, url, .. }| Node {
                name,
                controller,
                region,
                url,
            },
        );
        let (all, token, member_tokens) = (all.collect(), token.into(), Arc::default());
        Ok(Self { all, controllers: *controllers, token, member_tokens, trust, regions })
    }

    pub fn client(&self, node: &Node) -> Result<Client> {
        let client = Client::new([&node.url], &self.token);
        Ok(client.with_context(|| format!("node {}", node.name))?.with_trust(&self.trust))
    }

    /// For loading and checking: for each controller, clients that fail over among its replicas,
    /// one that prefers each of this generator's regions.
    pub fn patient_clients(&self) -> Result<Vec<Vec<Client>>> {
        let client = |controller, region: u8| {
            let mut replicas: Vec<_> =
                self.all.iter().filter(|node| node.controller == Some(controller)).collect();
            replicas.rotate_left(usize::from(region));
            replicas.sort_by_key(|node| node.region != region);
            let client = Client::new(replicas.iter().map(|node| &node.url), &self.token)?;
            Ok(client.with_trust(&self.trust).with_patience(CHORE_PATIENCE))
        };
        (0..self.controllers)
            .map(|controller| self.regions.iter().map(|&r| client(controller, r)).collect())
            .collect()
    }
}

/// One generator thread's connections.
pub struct Router {
    pub budget: ResendBudget,
    nodes: Vec<Destination>,
    /// By region and then by controller, every node in order of preference.
    preferences: Vec<Vec<Vec<usize>>>,
    member_tokens: Arc<[String]>,
    /// How many requests each controller has been addressed, and all together.
    addressed: (Vec<Cell<u64>>, Cell<u64>),
}

pub struct Destination {
    pub client: Client,
    region: u8,
}

impl Router {
    pub fn new(nodes: &Nodes, timeout: Duration) -> Result<Self> {
        let destination = |node: &Node| {
            let client = nodes.client(node)?.with_timeout(timeout);
            let client = client.with_silence(Client::FAILOVER_SILENCE);
            Ok(Destination { client, region: node.region })
        };
        let from = |region| {
            (0..nodes.controllers).map(|owner| preference(&nodes.all, region, owner)).collect()
        };
        Ok(Self {
            budget: ResendBudget::default(),
            nodes: nodes.all.iter().map(destination).collect::<Result<_>>()?,
            preferences: (0..REGIONS).map(from).collect(),
            member_tokens: nodes.member_tokens.clone(),
            addressed: (vec![Cell::new(0); nodes.controllers.into()], Cell::new(0)),
        })
    }

    /// The client with which `firm`, or else the operator, sends to `node`.
    pub fn client<'a>(&self, node: &'a Destination, firm: Option<FirmNo>) -> Cow<'a, Client> {
        let as_member = |token: &String| node.client.clone().with_token(token);
        match firm.and_then(|firm| self.member_tokens.get(usize::from(firm.0))).map(as_member) {
            Some(client) => Cow::Owned(client.expect("the cluster's tokens are printable")),
            None => Cow::Borrowed(&node.client),
        }
    }

    /// Whose replica should be the gateway for an object of `owner`. Its own saves a hop. But any
    /// node will do, so a controller that gets over twice its share is spared that work.
    pub fn gateway_for(&self, owner: u16) -> u16 {
        let (each, all) = &self.addressed;
        let (own, controllers) = (&each[usize::from(owner)], each.len() as u64);
        own.update(|count| count + 1);
        all.update(|count| count + 1);
        let is_busy = own.get() * controllers > 2 * all.get();
        if is_busy { rand::random_range(0..controllers as u16) } else { owner }
    }

    /// The node for a client in `region` to ask about an object of `controller`. After `failures`
    /// it looks further along, but it leaves its region only if every node there is down.
    pub fn choose(&self, region: u8, controller: u16, failures: usize) -> &Destination {
        let preferred = &self.preferences[usize::from(region)][usize::from(controller)];
        let up =
            preferred.iter().map(|&node| &self.nodes[node]).filter(|node| node.client.seems_up());
        let near = up.clone().take_while(|node| node.region == region);
        near.cycle()
            .nth(failures)
            .or_else(|| up.clone().next())
            .unwrap_or(&self.nodes[preferred[0]])
    }
}

/// The client's region first, and there the owner's replica. Controllers fall back on different
/// nodes, so that homed placement, or a death, does not send everything to one.
fn preference(nodes: &[Node], region: u8, owner: u16) -> Vec<usize> {
    let mut order: Vec<usize> = (0..nodes.len()).collect();
    let first_of_owner = nodes.iter().position(|node| node.controller == Some(owner)).unwrap_or(0);
    order.rotate_left(first_of_owner);
    order.sort_by_key(|&place| {
        let node = &nodes[place];
        (node.region != region, node.controller != Some(owner), node.controller.is_none())
    });
    // Under homed placement a region's nodes come in threes, of which the first would get it all.
    let first = nodes[order[0]].controller;
    let replicas = order
        .iter()
        .take_while(|&&place| nodes[place].controller == first && nodes[place].region == region)
        .count();
    order[..replicas].rotate_left(usize::from(owner) % replicas.max(1));
    order
}

#[cfg(test)]
mod tests {
    use hopwire_model::{NodeId, Placement, Topology};

    use super::*;

    fn cluster(placement: Placement) -> (Nodes, Router) {
        let topology = Topology { controllers: 6, placement };
        let node = |id: NodeId| Node {
            name: id.to_string(),
            controller: id.controller().map(|controller| controller.0),
            region: topology.region(id).0,
            url: "http://127.0.0.1:1".into(),
        };
        let all = topology.nodes().map(node).collect();
        let (token, member_tokens, trust) = Default::default();
        let nodes =
            Nodes { all, controllers: 6, token, member_tokens, trust, regions: vec![0, 1, 2] };
        let router = Router::new(&nodes, Duration::from_secs(1)).unwrap();
        (nodes, router)
    }

    #[test]
    fn a_client_prefers_the_owners_replica_in_its_own_region() {
        let (nodes, _) = cluster(Placement::Spread);
        assert_eq!(nodes.all[preference(&nodes.all, 1, 4)[0]].name, "c4-b");
    }

    #[tokio::test]
    async fn a_client_leaves_its_region_only_when_every_node_there_is_down() {
        for placement in [Placement::Spread, Placement::Homed] {
            let (nodes, router) = cluster(placement);
            assert!((0..20).all(|failures| router.choose(2, 0, failures).region == 2));
            for _ in nodes.all.iter().filter(|node| node.region == 2) {
                let near = router.choose(2, 0, 0);
                assert_eq!(near.region, 2);
                assert!(!near.client.is_ready().await, "nothing listens on port 1");
            }
            assert_ne!(router.choose(2, 0, 0).region, 2);
        }
    }
}
