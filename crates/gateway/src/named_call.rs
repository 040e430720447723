//! A call as its client wrote it, with its arguments by name.
//!
//! A program takes its arguments by position, and another version may give those positions other
//! meanings. So encoded arguments never pass from one version to another. The client's JSON is
//! kept, and encoded for each version that is to run it, or whose record it is compared with.

use std::ops::Deref;

use bytes::Bytes;
use hopwire_directory::{Catalog, Program};
use hopwire_lane::InLine;
use hopwire_model::json::check_shape;
use hopwire_model::schema::{ArgumentError, Field, Message, Senders};
use hopwire_model::{
    Call, Caller, ControllerId, Digest, ObjectId, Record, RequestKey, Role, Sent, Time, letter,
};
use hopwire_protocol::Misfit;
use hopwire_task::Delivery;
use serde_json::Value as Json;

/// A gateway parses this much in less time than it runs a payment.
const SHORT_JSON_BYTES: usize = 1 << 10;

#[derive(Clone, Debug)]
pub struct NamedCall {
    call: Call,
    /// The hash of the token that it came with, which is checked again against later catalogs.
    pub token: Option<Digest>,
    /// When its client says that it sent it. Without that, a copy may turn up after any time, so its
    /// receipt is kept for good.
    pub sent: Option<Sent>,
    /// For a timer, when it is due. Its dispatcher's clock may be ahead, and a refusal is for good.
    pub not_before: Time,
    /// For a delivery: another poster's letters wait behind its own.
    pub holds_up_others: bool,
    pub in_line: Option<InLine>,
    /// For a delivery: it is beyond the places that every poster has.
    pub is_earned: bool,
    /// It was admitted only for work at other controllers than these.
    pub barred: Vec<ControllerId>,
    is_query: bool,
    /// `None` for a delivery, whose arguments are in its letter.
    json: Option<Bytes>,
    /// The version that `call` was last encoded for, and how that went.
    encoded: Option<(Digest, Result<(), Misfit>)>,
    /// A long call's arguments under each list of parameters that earlier versions have had.
    as_resend: Vec<(Vec<Field>, Option<Bytes>)>,
}

/// Everything but its arguments is the same under any version.
impl Deref for NamedCall {
    type Target = Call;

    fn deref(&self) -> &Call {
        &self.call
    }
}

impl NamedCall {
    /// An empty `json` stands for no arguments.
    pub fn new(
        object: ObjectId,
        message: &str,
        json: impl Into<Bytes>,
        caller: Caller,
        key: RequestKey,
    ) -> Self {
        let call = Call { object, message: message.into(), arguments: Bytes::new(), caller, key };
        Self {
            call,
            token: None,
            sent: None,
            not_before: Time(0),
            holds_up_others: false,
            in_line: None,
            is_earned: false,
            barred: Vec::new(),
            is_query: false,
            json: Some(json.into()),
            encoded: None,
            as_resend: Vec::new(),
        }
    }

    /// A query has no key, since nothing of it is kept.
    pub fn query(object: ObjectId, name: &str, json: impl Into<Bytes>, caller: Caller) -> Self {
        Self { is_query: true, ..Self::new(object, name, json, caller, "".into()) }
    }

    pub fn delivery(delivery: &Delivery) -> Self {
        Self {
            call: letter::delivery(&delivery.letter, delivery.retries),
            not_before: delivery.not_before,
            holds_up_others: delivery.holds_up_others,
            in_line: delivery.in_line,
            is_earned: delivery.is_earned,
            barred: Vec::new(),
            token: None,
            sent: None,
            is_query: false,
            json: None,
            encoded: None,
            as_resend: Vec::new(),
        }
    }

    /// Does as [`Self::encode_ahead`] for a short call that fits its program, without building its
    /// JSON. Returns false, having done nothing, for any other call.
    pub fn encode_ahead_from_text(&mut self, catalog: &Catalog) -> bool {
        let encode = || {
            let json = self.json.as_ref().filter(|json| json.len() <= SHORT_JSON_BYTES)?;
            check_shape(json).ok()?;
            let program = catalog.program_for(self.object.program_kind())?;
            Some((program.hash, self.allowed_by(program).ok()?.encode_arguments_in(json)?))
        };
        let Some((hash, arguments)) = encode() else { return false };
        (self.call.arguments, self.encoded) = (arguments, Some((hash, Ok(()))));
        true
    }

