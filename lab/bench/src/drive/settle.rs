//! One client's efforts to get one request settled.

use std::num::NonZeroU16;
use std::time::Duration;

use hopwire_client::Outcome;
use hopwire_model::PublicId;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout_at};

use super::router::Router;
use super::{Arrival, Fate, Record, fingerprint, verdict_fingerprint};
use crate::figures::DEADLINE;
use crate::job::{FirmNo, Transaction};

const PAUSE_FIRST: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(640);
const PAUSE_IMPOLITE: Duration = Duration::from_millis(320);

/// What a client does when it is told `overloaded`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Manners {
    /// As the clients in this repository do: it obeys `Retry-After`, and resends within a budget.
    #[default]
    Polite,
    Accepting,
    Impolite,
}

pub struct Request<A> {
    pub object: String,
    pub controller: u16,
    pub message: &'static str,
    /// The firm whose token it is sent with, if firms have tokens.
    pub member: Option<FirmNo>,
    pub arguments: A,
    pub key: String,
    pub arrival: Arrival,
    pub manners: Manners,
}

impl<A: Serialize> Request<A> {
    /// Sends until there is a final answer or patience runs out, and fills in `record`. Returns
    /// the answer if it is one that this trade should never get.
    pub async fn settle(
        &self,
        router: &Router,
        patience: Duration,
        record: &mut Record<impl Transaction>,
    ) -> Option<Outcome> {
        let give_up = self.arrival.scheduled + patience;
        let answer = timeout_at(give_up, self.resend(router, give_up, record)).await.ok().flatten();
        record.wait_us =
            self.arrival.scheduled.elapsed().as_micros().try_into().unwrap_or(u32::MAX);
        answer.filter(|answer| note_final_answer(record, answer) == Fate::WronglyRefused)
    }

    /// Keeps `record.fate` true at every await, since the caller may stop waiting at any of them.
    async fn resend(
        &self,
        router: &Router,
        give_up: Instant,
        record: &mut Record<impl Transaction>,
    ) -> Option<Outcome> {
        let (mut in_doubt, mut has_failed, mut pause) = (false, false, PAUSE_FIRST);
        let mut node = router.gateway(self.arrival.region, self.controller);
        loop {
            node = router.choose(node, std::mem::take(&mut has_failed));
            if record.sends == 0 {
                record.gateway = node;
            }
            record.fate = Fate::Unknown;
            record.sends = record.sends.saturating_add(1);
            let client = router.client(node, self.member);
            let sent = client.send_once(&self.object, self.message, &self.arguments, &self.key);
            let problem = match sent.await {
                Outcome::Aborted(problem) => problem,
                Outcome::Unknown(problem) => {
                    in_doubt = true;
                    problem
                }
                answer => {
                    router.budget.earn();
                    return Some(answer);
                }
            };
            record.fate = if in_doubt { Fate::Unknown } else { Fate::Aborted };
            match (problem.status, problem.code.as_str()) {
                // The router keeps away from a silent node by itself.
                (None, _) => {}
                (_, "contended") => self.note_contended(record),
                (_, "overloaded") if self.manners == Manners::Accepting => {
                    record.overloaded = true;
                    return None;
                }
                (_, "overloaded") if self.manners == Manners::Polite => {
                    router.budget.wait_for_turn(problem.retry_after, give_up).await.then_some(())?;
                    continue;
                }
                (_, "overloaded") => pause = pause.max(PAUSE_IMPOLITE),
                _ => has_failed = true,
            }
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = (pause * 2).min(PAUSE_MAX);
            // Past the deadline another try cannot count, and would only feed the contention.
            if problem.code == "contended" && self.arrival.scheduled.elapsed() >= DEADLINE {
                return None;
            }
        }
    }

    fn note_contended(&self, record: &mut Record<impl Transaction>) {
        let waited_ms =
            self.arrival.scheduled.elapsed().as_millis().clamp(1, u16::MAX.into()) as u16;
        record.contended_ms = record.contended_ms.or(NonZeroU16::new(waited_ms));
        record.attempts = record.attempts.saturating_add(1);
    }
}

fn note_final_answer(record: &mut Record<impl Transaction>, answer: &Outcome) -> Fate {
    let (fate, verdict, attempts, hops) = match answer {
        Outcome::Committed(commit) => {
            (Fate::Committed, Ok(&commit.result), commit.attempts, commit.hops)
        }
        Outcome::Refused(refusal) if record.trade.may_be_refused(&refusal.code) => {
            (Fate::RightlyRefused, Err(refusal.code.as_str()), refusal.attempts, refusal.hops)
        }
        _ => (Fate::WronglyRefused, Err(""), 0, 0),
    };
    record.fate = fate;
    record.verdict = verdict_fingerprint(verdict);
    let id = answer.history_id().and_then(|id| id.parse().ok());
    record.fingerprint = id.map(PublicId::unchecked).map_or(0, fingerprint);
    record.attempts = record.attempts.saturating_add(attempts.try_into().unwrap_or(u8::MAX));
    record.hops = hops.try_into().unwrap_or(u8::MAX);
    fate
}
