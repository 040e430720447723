//! The close: files of trades that all arrive in one second, and then a netting among all firms.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hopwire_client::{Outcome, Window};
use hopwire_model::PublicId;
use serde_json::json;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use super::generator::{Counts, offer};
use super::router::Router;
use super::{Arrival, Fate, Lane, Manners, Nodes, Plan, Record, Target, fingerprint};
use crate::bench::unix_now;
use crate::figures::Usage;
use crate::job::{FirmNo, Item, RequestNo, Trade, Traffic};

/// Into the measured window.
const FILES_AT: Duration = Duration::from_secs(3);
const FILES_ARRIVE_IN: Duration = Duration::from_secs(1);
/// After the files' arrival, or when this generator's are settled, if that is later.
const NETTING_AFTER: Duration = Duration::from_secs(11);
/// A thread sends one file, and must be able to hold all of it.
const TRADES_PER_FILE: f64 = 100_000.0;
/// A trade that did not settle pauses, and joins the end of its file.
const PASSES_MAX: u32 = 30;
const PAUSE: Duration = Duration::from_secs(1);
/// The largest firm is turned away first, and has a fifth of a file. The rest must not outvote it.
const PLACES_LOST_PER_FAILURE: u32 = 8;
/// The account that gains what the netting takes from the others.
pub const CLEARING_ACCOUNT: Item = Item { firm: FirmNo(0), number: 1 };

/// The one transaction that brings every firm's settlement account to the same balance.
#[derive(Clone, Debug)]
pub struct Netting {
    pub key: String,
    pub keep: i64,
    pub fate: Fate,
    pub fingerprint: u32,
    /// Into the measured window.
    pub sent_at: Duration,
    pub wait: Duration,
    pub answer: String,
}

/// Sends `trades` beside those of `plan`. Their lanes are numbered on from that plan's, and their
/// records are scheduled from the files' arrival.
pub async fn send_files(
    nodes: &Nodes,
    plan: &Plan,
    trades: f64,
    counts: &Arc<Counts>,
) -> Result<Vec<Lane>> {
    let mut filer = Filer { nodes: nodes.clone(), first_lane: plan.threads };
    filer.nodes.bulk = true;
    let files = Plan {
        seed: !plan.seed,
        rate: trades / FILES_ARRIVE_IN.as_secs_f64(),
        threads: (trades / TRADES_PER_FILE).ceil() as u16,
        start: plan.start + plan.window.start + FILES_AT,
        window: Duration::ZERO..FILES_ARRIVE_IN,
        manners: Manners::Accepting,
        ..plan.clone()
    };
    let (population, mix) = (plan.population.clone(), plan.mix);
    let start = unix_now() + files.start.saturating_duration_since(Instant::now());
    let traffic = move |seed| Traffic::new(population.clone(), mix, seed).starting_at(start);
    offer(&filer, &files, counts, traffic).await
}

pub async fn net(nodes: &Nodes, plan: &Plan) -> Result<Netting> {
    let (window_start, population) = (plan.start + plan.window.start, &plan.population);
    let client = nodes.patient_clients()?.swap_remove(0).swap_remove(0);
    sleep_until(window_start + FILES_AT + NETTING_AFTER).await;
    // Lower in every run, so that each account has something to give, and so must get an entry.
    let keep = crate::job::OPENING_BALANCE - unix_now().as_secs() as i64;
    let firms = (0..population.firm_count()).map(FirmNo);
    let accounts = Vec::from_iter(firms.map(|firm| population.sole("account", firm)));
    let (key, sent) = (format!("{}.netting", plan.name.text), Instant::now());
    let arguments = json!({"accounts": accounts, "keep": keep});
    let object = population.id("account", CLEARING_ACCOUNT);
    let answer = client.send_with_key(&object, "sweep", &arguments, &key).await;
    let id = answer.history_id().and_then(|id| id.parse().ok());
    Ok(Netting {
        key,
        keep,
        fate: match answer {
            Outcome::Committed(_) => Fate::Committed,
            Outcome::Refused(_) | Outcome::Rejected(_) => Fate::WronglyRefused,
            Outcome::Aborted(_) => Fate::Aborted,
            Outcome::Unknown(_) => Fate::Unknown,
        },
        fingerprint: id.map(PublicId::unchecked).map_or(0, fingerprint),
        sent_at: sent - window_start,
        wait: sent.elapsed(),
        answer: answer.to_string(),
    })
}

/// The cluster, as seen by a sender that paces its file as `hopwire send --file` does.
#[derive(Clone)]
struct Filer {
    nodes: Nodes,
    first_lane: u16,
}

struct File {
    router: Router,
    first_lane: u16,
    window: RefCell<Window>,
    open: Cell<usize>,
    waiting: RefCell<VecDeque<oneshot::Sender<()>>>,
}

impl File {
    async fn take_place(&self) {
        let (place, turn) = oneshot::channel();
        self.waiting.borrow_mut().push_back(place);
        self.fill_window();
        turn.await.expect("the file outlives its trades");
    }

    fn leave_place(&self, fate: Fate, took: Duration) {
        let follow = |took| self.window.borrow_mut().follow(fate == Fate::Committed, took);
        match fate {
            Fate::Aborted | Fate::Unknown => {
                (0..PLACES_LOST_PER_FAILURE).for_each(|_| follow(Duration::MAX))
            }
            _ => follow(took),
        }
        self.open.update(|open| open - 1);
        self.fill_window();
    }

    fn fill_window(&self) {
        while self.open.get() < self.window.borrow().size()
            && let Some(next) = self.waiting.borrow_mut().pop_front()
        {
            self.open.update(|open| open + usize::from(next.send(()).is_ok()));
        }
    }
}

impl Target for Filer {
    type Connections = File;

    fn regions(&self) -> Vec<u8> {
        self.nodes.regions.clone()
    }

    async fn connect(&self, plan: &Plan) -> Result<File> {
        let router = Target::<Trade>::connect(&self.nodes, plan).await?;
        let (window, open, waiting) = Default::default();
        Ok(File { router, first_lane: self.first_lane, window, open, waiting })
    }

    fn time_told(file: &File) -> Option<Duration> {
        file.router.time_told()
    }

    async fn settle(
        file: &File,
        plan: &Plan,
        arrival: Arrival,
        record: &mut Record,
    ) -> Option<String> {
        let request = RequestNo { lane: file.first_lane + arrival.request.lane, ..arrival.request };
        let mut is_in_doubt = false;
        let mut surprise = None;
        for _ in 0..PASSES_MAX {
            file.take_place().await;
            let sent = Arrival { request, scheduled: Instant::now(), ..arrival };
            // Boxed, so that the trades that wait do not each carry room for a send.
            surprise = Box::pin(Nodes::settle(&file.router, plan, sent, record)).await;
            file.leave_place(record.fate, sent.scheduled.elapsed());
            match record.fate {
                Fate::Unknown => is_in_doubt = true,
                Fate::Aborted if is_in_doubt => record.fate = Fate::Unknown,
                Fate::Aborted => {}
                _ => break,
            }
            sleep(PAUSE).await;
        }
        record.wait_us = arrival.scheduled.elapsed().as_micros().try_into().unwrap_or(u32::MAX);
        surprise
    }

    async fn watch(&self, window: Range<Instant>) -> Result<Usage> {
        Target::<Trade>::watch(&self.nodes, window).await
    }
}
