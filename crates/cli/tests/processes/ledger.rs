//! Payments in the background, with the clients' own record of them to audit the cluster by.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use futures_util::future::join_all;
use hopwire_client::{Client, Outcome, fresh_key};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use crate::harness::{TestCluster, eventually, field};

const OPENING_BALANCE: i64 = 1000;
/// Large enough that some payments are refused.
const AMOUNT_MAX: i64 = 400;

#[derive(Clone)]
pub struct Ledger {
    /// Account `n` is on controller `n % 3`.
    pub accounts: Arc<[String]>,
    payments: Arc<Mutex<Vec<Payment>>>,
}

#[derive(Clone, Debug)]
pub struct Payment {
    pub key: String,
    pub from: String,
    pub to: String,
    pub amount: i64,
    pub outcome: Outcome,
}

pub struct Traffic {
    stopping: Arc<AtomicBool>,
    payers: Vec<JoinHandle<()>>,
}

impl Ledger {
    pub async fn open(cluster: &TestCluster, accounts: u16) -> Self {
        let open =
            async |n: u16| cluster.open_account(n % 3, &format!("a{n}"), OPENING_BALANCE).await;
        Self { accounts: join_all((0..accounts).map(open)).await.into(), payments: Arc::default() }
    }

    pub fn start_traffic(&self, client: &Client, payers: usize) -> Traffic {
        let stopping = Arc::new(AtomicBool::new(false));
        let spawn = |payer: usize| {
            let (ledger, client, stopping) = (self.clone(), client.clone(), stopping.clone());
            // So that faults meet sends on both routes.
            let client = if payer.is_multiple_of(2) { client } else { client.sending_singly() };
            tokio::spawn(async move {
                while !stopping.load(Ordering::Relaxed) {
                    let [from, to] =
                        ledger.accounts.choose_multiple_array(&mut rand::rng()).unwrap();
                    drop(ledger.pay(&client, &from, &to, rand::random_range(1..=AMOUNT_MAX)).await);
                }
            })
        };
        Traffic { payers: (0..payers).map(spawn).collect(), stopping }
    }

    pub async fn pay(&self, client: &Client, from: &str, to: &str, amount: i64) -> Outcome {
        let key = fresh_key();
        let arguments = json!({"to": to, "amount": amount});
        let outcome = client.send_with_key(from, "pay", &arguments, &key).await;
        let payment =
            Payment { key, from: from.into(), to: to.into(), amount, outcome: outcome.clone() };
        self.payments.lock().unwrap().push(payment);
        outcome
    }

    pub fn commits(&self) -> Vec<Payment> {
        let payments = self.payments.lock().unwrap();
        payments
            .iter()
            .filter(|payment| matches!(payment.outcome, Outcome::Committed(_)))
            .cloned()
            .collect()
    }

    /// The record of the cluster that a restore's `report` tells of, and the committed payments that it must lack.
    pub fn as_restored(&self, report: &Value) -> (Self, Vec<Payment>) {
        let [cut, end] = ["cut", "kept_through"].map(|name| report[name].as_str().unwrap());
        let ((end, tag), mut kept) = (end.split_at(32), self.payments.lock().unwrap().clone());
        let dropped = Vec::from_iter(kept.extract_if(.., |payment| {
            let Outcome::Committed(commit) = &mut payment.outcome else { return false };
            let is_dropped = &commit.history_id[..32] > end;
            if !is_dropped && commit.history_id.as_str() > cut {
                commit.history_id.replace_range(32.., tag);
            }
            is_dropped
        }));
        (Self { accounts: self.accounts.clone(), payments: Arc::new(Mutex::new(kept)) }, dropped)
    }

    /// Waits until each controller has taken part in `count` more commits.
    pub async fn wait_for_commits(&self, count: usize) {
        let before = self.commits().len();
        eventually("payments to commit on every controller", async || {
            let fresh = self.commits().split_off(before);
            let taken_part = |controller| {
                let owns =
                    |id| self.accounts.iter().skip(controller).step_by(3).any(|own| own == id);
                fresh.iter().filter(|payment| owns(&payment.from) || owns(&payment.to)).count()
            };
            (0..3).all(|controller| taken_part(controller) >= count).then_some(())
        })
        .await
    }

    /// The balances at a cut, which must add up to what was opened.
    pub async fn balances_at(&self, client: &Client, cut: &str) -> Vec<i64> {
        let reads =
            self.accounts.iter().map(|account| field(client, account, "balance", Some(cut)));
        let balances = join_all(reads).await;
        let opened = OPENING_BALANCE * self.accounts.len() as i64;
        assert_eq!(balances.iter().sum::<i64>(), opened, "money is not conserved at {cut}");
        balances
    }

    /// Checks that the histories hold what was acknowledged, once and whole, and nothing else.
    pub async fn audit(&self, client: &Client) {
        let cut = client.now().await.unwrap();
        self.balances_at(client, &cut).await;
        let mut movements = self.movements(client, &cut).await;
        for payment in self.payments.lock().unwrap().iter() {
            let found = movements.remove(&payment.key).unwrap_or_default();
            let at = match (&payment.outcome, found.first()) {
                (Outcome::Committed(commit), _) => &commit.history_id,
                (Outcome::Unknown(_), Some(movement)) => &movement.history_id,
                (Outcome::Rejected(_), _) => panic!("a sound payment was rejected: {payment:?}"),
                (_, None) => continue,
                (_, Some(_)) => panic!("{payment:?} was applied all the same: {found:?}"),
            };
            let whole = [(-payment.amount, &payment.from), (payment.amount, &payment.to)].map(
                |(amount, account)| Movement {
                    amount,
                    account: account.clone(),
                    history_id: at.clone(),
                },
            );
            assert_eq!(found, whole, "{payment:?}");
        }
        assert!(movements.is_empty(), "nobody asked for {movements:?}");
    }

    /// What each request did, by the histories: the debit, then the credit.
    async fn movements(&self, client: &Client, cut: &str) -> BTreeMap<String, Vec<Movement>> {
        let mut movements = BTreeMap::<_, Vec<_>>::new();
        for account in self.accounts.iter() {
            let history = client.history(account, Some(cut)).await.unwrap();
            assert!(
                history.iter().zip(1..).all(|(entry, seq)| entry.seq == seq),
                "{account} has a gap"
            );
            for [before, entry] in history.array_windows() {
                let [old, new] =
                    [before, entry].map(|entry| entry.fields["balance"].as_i64().unwrap());
                assert!(
                    before.history_id < entry.history_id,
                    "{account} is out of order at {entry:?}"
                );
                assert!(new >= 0, "{account} is overdrawn at {entry:?}");
                let (account, history_id) = (account.clone(), entry.history_id.clone());
                let of_request = movements.entry(entry.request.clone()).or_default();
                of_request.push(Movement { amount: new - old, account, history_id });
                of_request.sort();
            }
        }
        movements
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Movement {
    amount: i64,
    account: String,
    history_id: String,
}

impl Traffic {
    /// Lets each payer finish the payment that it is making.
    pub async fn stop(self) {
        self.stopping.store(true, Ordering::Relaxed);
        for payer in self.payers {
            payer.await.unwrap();
        }
    }
}
