//! A machine enters a running cluster: as a new node, or in the place of a dead one.
//!
//! Either way it makes its own key, and is given a catalog to start from. It gets its certificate
//! from its peers once it runs, as it gets every later one.

use std::path::{Path, PathBuf};
use std::time::Duration;

use hopwire_client::{Client, Cluster, Method, Trust};
use hopwire_machine::PROTOCOL;
use hopwire_machine::config::{ClusterConfig, NodeAddress, NodeConfig};
use hopwire_machine::joining::{Enrolment, JoinToken, Newcomer, Welcome, save_first_catalog};
use hopwire_machine::tls::{KeyFolder, PrivateKey};

use crate::{ClusterFolder, LocalError, Lookout};

const ASK_EACH_FOR: Duration = Duration::from_secs(2);

/// A machine, and where it keeps what `hopwire node` needs.
pub struct Machine {
    pub name: String,
    pub address: NodeAddress,
    pub config_path: PathBuf,
    pub keys: KeyFolder,
}

impl Machine {
    /// It may be repeated at any point, with the same token or another, and adds only one node.
    pub async fn join(&self, region: &str, token: &JoinToken) -> Result<ClusterConfig, LocalError> {
        let Self { name, config_path, keys, .. } = self;
        let kept = config_path.exists().then(|| ClusterConfig::load(config_path)).transpose()?;
        if kept.as_ref().is_some_and(|kept| kept.cluster_id != token.cluster) {
            return Err(LocalError::AlreadyFounded(self.folder().into()));
        }
        let uses_tls = !token.authorities.is_empty();
        if uses_tls && !(kept.is_some() && keys.authority().exists()) {
            keys.save_authorities(&token.authorities)?;
        }
        // Before the cluster hears of it, or a repeat would be another machine.
        if !keys.node_key(name).exists() {
            keys.save_key(name, &PrivateKey::generate()?)?;
        }
        let key = keys.key(name)?;
        let enrolment = Enrolment {
            name: name.clone(),
            region: region.into(),
            machine: self.newcomer(&key, uses_tls),
            claim: key.claim(),
        };
        let client =
            Client::pinned_to(&token.urls, &token.secret)?.with_trust(&self.trust(uses_tls)?);
        let client = Lookout::new(client).guarded();
        let ask = async |query: &str| {
            client.command(Method::POST, &format!("/v1/join{query}"), &enrolment).await
        };
        self.settle(kept, ask("").await?, ask, &key).await
    }

    /// Becomes a new node in place of the one that has its name, which is revoked. It asks the nodes at
    /// `urls`, or if there are none, those of its configuration.
    pub async fn replace(&self, urls: &[String], token: &str) -> Result<ClusterConfig, LocalError> {
        let (name, config) = (&self.name, ClusterConfig::load(&self.config_path)?);
        let has_urls = urls.iter().any(|url| !url.trim().is_empty());
        let others = config.listed().filter(|node| node.name != *name && !has_urls);
        let urls = urls.iter().chain(others.map(|node| &node.address.url));
        let given = Client::pinned_to(urls, token)?.with_trust(&self.trust(config.uses_tls())?);
        let guard = |client| {
            let folder = ClusterFolder::new(&Path::new(".").join(self.folder()))?;
            let lookout = Lookout::new(client).noting_in(&folder, config.cluster_id)?;
            Ok::<_, LocalError>(lookout.revoking(name).guarded())
        };
        let mut client = guard(given.clone())?;
        let is_stopped = |it: &Cluster| it.outages.iter().any(|outage| outage.controller.is_none());
        let mut cluster = client.cluster().await?;
        // That is one node's view, and it may be cut off from the rest.
        if is_stopped(&cluster) {
            let known = cluster.nodes.iter().filter(|it| !it.revoked && it.name != *name);
            let mut urls = given.urls();
            urls.extend(known.map(|it| it.url.clone()).filter(|it| !given.urls().contains(it)));
            let all = guard(given.with_nodes(&urls)?)?;
            for url in urls {
                let one = all.with_nodes([url])?;
                let view = one.clone().with_patience(ASK_EACH_FOR).cluster().await;
                if let Some(view) = view.ok().filter(|it| !is_stopped(it)) {
                    (client, cluster) = (one, view);
                    break;
                }
            }
        }
        if let Some(node) = cluster.node(name).filter(|node| node.up) {
            return Err(LocalError::StillRunning { name: name.clone(), url: node.url.clone() });
        } else if is_stopped(&cluster) {
            return Err(LocalError::DirectoryStopped(name.clone()));
        }
        // If this command is held up, it must not replace a machine that has come meanwhile.
        let client = client.as_of(cluster.catalog_version);
        let (key, path) = (PrivateKey::generate()?, format!("/v1/members/{name}/machine"));
        let newcomer = self.newcomer(&key, config.uses_tls());
        let ask = async |query: &str| {
            client.command(Method::PUT, &format!("{path}{query}"), &newcomer).await
        };
        let welcome = ask("").await?;
        self.keys.save_key(name, &key)?;
        self.settle(Some(config), welcome, ask, &key).await
    }

    /// The configuration is written last, since it is what lets the node start. `kept` is the one that
    /// the machine has already, and `ask` repeats the request that was answered by `welcome`, with a query.
    async fn settle(
        &self,
        kept: Option<ClusterConfig>,
        welcome: Welcome,
        ask: impl AsyncFn(&str) -> Result<Welcome, hopwire_client::Error>,
        key: &PrivateKey,
    ) -> Result<ClusterConfig, LocalError> {
        let (mut catalog, id) = (welcome.catalog()?, welcome.node);
        while let Some(lacked) = catalog.first_lacked_program() {
            ask(&format!("?modules_from={lacked}")).await?.add_programs_to(&mut catalog)?;
        }
        let mut config = match kept {
            // It has joined before, so the file is its own, and any edit there is meant for it.
            Some(own) if own.joined.iter().any(|node| node.id == id) => own,
            Some(copy) => welcome.config()?.located_by(copy),
            None => welcome.config()?,
        };
        let map = catalog.placement();
        let listed = NodeConfig {
            id,
            name: map.name(id).into(),
            region: map.region_name(map.region(id)).into(),
            address: config.address_in(&catalog, id),
            key: Some(key.public()),
        };
        config.joined.retain(|node| node.id != id);
        config.joined.push(listed);
        if let Some(sponsors) = welcome.sponsors()? {
            self.keys.save_sponsors(&self.name, &sponsors)?;
        }
        save_first_catalog(self.folder(), config.cluster_id, catalog)
            .map_err(LocalError::file(self.folder()))?;
        config.save(&self.config_path)?;
        Ok(config)
    }

    fn newcomer(&self, key: &PrivateKey, uses_tls: bool) -> Newcomer {
        let mut address = self.address.clone();
        address.set_tls(uses_tls);
        Newcomer { protocol: PROTOCOL, address, key: key.public() }
    }

    fn trust(&self, uses_tls: bool) -> Result<Trust, LocalError> {
        Ok(Trust::load(uses_tls.then(|| self.keys.authority()).as_deref())?)
    }

    fn folder(&self) -> &Path {
        self.config_path.parent().unwrap_or(&self.config_path)
    }
}
