//! A file of tests, read into steps.

use std::time::Duration;

use hopwire_model::{Caller, ObjectId, Role, parse_span};
use serde_json::{Map, Value as Json};

use crate::listing::Listing;
use crate::words::{self, parse_value};

const ARROW: &str = "=>";

#[derive(Debug, Default)]
pub struct Script {
    /// What comes before the first test, and is played at the start of each.
    pub(crate) setup: Vec<Step>,
    pub tests: Vec<Test>,
}

#[derive(Debug)]
pub struct Test {
    pub name: String,
    pub(crate) steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    pub number: usize,
    pub text: String,
}

#[derive(Debug)]
pub(crate) struct Step {
    pub line: Line,
    pub action: Action,
}

pub(crate) type Pairs = Map<String, Json>;

#[derive(Debug)]
pub(crate) enum Action {
    Call {
        is_query: bool,
        object: ObjectId,
        message: String,
        arguments: Pairs,
        expected: Expected,
    },
    /// Ends a call to another system. Null gives it up.
    Answer {
        endpoint: String,
        key: String,
        args: Json,
        answer: Json,
    },
    /// One whole run.
    Job {
        kind: String,
        name: String,
        arguments: Pairs,
        expected: Expected,
    },
    /// With no fields, the object must not exist.
    Get {
        object: ObjectId,
        fields: Option<Pairs>,
    },
    /// With `None` for `ids`, the search must be forbidden.
    List {
        kind: String,
        index: String,
        listing: Listing,
        ids: Option<Vec<ObjectId>>,
    },
    As(Caller),
    Wait(Duration),
    Mark(String),
    /// A letter that the step before led to was refused, with this code.
    Bounced(String),
}

#[derive(Debug)]
pub(crate) enum Expected {
    Commit,
    Result(Json),
    /// The message must contain `text`.
    Refusal {
        code: String,
        text: String,
    },
}

#[derive(Debug, thiserror::Error)]
#[error("{}: {advice}\n  {}", line.number, line.text)]
pub struct SyntaxError {
    pub line: Line,
    pub advice: String,
}

impl Script {
    pub fn parse(text: &str) -> Result<Self, SyntaxError> {
        let mut script = Self::default();
        for (number, text) in (1..).zip(hopwire_model::text::lines(text).map(str::trim)) {
            if let Some(name) = text.strip_prefix("test ").or(text.strip_prefix("test\t")) {
                script.tests.push(Test { name: name.trim().into(), steps: Vec::new() });
            } else if !text.is_empty() && !text.starts_with('#') {
                let steps = script.tests.last_mut().map_or(&mut script.setup, |t| &mut t.steps);
                steps.push(Step::parse(Line { number, text: text.into() })?);
            }
        }
        if let ([first, ..], []) = (&script.setup[..], &script.tests[..]) {
            let advice = "no test would play this; add a line such as `test a jar starts empty`";
            return Err(SyntaxError { line: first.line.clone(), advice: advice.into() });
        }
        Ok(script)
    }
}

impl Step {
    fn parse(line: Line) -> Result<Self, SyntaxError> {
        match action(&line.text) {
            Ok(action) => Ok(Self { line, action }),
            Err(advice) => Err(SyntaxError { line, advice }),
        }
    }
}

