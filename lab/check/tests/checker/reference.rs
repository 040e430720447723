//! A sequential cluster behind an unreliable network, with one flaw built in if asked.

use std::collections::BTreeMap;

use hopwire_check::probe::{Cell, Effect, Model, Request, Verdict, Version, millisecond_of};
use hopwire_check::{Call, Record, Reply, Shape, Workload};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

const FEED_PAGE: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    None,
    /// Runs a request on an old state, and commits without validating its reads.
    SkipsValidation,
    /// Refuses on an old state.
    RefusesUnvalidated,
    DropsOneAppend,
    LosesACommit,
    ForgetsReceipts,
    IgnoresArguments,
    CommitsButSaysAborted,
    AppliesRefusals,
    /// Gives a low identifier to a request that touches only a quiet object.
    BackdatesLoners,
    ServesStaleObjects,
    ServesStaleAbsences,
    ServesStalePages,
    ServesStaleNow,
    HidesReceipts,
    IgnoresPins,
    /// Writes what it computed from an old state, yet answers rightly. Only histories can tell.
    LosesUpdates,
    /// Skips an add that overflows, and commits the rest.
    IgnoresOverflow,
    /// Keeps what a script wrote before it trapped.
    AppliesTraps,
    /// Lets a creation through, from before its name was used and destroyed.
    RevivesNames,
    /// Of the objects that a script creates, one gets another name.
    MisnamesCreations,
    /// Also creates an object that no script named.
    InventsAnObject,
    ShortensTexts,
    OmitsFromTheFeed,
}

struct Reference {
    flaw: Flaw,
    random: ChaCha8Rng,
    model: Model,
    /// The state a little while ago, and its identifier.
    past: (Model, String),
    clock: u64,
    receipts: BTreeMap<(String, String), (Value, Reply)>,
    feed: BTreeMap<String, Value>,
    is_healed: bool,
}

pub fn record(seed: u64, calls: usize, flaw: Flaw) -> Record {
    record_of(Shape::default(), seed, calls, flaw)
}

/// Each call is invoked, takes effect and is answered at three separate moments.
pub fn record_of(shape: Shape, seed: u64, calls: usize, flaw: Flaw) -> Record {
    let mut workload = Workload::new(seed, shape);
    let mut cluster = Reference::new(seed, flaw);
    let (mut requests, mut replies) = (Vec::new(), Vec::new());
    for now_us in 0.. {
        if workload.record().exchanges.len() >= calls && !cluster.is_healed {
            cluster.is_healed = true;
            workload.begin_audit();
        }
        let pick = cluster.random.random_range(0..usize::MAX);
        match cluster.random.random_range(0..3) {
            _ if workload.is_finished() => break,
            0 if requests.len() + replies.len() < 8 => {
                requests.extend(workload.next_call("reference", now_us));
            }
            1 if !requests.is_empty() => {
                let (ticket, call) = requests.swap_remove(pick % requests.len());
                replies.push((ticket, cluster.serve_unreliably(&call)));
            }
            2 if !replies.is_empty() => {
                let (ticket, reply) = replies.swap_remove(pick % replies.len());
                workload.handle_reply(ticket, reply, now_us);
            }
            _ => {}
        }
    }
    workload.into_record()
}

impl Reference {
    fn new(seed: u64, flaw: Flaw) -> Reference {
        Reference {
            flaw,
            random: ChaCha8Rng::seed_from_u64(!seed),
            model: Model::default(),
            past: (Model::default(), identifier(0)),
            clock: 0,
            receipts: BTreeMap::new(),
            feed: BTreeMap::new(),
            is_healed: false,
        }
    }

    fn strikes(&mut self, flaw: Flaw) -> bool {
        self.flaw == flaw && !self.is_healed && self.clock > 10_000 && self.random.random_bool(0.2)
    }

    fn serve_unreliably(&mut self, call: &Call) -> Reply {
        let aborted = http(503, json!({"outcome": "aborted", "code": "unreachable"}));
        match self.random.random_range(0..40) {
            0 => aborted,
            1 => Reply::NotSent,
            2 => http(504, json!({"outcome": "unknown"})),
            luck => {
                let reply = self.serve(call);
                let reply = if self.strikes(Flaw::CommitsButSaysAborted) { aborted } else { reply };
                if luck < 5 { Reply::Lost } else { reply }
            }
        }
    }

