//! A message that one object has sent to another, while it waits to be delivered.
//!
//! A letter is an ordinary object of a built-in kind. The sender's transaction creates it, and the
//! transaction that delivers it destroys it. An object is destroyed at most once, so a letter is
//! delivered at most once, and the commit protocol, the histories and the audit need no more rules.
//!
//! A refused delivery rewrites its letter: as a timer for the next try, if the message has a policy
//! that allows one, and otherwise as refused. An operator can then have it tried again, or discard it.

use std::sync::LazyLock;

use bytes::Bytes;
use compact_str::CompactString;

use crate::dated::{DATE_MAX, split_date};
use crate::schema::{Field, Kind, Message, Type};
use crate::value::{Reader, Token};
use crate::{
    Call, Caller, Digest, Entry, Key, ObjectId, Plain, ReceiptKey, Record, Role, Time, Verdict,
    hashed,
};

pub const KIND: &str = "letter";
const PREFIX: &str = "letter:";
const DELIVER: &str = "deliver";
/// What an operator may send to a letter that was refused.
pub const RETRY: &str = "retry";
pub const DISCARD: &str = "discard";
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
    /// The code and message with which its delivery was refused. It no longer waits.
    pub refusal: Option<(CompactString, String)>,
    /// How often it has been made to wait again, after a refusal.
    pub retries: u32,
}

/// What a letter's id says: `letter:~DATE-TARGET_KIND.KEY.LINE.REQUEST.NUMBER`.
///
/// One from `FORMAT` 12 has no date, and a slot in place of the key. Nothing in it gives its sender's
/// key, so it lives at that of its line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address<'a> {
    /// Finds the program that delivers it.
    pub target_kind: &'a str,
    /// The sender's. A letter lives with its sender, so sending adds no hop and no participant.
    pub key: Key,
    pub line: Line,
    /// Its place among the letters of one transaction.
    pub number: u16,
}

impl ObjectId {
    pub fn is_letter(&self) -> bool {
        self.as_str().starts_with(PREFIX)
    }

    pub fn letter_address(&self) -> Option<Address<'_>> {
        let name = self.as_str().strip_prefix(PREFIX)?;
        let dated = split_date(name).map(|(_, name)| name);
        let mut parts = dated.unwrap_or(name).split('.');
        let target_kind = parts.next()?;
        let key = u64::from_str_radix(parts.next()?, 16).ok()?;
        let line = Line::from_str_radix(parts.next()?, 16).ok()?;
        let key = Key(if dated.is_some() { key } else { line });
        Some(Address { target_kind, key, line, number: parts.nth(1)?.parse().ok()? })
    }

    /// The kind that says which program this object belongs to.
    pub fn program_kind(&self) -> &str {
        self.letter_address().map_or_else(|| self.kind(), |address| address.target_kind)
    }
}

/// The request that delivers a letter. Its key shows, in the target's history, which letter it was.
/// Each retry has its own, or it would be answered from the first try's receipt.
pub fn delivery(letter: &ObjectId, retries: u32) -> Call {
    Call {
        object: letter.clone(),
        message: DELIVER.into(),
        arguments: Bytes::new(),
        caller: Caller { role: Role::Operator, name: COURIER.into() },
        key: if retries == 0 {
            letter.as_str().into()
        } else {
            format!("{letter}+{retries}").into()
        },
    }
}

/// A delivery that its target refused. Such a transaction commits, since it rewrites its letter.
pub struct Bounce<'a> {
    pub code: &'a str,
    /// As it has been left: refused, or waiting for its next try.
    pub letter: Letter,
}

impl<'a> Bounce<'a> {
    pub fn of(record: &'a Record, entries: &[(ObjectId, Entry)]) -> Option<Self> {
        let [(_, entry)] = entries else { return None };
        let code = Self::code_in(record)?;
        Some(Self { code, letter: Letter::decode(&entry.version.state.as_ref()?.plain)? })
    }

