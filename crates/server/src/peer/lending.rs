//! Carries a catalog to a node whose own is too old to list the lender.
//!
//! Such a node may list nobody that still runs, or only nodes as old as itself, and so cannot ask. Each node
//! that joined therefore calls the older nodes that it has no connection to, in turn.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hopwire_directory::Catalog;
use hopwire_model::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tracing::{debug, info, warn};

use super::admission::Lender;
use super::handshake::{self, Purpose, Refusal, Verdict};
use super::opening::{self, HANDSHAKE_TIMEOUT};
use super::{Channel, Peers, Route};
use crate::frame;
use crate::tls::{self, Stream};

const OFFER_EVERY: Duration = Duration::from_secs(1);
/// Room for the longest address of every node that there can be, and as many sponsors.
const LENDER_BYTES_MAX: usize = 4 << 20;

pub async fn offer_forever(peers: Arc<Peers>) {
    let has_joined = usize::from(peers.me.0) >= peers.config.nodes.len();
    let is_unconnected = |&node: &NodeId| {
        peers.link(Route { node, channel: Channel::Main }).outlet.lock().connections() == 0
    };
    if !has_joined {
        return;
    }
    let mut last = NodeId(rand::random_range(0..peers.me.0));
    loop {
        sleep(OFFER_EVERY).await;
        let older = peers.others().filter(|&node| node < peers.me).filter(is_unconnected);
        let Some(node) = older.min_by_key(|&node| (node <= last, node)) else { continue };
        last = node;
        if let Err(cause) = offer(&peers, node).await {
            debug!(node = peers.peer(node).name, %cause, "a node took no catalog");
        }
    }
}

async fn offer(peers: &Peers, node: NodeId) -> io::Result<()> {
    let (mut stream, _) =
        opening::connect(peers, node, &peers.address(node), Purpose::Lend).await?;
    let catalog = peers.catalog();
    let lender = Lender {
        name: peers.config.name(peers.me).into(),
        sponsors: peers.tls.as_ref().map(|tls| (*tls.sponsors).clone()).unwrap_or_default(),
        addresses: peers.machines().iter().map(|it| it.address.to_string()).collect(),
    };
    handshake::write(&mut stream, &lender).await?;
    timeout(HANDSHAKE_TIMEOUT, handshake::read::<Verdict>(&mut stream)).await???;
    stream.write_all(&frame::encode_file(&*catalog)?).await?;
    stream.shutdown().await
}

/// The caller has proved only the cluster's secret so far.
pub async fn borrow(peers: &Peers, mut stream: Stream) -> io::Result<()> {
    let shown = handshake::read_within(&mut stream, LENDER_BYTES_MAX);
    let lender: Lender = timeout(HANDSHAKE_TIMEOUT, shown).await??;
    let key = tls::key_in(stream.certificates());
    let verdict = peers
        .check_certificate(stream.certificates(), &lender.name)
        .and_then(|()| lender.check(key.as_ref(), &peers.machines(), peers.config.cluster_id));
    handshake::write(&mut stream, &verdict).await?;
    verdict.inspect_err(|refusal: &Refusal| {
        warn!(node = ?lender.name, told = %refusal, "refused the catalog of a node that is not listed here")
    })?;
    // It has every module, so a slow link may need any time. Keepalives notice a dead one.
    let mut bytes = Vec::new();
    stream.take(u32::MAX.into()).read_to_end(&mut bytes).await?;
    let catalog: Catalog = frame::decode(&bytes)?;
    info!(node = lender.name, "was lent a catalog by a node that has joined");
    peers.loans.send_replace(Some(catalog));
    Ok(())
}

impl Peers {
    /// The next catalog that is lent to this node.
    pub async fn await_loan(&self) -> Catalog {
        drop(self.loans.subscribe().wait_for(Option::is_some).await);
        self.loans.send_replace(None).expect("only one task takes them")
    }
}