    /// For whoever has parsed the JSON already, outside the gateway's turn. The gateway
    /// then parses it again only if a deployment comes between.
    pub fn encode_ahead(&mut self, parsed: &Json, catalog: &Catalog) {
        let Some(program) = catalog.program_for(self.object.program_kind()) else { return };
        drop(self.encode_for(program, parsed));
        if self.is_query || self.json.as_ref().is_none_or(|json| json.len() <= SHORT_JSON_BYTES) {
            return;
        }
        for hash in catalog.versions().filter(|&hash| hash != program.hash) {
            let kind = catalog.program(hash).and_then(|old| old.schema.kind(self.object.kind()));
            if let Some(message) = kind.and_then(|kind| kind.message(&self.message))
                && self.encoded_as(message).is_none()
            {
                let arguments = message.encode_arguments(parsed).ok();
                self.as_resend.push((message.parameters.clone(), arguments));
            }
        }
    }

    fn encoded_as(&self, message: &Message) -> Option<Option<Bytes>> {
        let found = self.as_resend.iter().find(|(parameters, _)| *parameters == message.parameters);
        found.map(|(_, arguments)| arguments.clone())
    }

    /// Encodes the arguments for the version in force, and returns its hash.
    pub(crate) fn encode(&mut self, catalog: &Catalog) -> Result<Digest, Misfit> {
        let unknown = || Misfit::UnknownKind(self.object.kind().into());
        let program = catalog.program_for(self.object.program_kind()).ok_or_else(unknown)?;
        let Some(json) = &self.json else { return Ok(program.hash) };
        match &self.encoded {
            Some((hash, result)) if *hash == program.hash => result.clone(),
            _ => self.encode_for(program, &parse(json)?),
        }
        .map(|()| program.hash)
    }

    fn encode_for(&mut self, program: &Program, parsed: &Json) -> Result<(), Misfit> {
        let arguments = self.allowed_by(program).and_then(|it| Ok(it.encode_arguments(parsed)?));
        self.call.arguments = arguments.clone().unwrap_or_default();
        self.encoded.insert((program.hash, arguments.map(drop))).1.clone()
    }

    /// The VM would refuse a forbidden sender too, but only at the price of a transaction.
    fn allowed_by<'a>(&self, program: &'a Program) -> Result<&'a Message, Misfit> {
        let message = self.declared_by(program)?;
        match (message.senders, self.caller.role, self.is_query) {
            (Senders::Operators, Role::Member, true) => Err(Misfit::ForbiddenQuery),
            (Senders::Operators, Role::Member | Role::Auditor, false) => Err(Misfit::Forbidden),
            _ => Ok(message),
        }
    }

    fn declared_by<'a>(&self, program: &'a Program) -> Result<&'a Message, Misfit> {
        let name = self.object.kind();
        let kind = program.schema.kind(name).ok_or_else(|| Misfit::UnknownKind(name.into()))?;
        let declared = if self.is_query { &kind.queries } else { &kind.messages };
        declared.iter().find(|it| it.name == self.message).ok_or_else(|| {
            let known = Vec::from_iter(declared.iter().map(|it| it.name.as_str())).join(", ");
            match self.is_query {
                true => Misfit::UnknownQuery { kind: name.into(), known },
                false => Misfit::UnknownMessage { kind: name.into(), known },
            }
        })
    }

    /// Whether it says the same as a request that is settled, to the version that ran that one.
    /// So nothing deployed since can change the answer. `None` if the catalog lacks that version.
    pub(crate) fn is_resend_of(&self, settled: &Record, catalog: &Catalog) -> Option<bool> {
        let first = &settled.call;
        if !first.is_under_key(&self.object, &self.caller, &self.key) {
            return Some(false);
        }
        let is_encoded_for_it = match &self.encoded {
            // It is not worth parsing again, on this thread, to find that it still does not fit.
            Some((program, Err(_))) if *program == settled.program => return Some(false),
            encoded => *encoded == Some((settled.program, Ok(()))),
        };
        let arguments = match &self.json {
            Some(json) if !is_encoded_for_it => {
                let message = self.declared_by(catalog.program(settled.program)?).ok();
                message.and_then(|message| {
                    let encode = || message.encode_arguments(&parse(json).ok()?).ok();
                    self.encoded_as(message).unwrap_or_else(encode)
                })
            }
            _ => Some(self.arguments.clone()),
        };
        Some(
            self.message == first.message && arguments.is_some_and(|own| first.has_arguments(&own)),
        )
    }
}

fn parse(json: &[u8]) -> Result<Json, ArgumentError> {
    let json = if json.is_empty() { b"null" } else { json };
    hopwire_model::json::parse(json).map_err(|_| ArgumentError::NotAnObject)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_replica_finds_no_arguments_within_a_string() {
        let wrapped = serde_json::json!({"$serde_json::private::RawValue": r#"{"amount": 5}"#});
        assert_eq!(parse(wrapped.to_string().as_bytes()), Ok(wrapped));
    }
}
