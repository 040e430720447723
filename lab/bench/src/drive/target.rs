//! Hopwire as the generator's target.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::time::{Instant, timeout_at};

use super::router::Router;
use super::settle::Request;
use super::{Arrival, Nodes, Plan, Record, Target, scrape};
use crate::figures::Usage;
use crate::job::bourse::Call;
use crate::job::{Arguments, Trade, Transaction};

/// How long a node may work on one send. It is the API's default.
const SEND_TIMEOUT: Duration = Duration::from_secs(5);

/// A transaction that can be sent to Hopwire.
pub trait Sendable: Transaction {
    type Arguments<'a>: Serialize;

    fn request<'a>(&self, plan: &'a Plan, arrival: Arrival) -> Request<Self::Arguments<'a>>;
}

impl Sendable for Trade {
    type Arguments<'a> = Arguments<'a>;

    fn request<'a>(&self, plan: &'a Plan, arrival: Arrival) -> Request<Arguments<'a>> {
        let Plan { name, population, .. } = plan;
        Request {
            object: population.id("account", self.sender),
            controller: population.controller(self.sender.firm),
            message: self.message(),
            member: Some(self.sender.firm),
            arguments: Arguments { trade: *self, request: arrival.request, population, run: name },
            key: name.key(arrival.request),
            arrival,
            manners: plan.manners,
        }
    }
}

impl Sendable for Call {
    type Arguments<'a> = Box<RawValue>;

    fn request(&self, plan: &Plan, arrival: Arrival) -> Request<Box<RawValue>> {
        Request {
            object: self.object.clone(),
            controller: plan.population.controller(self.firm),
            message: self.message,
            member: None,
            arguments: (*self.arguments).to_owned(),
            key: plan.name.key(arrival.request),
            arrival,
            manners: plan.manners,
        }
    }
}

impl<T: Sendable> Target<T> for Nodes {
    type Connections = Router;

    fn regions(&self) -> Vec<u8> {
        self.regions.clone()
    }

    async fn connect(&self, plan: &Plan) -> Result<Router> {
        let router = Router::new(self, SEND_TIMEOUT.min(plan.patience))?;
        let asks = self.regions.iter().flat_map(|&it| router.clients_in(it));
        let asks = asks.map(async |client| {
            client.is_ready().await;
            router.hear_time_from(&client);
        });
        let _ = timeout_at(plan.start, join_all(asks)).await;
        Ok(router)
    }

    fn time_told(router: &Router) -> Option<Duration> {
        router.time_told()
    }

    async fn settle(
        router: &Router,
        plan: &Plan,
        arrival: Arrival,
        record: &mut Record<T>,
    ) -> Option<String> {
        let request = record.trade.request(plan, arrival);
        let answer = request.settle(router, plan.patience, record).await?;
        Some(format!("{} to {} was {answer}", request.key, request.object))
    }

    async fn watch(&self, window: Range<Instant>) -> Result<Usage> {
        scrape::watch(self, window).await
    }
}
