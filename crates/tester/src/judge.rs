//! Plays a test's steps, and says where the program first did something else.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use hopwire_model::json::{self, Misshapen};
use hopwire_model::schema::{ArgumentError, Kind};
use hopwire_model::{Call, Caller, HistoryId, ObjectId, Role, Schema, Verdict, value};
use hopwire_vm::{InvalidModule, inspect};
use serde_json::Value as Json;

use crate::script::{Action, Expected, Line, Pairs, Script, Test, operator};
use crate::stage::{DELIVERIES_MAX, Stage, Travel};

pub struct Tester {
    schema: Schema,
    stage: Stage,
    caller: Caller,
    marks: BTreeMap<String, HistoryId>,
}

#[derive(Debug)]
pub struct Failure {
    pub line: Line,
    pub mismatch: Box<Mismatch>,
}

#[derive(Debug, thiserror::Error)]
pub enum Mismatch {
    #[error("expected {expected}\n but got {got}")]
    Differs { expected: String, got: String },
    #[error("there is no {what} \"{name}\"; there are: {known}")]
    Undeclared { what: &'static str, name: String, known: String },
    #[error(
        "{target} refused the letter \"{message}\": {code}: {reason}\nif it should, say `bounced {code}` next"
    )]
    Bounced { target: ObjectId, message: String, code: String, reason: String },
    #[error("{DELIVERIES_MAX} letters were delivered, and more keep coming")]
    EndlessLetters,
    #[error("{0} is not {1}'s to see; say `as operator` first")]
    Hidden(ObjectId, String),
    #[error(transparent)]
    Body(#[from] Misshapen),
    #[error(transparent)]
    Arguments(#[from] ArgumentError),
}

impl Tester {
    pub fn new(module: &[u8]) -> Result<Self, InvalidModule> {
        let (schema, stage) = (inspect(module)?, Stage::new(module)?);
        Ok(Self { schema, stage, caller: operator(), marks: BTreeMap::new() })
    }

    /// Plays the script's setup and then `test`, starting with no objects.
    pub fn run(&mut self, script: &Script, test: &Test) -> Result<Travel, Failure> {
        self.stage.clear();
        self.marks.clear();
        self.caller = operator();
        let mut steps = script.setup.iter().chain(&test.steps).peekable();
        while let Some(step) = steps.next() {
            let failure =
                |mismatch| Failure { line: step.line.clone(), mismatch: Box::new(mismatch) };
            self.play(&step.action).map_err(failure)?;
            if !steps.peek().is_some_and(|next| matches!(next.action, Action::Bounced(_))) {
                self.check_nothing_bounced().map_err(failure)?;
            }
        }
        Ok(self.stage.travel)
    }

    fn play(&mut self, action: &Action) -> Result<(), Mismatch> {
        match action {
            Action::Send { object, message, arguments, expected } => {
                let call = self.call(object, message, arguments)?;
                check_verdict(expected, &self.stage.transact(call))?;
                self.wait(Duration::ZERO)?;
            }
            Action::Get { object, fields } => self.check_object(object, fields.as_ref())?,
            Action::As(caller) => self.caller = caller.clone(),
            Action::Wait(duration) => self.wait(*duration)?,
            Action::Mark(name) => drop(self.marks.insert(name.clone(), self.stage.cut())),
            Action::Bounced(code) => {
                let got = self.stage.bounced.pop_front().and_then(|letter| letter.refusal);
                let got = got.map_or("no refused letter".into(), |(code, _)| code);
                (got == code).then_some(()).ok_or_else(|| differs(code, got))?;
            }
        }
        Ok(())
    }

    fn wait(&mut self, duration: Duration) -> Result<(), Mismatch> {
        self.stage.wait(duration).then_some(()).ok_or(Mismatch::EndlessLetters)
    }

    /// Nobody is told of a refused letter, so a test that did not fail on one would hide it.
    fn check_nothing_bounced(&mut self) -> Result<(), Mismatch> {
        let Some(letter) = self.stage.bounced.pop_front() else { return Ok(()) };
        let (code, reason) = letter.refusal.unwrap_or_default();
        let (target, message) = (letter.target, letter.message.into());
        Err(Mismatch::Bounced { target, message, code: code.into(), reason })
    }

    fn call(&self, object: &ObjectId, name: &str, arguments: &Pairs) -> Result<Call, Mismatch> {
        let kind = self.kind(object)?;
        let known = kind.messages.iter().map(|message| message.name.as_str());
        let message = kind.message(name).ok_or_else(|| undeclared("message", name, known))?;
        let mut arguments = arguments.clone();
        for argument in arguments.values_mut() {
            if let Some(cut) = argument.as_str().and_then(|name| self.marks.get(name)) {
                *argument = cut.to_string().into();
            }
        }
        let body = Json::from(arguments);
        json::check_shape(body.to_string().as_bytes())?;
        Ok(Call {
            object: object.clone(),
            message: name.into(),
            arguments: message.encode_arguments(&body)?,
            caller: self.caller.clone(),
            key: self.stage.cut().to_string().into(),
        })
    }

    fn check_object(&self, object: &ObjectId, expected: Option<&Pairs>) -> Result<(), Mismatch> {
        let kind = self.kind(object)?;
        let (state, Caller { role, name }) = (self.stage.state(object), &self.caller);
        if *role == Role::Member && state.is_some_and(|it| !kind.is_owned_by(&it.plain, name)) {
            let hidden = Mismatch::Hidden(object.clone(), name.to_string());
            return expected.map_or(Ok(()), |_| Err(hidden));
        }
        match (expected, state.map(|state| kind.render_fields(state))) {
            (None, None) => Ok(()),
            (None, Some(fields)) => Err(differs("no object", fields)),
            (Some(_), None) => Err(differs("an object", "none")),
            (Some(expected), Some(fields)) => expected.iter().try_for_each(|(name, expected)| {
                let known = kind.fields.iter().map(|field| field.name.as_str());
                let got = fields.get(name).ok_or_else(|| undeclared("field", name, known))?;
                let mismatch = || differs(format!("{name}={expected}"), format!("{name}={got}"));
                (got == expected).then_some(()).ok_or_else(mismatch)
            }),
        }
    }

    fn kind(&self, object: &ObjectId) -> Result<&Kind, Mismatch> {
        let known = self.schema.kinds.iter().map(|kind| kind.name.as_str());
        self.schema.kind(object.kind()).ok_or_else(|| undeclared("kind", object.kind(), known))
    }
}

fn check_verdict(expected: &Expected, verdict: &Verdict) -> Result<(), Mismatch> {
    let holds = match (expected, verdict) {
        (Expected::Commit, Verdict::Returned(_)) => true,
        (Expected::Result(expected), Verdict::Returned(got)) => *expected == value::render(got),
        (Expected::Refusal { code, text }, Verdict::Refused { code: got, message }) => {
            got == code && message.contains(text)
        }
        _ => false,
    };
    holds.then_some(()).ok_or_else(|| differs(expected, outcome_of(verdict)))
}

fn outcome_of(verdict: &Verdict) -> Expected {
    match verdict {
        Verdict::Returned(result) if result.is_empty() => Expected::Commit,
        Verdict::Returned(result) => Expected::Result(value::render(result)),
        Verdict::Refused { code, message } => {
            Expected::Refusal { code: code.to_string(), text: message.clone() }
        }
    }
}

/// As it would be written after `=>`, so that it can be pasted there.
impl fmt::Display for Expected {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Commit => write!(f, "a commit"),
            Self::Result(result) => write!(f, "{result}"),
            Self::Refusal { code, text } if text.is_empty() => write!(f, "refused {code}"),
            Self::Refusal { code, text } => write!(f, "refused {code} {}", Json::from(&**text)),
        }
    }
}

fn differs(expected: impl ToString, got: impl ToString) -> Mismatch {
    Mismatch::Differs { expected: expected.to_string(), got: got.to_string() }
}

fn undeclared<'a>(
    what: &'static str,
    name: &str,
    known: impl Iterator<Item = &'a str>,
) -> Mismatch {
    Mismatch::Undeclared { what, name: name.into(), known: known.collect::<Vec<_>>().join(", ") }
}
