//! Choosing a node, and the probes that inform the choice.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Method;
use tokio::time::Instant;

use crate::Client;
use crate::discovery::Following;
use crate::endpoint::Endpoint;

/// Round trips that differ by less than this are equal, so that noise does not reorder a region.
const NEAR: Duration = Duration::from_millis(5);
/// The first pays for the connection, and any may meet a busy moment, so the quickest counts.
const ROUND_TRIPS_PER_MEASUREMENT: usize = 3;

impl Client {
    /// The first near node that has not failed lately, or else the one that failed longest ago.
    /// Silent ones come last. One that has stepped aside passes on what it does not want.
    pub(crate) fn best_endpoint(&self) -> Arc<Endpoint> {
        self.endpoint_in_turn(0)
    }

    /// The same for the first turn. Later turns go round the other nodes that are as good.
    pub(crate) fn endpoint_in_turn(&self, turn: usize) -> Arc<Endpoint> {
        let endpoints = self.endpoints.current();
        let rank = |endpoint: &Arc<Endpoint>| {
            let health = endpoint.health();
            let round_trip = health.round_trip().filter(|_| self.prefers_nearest());
            (
                (self.is_barred(&endpoint.url), health.is_silent(), health.standing_failure()),
                round_trip.unwrap_or(Duration::MAX),
            )
        };
        let best = endpoints.iter().map(rank).min().unwrap_or_default();
        let good_enough = (best.0, best.1.saturating_add(NEAR));
        let found = endpoints.iter().filter(|endpoint| rank(endpoint) <= good_enough);
        let found = found.cycle().nth(turn % (endpoints.len() * endpoints.len()));
        let found = found.unwrap_or(&endpoints[0]);
        if found.health().wants_another() {
            return found.clone();
        }
        let others = endpoints.iter().filter(|&it| !Arc::ptr_eq(it, found) && rank(it).0 <= best.0);
        let willing = others.filter(|it| it.health().wants_another());
        willing.min_by_key(|it| rank(it)).unwrap_or(found).clone()
    }

    /// Starts those that are due. A client that is not used sends none.
    pub(crate) fn send_probes(&self) {
        self.discover_if_due();
        let endpoints = self.endpoints.current();
        let measures =
            self.prefers_nearest() && (endpoints.len() > 1 || self.following == Following::Always);
        for endpoint in endpoints.iter().filter(|it| !self.is_barred(&it.url)) {
            let mut health = endpoint.health();
            if health.take_probe() {
                let (client, endpoint) = (self.clone(), endpoint.clone());
                tokio::spawn(async move { client.probe(&endpoint).await });
            } else if measures && health.take_measurement() {
                let (client, endpoint) = (self.clone(), endpoint.clone());
                tokio::spawn(async move { client.measure(&endpoint).await });
            }
        }
    }

    pub(crate) async fn measure(&self, endpoint: &Endpoint) {
        let mut quickest = Duration::MAX;
        for _ in 0..ROUND_TRIPS_PER_MEASUREMENT {
            let Some(round_trip) = self.probe(endpoint).await else { return };
            quickest = quickest.min(round_trip);
        }
        endpoint.health().handle_round_trip(quickest);
    }

    /// How long the node took to say that it is ready.
    async fn probe(&self, endpoint: &Endpoint) -> Option<Duration> {
        let began = Instant::now();
        let answer = self.ask(endpoint, Method::GET, "/readyz", None, Bytes::new()).await;
        answer.is_ok_and(|response| response.status == 200).then(|| began.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_gets_the_share_that_it_asks_for_unless_no_other_can_take_the_rest() {
        let client = Client::new(["http://127.0.0.1:1", "http://127.0.0.1:2"], "token").unwrap();
        let endpoints = client.endpoints.current();
        let is_first = |_: &u32| Arc::ptr_eq(&client.best_endpoint(), &endpoints[0]);
        let asked_of_first = || (0..10_000).filter(is_first).count();
        endpoints[0].health().handle_share(Some(30));
        assert!((2_500..3_500).contains(&asked_of_first()));
        endpoints[1].health().handle_silence();
        assert_eq!(asked_of_first(), 10_000);
    }
}
