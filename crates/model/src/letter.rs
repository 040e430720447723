//! A message that one object has sent to another, while it waits to be delivered.
//!
//! A letter is an ordinary object of a built-in kind. The sender's transaction creates it, and the
//! transaction that delivers it destroys it. An object is destroyed at most once, so a letter is
//! delivered at most once, and the commit protocol, the histories and the audit need no more rules.

use std::sync::LazyLock;

use bytes::Bytes;
use compact_str::CompactString;

use crate::schema::{Field, Kind, Type};
use crate::value::{Reader, Token};
use crate::{Call, Caller, Digest, ObjectId, Plain, ReceiptKey, Role, SLOTS, Time};

pub const KIND: &str = "letter";
const PREFIX: &str = "letter:";
const DELIVER: &str = "deliver";
/// No token can be issued for a name with a space in it.
const COURIER: &str = "the courier";

/// Stands for one sender and one target. Immediate letters of one line arrive in order.
pub type Line = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Letter {
    /// Whose request caused it. The target's handler is told of the same caller.
    pub caller: Caller,
    pub sender: ObjectId,
    pub target: ObjectId,
    pub message: CompactString,
    /// JSON, by name, so that a person can read it and a later version can add parameters.
    pub arguments: String,
    /// For a timer, in milliseconds since 1970.
    pub due_ms: Option<u64>,
    /// The version that wrote it. No older one may deliver it.
    pub program: Digest,
    /// The code and message with which its delivery was refused. It is not tried again.
    pub refusal: Option<(CompactString, String)>,
}

/// What a letter's id says: `letter:TARGET_KIND.SLOT.LINE.REQUEST.NUMBER`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address<'a> {
    /// Finds the program that delivers it.
    pub target_kind: &'a str,
    /// The sender's. A letter lives with its sender, so sending adds no hop and no participant.
    pub slot: u16,
    pub line: Line,
    /// Its place among the letters of one transaction.
    pub number: u16,
}

impl ObjectId {
    pub fn is_letter(&self) -> bool {
        self.as_str().starts_with(PREFIX)
    }

    pub fn letter_address(&self) -> Option<Address<'_>> {
        let mut parts = self.as_str().strip_prefix(PREFIX)?.split('.');
        Some(Address {
            target_kind: parts.next()?,
            slot: parts.next()?.parse().ok().filter(|&slot| slot < SLOTS)?,
            line: Line::from_str_radix(parts.next()?, 16).ok()?,
            number: parts.nth(1)?.parse().ok()?,
        })
    }

    /// The kind that says which program this object belongs to.
    pub fn program_kind(&self) -> &str {
        self.letter_address().map_or_else(|| self.kind(), |address| address.target_kind)
    }
}

/// The request that delivers a letter. Its key shows, in the target's history, which letter it was.
pub fn delivery(letter: &ObjectId) -> Call {
    Call {
        object: letter.clone(),
        message: DELIVER.into(),
        arguments: Bytes::new(),
        caller: Caller { role: Role::Operator, name: COURIER.into() },
        key: letter.as_str().into(),
    }
}

/// How a letter is shown. It has no messages, so no client can send it one.
pub fn kind() -> &'static Kind {
    static LETTER: LazyLock<Kind> = LazyLock::new(|| {
        let field = |name: &str| Field {
            name: name.into(),
            r#type: if name == "due" { Type::I64 } else { Type::String },
            default: None,
        };
        let names = "member operator sender target message arguments due program refused reason";
        let fields = names.split(' ').map(field).collect();
        Kind { name: KIND.into(), fields, messages: Vec::new(), owner: Some("member".into()) }
    });
    &LETTER
}

impl Letter {
    /// The time is part of it because a key may be used again once its receipt has expired.
    pub fn id(&self, request: ReceiptKey, time: Time, number: usize) -> ObjectId {
        let (kind, slot) = (self.target.kind(), self.sender.slot());
        let line = Digest::of_encoded(&(&self.sender, &self.target)).to_string();
        let request = Digest::of_encoded(&(request, time)).to_string();
        let id = format!("{PREFIX}{kind}.{slot}.{line:.16}.{request:.32}.{number}");
        id.parse().expect("a kind and these digits fit in a name")
    }

    pub fn due(&self) -> Option<Time> {
        self.due_ms.map(Time::from_millisecond)
    }

    /// Its plain fields, in the order of [`kind`].
    pub fn encode(&self) -> Plain {
        let name_as = |role| if self.caller.role == role { self.caller.name.as_str() } else { "" };
        let (code, reason) =
            self.refusal.as_ref().map_or(("", ""), |(code, reason)| (code, reason));
        let mut plain = Vec::new();
        for token in [
            Token::String(name_as(Role::Member)),
            Token::String(name_as(Role::Operator)),
            Token::String(self.sender.as_str()),
            Token::String(self.target.as_str()),
            Token::String(&self.message),
            Token::String(&self.arguments),
            Token::Integer(self.due_ms.map_or(-1, u64::cast_signed)),
            Token::String(&self.program.to_string()),
            Token::String(code),
            Token::String(reason),
        ] {
            token.write(&mut plain);
        }
        plain.into()
    }

    pub fn decode(plain: &[u8]) -> Option<Self> {
        let fields = &mut Reader::new(plain);
        let caller = match (text(fields)?, text(fields)?) {
            ("", operator) if !operator.is_empty() => (Role::Operator, operator),
            (member, _) => (Role::Member, member),
        };
        Some(Self {
            caller: Caller { role: caller.0, name: caller.1.into() },
            sender: text(fields)?.parse().ok()?,
            target: text(fields)?.parse().ok()?,
            message: text(fields)?.into(),
            arguments: text(fields)?.into(),
            due_ms: match fields.token()? {
                Token::Integer(due_ms) => due_ms.try_into().ok(),
                _ => return None,
            },
            program: text(fields)?.parse().ok()?,
            refusal: match (text(fields)?, text(fields)?) {
                ("", _) => None,
                (code, reason) => Some((code.into(), reason.into())),
            },
        })
    }
}

fn text<'a>(fields: &mut Reader<'a>) -> Option<&'a str> {
    match fields.token()? {
        Token::String(text) => Some(text),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn letter(role: Role) -> Letter {
        Letter {
            caller: Caller { role, name: "acme".into() },
            sender: "account:alice".parse().unwrap(),
            target: format!("{}:bob", "k".repeat(32)).parse().unwrap(),
            message: "notify".into(),
            arguments: "{}".into(),
            due_ms: Some(5),
            program: Digest::of(b"program"),
            refusal: Some(("frozen".into(), "it is frozen".into())),
        }
    }

    #[test]
    fn a_letter_lives_with_its_sender_and_belongs_to_its_targets_program() {
        let letter = letter(Role::Member);
        let id = letter.id(ReceiptKey([0; 16]), Time(1), 1023);
        assert_eq!(id.slot(), letter.sender.slot());
        assert_eq!((id.kind(), id.program_kind()), (KIND, letter.target.kind()));
        assert_eq!(id.letter_address().unwrap().number, 1023);
    }

    #[test]
    fn a_member_does_not_own_the_letters_of_an_operator_of_the_same_name() {
        for role in [Role::Member, Role::Operator] {
            let plain = letter(role).encode();
            assert_eq!(Letter::decode(&plain), Some(letter(role)));
            assert_eq!(kind().is_owned_by(&plain, "acme"), role == Role::Member);
        }
    }
}
