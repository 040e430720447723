//! Carries a catalog to a node whose own is too old to list the lender where it is.
//!
//! Such a node may list nobody that still runs, or only nodes as old as itself, and so cannot ask. Each node
//! that joined or moved therefore calls those that it has no connection to, in turn.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hopwire_directory::{Catalog, PublicKey};
use hopwire_model::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tracing::{debug, info, warn};

use super::Peers;
use super::admission::{Lender, Roll};
use super::handshake::{self, LIST_BYTES_MAX, Purpose, Refusal, Verdict};
use super::inquiry::{self, INQUIRY_TIMEOUT};
use super::opening::{self, HANDSHAKE_TIMEOUT};
use hopwire_machine::config::NodeConfig;
use hopwire_machine::frame;
use hopwire_machine::tls::{self, Stream};

const OFFER_EVERY: Duration = Duration::from_secs(1);

pub async fn offer_forever(peers: Arc<Peers>) {
    let mut last = NodeId(rand::random_range(0..=peers.me.0));
    loop {
        sleep(OFFER_EVERY).await;
        if peers.catalog().address(peers.me).is_none() {
            continue;
        }
        let unconnected = peers.others().filter(|&node| !peers.is_connected(node));
        let Some(node) = unconnected.min_by_key(|&node| (node <= last, node)) else { continue };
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
    handshake::write(&mut stream, &peers.as_lender()).await?;
    timeout(HANDSHAKE_TIMEOUT, handshake::read::<Verdict>(&mut stream)).await???;
    stream.write_all(&frame::encode_file(&*catalog)?).await?;
    stream.shutdown().await
}

/// The caller has proved only the cluster's secret so far.
pub async fn borrow(peers: &Arc<Peers>, from: NodeId, mut stream: Stream) -> io::Result<()> {
    let shown = handshake::read_within(&mut stream, LIST_BYTES_MAX);
    let lender: Lender = timeout(HANDSHAKE_TIMEOUT, shown).await??;
    let key = tls::key_in(stream.certificates());
    let verdict = match peers.check_certificate(stream.certificates(), &lender.name) {
        Ok(()) => judge(peers, &lender, (from, key.as_ref()), INQUIRY_TIMEOUT).await,
        refused => refused,
    };
    handshake::write(&mut stream, &verdict).await?;
    verdict.inspect_err(|refusal: &Refusal| {
        warn!(node = ?lender.name, told = %refusal, "refused the catalog of a node that is not listed here")
    })?;
    // It has every module, so a slow link may need any time. Keepalives notice a dead one.
    let mut bytes = Vec::new();
    stream.take(u32::MAX.into()).read_to_end(&mut bytes).await?;
    // A thief could otherwise begin a loan while it is welcome, and end it long after its revocation.
    if peers.knows_of_a_bar(&lender, (from, key.as_ref())) {
        return Err(Refusal::Revoked.into());
    }
    let catalog: Catalog = frame::decode(&bytes)?;
    info!(node = lender.name, "was lent a catalog by a node that has joined or moved");
    peers.loans.send_replace(Some(catalog));
    Ok(())
}

pub async fn judge(
    peers: &Arc<Peers>,
    lender: &Lender,
    (from, key): (NodeId, Option<&PublicKey>),
    within: Duration,
) -> Verdict {
    let cluster = peers.config.cluster_id;
    let mut listed = peers.machines();
    // An empty disk cannot tell whether its file or its first catalog has the later word.
    for NodeConfig { id, address, .. } in peers.config.listed().filter(|_| peers.has_forgotten()) {
        if let Some(machine) = listed.get_mut(usize::from(id.0))
            && lender.agrees(*id, &address.peer)
        {
            machine.address = address.peer.as_str().into();
        }
    }
    let in_file = |node| Some(&*peers.config.listed().find(|it| it.id == node)?.address.peer);
    lender.check(key, &listed, in_file, cluster)?;
    let said = inquiry::ask_all(peers, within).await;
    let is_barred = said.iter().any(|(_, roll)| lender.is_barred_by(roll, (from, key), cluster))
        || peers.knows_of_a_bar(lender, (from, key));
    if is_barred { Err(Refusal::SaidToBeBarred) } else { Ok(()) }
}

impl Peers {
    pub(super) fn as_lender(&self) -> Lender {
        Lender {
            name: self.config.name(self.me).into(),
            sponsors: self.tls.as_ref().map(|tls| (*tls.sponsors).clone()).unwrap_or_default(),
            machines: self.whereabouts(),
        }
    }

    /// Rolls are never merged: only one that bars a sponsor lists whom that brought in while it was welcome.
    fn knows_of_a_bar(&self, lender: &Lender, claim: (NodeId, Option<&PublicKey>)) -> bool {
        let bars = |roll: &Roll| lender.is_barred_by(roll, claim, self.config.cluster_id);
        bars(&Roll::of(&self.machines(), false)) || self.first_rolls.lock().iter().any(bars)
    }

    /// The next catalog that is lent to this node.
    pub async fn await_loan(&self) -> Catalog {
        drop(self.loans.subscribe().wait_for(Option::is_some).await);
        self.loans.send_replace(None).expect("only one task takes them")
    }
}