    fn serve(&mut self, call: &Call) -> Reply {
        if self.flaw != Flaw::None && self.clock.is_multiple_of(4_000) {
            self.past = (self.model.clone(), identifier(self.clock));
        }
        self.clock += 100;
        let (now, past) = (identifier(self.clock), self.past.1.clone());
        match call {
            Call::Send { object, message, arguments, key } => {
                self.send(object, message, arguments, key)
            }
            Call::Get { object, at: Some(at) } => {
                let read_at = if self.strikes(Flaw::IgnoresPins) { &now } else { at };
                self.get(object, read_at, at)
            }
            Call::Get { object, at: None } => {
                let flaw = match self.model.cell_at(object, &past) {
                    Some(_) => Flaw::ServesStaleObjects,
                    None => Flaw::ServesStaleAbsences,
                };
                let at = if self.strikes(flaw) { past } else { now };
                self.get(object, &at, &at)
            }
            Call::History { object, after, limit, at } => {
                let fresh = if self.strikes(Flaw::ServesStalePages) { past } else { now };
                let history = self.model.history_at(object, at.as_ref().unwrap_or(&fresh));
                let page = history.iter().zip(1..).skip(*after as usize).take(*limit as usize);
                http(200, json!({"entries": page.map(entry).collect::<Vec<_>>()}))
            }
            Call::Receipt { .. } if self.strikes(Flaw::HidesReceipts) => not_found(),
            Call::Receipt { object, key } => {
                let receipt = self.receipts.get(&(object.clone(), key.clone()));
                receipt.map_or_else(not_found, |(_, reply)| reply.clone())
            }
            Call::Now if self.strikes(Flaw::ServesStaleNow) => {
                http(200, json!({"history_id": past}))
            }
            Call::Now => http(200, json!({"history_id": now})),
            Call::Feed { after, at } => {
                let unread =
                    self.feed.range(..=at.clone()).filter(|(id, _)| Some(*id) > after.as_ref());
                let (ids, page): (Vec<_>, Vec<_>) = unread.take(FEED_PAGE).unzip();
                let next = ids.get(FEED_PAGE - 1).copied().unwrap_or(at);
                http(200, json!({"transactions": page, "next": next, "caught_up": next == at}))
            }
            Call::Deploy { .. } => unreachable!("the workload does not deploy"),
        }
    }

    fn get(&self, object: &str, read_at: &str, at: &str) -> Reply {
        let history = self.model.history_at(object, read_at);
        let Some(Version { history_id, cell: Some(fields), .. }) = history.last() else {
            return not_found();
        };
        let seq = history.len();
        http(
            200,
            json!({"id": object, "seq": seq, "history_id": history_id, "fields": fields, "at": at}),
        )
    }

    fn send(&mut self, object: &str, message: &str, arguments: &Value, key: &str) -> Reply {
        let name = (object.to_owned(), key.to_owned());
        if let Some((first_arguments, reply)) = self.receipts.get(&name).cloned()
            && !self.strikes(Flaw::ForgetsReceipts)
        {
            let is_same = first_arguments == *arguments || self.strikes(Flaw::IgnoresArguments);
            return if is_same { reply } else { http(409, json!({"outcome": "rejected"})) };
        }
        let request: Request = serde_json::from_value(arguments.clone()).unwrap();
        let effect = self.run(object, message, &request);
        let history_id = self.choose_identifier(object, &request);
        let reply = match &effect.verdict {
            Verdict::Returned(result) => http(
                200,
                json!({"outcome": "committed", "history_id": history_id, "result": result}),
            ),
            Verdict::Refused { code, message } => http(
                422,
                json!({"outcome": "refused", "history_id": history_id, "code": code, "message": message}),
            ),
        };
        if !self.strikes(Flaw::LosesACommit) {
            if !self.strikes(Flaw::OmitsFromTheFeed) {
                let mut item = feed_item(&history_id, &effect, &self.model);
                (item["object"], item["request"]) = (object.into(), key.into());
                (item["message"], item["arguments"]) = (message.into(), arguments.clone());
                self.feed.insert(history_id.clone(), item);
            }
            self.model.apply(&history_id, key, effect);
            self.receipts.insert(name, (arguments.clone(), reply.clone()));
        }
        reply
    }

