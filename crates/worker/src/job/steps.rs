//! Lists a run's objects, divides them among its cursors, and sends the steps.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::{Result, anyhow};
use futures_util::future::try_join_all;
use hopwire_client::{Client, Cursor, Outcome, fresh_key};
use hopwire_model::ObjectId;
use serde_json::{Map, Value, json};
use tokio::sync::mpsc::{self, Receiver, Sender};

use super::pace::Pace;
use super::sizes::{FirstSize, STEP_OBJECTS_MAX, STEP_TIME_MAX};
use super::{Declared, Failure, Place, Run, RunName};
use crate::lease::Lease;
use crate::retry::committed;

/// The refusal of a message whose sender has an old view of the run.
pub const STALE: &str = "job_stale";
/// A node gives fewer, if it has a lower limit.
const PAGE_OBJECTS: u32 = 10_000;
/// For each cursor. A slow cursor holds up the listing once it has this many.
const WAITING_MAX: usize = 5 * STEP_OBJECTS_MAX;

/// Why no more steps are sent.
pub enum Stop {
    /// Every object has been dealt with, and the cursors have these marks.
    End(Vec<String>),
    /// The run cannot go on until an operator has looked at it.
    Pause(String),
    /// The run has been paused, cancelled or moved by somebody else.
    Stale,
}

#[derive(Debug, thiserror::Error)]
#[error("the run has changed")]
struct Stale;

/// To take this for no match would leave objects out.
#[derive(Debug, thiserror::Error)]
#[error("a deployment has renamed the field {0} of its conditions")]
struct Unlisted(String);

struct Steps<'a> {
    client: &'a Client,
    lease: &'a Lease,
    name: &'a RunName,
    run: &'a Run,
    args: Value,
    pace: Pace,
    first_size: &'a FirstSize,
}

