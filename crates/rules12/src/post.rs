//! Sending a letter, and delivering one.

use bytes::Bytes;
use hopwire_model::letter::{self, Letter};
use hopwire_model::value::Token;
use hopwire_model::{Call, ObjectId, Revision, Schema, Verdict, Version, Write};

use crate::footprint::{ADDRESSED, Footprint, Handle};
use crate::host::Transaction;
use crate::limits::ARGUMENT_BYTES_MAX;
use crate::refusal::Refusal;
use crate::run::are_values_of;
use crate::{Finished, Invocation, Need, ids};

/// A delivery reads the letter first. The target then takes its place as the addressed object.
pub(crate) const DELIVERED: Handle = 1;

/// Creates a letter from the addressed object, and returns its handle.
pub(crate) fn send(
    transaction: &mut Transaction,
    (target, message, arguments): (ObjectId, &str, &[u8]),
    due_ms: Option<u64>,
    schema: &Schema,
) -> Result<Handle, Refusal> {
    let kind = schema.kind(target.kind()).ok_or_else(|| Refusal::ForeignKind(target.clone()))?;
    let declared = (kind.message(message).filter(|declared| declared.posted))
        .ok_or_else(|| Refusal::misuse("the schema does not mark this message as posted"))?;
    if arguments.len() > ARGUMENT_BYTES_MAX {
        let what = "the arguments of a letter".into();
        return Err(Refusal::TooLarge { what, limit: ARGUMENT_BYTES_MAX });
    }
    if !are_values_of(declared.parameters.iter().map(|parameter| &parameter.r#type), arguments) {
        return Err(Refusal::misuse("the arguments do not match the schema"));
    }
    let (Invocation { call, program, time, .. }, sending) =
        (&transaction.invocation, transaction.call());
    let letter = Letter {
        caller: sending.caller.clone(),
        sender: sending.object.clone(),
        target,
        message: message.into(),
        arguments: declared.spell_arguments(arguments),
        due_ms,
        program: *program,
        refusal: None,
        retries: 0,
    };
    let id = ids::of_letter(&letter, call, *time, transaction.footprint.letters());
    transaction.footprint.insert_new(id, letter.encode())
}

/// Returns whether the letter was still waiting. One that was refused stays, to be seen.
pub(crate) fn cancel(footprint: &mut Footprint, handle: Handle) -> Result<bool, Refusal> {
    let touched = footprint.get(handle)?;
    touched.check_unpinned()?;
    if !touched.id().is_letter() {
        return Err(Refusal::misuse("only a letter can be cancelled"));
    }
    let is_waiting = waiting(touched.plain()).is_some();
    if is_waiting {
        touched.discard();
    }
    Ok(is_waiting)
}

fn waiting(plain: Option<&[u8]>) -> Option<Letter> {
    Letter::decode(plain?).filter(|letter| letter.refusal.is_none())
}

/// Takes up the letter that a transaction is addressed to, and says whom it is for.
pub(crate) fn unseal(transaction: &mut Transaction) -> Result<Need, Refusal> {
    let Invocation { call, time, .. } = &transaction.invocation;
    if *call != letter::delivery(&call.object, 0) {
        return Err(Refusal::NotCourier);
    }
    let touched = transaction.footprint.get(ADDRESSED)?;
    let letter = waiting(touched.plain()).ok_or_else(|| Refusal::NotFound(call.object.clone()))?;
    if letter.due() > Some(*time) {
        return Err(Refusal::NotDue);
    }
    touched.discard();
    Ok(Need { object: letter.target, at: None })
}

/// Makes the target the addressed object, and the letter's message the transaction's.
pub(crate) fn hand_over(
    transaction: &mut Transaction,
    target: Need,
    version: Version,
    schema: &Schema,
) -> Result<(), Refusal> {
    let inserted = transaction.footprint.insert(target, version);
    transaction.footprint.swap(ADDRESSED, DELIVERED);
    transaction.enclosed = Some(enclosed_call(transaction, schema)?);
    inserted.map(drop)
}

/// The call in the letter, as this version of the program takes it.
pub(crate) fn enclosed_call(
    transaction: &mut Transaction,
    schema: &Schema,
) -> Result<Call, Refusal> {
    let read = transaction.footprint.get(DELIVERED)?.plain_as_read();
    let Letter { caller, target: object, message, arguments, .. } =
        waiting(read).ok_or(Refusal::BadArguments)?;
    let Some(declared) = schema.kind(object.kind()).and_then(|kind| kind.message(&message)) else {
        return Err(Refusal::UnknownMessage { object, message });
    };
    let named = serde_json::from_str(&arguments).map_err(|_| Refusal::BadArguments)?;
    let arguments = declared.encode_arguments(&named).map_err(|_| Refusal::BadArguments)?;
    Ok(Call { object, message, arguments, caller, key: transaction.invocation.call.key.clone() })
}

/// Ends a delivery. If the target refused, nothing that it did is kept, but the transaction
/// commits all the same: it writes the refusal in the letter, and returns its code.
pub(crate) fn finish(mut footprint: Footprint, verdict: Verdict) -> Finished {
    footprint.swap(ADDRESSED, DELIVERED);
    let letter = footprint.get(ADDRESSED).ok().and_then(|letter| waiting(letter.plain_as_read()));
    let mut finished = footprint.finish(verdict);
    if let (Some(letter), Verdict::Refused { code, message }) = (letter, finished.verdict.clone()) {
        let mut result = Vec::new();
        Token::String(&code).write(&mut result);
        finished.verdict = Verdict::Returned(Bytes::from(result));
        let refused = Letter { refusal: Some((code, message)), ..letter };
        finished.claims[0].write = Some(Write::Put(Revision::UNBORN, refused.encode()));
    }
    finished
}
