//! Replicas that are ordered from node to node, with no regard for who is down or what is under way.

use std::time::Duration;

use hopwire_client::Method;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::{CONTROL_TIMEOUT, Nemesis};

impl Nemesis<'_> {
    /// Mostly of one replica. The directory may be down, so an order that fails is no failure.
    pub(super) async fn order_move(&mut self) {
        // How many numbers this draws depends on the map, so it has a generator of its own.
        let mut random = ChaCha8Rng::from_rng(&mut self.random);
        let client = self.cluster.client().clone();
        let client = client.with_timeout(4 * CONTROL_TIMEOUT).with_patience(Duration::ZERO);
        let Ok(map) = client.placement().await else { return };
        let group = map.controllers.choose(&mut random).expect("there is a controller");
        let (Some(controller), mut nodes) = (group.id, group.replicas.clone()) else { return };
        for _ in 0..if random.random_bool(0.75) { 1 } else { 3 } {
            let free = self.names_where(|node| !nodes.contains(&node.name));
            let place = random.random_range(0..nodes.len());
            free.choose(&mut random).into_iter().for_each(|name| nodes[place].clone_from(name));
        }
        nodes.shuffle(&mut random);
        let body = json!({"controller": controller, "nodes": nodes}).to_string();
        let answer = client.request(Method::PUT, "/v1/rehearsal/moves", None, body).await;
        let (from, to) = (group.replicas.join(" "), nodes.join(" "));
        match answer.and_then(|answer| answer.success()) {
            Ok(_) => self.diary.fault(format_args!("move controller {controller}: {from} -> {to}")),
            Err(error) => {
                self.diary.note(format_args!("an order to move may have failed: {error}"))
            }
        }
    }
}
