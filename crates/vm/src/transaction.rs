//! A transaction as the host sees it, and the checks before and after its program.

use bytes::Bytes;
use hopwire_model::schema::{Retry, Senders, Type};
use hopwire_model::value::Reader;
use hopwire_model::{Call, Revision, Role, Verdict};

use crate::continuation::{Frozen, program_prefix};
use crate::footprint::{ADDRESSED, Footprint};
use crate::program::Entry;
use crate::refusal::Refusal;
use crate::{Continuation, Finished, Invocation, Need, Program, Step, post};

pub(crate) struct Transaction<'a> {
    pub invocation: &'a Invocation,
    /// For its writes, if it ends on this machine.
    pub revision: Revision,
    pub footprint: Footprint,
    pub result: Bytes,
    /// In a delivery, the call in the letter, which the program is given in place of the courier's.
    pub enclosed: Option<Box<Call>>,
    /// The policy of that call's message.
    pub retry: Option<Retry>,
}

impl<'a> Transaction<'a> {
    pub fn new(invocation: &'a Invocation, revision: Revision) -> Self {
        let (footprint, result) = Default::default();
        Self { invocation, revision, footprint, result, enclosed: None, retry: None }
    }

    pub fn call(&self) -> &Call {
        self.enclosed.as_deref().unwrap_or(&self.invocation.call)
    }

    /// Whether it is addressed to a letter, and has got as far as the letter's target.
    pub fn is_delivery(&self) -> bool {
        self.invocation.call.object.is_letter() && self.footprint.len() > 1
    }

    pub fn suspend(self, need: Need, frozen: Option<Frozen>) -> Step {
        let Self { invocation, mut footprint, result, .. } = self;
        footprint.prune_prefetched();
        let program = program_prefix(invocation);
        let continuation = Continuation { program, need: need.clone(), footprint, result, frozen };
        Step::Suspended { need, continuation }
    }

    pub fn finish(mut self, ending: Result<(), Refusal>) -> Finished {
        let result = std::mem::take(&mut self.result);
        let refused_cut = ending.as_ref().err().and_then(Refusal::refused_cut);
        let verdict = ending.map_or_else(Verdict::from, |()| Verdict::Returned(result));
        let finished = match self.is_delivery() {
            true => post::finish(self, verdict),
            false => self.footprint.finish(verdict, self.revision),
        };
        Finished { refused_cut, ..finished }
    }
}

/// What every message has in common, so that no program can get it wrong: its arguments are of
/// the declared types, its caller may send it, and its object exists or has just been created.
pub(crate) fn admit<'a>(
    transaction: &mut Transaction,
    program: &'a Program,
) -> Result<Entry<'a>, Refusal> {
    let call = transaction.call();
    let entry = program.entry(call).ok_or_else(|| Refusal::UnknownMessage {
        object: call.object.clone(),
        message: call.message.clone(),
    })?;
    let message = entry.message;
    let fits = are_values_of(message.parameters.iter().map(|p| &p.r#type), &call.arguments);
    let is_delivery = transaction.is_delivery();
    let addressed = transaction.footprint.get(ADDRESSED)?;
    // The program itself sent a letter, as it might have called a method.
    if !is_delivery {
        check_sender(&transaction.invocation.call, entry, addressed.plain())?;
    }
    if message.creates {
        transaction.footprint.create(ADDRESSED, transaction.invocation)?;
    }
    transaction.footprint.get(ADDRESSED)?.check_exists()?;
    // Last, so that the other refusals can be replayed without the arguments.
    fits.then_some(entry).ok_or(Refusal::BadArguments)
}

/// A message for the owner tells nobody else whether its object exists.
fn check_sender(
    Call { caller, object, .. }: &Call,
    Entry { kind, message, is_query, .. }: Entry,
    plain: Option<&[u8]>,
) -> Result<(), Refusal> {
    match (caller.role, message.senders) {
        (Role::Operator, _) | (Role::Member, Senders::Members) => Ok(()),
        (Role::Auditor, _) if is_query => Ok(()),
        (Role::Member, Senders::Owner) if message.creates => {
            (object.home() == Some(&caller.name)).then_some(()).ok_or(Refusal::ForeignHome)
        }
        (Role::Member, Senders::Owner) => {
            let is_own = plain.is_some_and(|plain| kind.is_owned_by(plain, &caller.name));
            is_own.then_some(()).ok_or_else(|| Refusal::NotFound(object.clone()))
        }
        (Role::Member, Senders::Readers) => {
            let may_read = plain.is_some_and(|plain| kind.is_readable_by(plain, &caller.name));
            may_read.then_some(()).ok_or_else(|| Refusal::NotFound(object.clone()))
        }
        (Role::Member, Senders::Operators) | (Role::Auditor | Role::Monitor, _) => {
            Err(Refusal::NotExposed)
        }
    }
}

/// For a handler that has returned.
pub(crate) fn check_ending(entry: Entry, transaction: &mut Transaction) -> Result<(), Refusal> {
    if entry.is_query
        && let Some(object) = transaction.footprint.first_changed()
    {
        return Err(Refusal::ChangedByQuery(object));
    }
    if !are_values_of(&entry.message.result, &transaction.result) {
        return Err(Refusal::misuse("the result does not match the schema"));
    }
    let may_tell = transaction.call().caller.role == Role::Operator;
    entry.conservation.check(&mut transaction.footprint, &entry.message.issues, may_tell)?;
    // Last, since it depends on private tallies: the only other answer must be a commit.
    transaction.footprint.check_sums_fit()
}

pub(crate) fn are_values_of<'a>(types: impl IntoIterator<Item = &'a Type>, bytes: &[u8]) -> bool {
    let mut reader = Reader::new(bytes);
    types.into_iter().all(|r#type| r#type.admits(&mut reader)) && reader.is_empty()
}
