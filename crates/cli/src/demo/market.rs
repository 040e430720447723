//! A small Tallyhall, and its traffic. It is chosen to be worth watching: payments that hop, one
//! hot escrow, one hot book, sweeps that collide with trades, and a few refusals.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use hopwire_client::{Client, Cursor, Outcome};
use hopwire_local::{DevNode, LocalCluster};
use rand::random_range;
use serde_json::{Value, json};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval};

pub const FIRMS: [&str; 10] =
    ["acme", "bolt", "crane", "delta", "ember", "flint", "grove", "haven", "iris", "juno"];
const ACCOUNTS_PER_FIRM: u32 = 25;
const OPENING_BALANCE: i64 = 4_000_000;
const HOT_ESCROW: &str = "escrow:guarantee@ember";
const HOT_BOOK: &str = "book:gilts";
/// While a controller is down, deals pile up to here and no further.
const DEALS_OPEN_MAX: usize = 500;
/// A deal that is older than this gives up its place to a new one, which may not need what it waits for.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(2);
const TOTAL_PATIENCE: Duration = Duration::from_secs(5);

pub struct Market {
    /// One for each node. If that fails it, it turns to others, first in its own region.
    clients: Vec<Client>,
    auditor: Client,
    settled: AtomicU64,
}

pub fn account(firm: &str, number: u32) -> String {
    format!("account:{number}@{firm}")
}

impl Market {
    pub async fn open(cluster: &LocalCluster) -> Result<Self> {
        let client = cluster.client();
        try_join_all(FIRMS.map(|firm| open_firm(client, firm))).await?;
        commit(
            client,
            HOT_ESCROW,
            "open",
            json!({"cap": 1_000_000_000, "firm": "ember", "openToAll": true}),
        )
        .await?;
        let fund = json!({"escrow": HOT_ESCROW, "amount": OPENING_BALANCE / 2});
        commit(client, &account("ember", 0), "deposit", fund).await?;
        commit(client, HOT_BOOK, "open", json!({})).await?;

        let nodes = cluster.manifest().nodes;
        let client_at = |home: &DevNode| {
            let mut nodes: Vec<_> = nodes.iter().collect();
            nodes.sort_by_key(|node| (node.region != home.region, node.name != home.name));
            client.clone().with_nodes(nodes.iter().map(|node| &node.url))
        };
        Ok(Self {
            clients: nodes.iter().map(client_at).collect::<Result<_, _>>()?,
            auditor: client.clone().with_patience(TOTAL_PATIENCE),
            settled: AtomicU64::new(0),
        })
    }

    pub fn settled(&self) -> u64 {
        self.settled.load(Ordering::Relaxed)
    }

    /// All the cash there is, at one fresh cut.
    pub async fn total(&self) -> Result<i64> {
        let (at, mut total) = (self.auditor.now().await?, 0);
        for kind in ["account", "escrow"] {
            let mut after = None;
            loop {
                let cursor = Cursor { after: after.as_deref(), limit: Some(1000), at: Some(&at) };
                let page = self.auditor.list(kind, cursor).await?;
                for object in &page.objects {
                    total += object.fields["balance"].as_i64().context("a balance is missing")?;
                }
                let Some(next) = page.next else { break };
                after = Some(next);
            }
        }
        Ok(total)
    }

    pub async fn trade(self: &Arc<Self>, deals_per_second: u32) -> Infallible {
        keep_dealing(deals_per_second, |number| self.clone().deal(number)).await
    }

    async fn deal(self: Arc<Self>, number: u64) {
        let (own, other) = (any_account(), any_account());
        let amount = random_range(1..5_000);
        match random_range(0..100) {
            0..55 => self.send(number, &own, "pay", json!({"to": other, "amount": amount})).await,
            55..57 => {
                self.send(number, &own, "pay", json!({"to": other, "amount": i32::MAX})).await
            }
            57..64 => {
                self.send(number, &own, "deposit", json!({"escrow": HOT_ESCROW, "amount": amount}))
                    .await
            }
            64..70 => {
                self.send(number, HOT_ESCROW, "release", json!({"to": own, "amount": amount})).await
            }
            // A sweep reads exact balances, so it collides with every add. Many more make a storm.
            70..72 => {
                let accounts = [account(any_firm(), 0)];
                let sweep = json!({"accounts": accounts, "keep": OPENING_BALANCE});
                self.send(number, &own, "sweep", sweep).await
            }
            _ => self.offer_and_buy(number, &other).await,
        };
    }

