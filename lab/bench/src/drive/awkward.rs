//! Transactions that busy traffic could starve, each sent over and over beside it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use hopwire_client::{Client, Outcome};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Nodes, Plan};
use crate::figures::Waits;
use crate::job::{
    BUSIEST_ACCOUNT, COMMISSION_BASIS_POINTS, FirmNo, Item, LEVY_BASIS_POINTS, OPENING_BALANCE,
};

/// Between the answer to one and the next of its kind.
const PAUSE: Duration = Duration::from_secs(1);
const SWEPT_ACCOUNTS: u16 = 200;
const RICH_BALANCE: u64 = OPENING_BALANCE as u64;

/// The traffic's accounts never run low, so the large debit gets one of its own. Each borrower
/// keeps taking 1 from it and giving that back, and the debit fits only while half have none.
const LOW_BALANCE: u64 = 100;
const BORROWERS: u64 = 32;
const BORROWER_PAUSE: Duration = Duration::from_millis(30);
const LARGE_DEBIT: u64 = LOW_BALANCE - BORROWERS / 2;

#[derive(Clone, Copy)]
enum Kind {
    ExactRead,
    PlainWrite,
    LargeDebit,
    RulebookWrite,
    WideSweep,
}

const KINDS: [(Kind, &str); 5] = [
    (Kind::ExactRead, "exact_read"),
    (Kind::PlainWrite, "plain_write"),
    (Kind::LargeDebit, "large_debit"),
    (Kind::RulebookWrite, "rulebook_write"),
    (Kind::WideSweep, "wide_sweep"),
];

struct Sender<'a> {
    plan: &'a Plan,
    /// One for each region.
    clients: Vec<Client>,
    sent: Cell<usize>,
}

/// Sends each kind for the whole of the plan's measured window, and returns its waits by name.
pub async fn send(nodes: &Nodes, plan: &Plan) -> Result<BTreeMap<String, Waits>> {
    let clients = nodes.patient_clients()?.swap_remove(0).into_iter();
    let clients = clients.map(|client| client.with_patience(plan.patience)).collect();
    let sender = &Sender { plan, clients, sent: Cell::new(0) };
    let openings =
        [(sender.low(), LOW_BALANCE), (sender.lent(), RICH_BALANCE), (sender.rich(), RICH_BALANCE)];
    for (account, balance) in openings {
        match sender.send(&account, "open", json!({ "balance": balance })).await? {
            Outcome::Committed(_) => {}
            other => bail!("opening {account}: {other}"),
        }
    }
    sleep_until(plan.start + plan.window.start).await;
    let borrowers = try_join_all((0..BORROWERS).map(|_| sender.keep_borrowing()));
    let kinds = KINDS.map(async |(kind, name)| Ok((name.to_owned(), sender.repeat(kind).await?)));
    let (_, waits) = tokio::try_join!(borrowers, try_join_all(kinds))?;
    Ok(waits.into_iter().collect())
}

impl Sender<'_> {
    async fn repeat(&self, kind: Kind) -> Result<Waits> {
        let mut waits = Waits::default();
        while self.is_running() {
            let began = Instant::now();
            let outcome = self.send_one(kind, waits.count).await?;
            waits.record(outcome.is_settled().then(|| began.elapsed()));
            if let (Kind::LargeDebit, Outcome::Committed(_)) = (kind, outcome) {
                self.repay(LARGE_DEBIT).await?;
            }
            sleep(PAUSE).await;
        }
        Ok(waits)
    }

    /// None of these changes what a trade does, so the check of the traffic stands.
    async fn send_one(&self, kind: Kind, turn: u64) -> Result<Outcome> {
        let population = &self.plan.population;
        let busiest_account = population.id("account", BUSIEST_ACCOUNT);
        let (object, message, arguments) = match kind {
            Kind::ExactRead if self.plan.mix.busiest_account_share > 0.0 => {
                (busiest_account, "statement", json!({}))
            }
            Kind::ExactRead => (population.id("escrow", population.hot(0)), "statement", json!({})),
            Kind::PlainWrite => {
                (busiest_account, "setCreditLimit", json!({"creditLimit": 1 + turn % 2}))
            }
            Kind::LargeDebit => return self.borrow(LARGE_DEBIT).await,
            Kind::RulebookWrite => {
                let rates = json!({
                    "commissionBasisPoints": COMMISSION_BASIS_POINTS,
                    "levyBasisPoints": LEVY_BASIS_POINTS,
                });
                (population.sole("rulebook", FirmNo(0)), "amend", rates)
            }
            Kind::WideSweep => {
                let keep = OPENING_BALANCE + 1 + turn as i64;
                (self.rich(), "sweep", json!({"accounts": self.swept(), "keep": keep}))
            }
        };
        self.send(&object, message, arguments).await
    }

    /// Ordinary accounts of the traffic's, on every controller in turn.
    fn swept(&self) -> Vec<String> {
        let population = &self.plan.population;
        let controllers = population.controllers;
        let mut accounts: Vec<_> = (0..SWEPT_ACCOUNTS)
            .map(|n| Item { firm: FirmNo(n % controllers), number: 1 + n / controllers })
            .collect();
        accounts.sort();
        accounts.into_iter().map(|account| population.id("account", account)).collect()
    }

    async fn keep_borrowing(&self) -> Result<()> {
        while self.is_running() {
            sleep(BORROWER_PAUSE.mul_f64(rand::random_range(0.0..2.0))).await;
            if let Outcome::Committed(_) = self.borrow(1).await? {
                sleep(BORROWER_PAUSE).await;
                self.repay(1).await?;
            }
        }
        Ok(())
    }

    async fn borrow(&self, amount: u64) -> Result<Outcome> {
        self.send(&self.low(), "pay", json!({"to": self.lent(), "amount": amount})).await
    }

    async fn repay(&self, amount: u64) -> Result<()> {
        self.send(&self.lent(), "pay", json!({"to": self.low(), "amount": amount})).await.map(drop)
    }

    /// Only the low account may refuse anything.
    async fn send(&self, object: &str, message: &str, arguments: Value) -> Result<Outcome> {
        let number = self.sent.replace(self.sent.get() + 1);
        let key = format!("{}.awkward{number}", self.plan.name.text);
        let client = &self.clients[number % self.clients.len()];
        let outcome = client.send_with_key(object, message, &arguments, &key).await;
        let is_short = object == self.low() && outcome.code() == Some("insufficient_funds");
        match outcome {
            Outcome::Refused(_) | Outcome::Rejected(_) if !is_short => {
                bail!("{message} to {object} was {outcome}")
            }
            _ => Ok(outcome),
        }
    }

    fn is_running(&self) -> bool {
        Instant::now() < self.plan.start + self.plan.window.end
    }

    fn low(&self) -> String {
        self.account("low", FirmNo(0))
    }

    fn rich(&self) -> String {
        self.account("rich", FirmNo(0))
    }

    fn lent(&self) -> String {
        self.account("lent", FirmNo(1))
    }

    fn account(&self, name: &str, firm: FirmNo) -> String {
        format!("account:{name}-{}@{}", self.plan.name.text, self.plan.population.firm_name(firm))
    }
}
