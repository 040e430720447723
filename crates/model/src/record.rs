//! What a transaction was asked to do, and what it answered.

use bytes::Bytes;
use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::request_key::other_spelling;
use crate::{AttemptId, Digest, ObjectId, Seq, Time, hashed};

/// No encoded value begins with this byte.
const ABRIDGED: u8 = 0xff;
/// Short arguments cost little, and tell an operator what was tried.
const UNABRIDGED_BYTES_MAX: usize = 256;

/// A request's idempotency key, chosen by its caller.
pub type RequestKey = CompactString;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Operator,
    Auditor,
    Member,
    /// It reads only metrics and health, so no program or history ever meets it.
    Monitor,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Operator => "operator",
            Self::Auditor => "auditor",
            Self::Member => "member",
            Self::Monitor => "monitor",
        }
    }
}

/// Whom a token stands for. Callers of different roles may have the same name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Caller {
    pub role: Role,
    pub name: CompactString,
}

impl Caller {
    pub const NAME_RULE: &str = "1 to 64 letters, digits or any of '-_.'";

    /// Whether a token can be issued to `name`. It must be able to follow the `@` of an id, and must not hold one.
    pub fn is_name(name: &str) -> bool {
        (1..=64).contains(&name.len())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
    }
}

/// One message to one object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub object: ObjectId,
    pub message: CompactString,
    /// As one version of the program encodes them, and of no meaning to any other. Equal
    /// arguments are equal bytes.
    pub arguments: Bytes,
    pub caller: Caller,
    pub key: RequestKey,
}

impl Call {
    /// No program declares a longer name.
    pub const MESSAGE_BYTES_MAX: usize = 64;

    pub fn receipt_key(&self) -> ReceiptKey {
        ReceiptKey::new(&self.object, &self.caller, &self.key)
    }

    /// Where its receipt is if format 12 was sent the key in quotes. See [`crate::request_key`].
    pub fn quoted_receipt_key(&self) -> Option<ReceiptKey> {
        other_spelling(&self.key).map(|key| ReceiptKey::new(&self.object, &self.caller, &key))
    }

    /// Puts their hash in the place of long arguments, for a record that has no need of them.
    pub fn abridge(&mut self) {
        if self.arguments.len() > UNABRIDGED_BYTES_MAX {
            self.arguments = abridged(&self.arguments).into();
        }
    }

    /// Whether it has only the hash of its arguments.
    pub fn is_abridged(&self) -> bool {
        is_abridged(&self.arguments)
    }

    /// Whether or not it has been abridged.
    pub fn has_arguments(&self, arguments: &[u8]) -> bool {
        match is_abridged(&self.arguments) {
            true => self.arguments == abridged(arguments),
            false => self.arguments == arguments,
        }
    }

    /// A [`ReceiptKey`] is only a hash of these, so whoever finds a receipt by one checks them.
    pub fn is_under_key(&self, object: &ObjectId, caller: &Caller, key: &str) -> bool {
        (&self.object, &self.caller) == (object, caller)
            && (self.key == key || other_spelling(key).as_ref() == Some(&self.key))
    }
}

pub(crate) fn is_abridged(arguments: &[u8]) -> bool {
    arguments.first() == Some(&ABRIDGED)
}

fn abridged(arguments: &[u8]) -> Vec<u8> {
    [&[ABRIDGED][..], &Digest::of(arguments).0].concat()
}

/// Finds a request's receipt. An idempotency key belongs to one caller and one object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReceiptKey(pub [u8; 16]);

impl ReceiptKey {
    pub fn new(object: &ObjectId, caller: &Caller, key: &str) -> Self {
        let Digest(hash) = hashed::request(object, caller, key);
        Self(*hash.first_chunk().expect("a digest is longer than a key"))
    }
}

/// How a program ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It returned this value, in the program's encoding.
    Returned(Bytes),
    /// It said no, trapped or met a limit. It appends nothing.
    Refused { code: CompactString, message: String },
}

impl Verdict {
    /// The codes of a program that has failed, as against one that has said no.
    pub const CRASHES: [&str; 4] = ["trapped", "out_of_fuel", "out_of_memory", "stack_overflow"];

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Returned(result) => result.len(),
            Self::Refused { message, .. } => message.len(),
        }
    }
}

/// Names a version by its entry in the object's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedRead {
    pub object: ObjectId,
    pub seq: Seq,
}

/// Which send of its key a transaction ran for. It serves the receipt, and is no part of history:
/// no hash covers it, and no export has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendId {
    /// The send bore no date, so a copy of it may turn up at any time. Its receipt never expires.
    pub is_undated: bool,
    /// Its gateway's number for it, by which it tells its own receipt from that of another send.
    #[serde(with = "crate::encoding::word")]
    pub serial: u64,
}

/// The one record that a transaction leaves, on the controller of the object it addressed. It is
/// the request's receipt, and all that an auditor needs to run the transaction again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub call: Call,
    pub send: SendId,
    pub program: Digest,
    /// The request's own time, which is below its identifier's. `now()` is the identifier's.
    pub time: Time,
    pub verdict: Verdict,
    /// Every object it appended to, on any controller.
    pub appended: Vec<ObjectId>,
    /// What it read under a lease, so that the owner did not vote on it. In order of object.
    pub leased: Vec<LeasedRead>,
    pub attempt: AttemptId,
    pub attempts: u16,
    pub hops: u16,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_is_under_no_key_but_its_own() {
        let (object, arguments) = ("cell:a".parse().unwrap(), Bytes::new());
        let caller = Caller { role: Role::Member, name: "acme".into() };
        let mut call = Call { object, message: "pay".into(), arguments, caller, key: "".into() };
        let spellings = ["a", r#""a""#, r#""\"a\"""#, r#"" a""#, r#""\" a\"""#];
        for (stored, sent) in spellings.into_iter().flat_map(|it| spellings.map(|to| (it, to))) {
            call.key = stored.into();
            let [own, key] = [stored, sent].map(crate::request_key::bare);
            let is_found = call.is_under_key(&call.object, &call.caller, &key);
            assert_eq!(is_found, own == key, "{stored} under {sent}");
        }
    }
}