    async fn offer_and_buy(&self, number: u64, buyer: &str) -> bool {
        let firm = any_firm();
        let seller = account(firm, random_range(1..ACCOUNTS_PER_FIRM));
        let Ok(order) = self.client(number).dated_id("order", &format!("{number}@{firm}")).await
        else {
            return false;
        };
        let offer = json!({
            "order": order, "quantity": random_range(1..20), "price": random_range(950..1_050),
            "broker": account(any_firm(), 0), "escrows": [HOT_ESCROW], "sharedLevies": 1,
        });
        let books = if number.is_multiple_of(3) { vec![HOT_BOOK] } else { Vec::new() };
        let purchase = json!({"order": order, "escrows": [HOT_ESCROW], "books": books});
        self.send(number, &seller, "offer", offer).await
            && self.send(number, buyer, "buy", purchase).await
    }

    fn client(&self, number: u64) -> &Client {
        &self.clients[number as usize % self.clients.len()]
    }

    /// Whether it committed.
    async fn send(&self, number: u64, object: &str, message: &str, arguments: Value) -> bool {
        let key = format!("{message}-{number}");
        let outcome = self.client(number).send_with_key(object, message, &arguments, &key).await;
        self.settled.fetch_add(outcome.is_settled().into(), Ordering::Relaxed);
        matches!(outcome, Outcome::Committed(_))
    }
}

async fn keep_dealing<Deal>(deals_per_second: u32, deal: impl Fn(u64) -> Deal) -> Infallible
where
    Deal: Future<Output = ()> + Send + 'static,
{
    let mut pace = interval(Duration::from_secs(1) / deals_per_second);
    pace.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut tasks, mut number) = (JoinSet::new(), 0);
    let mut open = VecDeque::<(Instant, AbortHandle)>::new();
    loop {
        pace.tick().await;
        while tasks.try_join_next().is_some() {}
        open.retain(|(_, task)| !task.is_finished());
        if open.len() == DEALS_OPEN_MAX
            && let Some((_, oldest)) = open.pop_front_if(|(at, _)| at.elapsed() > PLACE_KEPT_FOR)
        {
            oldest.abort();
        }
        if open.len() < DEALS_OPEN_MAX {
            number += 1;
            open.push_back((Instant::now(), tasks.spawn(deal(number))));
        }
    }
}

fn any_firm() -> &'static str {
    FIRMS[random_range(0..FIRMS.len())]
}

/// One account is in a tenth of all payments. Each firm's number 0 is kept for its brokerage.
fn any_account() -> String {
    match random_range(0..20) {
        0 => account(FIRMS[0], 1),
        _ => account(any_firm(), random_range(1..ACCOUNTS_PER_FIRM)),
    }
}

async fn open_firm(client: &Client, name: &str) -> Result<()> {
    let (firm, rulebook) = (format!("firm:{name}@{name}"), format!("rulebook:fees@{name}"));
    let fees = json!({"commissionBasisPoints": 30, "levyBasisPoints": 20});
    commit(client, &rulebook, "open", fees).await?;
    commit(client, &firm, "open", json!({"name": name, "rulebook": rulebook})).await?;
    let accounts = json!({
        "first": 0, "count": ACCOUNTS_PER_FIRM, "balance": OPENING_BALANCE,
        "instrument": "gilt", "position": 100_000,
    });
    commit(client, &firm, "openAccounts", accounts).await
}

async fn commit(client: &Client, object: &str, message: &str, arguments: Value) -> Result<()> {
    match client.send(object, message, &arguments).await {
        Outcome::Committed(_) => Ok(()),
        other => bail!("{object} {message} ended {other}"),
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn deals_that_wait_for_a_lost_controller_do_not_keep_the_others_out() {
        let settled = Arc::new(AtomicU64::new(0));
        let deal = |number: u64| {
            let settled = settled.clone();
            async move {
                if number.is_multiple_of(4) {
                    settled.fetch_add(1, Ordering::Relaxed);
                } else {
                    sleep(Duration::from_secs(30)).await;
                }
            }
        };
        timeout(Duration::from_secs(20), keep_dealing(200, deal)).await.unwrap_err();
        assert!(settled.load(Ordering::Relaxed) >= 20 * 200 / 4 - 1);
    }
}