pub async fn take_all(
    client: &Client,
    lease: &Lease,
    declared: &Declared,
    name: &RunName,
    run: &Run,
    first_size: &FirstSize,
) -> Result<Stop> {
    let args = serde_json::from_str(&run.args)?;
    let conditions = declared
        .check_arguments(&args)
        .and_then(|()| declared.respell(&serde_json::from_str(&run.r#where)?));
    let conditions = match conditions {
        Ok(conditions) => conditions,
        Err(error) => {
            return Ok(Stop::Pause(format!("it does not fit the program in force: {error}")));
        }
    };
    let steps = Steps { client, lease, name, run, args, pace: Pace::new(run.rate), first_size };
    let (senders, receivers): (Vec<_>, Vec<_>) =
        run.cursors.iter().map(|_| mpsc::channel(WAITING_MAX)).unzip();
    let cursors =
        receivers.into_iter().enumerate().map(|(number, ids)| steps.move_cursor(number, ids));
    let list = async {
        match run.retrying {
            true => steps.list_failures(senders).await,
            false => steps.list_objects(&conditions, senders).await,
        }
    };
    // A listing that fails drops its senders, but its error ends this before a cursor can finish the run.
    match tokio::try_join!(list, try_join_all(cursors)) {
        Ok(((), marks)) => Ok(Stop::End(marks)),
        Err(error) if error.is::<Stale>() => Ok(Stop::Stale),
        Err(error) if error.is::<Unlisted>() => Ok(Stop::Pause(error.to_string())),
        Err(error) => Err(error),
    }
}

/// Stored cursors depend on this, so it can never change. A key's low half is the hash of the whole id.
fn cursor_of(id: &ObjectId, cursors: usize) -> usize {
    id.key().0 as u32 as usize % cursors
}

fn meets(conditions: &Map<String, Value>, fields: &Value) -> Result<bool, Unlisted> {
    conditions.iter().try_fold(true, |so_far, (name, value)| {
        Ok(so_far & (fields.get(name).ok_or_else(|| Unlisted(name.clone()))? == value))
    })
}

impl Steps<'_> {
    async fn list_objects(
        &self,
        conditions: &Map<String, Value>,
        cursors: Vec<Sender<String>>,
    ) -> Result<()> {
        let places = &self.run.cursors;
        let mut after =
            places.iter().map(|place| place.after.clone()).min().filter(|it| !it.is_empty());
        loop {
            let page = Cursor {
                after: after.as_deref(),
                limit: Some(PAGE_OBJECTS),
                at: Some(&self.run.cut),
            };
            let page = self.client.list(&self.name.job.kind, page).await?;
            for object in page.objects {
                let number = cursor_of(&object.id.parse()?, places.len());
                if meets(conditions, &object.fields)? && object.id > places[number].after {
                    cursors[number].send(object.id).await?;
                }
            }
            after = page.next;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    async fn list_failures(&self, cursors: Vec<Sender<String>>) -> Result<()> {
        let list = |(number, cursor): (usize, Sender<String>)| async move {
            let mut after = self.run.cursors[number].after.clone();
            loop {
                let failures = self.name.failures(self.client, number, &after).await?;
                let Some(last) = failures.last() else { return anyhow::Ok(()) };
                after.clone_from(&last.object);
                for failure in failures {
                    cursor.send(failure.object).await?;
                }
            }
        };
        try_join_all(cursors.into_iter().enumerate().map(list)).await.map(drop)
    }

    /// Gives the cursor's last mark. A step that is refused is halved, until one object is left to blame.
    async fn move_cursor(&self, number: usize, mut listed: Receiver<String>) -> Result<String> {
        let Place { mut mark, .. } = self.run.cursors[number].clone();
        let (mut waiting, mut size) = (VecDeque::new(), self.first_size.get());
        // So many of the waiting ids were in a step that was refused.
        let mut suspects = 0_usize;
        let (client, mut since_failure) = (self.client_for(number)?, 0);
        loop {
            // A slow run takes small steps, so that each cursor still moves about once a second.
            let most = (self.pace.rate() as usize / self.run.cursors.len()).clamp(1, size);
            while waiting.len() < most
                && let Some(id) = listed.recv().await
            {
                waiting.push_back(id);
            }
            let count = waiting.len().min(if suspects > 0 { suspects.div_ceil(2) } else { most });
            if count == 0 {
                return Ok(mark);
            }
            let (ids, next) = (&waiting.make_contiguous()[..count], fresh_key());
            let mut place =
                json!({"run": self.name.own, "cursor": number, "mark": mark, "next": next});
            self.pace.admit(count).await;
            let sent = Instant::now();
            let Some((outcome, met_others)) = self.send_step(&client, place.clone(), ids).await
            else {
                // It may still commit, but the shorter step names the same mark, so only one of them can.
                (size, suspects) = (self.first_size.after_timeout(count), 0);
                continue;
            };
            size = match met_others {
                true => count.div_ceil(2),
                false => self.first_size.after_step(size, sent.elapsed()),
            };
            match outcome {
                Outcome::Refused(refused) if refused.code == STALE => return Err(anyhow!(Stale)),
                Outcome::Refused(_) if count > 1 => {
                    suspects = count;
                    continue;
                }
                Outcome::Refused(refused) => {
                    let (object, code, message) = (ids[0].clone(), refused.code, refused.message);
                    place["failure"] = json!(Failure { object, code, message });
                    committed(self.name.send(self.client, "fail", place).await)?;
                    self.lease.metrics.refused.inc();
                    // The next failure may be as near, and a long step would only be halved again.
                    (size, since_failure, suspects) = (since_failure.clamp(1, size), 0, 0);
                }
                Outcome::Aborted(problem) if problem.code == "contended" => continue,
                outcome => {
                    committed(outcome)?;
                    self.lease.metrics.done.inc_by(count as u64);
                    self.lease.note_recovery();
                    (since_failure, suspects) =
                        (since_failure + count, suspects.saturating_sub(count));
                }
            }
            waiting.drain(..count);
            mark = next;
        }
    }

    /// A step runs on the node that takes it, so each cursor prefers another node than the last.
    fn client_for(&self, cursor: usize) -> Result<Client> {
        let mut urls = self.client.urls();
        let first = cursor % urls.len();
        urls.rotate_left(first);
        Ok(self.client.with_nodes(urls)?)
    }

    /// Also says whether the step conflicted with other work, or found the cluster full.
    /// `None` if it ran out of time, and could be shorter.
    async fn send_step(
        &self,
        client: &Client,
        mut step: Value,
        ids: &[String],
    ) -> Option<(Outcome, bool)> {
        (step["ids"], step["args"]) = (json!(ids), self.args.clone());
        let (object, message) = (self.name.job.object(), self.name.job.message("step"));
        let (key, sent) = (fresh_key(), Instant::now());
        let first = client.send_once(&object, &message, &step, &key).await;
        let (is_final, met_others) = match &first {
            Outcome::Committed(commit) => (true, commit.attempts > 1),
            Outcome::Aborted(problem) if matches!(&*problem.code, "contended" | "overloaded") => {
                self.pace.halve();
                (problem.code == "contended", true)
            }
            Outcome::Aborted(_) | Outcome::Unknown(_)
                if ids.len() > 1 && sent.elapsed() > STEP_TIME_MAX =>
            {
                return None;
            }
            other => (other.is_settled(), false),
        };
        Some(match is_final {
            true => (first, met_others),
            false => (client.send_with_key(&object, &message, &step, &key).await, met_others),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_that_is_listed_without_a_conditions_field_is_not_passed_over() {
        let conditions = json!({"class": "client", "region": null});
        let meets = |fields| meets(conditions.as_object().unwrap(), &fields).ok();
        assert_eq!(meets(json!({"class": "client", "region": null})), Some(true));
        assert_eq!(meets(json!({"class": "own", "region": null})), Some(false));
        assert_eq!(meets(json!({"tier": "client", "region": null})), None);
    }
}
