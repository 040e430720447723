//! Hopwire as the generator's target.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use tokio::time::{Instant, timeout_at};

use super::nodes::Router;
use super::settle::Request;
use super::{Arrival, Nodes, Plan, Record, Target, scrape};
use crate::figures::Usage;

/// How long a node may work on one send. It is the API's default.
const SEND_TIMEOUT: Duration = Duration::from_secs(5);

impl Target for Nodes {
    type Connections = Router;

    fn regions(&self) -> Vec<u8> {
        self.regions.clone()
    }

    async fn connect(&self, plan: &Plan) -> Result<Router> {
        let router = Router::new(self, SEND_TIMEOUT.min(plan.patience))?;
        let controllers = 0..plan.population.controllers;
        let pairs = controllers.flat_map(|owner| self.regions.iter().map(move |&r| (r, owner)));
        let asks = pairs.map(|(region, owner)| router.choose(region, owner, 0).client.is_ready());
        let _ = timeout_at(plan.start, join_all(asks)).await;
        Ok(router)
    }

    async fn settle(
        router: &Router,
        Plan { name, population, patience, manners, .. }: &Plan,
        arrival: Arrival,
        record: &mut Record,
    ) -> Option<String> {
        let trade = record.trade;
        let request = Request {
            object: population.id("account", trade.sender),
            controller: population.controller(trade.sender.firm),
            arguments: trade.arguments(arrival.request, population, name),
            key: name.key(arrival.request),
            region: arrival.region,
            scheduled: arrival.scheduled,
            manners: *manners,
        };
        let answer = request.settle(router, *patience, record).await?;
        Some(format!("{} to {} was {answer}", request.key, request.object))
    }

    async fn watch(&self, window: Range<Instant>) -> Result<Usage> {
        scrape::watch(self, window).await
    }
}
