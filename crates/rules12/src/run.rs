//! Runs a transaction from its first read to its verdict.

use bytes::Bytes;
use hopwire_model::schema::{Kind, Message, Senders, Type};
use hopwire_model::value::Reader;
use hopwire_model::{Call, Role, Schema, Verdict};
use hopwire_vm::World;

use crate::footprint::{ADDRESSED, Footprint};
use crate::guest::{Guest, Stop};
use crate::host::Transaction;
use crate::refusal::Refusal;
use crate::{Finished, Invocation, Need, Program, ids, post};

impl Program {
    /// `None` if `world` withholds a read. The revisions of its writes mean nothing.
    pub fn run(&self, invocation: &Invocation, world: &mut impl World) -> Option<Finished> {
        let mut transaction = Transaction {
            invocation: invocation.clone(),
            footprint: Footprint::default(),
            result: Bytes::new(),
            enclosed: None,
        };
        let need = Need { object: invocation.call.object.clone(), at: None };
        let version = world.read(&need)?;
        let mut so_far = transaction.footprint.insert(need, version).map(drop);
        if invocation.call.object.is_letter() {
            so_far = match so_far.and_then(|()| post::unseal(&mut transaction)) {
                Ok(target) => {
                    let version = world.read(&target)?;
                    post::hand_over(&mut transaction, target, version, &self.schema)
                }
                Err(refusal) => Err(refusal),
            };
        }
        let (kind, message) = match so_far.and_then(|()| admit(&mut transaction, &self.schema)) {
            Ok(entry) => entry,
            Err(refusal) => return Some(finish(transaction, Err(refusal))),
        };
        let mut guest = Guest::instantiate(self).expect("it was instantiated when it was compiled");
        *guest.transaction() = Some(transaction);
        let mut stop = guest.begin(&kind.name, &message.name);
        let ending = loop {
            stop = match stop {
                Stop::Returned => break Ok(()),
                Stop::Refused(refusal) => break Err(refusal),
                Stop::Wants(need, paused) => {
                    let version = world.read(&need)?;
                    let transaction = guest.transaction().as_mut().expect("one is running");
                    match transaction.footprint.insert(need, version) {
                        Ok(handle) => guest.answer(paused, handle),
                        Err(refusal) => Stop::Refused(refusal),
                    }
                }
            }
        };
        let transaction = guest.transaction().take().expect("one is running");
        let ending = ending.and_then(|()| check_result(message, &transaction.result));
        Some(finish(transaction, ending))
    }
}

impl Transaction {
    /// Whether it is addressed to a letter, and has got as far as the letter's target.
    fn is_delivery(&self) -> bool {
        self.invocation.call.object.is_letter() && self.footprint.len() > 1
    }
}

/// What every message has in common: its arguments are of the declared types, its caller may send
/// it, and its object exists or has just been created.
fn admit<'a>(
    transaction: &mut Transaction,
    schema: &'a Schema,
) -> Result<(&'a Kind, &'a Message), Refusal> {
    let call = transaction.call();
    let entry =
        schema.kind(call.object.kind()).and_then(|it| Some((it, it.message(&call.message)?)));
    let (kind, message) = entry.ok_or_else(|| Refusal::UnknownMessage {
        object: call.object.clone(),
        message: call.message.clone(),
    })?;
    let fits = are_values_of(message.parameters.iter().map(|p| &p.r#type), &call.arguments);
    let is_delivery = transaction.is_delivery();
    let addressed = transaction.footprint.get(ADDRESSED)?;
    if !is_delivery {
        check_sender(&transaction.invocation.call, kind, message, addressed.plain())?;
    }
    if message.creates {
        addressed.create()?;
    }
    addressed.check_exists()?;
    fits.then_some((kind, message)).ok_or(Refusal::BadArguments)
}

/// A message for the owner tells nobody else whether its object exists.
fn check_sender(
    Call { caller, object, .. }: &Call,
    kind: &Kind,
    message: &Message,
    plain: Option<&[u8]>,
) -> Result<(), Refusal> {
    match (caller.role, message.senders) {
        (Role::Operator, _) | (Role::Member, Senders::Members) => Ok(()),
        (Role::Member, Senders::Owner) if message.creates => {
            (object.home() == Some(&caller.name)).then_some(()).ok_or(Refusal::ForeignHome)
        }
        (Role::Member, Senders::Owner) => {
            let is_own = plain.is_some_and(|plain| kind.is_owned_by(plain, &caller.name));
            is_own.then_some(()).ok_or_else(|| Refusal::NotFound(object.clone()))
        }
        (Role::Member, Senders::Operators | Senders::Readers)
        | (Role::Auditor | Role::Monitor, _) => Err(Refusal::NotExposed),
    }
}

fn check_result(message: &Message, result: &[u8]) -> Result<(), Refusal> {
    if are_values_of(&message.result, result) {
        return Ok(());
    }
    Err(Refusal::misuse("the result does not match the schema"))
}

pub(crate) fn are_values_of<'a>(types: impl IntoIterator<Item = &'a Type>, bytes: &[u8]) -> bool {
    let mut reader = Reader::new(bytes);
    types.into_iter().all(|r#type| ids::admits(r#type, &mut reader)) && reader.is_empty()
}

fn finish(transaction: Transaction, ending: Result<(), Refusal>) -> Finished {
    let finish = if transaction.is_delivery() { post::finish } else { Footprint::finish };
    let verdict = ending.map_or_else(Verdict::from, |()| Verdict::Returned(transaction.result));
    finish(transaction.footprint, verdict)
}
