//! Stands in for the HTTP API: turns a client's call into a request, and the answer into the
//! status and those parts of the body that the checker reads.

use std::sync::LazyLock;
use std::time::Duration;

use hopwire_check::{Call, Reply, probe};
use hopwire_model::schema::Kind;
use hopwire_model::{
    Caller, Entry, HistoryId, ObjectId, ReceiptKey, Role, Schema, Sent, Seq, Verdict,
};
use hopwire_node::{NamedCall, Priority, Request};
use hopwire_protocol::{Answer, Failure, Found, Misfit, Query, Receipt};
use serde_json::{Value, json};

pub const KIND: &str = "cell";

/// The probe's second version names all the fields of both.
static SCHEMAS: LazyLock<[Schema; 2]> = LazyLock::new(|| {
    [probe::NEXT_MODULE, probe::INTERPRETER]
        .map(|module| hopwire_vm::inspect(module).expect("a valid module"))
});

pub fn kind_of(object: &str) -> &'static Kind {
    let kind = ObjectId::kind_of(object).expect("a well-formed id");
    SCHEMAS.iter().find_map(|schema| schema.kind(kind)).expect("a known kind")
}

pub fn operator() -> Caller {
    Caller { role: Role::Operator, name: "operator".into() }
}

/// The date of a send that reaches its gateway at once.
pub const JUST_SENT: Sent = Sent::JUST_NOW;

pub fn request(call: &Call, priority: Priority, timeout: Duration) -> Request {
    request_as(operator(), call, priority, timeout)
}

pub fn request_as(caller: Caller, call: &Call, priority: Priority, timeout: Duration) -> Request {
    let id = |object: &str| object.parse::<ObjectId>().expect("a well-formed id");
    let cut = |at: &Option<String>| at.as_ref().map(|at| at.parse().expect("one that we gave"));
    match call {
        Call::Send { object, message, arguments, key } => {
            let mut call =
                NamedCall::new(id(object), message, arguments.to_string(), caller, key.into());
            call.sent = Some(JUST_SENT);
            Request::Send { call, priority, timeout, is_traced: false }
        }
        Call::Get { object, at } => Request::Read {
            query: Query::Object(id(object)),
            at: cut(at),
            priority,
            timeout,
            reader: hopwire_protocol::Reader::unlimited(),
        },
        Call::History { object, after, limit, at } => {
            let (object, after, limit) = (id(object), Seq(*after), *limit as u32);
            Request::Read {
                query: Query::History { object, after, limit },
                at: cut(at),
                priority,
                timeout,
                reader: hopwire_protocol::Reader::unlimited(),
            }
        }
        Call::Receipt { object, key } => {
            let key = ReceiptKey::new(&id(object), &caller, key);
            Request::Read {
                query: Query::Receipt { object: id(object), key },
                at: None,
                priority,
                timeout,
                reader: hopwire_protocol::Reader::unlimited(),
            }
        }
        Call::Now => Request::Now { timeout },
        Call::Deploy { .. } => panic!("clients do not deploy"),
        Call::Feed { .. } => panic!("a page of the feed takes a request for each controller"),
    }
}

pub fn reply(call: &Call, answer: &Answer) -> Reply {
    let (status, body) = match (answer, call) {
        (Answer::Settled { receipt, .. }, _)
        | (Answer::Found { found: Found::Receipt(Some(receipt)), .. }, _) => settled(receipt),
        (Answer::Found { at, found: Found::Object(Some(entry)) }, Call::Get { object, .. })
            if entry.version.state.is_some() =>
        {
            (200, object_view(object, entry, *at))
        }
        (Answer::Found { at, found: Found::History(entries) }, Call::History { object, .. }) => {
            let entries: Vec<Value> =
                entries.iter().map(|entry| entry_view(object, entry)).collect();
            (200, json!({ "entries": entries, "at": at.to_string() }))
        }
        (Answer::Found { .. }, _) => problem(404, "rejected", "not_found"),
        (Answer::Now(cut), _) => (200, json!({ "history_id": cut.to_string() })),
        (Answer::Failed(failure), _) => failed(failure),
        (Answer::Directory(Err(_)), _) => failed(&Failure::Unknown),
        (other, _) => panic!("{other:?} is no answer to {call:?}"),
    };
    Reply::Http { status, body }
}

fn settled(Receipt { history_id, record }: &Receipt) -> (u16, Value) {
    let (status, mut body) = match &record.verdict {
        Verdict::Returned(result) => {
            (200, json!({ "outcome": "committed", "result": hopwire_model::value::render(result) }))
        }
        Verdict::Refused { code, message } => {
            (422, json!({ "outcome": "refused", "code": code, "message": message }))
        }
    };
    body["history_id"] = history_id.to_string().into();
    (status, body)
}

fn object_view(object: &str, entry: &Entry, at: HistoryId) -> Value {
    let mut view = entry_view(object, entry);
    (view["id"], view["at"]) = (object.into(), at.to_string().into());
    view
}

pub(crate) fn entry_view(object: &str, entry: &Entry) -> Value {
    let kind = kind_of(object);
    json!({
        "seq": entry.seq.0,
        "history_id": entry.history_id.to_string(),
        "request": entry.request,
        "fields": entry.version.state.as_ref().map(|state| kind.render_fields(state)),
    })
}

fn failed(failure: &Failure) -> (u16, Value) {
    match failure {
        Failure::Contended(_) => problem(429, "aborted", "contended"),
        Failure::Overloaded(_)
        | Failure::Splitting(_)
        | Failure::OverFuelQuota { .. }
        | Failure::OverStorageQuota { .. }
        | Failure::OverMemoryShare(_)
        | Failure::OverDiskShare(_)
        | Failure::DiskFull(_) => problem(429, "aborted", "overloaded"),
        Failure::Unreachable(_) | Failure::Damaged(_) | Failure::NoClock | Failure::OutOfDate => {
            problem(503, "aborted", "unreachable")
        }
        Failure::ArchiveUnavailable(_) => problem(503, "aborted", "archive_unavailable"),
        Failure::TooOld | Failure::KeyExpired => problem(429, "aborted", "too_old"),
        Failure::Unknown => problem(504, "unknown", "undecided"),
        Failure::KeyReused => problem(409, "rejected", "key_reused"),
        Failure::Misfit(misfit) if **misfit == Misfit::Forbidden => {
            problem(403, "rejected", "forbidden")
        }
        Failure::Misfit(misfit) if matches!(**misfit, Misfit::Arguments(_)) => {
            problem(400, "rejected", "invalid_arguments")
        }
        // Clients name only deployed kinds and identifiers they were given, so the checker objects.
        other => problem(400, "rejected", &format!("{other:?}")),
    }
}

fn problem(status: u16, outcome: &str, code: &str) -> (u16, Value) {
    (status, json!({ "outcome": outcome, "code": code }))
}
