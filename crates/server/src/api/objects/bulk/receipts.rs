//! Many receipts in one request. Only the envelope is shared: each read has its own token, memory,
//! admission and answer, and goes the way of a lone one, through [`read::find_receipt`].

use axum::extract::{Request, State};
use compact_str::CompactString;
use hopwire_model::{Digest, Role, Scope};
use serde::Deserialize;
use utoipa::ToSchema;

use super::Envelope;
use super::answers::{self, Answer, Answers, Form, Line, PROBLEM_BYTES};
use super::request::{ByName, check_count, hash_of_token, parse_object};
use crate::api::access::{Authorized, Rule, admit_read};
use crate::api::limits::memory;
use crate::api::objects::read::{self, KeyOwner};
use crate::api::objects::send::{self, Settled};
use crate::api::problem::Problem;
use crate::api::{Reply, Shared, input};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with `receipts`")]
pub struct Receipts {
    #[schema(max_items = 1000, value_type = Vec<OneReceipt>)]
    receipts: Vec<ByName<OneReceipt>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with `object` and `key`")]
pub struct OneReceipt {
    #[schema(value_type = String, example = "account:acme-17")]
    object: CompactString,
    /// The idempotency key of the send.
    #[schema(value_type = String)]
    key: CompactString,
    /// The name of whoever sent it. Only operators and auditors may name another caller.
    caller: Option<String>,
    /// That caller's role, such as `operator`. It is `member` unless given.
    #[schema(value_type = Option<String>)]
    role: Option<Role>,
    /// Its reader's token, if that is not the request's. For a bureau that acts for many members.
    #[serde(default, deserialize_with = "hash_of_token")]
    #[schema(value_type = String)]
    token: Option<Digest>,
}

/// Reads up to 1,000 receipts, each as if it had been asked for alone.
#[utoipa::path(
    post, path = "/v1/receipts", tag = "objects", params(input::Timeout),
    request_body(content = Receipts, description = "At most 512 KiB"),
    responses(
        (
            status = 200,
            description = "An answer for each, in their order. With `Accept: \
                application/x-ndjson`, a line for each as soon as it has its answer",
            content((Answers = "application/json"), (Answer = "application/x-ndjson")),
        ),
        (status = 413, body = Problem, description = "Too many receipts or bytes"),
    ),
)]
pub async fn receipts(State(api): Shared, carrier: Authorized, request: Request) -> Reply {
    let (head, body) = request.into_parts();
    let (memory, head_bytes) = (api.reserve_for(&carrier.caller)?, memory::head_bytes(&head));
    memory.make_room_for(head_bytes)?;
    let body = input::body(body, input::JSON_BYTES_MAX, Some(&memory)).await?;
    input::timeout(&head.headers)?;
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
    let Receipts { receipts } = parse_object(text, r#"the body is not {"receipts": [...]}"#)?;
    let wanted = Vec::from_iter(check_count(receipts)?.map(|ByName(one)| one));
    memory.make_room_for(head_bytes + body.capacity() + wanted.len() * PROBLEM_BYTES)?;
    let (lines, response) = answers::channel(Form::asked_by(&head.headers), wanted.len());
    // A task of its own, for the same reason as the sends have one.
    tokio::spawn(async move {
        let envelope = Envelope { api, head, carrier, terms: (), memory };
        tokio::select! {
            biased;
            () = lines.closed() => {}
            () = envelope.run(wanted, &lines, |index, one| envelope.answer(index, one)) => {}
        }
    });
    Ok(response)
}

impl Envelope<()> {
    async fn answer(&self, index: usize, mut wanted: OneReceipt) -> Line {
        match self.find(&mut wanted).await {
            Ok(settled) => Line::of_settled(index, settled),
            Err(problem) => {
                let key = wanted.key.trim_matches(hopwire_model::request_key::BLANKS);
                self.line_of_problem(index, problem.answering(&wanted.object, Some(key)))
            }
        }
    }

    async fn find(&self, wanted: &mut OneReceipt) -> Result<Settled, Problem> {
        let Self { api, head, .. } = self;
        let owner = KeyOwner { caller: wanted.caller.take(), role: wanted.role };
        let at_owner = |problem| send::at_owner(api, problem, &wanted.object);
        let reader = match wanted.token {
            Some(token) => {
                Authorized::by(Rule::Callers, api, token, head).await.map_err(at_owner)?
            }
            None => self.carrier.clone(),
        };
        let object = input::object_id(&wanted.object)?;
        reader.scopes.check(&Scope::Read(Some(object.kind().into())))?;
        let reading = admit_read(api, reader.caller, head).await.map_err(at_owner)?;
        let found = read::find_receipt(reading, object, &wanted.key, owner).await;
        // The read has had the witnesses vouch for the catalog, which may now hold a revocation.
        Rule::Callers.check_again(api, reader.token).and(found)
    }
}
