//! One client's efforts to get one request settled.

use std::num::NonZeroU16;
use std::time::Duration;

use hopwire_client::Outcome;
use hopwire_model::{PublicId, Time};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout_at};

use super::router::Router;
use super::{Arrival, Fate, Record, fingerprint, verdict_fingerprint};
use crate::figures::DEADLINE;
use crate::job::{FirmNo, Transaction};

const PAUSE_FIRST: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(640);
const PAUSE_IMPOLITE: Duration = Duration::from_millis(320);
/// With no leap, a new id's date is nearer than this to the cluster's time. It is half the least window.
const DATING_ERROR_MAX: Duration = Duration::from_secs(5);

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
        answer.filter(|answer| {
            note_final_answer(record, answer, self.arrival.scheduled.elapsed())
                == Fate::WronglyRefused
        })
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
            let outcome = sent.await;
            router.hear_time_from(&client);
            let problem = match outcome {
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
                (_, "contended") => {
                    self.note_contended(record);
                    let asked = problem.retry_after.filter(|_| self.manners != Manners::Impolite);
                    sleep(asked.unwrap_or_default().mul_f64(rand::random_range(1.0..1.5))).await;
                }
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

/// Whether the cluster's time ran on from the date of a new id by more than the request has waited.
fn met_a_leap(trade: &impl Transaction, answered_at: Option<PublicId>, waited: Duration) -> bool {
    let age = |(date, id): (Duration, PublicId)| id.unchecked().time.since(Time(0) + date);
    trade.creates_an_id_dated().zip(answered_at).map(age) > Some(waited + DATING_ERROR_MAX)
}

fn note_final_answer(
    record: &mut Record<impl Transaction>,
    answer: &Outcome,
    waited: Duration,
) -> Fate {
    let id = answer.history_id().and_then(|id| id.parse().ok());
    let is_fair = |code: &str| {
        record.trade.may_be_refused(code)
            || code == "id_too_old" && met_a_leap(&record.trade, id, waited)
    };
    let (fate, verdict, attempts, hops) = match answer {
        Outcome::Committed(commit) => {
            (Fate::Committed, Ok(&commit.result), commit.attempts, commit.hops)
        }
        Outcome::Refused(refusal) if is_fair(&refusal.code) => {
            (Fate::RightlyRefused, Err(refusal.code.as_str()), refusal.attempts, refusal.hops)
        }
        _ => (Fate::WronglyRefused, Err(""), 0, 0),
    };
    record.fate = fate;
    record.verdict = verdict_fingerprint(verdict);
    record.fingerprint = id.map(PublicId::unchecked).map_or(0, fingerprint);
    record.attempts = record.attempts.saturating_add(attempts.try_into().unwrap_or(u8::MAX));
    record.hops = hops.try_into().unwrap_or(u8::MAX);
    fate
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use serde_json::json;

    use super::*;
    use crate::job::{Population, Source, Trade, Traffic, Workload};

    const START: Duration = Duration::from_secs(1_800_000_000);
    const DAY: Duration = Duration::from_secs(86_400);

    fn traffic() -> Traffic {
        let population = Arc::new(Population::new("bench", 0.001, 3));
        Traffic::new(population, Workload::Even.mix(2), 1).starting_at(START)
    }

    fn fate(trade: Trade, code: &str, refused_at: Duration, waited: Duration) -> Fate {
        let history_id = format!("{:016x}{:016x}", refused_at.as_nanos(), 1);
        let refusal = json!({"outcome": "refused", "code": code, "message": "", "history_id": history_id, "hops": 0, "attempts": 1});
        let refusal = serde_json::from_value(refusal).unwrap();
        note_final_answer(&mut Record::unsent(trade, Duration::ZERO), &refusal, waited)
    }

    #[test]
    fn id_too_old_is_excused_only_for_an_order_that_a_leap_overtook() {
        let (mut traffic, second) = (traffic(), Duration::from_secs(1));
        let before = traffic.draw(Duration::ZERO);
        assert_eq!(fate(before, "id_too_old", START + DAY, second), Fate::RightlyRefused);
        assert_eq!(fate(before, "id_too_old", START + second, second), Fate::WronglyRefused);
        assert_eq!(fate(before, "id_too_old", START + DAY, DAY), Fate::WronglyRefused);
        assert_eq!(fate(before, "not_found", START + DAY, second), Fate::WronglyRefused);

        traffic.hear_time(START + DAY, second);
        let after = traffic.draw(3 * second);
        assert_eq!(after.creates_an_id_dated(), Some(START + DAY + 2 * second));
        assert_eq!(
            fate(after, "id_too_old", START + DAY + 3 * second, second),
            Fate::WronglyRefused
        );
    }
}