    /// The code, if this is a bounce. Only its entry can tell a bounce from a handler that has changed
    /// nothing and returned a string.
    pub fn code_in(record: &'a Record) -> Option<&'a str> {
        let (Verdict::Returned(result), [_]) = (&record.verdict, &record.appended[..]) else {
            return None;
        };
        text(&mut Reader::new(result)).filter(|_| record.call.is_delivery())
    }
}

impl Call {
    /// Whether it is the courier's, and so no client's.
    pub fn is_delivery(&self) -> bool {
        self.object.is_letter() && self.caller.role == Role::Operator && self.caller.name == COURIER
    }
}

/// How a letter is shown, and what operators can send it.
pub fn kind() -> &'static Kind {
    static LETTER: LazyLock<Kind> = LazyLock::new(|| {
        let field = |name: &str| Field {
            name: name.into(),
            r#type: if matches!(name, "due" | "retries") { Type::I64 } else { Type::String },
            default: (name == "retries").then(|| "0".into()),
        };
        let names =
            "member operator sender target message arguments due program refused reason retries";
        let fields = names.split(' ').map(field).collect();
        let messages =
            [RETRY, DISCARD].map(|name| Message { name: name.into(), ..Message::default() }).into();
        Kind {
            name: KIND.into(),
            fields,
            messages,
            owner: Some("member".into()),
            ..Kind::default()
        }
    });
    &LETTER
}

impl Letter {
    /// It is dated by its request, so a letter that has been delivered can be forgotten.
    pub fn id(&self, request: ReceiptKey, time: Time, number: usize) -> ObjectId {
        let (kind, key) = (self.target.kind(), self.sender.key());
        let line = self.line();
        let request = hashed::letters(request, time).to_string();
        let date = time.millisecond().min(DATE_MAX);
        let id = format!("{PREFIX}~{date}-{kind}.{key}.{line:016x}.{request:.32}.{number}");
        id.parse().expect("a kind and these digits fit in a name")
    }

    pub fn line(&self) -> Line {
        let Digest(hash) = hashed::line(&self.sender, &self.target);
        Line::from_be_bytes(*hash.first_chunk().expect("a digest is longer"))
    }

    pub fn due(&self) -> Option<Time> {
        self.due_ms.map(Time::from_millisecond)
    }

    /// The same letter, as a timer for one more try.
    pub fn again_at(self, due_ms: u64) -> Self {
        Self { due_ms: Some(due_ms), refusal: None, retries: self.retries + 1, ..self }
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
        // Records from before there were retries must replay to the same bytes.
        if self.retries > 0 {
            Token::Integer(self.retries.into()).write(&mut plain);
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
            retries: match fields.token() {
                Some(Token::Integer(retries)) => retries.try_into().ok()?,
                _ => 0,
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
            retries: 2,
            arguments: "{}".into(),
            due_ms: Some(5),
            program: Digest::of(b"program"),
            refusal: Some(("frozen".into(), "it is frozen".into())),
        }
    }

    #[test]
    fn a_letter_lives_with_its_sender_and_belongs_to_its_targets_program() {
        let letter = letter(Role::Member);
        let id = letter.id(ReceiptKey([0; 16]), Time::from_millisecond(9_999_999_999_999), 1023);
        assert_eq!(id.key(), letter.sender.key());
        assert_eq!((id.kind(), id.program_kind()), (KIND, letter.target.kind()));
        assert_eq!(id.letter_address().unwrap().number, 1023);
    }

    #[test]
    fn a_letter_of_format_12_keeps_its_id_and_lives_at_the_key_of_its_line() {
        let id = format!("letter:account.16383.00000000000000ff.{}.7", "a".repeat(32));
        let id: ObjectId = id.parse().unwrap();
        let address = Address { target_kind: "account", key: Key(255), line: 255, number: 7 };
        assert_eq!((id.letter_address(), id.key(), id.date()), (Some(address), Key(255), None));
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
