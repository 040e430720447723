//! Carries the workload's calls to nodes chosen at random, and brings back the replies as they are.

use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use hopwire_check::{Call, Record, Reply, Shape, Ticket, Workload};
use hopwire_client::{Client, Error, Method, Response, Trust};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

use crate::Args;
use crate::diary::Diary;

/// Shorter than most faults, so that many sends end unknown, and clients go on to other work.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Timers fire late, so calls may go out in a burst to make up for this much.
const PACING_SLACK: Duration = Duration::from_millis(5);
/// The audit reads a receipt for every send, so it must outpace a load of many clients.
const AUDIT_CALLS_PER_CLIENT: usize = 8;
const AUDIT_RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Of the sends whose key is followed by a space, which is no part of it. Any proxy may drop it.
const PADDED_SHARE: f64 = 0.05;
/// Of the turns at which several calls go to one node at once, with their sends in one `/v1/sends`.
const GATHERED_SHARE: f64 = 0.1;
const GATHERED_CALLS_MAX: usize = 8;

pub struct Target {
    name: String,
    client: Client,
    /// For sends, and for their receipts.
    sender: Client,
}

impl Target {
    pub fn new(name: &str, url: &str, token: &str, trust: &Trust) -> Result<Target> {
        let client = Client::pinned_to([url], token)?.with_trust(trust).with_timeout(CALL_TIMEOUT);
        Ok(Target { name: name.to_owned(), sender: client.clone(), client })
    }

    pub fn sending_with(self, token: &str) -> Result<Target> {
        Ok(Target { sender: self.sender.with_token(token)?, ..self })
    }
}

struct Completion {
    ticket: Ticket,
    reply: Reply,
    completed_us: u64,
}

pub struct Load<'a> {
    workload: Workload,
    targets: Vec<Target>,
    random: ChaCha8Rng,
    clients: usize,
    gap: Duration,
    in_flight: JoinSet<Completion>,
    diary: &'a Diary,
}

impl<'a> Load<'a> {
    pub fn new(
        args: &Args,
        seed: u64,
        shape: Shape,
        targets: Vec<Target>,
        diary: &'a Diary,
    ) -> Self {
        Load {
            workload: Workload::new(seed, shape),
            targets,
            random: ChaCha8Rng::seed_from_u64(!seed),
            clients: args.clients.into(),
            gap: Duration::from_secs(1) / args.rate,
            in_flight: JoinSet::new(),
            diary,
        }
    }

    /// Keeps up the load until `meanwhile` ends, then waits for the calls in flight.
    pub async fn run_during(&mut self, meanwhile: impl Future<Output = ()>) {
        self.diary.note("the load begins");
        let mut meanwhile = pin!(meanwhile);
        let (mut next_start, mut calls) = (Instant::now(), 1);
        loop {
            tokio::select! {
                () = &mut meanwhile => break,
                Some(done) = self.in_flight.join_next() => drop(self.finish(done)),
                () = sleep_until(next_start), if self.in_flight.len() + calls <= self.clients => {
                    match calls {
                        1 => drop(self.start(Duration::ZERO)),
                        _ => self.start_gathered(calls),
                    }
                    let gap = self.gap * calls as u32;
                    next_start = (next_start + gap).max(Instant::now() - PACING_SLACK);
                    calls = self.draw_calls_of_a_turn();
                }
            }
        }
        while let Some(done) = self.in_flight.join_next().await {
            self.finish(done);
        }
        for (edition, began_us) in self.diary.take_deployments() {
            self.workload.note_deployment(edition, began_us);
        }
    }

    /// Gives up once nothing has been answered for `patience`. The checker then says what is missing.
    pub async fn audit(&mut self, patience: Duration) {
        self.workload.begin_audit();
        let calls_max = AUDIT_CALLS_PER_CLIENT * self.clients;
        let mut last_answer = Instant::now();
        while last_answer.elapsed() < patience {
            while self.in_flight.len() < calls_max && self.start(AUDIT_RETRY_PAUSE) {}
            let Some(done) = self.in_flight.join_next().await else { return };
            if self.finish(done) {
                last_answer = Instant::now();
            }
        }
    }

    pub fn into_record(self) -> Record {
        self.workload.into_record()
    }

    /// A turn waits for that many free clients, so it takes only a part of them.
    fn draw_calls_of_a_turn(&mut self) -> usize {
        let most = GATHERED_CALLS_MAX.min(self.clients / 4);
        let is_gathered = most > 1 && self.random.random_bool(GATHERED_SHARE);
        if is_gathered { self.random.random_range(2..=most) } else { 1 }
    }

