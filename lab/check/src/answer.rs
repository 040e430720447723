//! What a reply means, according to the published interface.

use serde::Deserialize;
use serde_json::Value;

use crate::probe::{Cell, Verdict};
use crate::record::{Call, Reply};

#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    /// The final answer to a key, from a send or from its receipt.
    Decided(Decision),
    /// The key was used with other arguments.
    KeyReused,
    /// The deployed version does not take this request, or not from this caller.
    Rejected,
    /// This call did nothing.
    Aborted,
    Unknown,
    /// No such object, or no such receipt.
    Absent,
    Object(Object),
    Page(Vec<Entry>),
    /// The history of a letter.
    Trail(Vec<Stamp>),
    Now(String),
    Feed(FeedPage),
    /// Nothing that the interface allows for a well-formed call.
    Illegal,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Decision {
    pub history_id: String,
    pub verdict: Verdict,
    /// The ids of the letters that it sent, in order.
    pub letters: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Stamp {
    pub history_id: String,
    pub request: String,
    /// None once delivered or cancelled.
    pub fields: Option<Envelope>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Envelope {
    /// The code with which its delivery was refused, or empty.
    pub refused: String,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Object {
    pub id: String,
    pub seq: u64,
    pub history_id: String,
    pub fields: Cell,
    pub at: String,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Entry {
    pub seq: u64,
    pub history_id: String,
    pub request: String,
    /// None once destroyed.
    pub fields: Option<Cell>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct FeedPage {
    pub transactions: Vec<Settled>,
    pub next: String,
    pub caught_up: bool,
}

/// A transaction in the feed. It may be of any program, since the cluster need not be ours alone.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Settled {
    pub history_id: String,
    pub object: String,
    pub message: String,
    pub arguments: Value,
    pub caller: Value,
    /// Its key.
    pub request: String,
    pub outcome: String,
    result: Value,
    /// Why it was refused.
    pub code: Option<String>,
    pub entries: Vec<Append>,
    #[serde(default)]
    pub leased: Vec<LeasedRead>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct LeasedRead {
    pub object: String,
    pub seq: u64,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Append {
    pub object: String,
    pub seq: u64,
    pub fields: Value,
}

impl Settled {
    /// The result, without the ids of letters.
    pub fn observations(&self) -> Option<Vec<String>> {
        let result = Vec::<String>::deserialize(&self.result).ok()?;
        Some(result.into_iter().filter(|word| !is_letter(word)).collect())
    }

    /// The ids of the letters in the result, in order.
    pub fn letters(&self) -> Vec<String> {
        let result = Vec::<String>::deserialize(&self.result).unwrap_or_default();
        result.into_iter().filter(|word| is_letter(word)).collect()
    }

    /// What it left in each object but letters. `None` if it destroyed it.
    pub fn cells(&self) -> impl Iterator<Item = (&str, Option<Cell>)> {
        let appends = self.entries.iter().filter(|append| !is_letter(&append.object));
        appends.map(|append| (append.object.as_str(), Cell::deserialize(&append.fields).ok()))
    }
}

impl Answer {
    pub fn of(call: &Call, reply: &Reply) -> Answer {
        match reply {
            Reply::Http { status, body } => parse(call, *status, body).unwrap_or(Answer::Illegal),
            Reply::Lost => Answer::Unknown,
            Reply::NotSent => Answer::Aborted,
        }
    }

    /// Whether asking again could tell more.
    pub fn is_inconclusive(&self) -> bool {
        matches!(self, Answer::Aborted | Answer::Unknown)
    }

    /// The latest transaction that this answer shows to have happened.
    pub fn latest_transaction(&self) -> Option<&str> {
        match self {
            Answer::Decided(decision) => Some(&decision.history_id),
            Answer::Object(object) => Some(&object.history_id),
            Answer::Page(entries) => entries.last().map(|entry| entry.history_id.as_str()),
            _ => None,
        }
    }

    /// The latest identifier that this answer hands to the client, who may pin reads to it.
    pub fn latest_identifier(&self) -> Option<&str> {
        match self {
            Answer::Object(object) => Some(&object.at),
            Answer::Now(history_id) => Some(history_id),
            other => other.latest_transaction(),
        }
    }
}

fn parse(call: &Call, status: u16, body: &Value) -> Option<Answer> {
    let outcome = body["outcome"].as_str();
    Some(match (call, status, outcome) {
        (_, 503, Some("aborted")) if body["code"] == "not_ready" => Answer::Aborted,
        (_, 429 | 503, Some("aborted")) => {
            let code = body["code"].as_str()?;
            ["contended", "unreachable", "overloaded", "archive_unavailable", "too_old"]
                .contains(&code)
                .then_some(Answer::Aborted)?
        }
        (_, 504, Some("unknown")) => Answer::Unknown,
        (Call::Send { .. } | Call::Receipt { .. }, 200, Some("committed")) => {
            let result = Vec::<String>::deserialize(&body["result"]).ok()?;
            let (letters, observations) = result.into_iter().partition(|word| is_letter(word));
            decided(body, Verdict::Returned(observations), letters)?
        }
        (Call::Send { .. }, 422, Some("refused"))
        | (Call::Receipt { .. }, 200 | 422, Some("refused")) => {
            let (code, message) = (text(&body["code"])?, text(&body["message"])?);
            decided(body, Verdict::refused(&code, &message), Vec::new())?
        }
        (Call::Send { .. }, 409, Some("rejected")) => Answer::KeyReused,
        (Call::Send { .. }, 400 | 403, Some("rejected")) => {
            let code = body["code"].as_str()?;
            ["invalid_arguments", "forbidden"].contains(&code).then_some(Answer::Rejected)?
        }
        (Call::Get { .. }, 200, _) => Answer::Object(Object::deserialize(body).ok()?),
        (Call::History { object, .. }, 200, _) if is_letter(object) => {
            Answer::Trail(Vec::deserialize(&body["entries"]).ok()?)
        }
        (Call::History { .. }, 200, _) => Answer::Page(Vec::deserialize(&body["entries"]).ok()?),
        (Call::History { .. }, 404, _) => Answer::Page(Vec::new()),
        (Call::Get { .. } | Call::Receipt { .. }, 404, _) => Answer::Absent,
        (Call::Feed { .. }, 200, _) => Answer::Feed(FeedPage::deserialize(body).ok()?),
        (Call::Now, 200, _) => Answer::Now(text(&body["history_id"])?),
        _ => return None,
    })
}

pub(crate) fn is_letter(id: &str) -> bool {
    id.starts_with("letter:")
}

fn decided(body: &Value, verdict: Verdict, letters: Vec<String>) -> Option<Answer> {
    Some(Answer::Decided(Decision { history_id: text(&body["history_id"])?, verdict, letters }))
}

fn text(value: &Value) -> Option<String> {
    value.as_str().map(str::to_owned)
}