    fn run(&mut self, object: &str, message: &str, request: &Request) -> Effect {
        let now_ms = millisecond_of(&identifier(self.clock));
        let mut effect = self.model.run(object, message, request, now_ms);
        let Effect { verdict: stale, changes: stale_changes, .. } =
            self.past.0.run(object, message, request, now_ms);
        let is_refusal = |verdict: &Verdict| matches!(verdict, Verdict::Refused { .. });
        let flaw =
            if is_refusal(&stale) { Flaw::RefusesUnvalidated } else { Flaw::SkipsValidation };
        if !is_refusal(&effect.verdict) && self.strikes(flaw) {
            effect.changes.retain(|_, _| !is_refusal(&stale));
            effect.verdict = stale;
        }
        if effect.changes.len() > 1 && self.strikes(Flaw::DropsOneAppend) {
            effect.changes.pop_last();
        }
        if is_refusal(&effect.verdict) && self.strikes(Flaw::AppliesRefusals) {
            let mut shortened = request.clone();
            shortened.steps.pop();
            effect.changes = self.model.run(object, message, &shortened, now_ms).changes;
        }
        if !is_refusal(&effect.verdict) && self.strikes(Flaw::LosesUpdates) {
            effect.changes.extend(stale_changes);
        }
        self.spoil_script(&mut effect, |model, edit| {
            let steps =
                request.steps.iter().map(|step| edit(&step.to_string()).try_into().unwrap());
            model.run(object, message, &Request { steps: steps.collect(), ..*request }, now_ms)
        });
        effect
    }

    /// `rerun` gives the effect of the request once its steps are edited.
    fn spoil_script(
        &mut self,
        effect: &mut Effect,
        rerun: impl Fn(&Model, fn(&str) -> String) -> Effect,
    ) {
        let code = match &effect.verdict {
            Verdict::Refused { code, .. } => code.clone(),
            Verdict::Returned(_) => String::new(),
        };
        let created = effect.changes.keys().find(|id| self.model.history(id).is_empty()).cloned();
        if code == "overflow" && self.strikes(Flaw::IgnoresOverflow) {
            *effect = rerun(&self.model, |step| step.replace("add ", "if 0 add "));
        } else if code == "trapped" && self.strikes(Flaw::AppliesTraps) {
            effect.changes = rerun(&self.model, |step| step.replace("1 / w", "1 / 1")).changes;
        } else if code == "destroyed" && self.strikes(Flaw::RevivesNames) {
            *effect = rerun(&self.past.0, str::to_owned);
        } else if let Some(id) = created.as_ref().filter(|_| self.strikes(Flaw::MisnamesCreations))
        {
            let cell = effect.changes.remove(id).unwrap();
            effect.changes.insert(format!("{id}0"), cell);
        } else if let Some(id) = created.filter(|_| self.strikes(Flaw::InventsAnObject)) {
            effect.changes.insert(format!("{id}-extra"), Some(Cell::default()));
        } else if self.strikes(Flaw::ShortensTexts) {
            effect.changes.values_mut().flatten().for_each(|cell| cell.text.truncate(100));
        }
    }

    fn choose_identifier(&mut self, object: &str, request: &Request) -> String {
        let is_loner = request.steps == [hopwire_check::probe::Step::Append(object.to_owned())];
        let backdated = identifier(self.clock.saturating_sub(1_999));
        let is_quiet =
            self.model.history(object).last().is_some_and(|last| last.history_id < backdated);
        if is_loner && is_quiet && self.strikes(Flaw::BackdatesLoners) {
            return backdated;
        }
        identifier(self.clock)
    }
}

fn identifier(clock: u64) -> String {
    format!("{:016x}", clock * 1_000)
}

fn entry((version, seq): (&Version, u64)) -> Value {
    json!({"seq": seq, "history_id": version.history_id, "request": version.key, "fields": version.cell})
}

/// Without the call. `before` does not have the effect yet.
fn feed_item(history_id: &str, effect: &Effect, before: &Model) -> Value {
    let (outcome, result, code) = match &effect.verdict {
        Verdict::Returned(result) => ("committed", Some(result), None),
        Verdict::Refused { code, .. } => ("refused", None, Some(code)),
    };
    let entries = effect.changes.iter().map(
        |(id, cell)| json!({"object": id, "seq": before.history(id).len() + 1, "fields": cell}),
    );
    json!({
        "history_id": history_id,
        "caller": {"role": "member", "name": "load"},
        "outcome": outcome,
        "result": result,
        "code": code,
        "entries": entries.collect::<Vec<_>>(),
    })
}

fn http(status: u16, body: Value) -> Reply {
    Reply::Http { status, body }
}

fn not_found() -> Reply {
    http(404, json!({"outcome": "rejected", "code": "not_found"}))
}
