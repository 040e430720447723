//! A firm that behaves badly: it resends one payment and asks after it, at a fixed rate and on
//! every node, whatever it is told.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use hopwire_client::{Client, Outcome};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::task::{LocalSet, spawn_blocking, spawn_local};
use tokio::time::{sleep, sleep_until};

use super::{Nodes, Plan};

const FIRM: &str = "flooder";
const PAYER: &str = "account:payer@flooder";
const PAYEE: &str = "account:payee@flooder";
const KEY: &str = "again";
const PER_THREAD: f64 = 20_000.0;
const IN_FLIGHT_MAX: u64 = 20_000;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Flooded {
    pub sent: u64,
    pub served: u64,
    pub overloaded: u64,
    /// Answered in some other way, or not at all.
    pub failed: u64,
}

/// Makes the firm, and returns its token.
pub async fn enrol(nodes: &Nodes) -> Result<String> {
    let operator = nodes.clients()?.swap_remove(0);
    for account in [PAYER, PAYEE] {
        let arguments = json!({"balance": 1, "firm": FIRM});
        let opened = operator.send_with_key(account, "open", &arguments, "open").await;
        ensure!(matches!(opened, Outcome::Committed(_)), "opening {account}: {opened}");
    }
    let issued = operator.issue_tokens("member", &[FIRM], None).await?;
    Ok(issued.into_iter().next().context("no token was issued")?.token)
}

/// Floods for the whole of the plan's measured window.
pub async fn flood(nodes: &Nodes, plan: &Plan, token: &str, rate: f64) -> Result<Flooded> {
    let threads = (rate / PER_THREAD).ceil();
    let lanes = (0..threads as u32).map(|_| {
        let (nodes, plan, token) = (nodes.clone(), plan.clone(), token.to_owned());
        async move { spawn_blocking(move || run_lane(&nodes, &plan, &token, rate / threads)).await? }
    });
    Ok(try_join_all(lanes).await?.into_iter().fold(Flooded::default(), |a, b| Flooded {
        sent: a.sent + b.sent,
        served: a.served + b.served,
        overloaded: a.overloaded + b.overloaded,
        failed: a.failed + b.failed,
    }))
}

fn run_lane(nodes: &Nodes, plan: &Plan, token: &str, rate: f64) -> Result<Flooded> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let client = |operator: Client| Ok(operator.with_token(token)?.with_patience(Duration::ZERO));
    let clients: Vec<Client> = nodes.clients()?.into_iter().map(client).collect::<Result<_>>()?;
    let counts = Rc::new(Cell::new(Flooded::default()));
    let in_flight = || {
        let Flooded { sent, served, overloaded, failed } = counts.get();
        sent - served - overloaded - failed
    };
    LocalSet::new().block_on(&runtime, async {
        let requests = (plan.window.end - plan.window.start).as_secs_f64() * rate;
        for number in 0..requests as usize {
            let due = plan.window.start + Duration::from_secs_f64(number as f64 / rate);
            sleep_until(plan.start + due).await;
            if in_flight() < IN_FLIGHT_MAX {
                let client = clients[number / 2 % clients.len()].clone();
                counts.update(|counts| Flooded { sent: counts.sent + 1, ..counts });
                spawn_local(pester(client, number % 2 == 0, counts.clone()));
            }
        }
        while in_flight() > 0 {
            sleep(Duration::from_millis(10)).await;
        }
    });
    Ok(counts.get())
}

async fn pester(client: Client, is_resend: bool, counts: Rc<Cell<Flooded>>) {
    let response = if is_resend {
        let payment = json!({"to": PAYEE, "amount": 1}).to_string();
        let path = format!("/v1/objects/{PAYER}/pay");
        client.request(http::Method::POST, &path, Some(KEY), payment).await
    } else {
        let path = format!("/v1/objects/{PAYER}/requests/{KEY}");
        client.request(http::Method::GET, &path, None, "").await
    };
    let mut new = counts.get();
    match response.map(|response| response.status) {
        Ok(200 | 404) => new.served += 1,
        Ok(429) => new.overloaded += 1,
        _ => new.failed += 1,
    }
    counts.set(new);
}
