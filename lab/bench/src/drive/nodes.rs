//! The cluster as its clients see it, which changes as nodes join and leave, and replicas move.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use hopwire_client::{Client, Trust};
use rand::seq::IteratorRandom;
use tokio::sync::watch;

use super::map::{Map, Node, Phase};

/// Loading and checking are not measured, and must outlast a cluster that is working off a backlog.
const CHORE_PATIENCE: Duration = Duration::from_secs(60);
const FOLLOW_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Nodes {
    pub maps: watch::Receiver<Arc<Map>>,
    /// By firm. Without them the operator sends every trade.
    pub member_tokens: Arc<[String]>,
    /// Trades share requests to `/v1/sends`.
    pub bulk: bool,
    /// The regions that this generator's clients are in.
    pub regions: Vec<u8>,
    operator: Operator,
}

#[derive(Clone, Default)]
struct Operator {
    token: String,
    trust: Trust,
}

impl Nodes {
    /// With clients in every region. It follows the cluster until its last clone is dropped.
    pub fn follow(map: Map, token: &str, trust: Trust) -> Self {
        let (operator, (nodes, maps)) = (Operator { token: token.into(), trust }, Self::of(map));
        tokio::spawn(operator.clone().keep_up(maps));
        Self { operator, ..nodes }
    }

    /// With the means to change its map.
    pub(super) fn of(map: Map) -> (Self, watch::Sender<Arc<Map>>) {
        let regions = (0..map.region_names.len() as u8).collect();
        let ((sender, maps), (member_tokens, operator)) =
            (watch::channel(map.into()), Default::default());
        (Self { maps, member_tokens, bulk: false, regions, operator }, sender)
    }

    /// The latest.
    pub fn map(&self) -> Arc<Map> {
        self.maps.borrow().clone()
    }

    pub fn client(&self, node: &Node) -> Result<Client> {
        let client = self.operator.client([node]).with_context(|| format!("node {}", node.name))?;
        Ok(if self.bulk { client } else { client.sending_singly() })
    }

    /// One for each node that is serving.
    pub fn clients(&self) -> Result<Vec<Client>> {
        self.map().serving().map(|(_, node)| self.client(node)).collect()
    }

    /// [`Self::patient_clients_of`] each controller that the cluster began with.
    pub fn patient_clients(&self) -> Result<Vec<Vec<Client>>> {
        self.map().controllers.iter().map(|it| self.patient_clients_of(&it.replicas)).collect()
    }

    /// For loading and checking: clients that fail over among the nodes at these places in the map,
    /// one that prefers each of this generator's regions.
    pub fn patient_clients_of(&self, places: &[u16]) -> Result<Vec<Client>> {
        let map = self.map();
        let client = |&region: &u8| {
            let mut replicas = Vec::from_iter(places.iter().map(|&it| map.node(it)));
            replicas.rotate_left(usize::from(region) % places.len().max(1));
            replicas.sort_by_key(|node| (node.phase == Phase::Leaving, node.region != region));
            // All its replicas may be moved, and their nodes retired, before the chore is done.
            let spare = map.serving().map(|(_, node)| node).find(|it| !replicas.contains(it));
            let client = self.operator.client(replicas.iter().copied().chain(spare))?;
            Ok(client.with_patience(CHORE_PATIENCE))
        };
        self.regions.iter().map(client).collect()
    }
}

impl Operator {
    fn client<'a>(&self, nodes: impl IntoIterator<Item = &'a Node>) -> Result<Client> {
        let urls = nodes.into_iter().map(|node| &node.url);
        Ok(Client::pinned_to(urls, &self.token)?.with_trust(&self.trust))
    }

    async fn keep_up(self, maps: watch::Sender<Arc<Map>>) {
        while !maps.is_closed() {
            tokio::time::sleep(FOLLOW_EVERY).await;
            let before = maps.borrow().clone();
            // Another node is asked next time.
            let Ok(after) = self.next_map(Map::clone(&before)).await else { continue };
            if after != *before {
                maps.send_replace(after.into());
            }
        }
    }

    async fn next_map(&self, mut map: Map) -> Result<Map> {
        let hasty = |node: &Node| -> Result<Client> {
            Ok(self.client([node])?.with_patience(Duration::ZERO).with_timeout(FOLLOW_EVERY))
        };
        let known = map.nodes.iter().filter(|node| node.phase != Phase::Retired);
        let asked = hasty(known.choose(&mut rand::rng()).context("every node has retired")?)?;
        map.follow(&asked.nodes().await?);
        let welcome = async |node: &mut Node| {
            if let Ok(client) = hasty(node)
                && client.is_ready().await
            {
                node.phase = Phase::Serving;
            }
        };
        join_all(map.nodes.iter_mut().filter(|it| it.phase == Phase::Arriving).map(welcome)).await;
        Ok(map)
    }
}
