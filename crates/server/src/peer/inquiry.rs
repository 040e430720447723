//! A node asks its peers whom they have barred, before it hears any of them and before each loan.
//!
//! Its own catalog may predate a revocation, and a revoked machine that was heard once could forge a
//! newer one. Any one peer's word is enough, since a bar is never lifted: a liar can keep the node out of
//! its cluster, but can get nobody in. A node that reaches no peer that knows is still deceived.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::NodeId;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tracing::warn;

use super::admission::Roll;
use super::handshake::{self, LIST_BYTES_MAX, Purpose};
use super::{Peers, opening};
use hopwire_machine::tls::Stream;

/// A lender waits for this within its handshake.
pub const INQUIRY_TIMEOUT: Duration = Duration::from_secs(2);

impl Peers {
    /// No connection opens meanwhile. Call it before the runtime has had a turn since the start.
    pub async fn learn_who_is_barred(self: &Arc<Self>, within: Duration) {
        let _alone = self.first_inquiry.try_write().expect("no connection is being opened yet");
        for (by, roll) in ask_all(self, within).await {
            let mut kept = self.first_rolls.lock();
            for node in self.others().filter(|&node| roll.bars(node)) {
                if !kept.iter().any(|earlier| earlier.bars(node)) {
                    let (node, by) = (&self.peer(node).name, &self.peer(by).name);
                    warn!(node, by, "a node is said to be revoked or retired; turning it away");
                }
            }
            kept.push(roll);
        }
    }

    pub(super) async fn await_first_inquiry(&self) {
        drop(self.first_inquiry.read().await);
    }
}

/// It waits for no more once most have answered from current catalogs.
pub async fn ask_all(peers: &Arc<Peers>, within: Duration) -> Vec<(NodeId, Roll)> {
    let mut asked = JoinSet::from_iter(peers.others().map(|node| {
        let peers = peers.clone();
        async move { Some((node, timeout(within, ask(&peers, node)).await.ok()?.ok()?)) }
    }));
    let (all, mut rolls) = (asked.len(), Vec::<(NodeId, Roll)>::new());
    while 2 * rolls.iter().filter(|(_, it)| it.is_current).count() <= all
        && let Some(answer) = asked.join_next().await
    {
        rolls.extend(answer.ok().flatten());
    }
    rolls
}

/// Unlike a dial, it acts on no refusal: that may be a revoked machine's.
async fn ask(peers: &Peers, node: NodeId) -> io::Result<Roll> {
    let (mut stream, _, verdict) =
        opening::greet(peers, node, &peers.address(node), Purpose::Inquire).await?;
    verdict?;
    handshake::read_within(&mut stream, LIST_BYTES_MAX).await
}

pub async fn answer(peers: &Peers, mut stream: Stream) -> io::Result<()> {
    // In this order, the list is no older than the catalog that is called current.
    let is_current = peers.is_catalog_current();
    handshake::write(&mut stream, &Roll::of(&peers.machines(), is_current)).await
}
