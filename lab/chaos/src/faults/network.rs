//! Partitions. Each node is told whom it cannot send to; clients can still reach everyone.

use anyhow::{Result, bail};
use futures_util::future::join_all;
use hopwire_client::{Error, Method};
use rand::Rng;
use serde_json::json;
use tokio::time::Instant;

use super::{CONTROL_TIMEOUT, Nemesis};

impl Nemesis<'_> {
    pub(super) async fn partition(&mut self) -> Result<()> {
        let (inside, outside) = self.choose_sides().await;
        let (arrow, cuts) = match self.random.random_range(0..4) {
            0 => ("-/->", vec![(&inside, &outside)]),
            1 => ("<-/-", vec![(&outside, &inside)]),
            _ => ("<-/->", vec![(&inside, &outside), (&outside, &inside)]),
        };
        self.diary.fault(format_args!("cut {} {arrow} {}", inside.join(" "), outside.join(" ")));
        let orders = cuts.iter().flat_map(|&(senders, receivers)| {
            senders.iter().map(|sender| self.set_cuts(sender, receivers))
        });
        // A node that is down or paused just now misses the order, which is one more odd shape.
        join_all(orders).await.into_iter().try_for_each(|taken| taken.map(drop))?;
        self.linger().await;
        self.diary.note("heal the links");
        self.heal_links().await
    }

    pub(super) async fn heal_links(&self) -> Result<()> {
        let deadline = Instant::now() + self.settle;
        let heals = self.manifest.nodes.iter().map(|node| async move {
            while !self.set_cuts(&node.name, &[]).await? {
                if Instant::now() > deadline {
                    bail!("{} has not answered for {:?}", node.name, self.settle);
                }
            }
            Ok(())
        });
        join_all(heals).await.into_iter().collect()
    }

    /// The sides need not cover the cluster. Nodes on neither reach both, and soon carry a detour.
    async fn choose_sides(&mut self) -> (Vec<String>, Vec<String>) {
        let group = self.choose_group().await;
        let region = self.random.random_range(0..3);
        let in_region = |region| self.names_in_region(region);
        let (one_region, next_region) = (in_region(region), in_region((region + 1) % 3));
        let inside = match self.random.random_range(0..10) {
            0 => return (group[..1].to_vec(), group[1..2].to_vec()),
            // The leader has lost its links to its group, but not to any other node.
            1..3 => return (group[..1].to_vec(), group[1..].to_vec()),
            3 => return (one_region, next_region),
            4..6 => group[..1].to_vec(),
            6 => group,
            7..9 => one_region,
            _ => {
                let mut half = self.names_where(|_| true);
                half.retain(|_| self.random.random_bool(0.5));
                half
            }
        };
        let outside = self.names_where(|node| !inside.contains(&node.name));
        (inside, outside)
    }

    /// False if the node gave no answer. One that is down needs none: it restarts with no cuts.
    async fn set_cuts(&self, sender: &str, receivers: &[String]) -> Result<bool> {
        let client = self.manifest.client_of(sender)?.with_timeout(CONTROL_TIMEOUT);
        let body = json!({"nodes": receivers}).to_string();
        match client.request(Method::PUT, "/v1/rehearsal/cuts", None, body).await {
            Ok(response) => Ok(response.success().map(|_| true)?),
            Err(error) => Ok(matches!(error, Error::Unreachable { .. })),
        }
    }
}
