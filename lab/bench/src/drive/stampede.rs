//! The stampede: just after a region is lost, every member reconnects, resends whatever is
//! unanswered three times, and for a while asks for five receipts with each trade.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use hopwire_client::{Client, Error};
use hopwire_model::PublicId;
use tokio::time::{Instant, timeout_at};

use super::router::Router;
use super::{Arrival, Fate, Nodes, Plan, Record, Target, fingerprint};
use crate::check::Findings;
use crate::figures::{Stampede, Usage};
use crate::job::{Item, RequestNo, Trade};

/// After the middle of the window, which is when the region is to be lost.
const BEGINS_AFTER: Duration = Duration::from_secs(1);
const RECEIPTS_FOR: Duration = Duration::from_secs(10);
const RESENDS: usize = 3;
const RECEIPTS_PER_TRADE: usize = 5;
/// Receipts are asked for among so many of a thread's latest answers.
const REMEMBERED: usize = 50_000;

/// The cluster, as seen by members that stampede.
#[derive(Clone)]
pub struct Herd {
    nodes: Nodes,
    seen: Arc<Mutex<(Stampede, Findings)>>,
}

pub struct Members {
    herd: Herd,
    before: Router,
    /// It makes no connection until the stampede.
    after: Router,
    answered: RefCell<VecDeque<Answered>>,
    figures: RefCell<Stampede>,
}

#[derive(Clone, Copy)]
struct Answered {
    request: RequestNo,
    sender: Item,
    fingerprint: u32,
}

impl Herd {
    pub fn new(nodes: &Nodes) -> Self {
        Self { nodes: nodes.clone(), seen: Arc::default() }
    }

    /// Its figures, and the answers that contradicted each other.
    pub fn finish(self) -> (Stampede, Findings) {
        std::mem::take(&mut self.seen())
    }

    fn seen(&self) -> MutexGuard<'_, (Stampede, Findings)> {
        self.seen.lock().expect("counting does not panic")
    }
}

impl Target for Herd {
    type Connections = Members;

    fn regions(&self) -> Vec<u8> {
        self.nodes.regions.clone()
    }

    async fn connect(&self, plan: &Plan) -> Result<Members> {
        let before = Target::<Trade>::connect(&self.nodes, plan).await?;
        let (after, (answered, figures)) = (before.unconnected()?, Default::default());
        Ok(Members { herd: self.clone(), before, after, answered, figures })
    }

    async fn settle(
        members: &Members,
        plan: &Plan,
        arrival: Arrival,
        record: &mut Record,
    ) -> Option<String> {
        let begins = plan.start + plan.middle() + BEGINS_AFTER;
        let surprise = if arrival.scheduled < begins {
            let first = Nodes::settle(&members.before, plan, arrival, record);
            match timeout_at(begins, first).await {
                Ok(surprise) => surprise,
                Err(_) => Box::pin(members.resend(plan, arrival, record)).await,
            }
        } else {
            let asks = RECEIPTS_PER_TRADE * usize::from(arrival.scheduled < begins + RECEIPTS_FOR);
            let asks = join_all((0..asks).map(|_| members.ask_for_a_receipt(plan, arrival)));
            tokio::join!(Nodes::settle(&members.after, plan, arrival, record), asks).0
        };
        if record.settled_after().is_some() {
            let mut answered = members.answered.borrow_mut();
            let (sender, fingerprint) = (record.trade.sender, record.fingerprint);
            answered.push_front(Answered { request: arrival.request, sender, fingerprint });
            answered.truncate(REMEMBERED);
        }
        surprise
    }

    async fn watch(&self, window: Range<Instant>) -> Result<Usage> {
        Target::<Trade>::watch(&self.nodes, window).await
    }
}

impl Members {
    async fn resend(&self, plan: &Plan, arrival: Arrival, record: &mut Record) -> Option<String> {
        self.figures.borrow_mut().resent += 1;
        let mut copies = [Record { sends: 0, ..*record }; RESENDS];
        let resends = copies.iter_mut().map(|it| Nodes::settle(&self.after, plan, arrival, it));
        let surprise = join_all(resends).await.into_iter().flatten().next();
        if !combine(record, &copies) {
            let key = plan.name.key(arrival.request);
            self.herd.seen().1.report(format!("request {key}: its resends got different answers"));
        }
        surprise
    }

    async fn ask_for_a_receipt(&self, plan: &Plan, arrival: Arrival) {
        let place = rand::random_range(0..self.answered.borrow().len().max(1));
        let Some(answered) = self.answered.borrow().get(place).copied() else { return };
        let Answered { request, sender, .. } = answered;
        let node = self.after.gateway(arrival.region, plan.population.controller(sender.firm));
        let client = self.after.client(self.after.choose(node, false), Some(sender.firm));
        let client = Client::clone(&client).with_patience(Duration::ZERO);
        let key = plan.name.key(request);
        let receipt = client.receipt(&plan.population.id("account", sender), &key).await;
        let mut figures = self.figures.borrow_mut();
        figures.receipts.record(receipt.is_ok().then(|| arrival.scheduled.elapsed()));
        match receipt {
            Ok(receipt) => {
                let id = receipt.as_ref().and_then(|it| it.history_id()?.parse().ok());
                if id.map(PublicId::unchecked).map(fingerprint) != Some(answered.fingerprint) {
                    let fault =
                        format!("request {key}: its answer is not its receipt, {receipt:?}");
                    self.herd.seen().1.report(fault);
                }
            }
            Err(Error::Answered(problem)) if problem.code == "overloaded" => {
                figures.receipts_turned_away += 1;
            }
            Err(_) => {}
        }
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        self.herd.seen().0.add(self.figures.get_mut());
    }
}

/// Gives `record` the first answer that any of its resends got. Says whether all of those agree.
fn combine(record: &mut Record, resends: &[Record]) -> bool {
    let sends = resends.iter().fold(record.sends, |sum, it| sum.saturating_add(it.sends));
    let is_final = |it: &&Record| !matches!(it.fate, Fate::Aborted | Fate::Unknown | Fate::Unsent);
    let first = resends.iter().filter(is_final).min_by_key(|it| it.wait_us);
    let doubt = resends.iter().find(|it| it.fate == Fate::Unknown);
    *record = Record { sends, ..*first.or(doubt).unwrap_or(record) };
    let told = |it: &Record| (it.fate, it.fingerprint, it.verdict);
    resends.iter().filter(is_final).all(|it| told(it) == told(record))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::{Population, Traffic, Workload};

    fn record(fate: Fate, fingerprint: u32) -> Record {
        let population = Arc::new(Population::new("bench", 0.001, 3));
        let trade = Traffic::new(population, Workload::Even.mix(2), 1).draw(Duration::ZERO);
        Record { fate, fingerprint, ..Record::unsent(trade, Duration::ZERO) }
    }

    #[test]
    fn resends_that_commit_under_two_identifiers_disagree() {
        let mut first = record(Fate::Unknown, 0);
        assert!(combine(&mut first, &[record(Fate::Aborted, 0), record(Fate::Committed, 7)]));
        assert_eq!((first.fate, first.fingerprint), (Fate::Committed, 7));
        assert!(!combine(&mut first, &[record(Fate::Committed, 7), record(Fate::Committed, 8)]));
    }

    #[test]
    fn aborted_resends_do_not_lift_the_doubt_of_the_first_send() {
        let mut first = record(Fate::Unknown, 0);
        assert!(combine(&mut first, &[record(Fate::Aborted, 0)]));
        assert_eq!(first.fate, Fate::Unknown);
    }
}