    /// Makes the next call, if there is one.
    fn start(&mut self, pause_after_failure: Duration) -> bool {
        let node = self.workload.choose_node(self.targets.len(), &mut self.random);
        let Some((ticket, call)) = self.next_call(node) else { return false };
        self.start_alone(node, ticket, call, pause_after_failure);
        true
    }

    fn start_alone(&mut self, node: usize, ticket: Ticket, call: Call, pause: Duration) {
        let (padding, target) = (self.draw_padding(), &self.targets[node]);
        let is_senders = matches!(call, Call::Send { .. } | Call::Receipt { .. });
        let client = if is_senders { target.sender.clone() } else { target.client.clone() };
        self.spawn(ticket, pause, async move { exchange(&client, &call, padding).await });
    }

    fn start_gathered(&mut self, calls: usize) {
        let node = self.workload.choose_node(self.targets.len(), &mut self.random);
        let (mut tickets, mut sends) = (Vec::new(), Vec::new());
        for _ in 0..calls {
            match self.next_call(node) {
                Some((ticket, Call::Send { object, message, arguments, key })) => {
                    let key = key + self.draw_padding();
                    tickets.push(ticket);
                    sends.push(json!({
                        "object": object, "message": message, "arguments": arguments, "key": key,
                    }));
                }
                Some((ticket, call)) => self.start_alone(node, ticket, call, Duration::ZERO),
                None => break,
            }
        }
        let replies = exchange_gathered(self.targets[node].sender.clone(), sends).shared();
        for (index, ticket) in tickets.into_iter().enumerate() {
            let reply = replies.clone().map(move |mut replies| replies.swap_remove(index));
            self.spawn(ticket, Duration::ZERO, reply);
        }
    }

    fn next_call(&mut self, node: usize) -> Option<(Ticket, Call)> {
        self.workload.next_call(&self.targets[node].name, self.diary.clock.now_us())
    }

    fn draw_padding(&mut self) -> &'static str {
        if self.random.random_bool(PADDED_SHARE) { " " } else { "" }
    }

    fn spawn(
        &mut self,
        ticket: Ticket,
        pause_after_failure: Duration,
        reply: impl Future<Output = Reply> + Send + 'static,
    ) {
        let clock = self.diary.clock;
        self.in_flight.spawn(async move {
            let reply = reply.await;
            let completed_us = clock.now_us();
            if !is_answer(&reply) && !pause_after_failure.is_zero() {
                sleep(pause_after_failure).await;
            }
            Completion { ticket, reply, completed_us }
        });
    }

    /// Returns whether the call was answered.
    fn finish(&mut self, done: Result<Completion, JoinError>) -> bool {
        let Completion { ticket, reply, completed_us } =
            done.expect("calls neither panic nor are cancelled");
        let was_answered = is_answer(&reply);
        self.workload.handle_reply(ticket, reply, completed_us);
        was_answered
    }
}

async fn exchange(client: &Client, call: &Call, padding: &str) -> Reply {
    let response = match call {
        Call::Send { arguments, key, .. } => {
            let key = format!("{key}{padding}");
            client.request(Method::POST, &call.path(), Some(&key), arguments.to_string()).await
        }
        _ => client.request(Method::GET, &call.path(), None, "").await,
    };
    reply_of(response)
}

/// A reply for each send. If the request fails as a whole, then so does each of them.
async fn exchange_gathered(client: Client, sends: Vec<Value>) -> Vec<Reply> {
    let body = json!({"sends": sends}).to_string();
    // The client dates only a request that has a key. The node ignores this one.
    let whole = reply_of(client.request(Method::POST, "/v1/sends", Some("unused"), body).await);
    let Reply::Http { status: 200, body } = whole else { return vec![whole; sends.len()] };
    // An answer that is missing becomes a 200 with no body, which the checker rejects.
    let reply = |index: usize| {
        let body = body["answers"][index].clone();
        Reply::Http { status: body["status"].as_u64().map_or(200, |it| it as u16), body }
    };
    (0..sends.len()).map(reply).collect()
}

fn reply_of(response: Result<Response, Error>) -> Reply {
    match response {
        Ok(response) => {
            let as_text = |_| Value::from(String::from_utf8_lossy(&response.body));
            Reply::Http { status: response.status, body: response.json().unwrap_or_else(as_text) }
        }
        Err(Error::Unreachable { .. }) => Reply::NotSent,
        Err(_) => Reply::Lost,
    }
}

fn is_answer(reply: &Reply) -> bool {
    matches!(reply, Reply::Http { status, .. } if !matches!(status, 429 | 503 | 504))
}
