//! Replicas that are ordered from node to node, with no regard for who is down or what is under way.

use std::time::Duration;

use hopwire_client::{Error, Method};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{CONTROL_TIMEOUT, Nemesis};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Nemesis<'_> {
    /// A node may be down or cut off from the directory, so an order that fails is no failure. Another
    /// is given at some other node, until one is taken or the storm ends.
    pub(super) async fn order_move(&mut self, until: Instant) {
        // How many numbers this draws depends on the map, so it has a generator of its own.
        let mut random = ChaCha8Rng::from_rng(&mut self.random);
        while Instant::now() < until {
            let Err(error) = self.try_to_order_move(&mut random).await else { return };
            self.diary.note(format_args!("an order to move may have failed: {error}"));
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Mostly of one replica.
    async fn try_to_order_move(&self, random: &mut ChaCha8Rng) -> Result<(), Error> {
        let node = self.manifest.nodes.choose(random).expect("there is a node");
        let client = self.cluster.client().with_nodes([&node.url])?;
        let client = client.with_timeout(4 * CONTROL_TIMEOUT).with_patience(Duration::ZERO);
        let map = client.placement().await?;
        let group = map.controllers.choose(random).expect("there is a controller");
        let (Some(controller), mut nodes) = (group.id, group.replicas.clone()) else {
            return Ok(());
        };
        for _ in 0..if random.random_bool(0.75) { 1 } else { 3 } {
            let free = self.names_where(|node| !nodes.contains(&node.name));
            let place = random.random_range(0..nodes.len());
            free.choose(random).into_iter().for_each(|name| nodes[place].clone_from(name));
        }
        nodes.shuffle(random);
        let body = json!({"controller": controller, "nodes": nodes}).to_string();
        client.request(Method::PUT, "/v1/rehearsal/moves", None, body).await?.success()?;
        let (from, to) = (group.replicas.join(" "), nodes.join(" "));
        self.diary.fault(format_args!("move controller {controller}: {from} -> {to}"));
        Ok(())
    }
}