fn action(text: &str) -> Result<Action, String> {
    let words = words::split(text).ok_or("a quote or a bracket is not matched")?;
    let arrow = words.iter().position(|word| *word == ARROW).unwrap_or(words.len());
    Ok(match words.split_at(arrow) {
        ([verb @ ("send" | "query"), object, message, arguments @ ..], outcome) => Action::Call {
            is_query: *verb == "query",
            object: id(object)?,
            message: (*message).into(),
            arguments: pairs(arguments)?,
            expected: expected(outcome)?,
        },
        (["call", endpoint, key, args], [_, answer]) => Action::Answer {
            endpoint: (*endpoint).into(),
            key: (*key).into(),
            args: parse_value(args),
            answer: if *answer == "unknown" { Json::Null } else { parse_value(answer) },
        },
        (["job", job, arguments @ ..], outcome) => {
            let (kind, name) = job.split_once('.').ok_or(usage(Some("job")))?;
            let (arguments, expected) = (pairs(arguments)?, expected(outcome)?);
            Action::Job { kind: kind.into(), name: name.into(), arguments, expected }
        }
        (["get", object], [_, "absent"]) => Action::Get { object: id(object)?, fields: None },
        (["get", object], [_, fields @ ..]) => {
            Action::Get { object: id(object)?, fields: Some(pairs(fields)?) }
        }
        (["list", kind, index, search @ ..], [_, outcome @ ..]) if !outcome.is_empty() => {
            Action::List {
                kind: (*kind).into(),
                index: (*index).into(),
                listing: Listing::parse(search)?,
                ids: match outcome {
                    ["forbidden"] => None,
                    ["nothing"] => Some(Vec::new()),
                    ids => Some(ids.iter().copied().map(id).collect::<Result<_, _>>()?),
                },
            }
        }
        (["as", "operator"], []) => Action::As(operator()),
        (["as", "auditor", name], []) => {
            Action::As(Caller { role: Role::Auditor, name: (*name).into() })
        }
        (["as", member], []) => Action::As(Caller { role: Role::Member, name: (*member).into() }),
        (["wait", duration], []) => {
            Action::Wait(parse_span(duration).map_err(|_| "write a duration, such as 90s")?)
        }
        (["mark", name], []) => Action::Mark(format!("${name}")),
        (["bounced", code], []) => Action::Bounced((*code).into()),
        (words, _) => return Err(usage(words.first().copied()).into()),
    })
}

pub(crate) fn operator() -> Caller {
    Caller { role: Role::Operator, name: "operator".into() }
}

fn usage(verb: Option<&str>) -> &'static str {
    match verb {
        Some("send") => "write `send OBJECT MESSAGE NAME=VALUE ...`",
        Some("query") => "write `query OBJECT QUERY NAME=VALUE ... => VALUE`",
        Some("job") => "write `job KIND.JOB NAME=VALUE ...`",
        Some("call") => "write `call ENDPOINT KEY BODY => ANSWER`, or `... => unknown`",
        Some("get") => "write `get OBJECT => NAME=VALUE ...`, or `get OBJECT => absent`",
        Some("list") => "write `list KIND INDEX VALUE ... => ID ...`, or `... => nothing`",
        Some("as") => "write `as MEMBER`, `as auditor NAME`, or `as operator`",
        Some("wait") => "write `wait DURATION`, such as `wait 90s`",
        Some("mark") => "write `mark NAME`",
        Some("bounced") => "write `bounced CODE`",
        Some("test") => "say what the test shows: `test a jar starts empty`",
        _ => {
            "a line starts with test, send, query, job, call, get, list, as, wait, mark or bounced"
        }
    }
}

fn expected(outcome: &[&str]) -> Result<Expected, String> {
    let refusal = |code: &str, text: &str| Expected::Refusal {
        code: code.into(),
        text: serde_json::from_str(text).unwrap_or_else(|_| text.into()),
    };
    match outcome {
        [] => Ok(Expected::Commit),
        [_, "refused", code] => Ok(refusal(code, "")),
        [_, "refused", code, text] => Ok(refusal(code, text)),
        [_, result] if *result != "refused" => Ok(Expected::Result(parse_value(result))),
        _ => Err("after `=>` comes one value, or `refused CODE` and perhaps \"some text\"".into()),
    }
}

fn id(word: &str) -> Result<ObjectId, String> {
    word.parse::<ObjectId>().map_err(|error| error.to_string())
}

fn pairs(words: &[&str]) -> Result<Pairs, String> {
    let mut pairs = Pairs::new();
    for word in words {
        let (name, value) = word.split_once('=').ok_or(format!("write NAME=VALUE, not {word}"))?;
        if pairs.insert(name.into(), parse_value(value)).is_some() {
            return Err(format!("{name} is given twice"));
        }
    }
    Ok(pairs)
}
