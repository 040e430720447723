//! The harm that the console's buttons ask for, and the keeping of the cluster to it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use hopwire_client::{Client, Method};
use hopwire_local::{DevNode, LocalCluster, LocalError};
use serde::Serialize;
use serde_json::json;

const ENFORCE_EVERY: Duration = Duration::from_millis(100);
const ORDER_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Faults {
    cluster: Arc<LocalCluster>,
    /// An operator's, for each node alone.
    clients: BTreeMap<String, Client>,
    harm: Mutex<Harm>,
}

#[derive(Clone, Default, Serialize)]
pub struct Harm {
    killed: BTreeSet<String>,
    /// One at most, so that the others are a majority.
    cut_region: Option<String>,
}

impl Faults {
    pub fn new(cluster: Arc<LocalCluster>) -> Result<Self> {
        let manifest = cluster.manifest();
        let client = |node: &DevNode| Ok((node.name.clone(), manifest.client_of(&node.name)?));
        let clients = manifest.nodes.iter().map(client).collect::<Result<_>>()?;
        Ok(Self { cluster, clients, harm: Mutex::default() })
    }

    pub fn token(&self) -> String {
        self.cluster.manifest().token
    }

    pub fn harm(&self) -> MutexGuard<'_, Harm> {
        self.harm.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn kill(&self, name: &str) -> Result<(), LocalError> {
        self.cluster.kill(name)?;
        self.harm().killed.insert(name.into());
        Ok(())
    }

    pub fn restart(&self, name: &str) -> Result<(), LocalError> {
        self.cluster.restart(name)?;
        self.harm().killed.remove(name);
        Ok(())
    }

    pub fn has_region(&self, region: &str) -> bool {
        self.cluster.manifest().nodes.iter().any(|node| node.region == region)
    }

    pub fn cut_off(&self, region: Option<String>) {
        self.harm().cut_region = region;
    }

    /// A client for each living node, those on the majority's side first.
    pub fn survivors(&self) -> Vec<Client> {
        let (harm, mut nodes) = (self.harm().clone(), self.cluster.manifest().nodes);
        nodes.retain(|node| !harm.killed.contains(&node.name));
        nodes.sort_by_key(|node| Some(&node.region) == harm.cut_region.as_ref());
        nodes.iter().map(|node| self.clients[&node.name].clone()).collect()
    }

    /// Tells each process which links are cut, until it has heard. A new process knows of none.
    pub async fn enforce(&self) -> Infallible {
        let mut told: BTreeMap<u32, Option<String>> = BTreeMap::new();
        loop {
            self.cluster.take_exits().iter().for_each(|exit| say!("{exit}"));
            let (cut, nodes) = (self.harm().cut_region.clone(), self.cluster.manifest().nodes);
            let untold = nodes.iter().filter(|node| told.get(&node.pid).cloned().flatten() != cut);
            let orders = untold.map(|node| self.tell(node, cut.as_deref(), &nodes));
            let heard = join_all(orders).await;
            told.extend(heard.into_iter().flatten().map(|pid| (pid, cut.clone())));
            tokio::time::sleep(ENFORCE_EVERY).await;
        }
    }

    /// The process, if it heard.
    async fn tell(&self, node: &DevNode, cut: Option<&str>, nodes: &[DevNode]) -> Option<u32> {
        let is_cut_off = |node: &DevNode| Some(&*node.region) == cut;
        let beyond = nodes.iter().filter(|other| is_cut_off(other) != is_cut_off(node));
        let body = json!({"nodes": beyond.map(|other| &other.name).collect::<Vec<_>>()});
        let client = self.clients[&node.name].clone().with_timeout(ORDER_TIMEOUT);
        let response = client.request(Method::PUT, "/v1/rehearsal/cuts", None, body.to_string());
        response.await.ok()?.success().ok().map(|_| node.pid)
    }
}
