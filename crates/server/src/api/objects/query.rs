//! Asking an object one of its program's queries. It is admitted as a read, and pays fuel as a send.

use axum::body::Body;
use bytes::Bytes;
use compact_str::CompactString;
use hopwire_model::schema::{Shown, Type};
use hopwire_model::{Call, HistoryId, ObjectId, Role, Verdict};
use hopwire_node::NamedCall;
use hopwire_protocol::{Answer, Query};
use http::StatusCode;
use serde::Serialize;
use utoipa::ToSchema;

use super::read::{At, first_entry};
use crate::api::input::{self, InPath, InQuery};
use crate::api::limits::reading::Reading;
use crate::api::problem::{Code, Problem};
use crate::api::{Reply, json_response, privacy, render};

/// What a query returned.
#[derive(Serialize, ToSchema)]
struct Queried<'a> {
    #[schema(value_type = Value)]
    result: Option<Shown<'a>>,
    /// The result's type in the version that ran, spelled as in `/v1/programs`. Absent with no result.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Value, required = false)]
    result_type: Option<&'a Type>,
    #[serde(flatten)]
    asked: Asked<'a>,
}

/// The program said no to a query, or trapped.
#[derive(Serialize, ToSchema)]
struct RefusedQuery<'a> {
    #[schema(example = "refused")]
    outcome: &'a str,
    /// The program's own, or the name of a trap or limit.
    code: &'a str,
    message: &'a str,
    #[serde(flatten)]
    asked: Asked<'a>,
}

#[derive(Serialize, ToSchema)]
struct Asked<'a> {
    /// The object that was asked.
    id: &'a str,
    /// The cut at which the query read every object.
    at: String,
    /// The time of that cut, in RFC 3339. It is what `now()` told the program.
    time: Option<String>,
}

/// Runs a query at one cut. It changes nothing, needs no key, and leaves no record.
#[utoipa::path(
    post, path = "/v1/objects/{id}/queries/{name}", tag = "objects",
    params(
        ("id" = String, Path, example = "member:m@acme"),
        ("name" = String, Path, example = "balances"),
        At,
        input::Timeout,
    ),
    request_body(content = Object, description = "The query's arguments, by name"),
    responses(
        (status = 200, body = Queried, description = "Its result at the cut"),
        (status = 422, body = RefusedQuery, description = "Refused by the program. `not_found` if the object does not exist at the cut, or is another member's"),
    ),
)]
pub async fn query(
    reading: Reading,
    InPath((id, name)): InPath<(String, CompactString)>,
    at: Result<InQuery<At>, Problem>,
    body: Body,
) -> Reply {
    let (api, memory) = (&reading.api, reading.reservation());
    // A rejection that leaves the body unread would cost the client its stream or connection.
    let body = Bytes::from(input::body(body, input::JSON_BYTES_MAX, Some(&memory)).await?);
    let (object, InQuery(At { at })) = (input::object_id(&id)?, at?);
    input::check_name(&name, Code::UnknownQuery)?;
    let mut named = NamedCall::query(object, &name, body.clone(), reading.caller.clone());
    let call = Call::clone(&named);
    named.encode_ahead(&input::parse_any_json(&body)?, &api.node.catalog());

    let cut = fix_cut(&reading, &call.object, reading.cut(at.as_deref()).await?).await?;
    let answer = reading.query(named, cut).await;
    let catalog = api.node.catalog();
    let (program, verdict) = match answer {
        Answer::Queried { program, verdict } => (program, verdict),
        Answer::Failed(failure) if call.caller.role == Role::Member => {
            return Err(privacy::discreet(&catalog, failure));
        }
        other => return Err(Problem::instead_of(other)),
    };
    let bytes = verdict.bytes();
    memory.make_room_for_answer(bytes)?;
    let work = move || {
        let at = catalog.eras().publish(cut).to_string();
        let time = hopwire_model::schema::spell_time(cut.time.millisecond() as i64);
        let asked = Asked { id: call.object.as_str(), at, time };
        let (status, json) = match &verdict {
            Verdict::Returned(result) => {
                let version = catalog.program(program);
                let result = version.and_then(|it| it.schema.show_result(&call, result));
                let result_type = result.and_then(Shown::r#type);
                (StatusCode::OK, render(&Queried { result, result_type, asked }))
            }
            Verdict::Refused { code, message } => {
                let refused = RefusedQuery { outcome: "refused", code, message, asked };
                (StatusCode::UNPROCESSABLE_ENTITY, render(&refused))
            }
        };
        Ok(json_response(status, memory.hold_until_sent(json)?))
    };
    reading.render(bytes, work).await
}

/// Reading the addressed object fixes the cut as any read's is, and the program then finds its first
/// stop ready. For a member that fails alike whether the object is another's or its id is unused.
async fn fix_cut(
    reading: &Reading,
    object: &ObjectId,
    given: Option<HistoryId>,
) -> Result<HistoryId, Problem> {
    let (cut, found) = reading.peek(Query::Living(object.clone()), given).await?;
    let (caller, catalog) = (&reading.caller, reading.api.node.catalog());
    let is_shown = |entry| privacy::may_see(caller, &catalog, object, &entry);
    if caller.role == Role::Member && !first_entry(found).is_some_and(is_shown) {
        privacy::probe_archive(reading, object, given).await?;
    }
    Ok(cut)
}
