//! Plays a test's steps, and says where the program first did something else.

mod calls;
mod job;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use hopwire_indexer::SearchError;
use hopwire_model::json::{self, Misshapen};
use hopwire_model::schema::{ArgumentError, Kind, Type};
use hopwire_model::{Call, Caller, HistoryId, ObjectId, Role, Schema, Verdict};
use hopwire_vm::{EngineFailure, InvalidModule, inspect};
use serde_json::Value as Json;

use crate::Costs;
use crate::listing::Listing;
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
    #[error(transparent)]
    Search(#[from] SearchError),
    #[error(transparent)]
    Engine(#[from] EngineFailure),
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

    /// From now on each transaction runs twice, to learn its cost.
    pub fn measure_costs(&mut self) {
        self.stage.costs.get_or_insert_default();
    }

    /// Of every test since [`Self::measure_costs`].
    pub fn costs(&self) -> Option<&Costs> {
        self.stage.costs.as_ref()
    }

    /// What the program has given to `console` in the last test.
    pub fn logged(&self) -> &[String] {
        &self.stage.logged
    }

    fn play(&mut self, action: &Action) -> Result<(), Mismatch> {
        match action {
            Action::Call { is_query, object, message, arguments, expected } => {
                let call = self.call(*is_query, object, message, arguments)?;
                let run = if *is_query { Stage::query } else { Stage::transact };
                let verdict = run(&mut self.stage, call.clone())?;
                self.check_verdict(&call, expected, verdict)?;
                self.wait(Duration::ZERO)?;
            }
            Action::Answer { endpoint, key, args, answer } => {
                self.answer_call(endpoint, key, args, answer)?;
                self.wait(Duration::ZERO)?;
            }
            Action::Job { kind, name, arguments, expected } => {
                self.run_job(kind, name, arguments, expected)?;
                self.wait(Duration::ZERO)?;
            }
            Action::Get { object, fields } => self.check_object(object, fields.as_ref())?,
            Action::List { kind, index, listing, ids } => {
                let got = self.list(kind, index, listing)?;
                let mismatch = || differs(spell_ids(ids.as_deref()), spell_ids(got.as_deref()));
                (got == *ids).then_some(()).ok_or_else(mismatch)?;
            }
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
        self.stage.wait(duration)?.then_some(()).ok_or(Mismatch::EndlessLetters)
    }

    /// Its sender is not told of a refused letter, so a test that did not fail on one would hide it.
    fn check_nothing_bounced(&mut self) -> Result<(), Mismatch> {
        let Some(letter) = self.stage.bounced.pop_front() else { return Ok(()) };
        let (code, reason) = letter.refusal.unwrap_or_default();
        let (target, message) = (letter.target, letter.message.into());
        Err(Mismatch::Bounced { target, message, code: code.into(), reason })
    }

    fn call(
        &self,
        is_query: bool,
        object: &ObjectId,
        name: &str,
        arguments: &Pairs,
    ) -> Result<Call, Mismatch> {
        let kind = self.kind(object.kind())?;
        let (what, declared) =
            if is_query { ("query", &kind.queries) } else { ("message", &kind.messages) };
        let unknown = || undeclared(what, name, declared.iter().map(|it| it.name.as_str()));
        let message = declared.iter().find(|it| it.name == name).ok_or_else(unknown)?;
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

    fn check_verdict(
        &self,
        call: &Call,
        expected: &Expected,
        verdict: Verdict,
    ) -> Result<(), Mismatch> {
        let got = match verdict {
            Verdict::Returned(result) if result.is_empty() => Expected::Commit,
            Verdict::Returned(result) => Expected::Result(self.schema.render_result(call, &result)),
            Verdict::Refused { code, message } => {
                Expected::Refusal { code: code.into(), text: message }
            }
        };
        let message = self.kind(call.object.kind())?.handler(&call.message);
        let r#type = message.and_then(|message| message.result.as_ref());
        let holds = match (expected, &got) {
            (Expected::Commit, Expected::Commit | Expected::Result(_)) => true,
            (Expected::Result(expected), Expected::Commit) => expected.is_null(),
            (Expected::Result(expected), Expected::Result(got)) => is_same(got, expected, r#type),
            (Expected::Refusal { code, text }, Expected::Refusal { code: got, text: message }) => {
                got == code && message.contains(text)
            }
            _ => false,
        };
        holds.then_some(()).ok_or_else(|| differs(expected, got))
    }

    fn check_object(&self, object: &ObjectId, expected: Option<&Pairs>) -> Result<(), Mismatch> {
        let kind = self.kind(object.kind())?;
        let (state, Caller { role, name }) = (self.stage.state(object), &self.caller);
        if *role == Role::Member && state.is_some_and(|it| !kind.is_readable_by(&it.plain, name)) {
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
                let field = kind.fields.iter().find(|field| field.name == name);
                is_same(got, expected, field.map(|field| &field.r#type))
                    .then_some(())
                    .ok_or_else(mismatch)
            }),
        }
    }

    /// `None` if the caller may not search so.
    fn list(
        &self,
        kind: &str,
        name: &str,
        listing: &Listing,
    ) -> Result<Option<Vec<ObjectId>>, Mismatch> {
        let kind = self.kind(kind)?;
        let unknown = || undeclared("index", name, kind.indexes.iter().map(|it| it.name.as_str()));
        let index = kind.indexes.iter().find(|it| it.name == name).ok_or_else(unknown)?;
        let is_allowed = self.caller.role != Role::Member
            || listing.terms.are_confined_to(&self.caller.name, kind, index);
        Ok(is_allowed.then(|| listing.find(kind, index, &self.stage)).transpose()?)
    }

    fn kind(&self, name: &str) -> Result<&Kind, Mismatch> {
        let known = self.schema.kinds.iter().map(|kind| kind.name.as_str());
        self.schema.kind(name).ok_or_else(|| undeclared("kind", name, known))
    }
}

/// A test may write a value in any way that a client may, as `1.50` for `"1.5"`.
fn is_same(got: &Json, expected: &Json, r#type: Option<&Type>) -> bool {
    got == expected || r#type.and_then(|r#type| r#type.respell(expected)).as_ref() == Some(got)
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

/// As they would be written after `=>`.
fn spell_ids(ids: Option<&[ObjectId]>) -> String {
    match ids {
        None => "forbidden".into(),
        Some([]) => "nothing".into(),
        Some(ids) => Vec::from_iter(ids.iter().map(ObjectId::as_str)).join(" "),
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
