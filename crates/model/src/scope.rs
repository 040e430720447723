//! What a token may do, within what its role allows.

use std::fmt;
use std::str::FromStr;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::{Call, Digest, ObjectId, Role};

/// One thing that a token may do. It is stored as the text that users write.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Scope {
    /// Send any message to objects of this kind, or with `None` of every kind.
    Send(Option<CompactString>),
    SendMessage {
        kind: CompactString,
        message: CompactString,
    },
    /// Read, query, watch and list objects of this kind, or with `None` of every kind.
    Read(Option<CompactString>),
    List(Option<CompactString>),
    /// Read the log of changes.
    Changes,
    /// Read all that an auditor can.
    Audit,
    Backup,
    /// Look at nodes, metrics, quotas and switches.
    Status,
    /// Close and open the cluster, drain nodes, split controllers, and set quotas and switches.
    Operate,
    Deploy,
    /// Issue narrower tokens under its own name, and list and revoke those.
    Tokens,
    /// Store, read and erase personal data.
    Personal,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "\"{}\" is not a scope; the scopes are send, send:KIND, send:KIND.MESSAGE, read, read:KIND, \
     list, list:KIND, changes, audit, backup, status, operate, deploy, tokens and personal",
    .0.escape_default()
)]
pub struct InvalidScope(String);

/// What a token has besides its role, its name and its lifetime. None of it ever changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Attribute>", into = "Vec<Attribute>")]
pub struct TokenAttributes {
    /// `None` for a token that may do all that its role allows.
    pub scopes: Option<Vec<Scope>>,
    /// The person or system that holds it.
    pub subject: Option<CompactString>,
    /// The hash of the token that issued it by [`Scope::Tokens`], and with which it ends.
    pub parent: Option<Digest>,
}

/// The stored form. A new attribute is a new variant at the end, so a build that does not know it
/// fails to read the token, and cannot take the token for a wider one.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Attribute {
    Scopes(Vec<Scope>),
    Subject(CompactString),
    Parent(Digest),
}

impl Scope {
    /// Whether a token with this scope may do all that one with `other` may.
    pub fn includes(&self, other: &Self) -> bool {
        use Scope::*;
        match (self, other) {
            (Send(None), Send(_) | SendMessage { .. })
            | (Read(None), Read(_) | List(_))
            | (List(None), List(_))
            | (Audit | Backup, Audit | Changes | Read(_) | List(_))
            | (Operate, Status) => true,
            (Send(Some(own)), SendMessage { kind, .. }) | (Read(Some(own)), List(Some(kind))) => {
                own == kind
            }
            _ => self == other,
        }
    }

    /// Whether a caller of this role has any use for it.
    pub fn suits(&self, role: Role) -> bool {
        use Scope::*;
        matches!(
            (role, self),
            (Role::Operator, _)
                | (_, Tokens)
                | (Role::Member, Send(_) | SendMessage { .. } | Read(_) | List(_) | Personal)
                | (Role::Auditor, Read(_) | List(_) | Changes | Audit)
                | (Role::Monitor, Status)
        )
    }
}

impl FromStr for Scope {
    type Err = InvalidScope;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let kind = |kind: &str| {
            (ObjectId::kind_of(&format!("{kind}:any")) == Some(kind)).then(|| kind.into())
        };
        let message = |name: &str| {
            let is_name = (1..=Call::MESSAGE_BYTES_MAX).contains(&name.len())
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
            is_name.then(|| name.into())
        };
        let parse = || {
            Some(match text.split_once(':') {
                Some(("send", target)) => match target.split_once('.') {
                    Some((of, name)) => {
                        Self::SendMessage { kind: kind(of)?, message: message(name)? }
                    }
                    None => Self::Send(Some(kind(target)?)),
                },
                Some(("read", of)) => Self::Read(Some(kind(of)?)),
                Some(("list", of)) => Self::List(Some(kind(of)?)),
                _ => match text {
                    "send" => Self::Send(None),
                    "read" => Self::Read(None),
                    "list" => Self::List(None),
                    "changes" => Self::Changes,
                    "audit" => Self::Audit,
                    "backup" => Self::Backup,
                    "status" => Self::Status,
                    "operate" => Self::Operate,
                    "deploy" => Self::Deploy,
                    "tokens" => Self::Tokens,
                    "personal" => Self::Personal,
                    _ => return None,
                },
            })
        };
        parse().ok_or_else(|| InvalidScope(format!("{text:.120}")))
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (word, kind) = match self {
            Self::SendMessage { kind, message } => return write!(f, "send:{kind}.{message}"),
            Self::Send(kind) => ("send", kind),
            Self::Read(kind) => ("read", kind),
            Self::List(kind) => ("list", kind),
            Self::Changes => ("changes", &None),
            Self::Audit => ("audit", &None),
            Self::Backup => ("backup", &None),
            Self::Status => ("status", &None),
            Self::Operate => ("operate", &None),
            Self::Deploy => ("deploy", &None),
            Self::Tokens => ("tokens", &None),
            Self::Personal => ("personal", &None),
        };
        f.write_str(word)?;
        kind.iter().try_for_each(|kind| write!(f, ":{kind}"))
    }
}

impl TryFrom<String> for Scope {
    type Error = InvalidScope;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Scope> for String {
    fn from(scope: Scope) -> Self {
        scope.to_string()
    }
}

impl TokenAttributes {
    /// As `--may` takes them.
    pub fn spelled_scopes(&self) -> Option<String> {
        Some(Vec::from_iter(self.scopes.as_ref()?.iter().map(Scope::to_string)).join(","))
    }
}

impl From<Vec<Attribute>> for TokenAttributes {
    fn from(stored: Vec<Attribute>) -> Self {
        let mut all = Self::default();
        for attribute in stored {
            match attribute {
                Attribute::Scopes(scopes) => all.scopes = Some(scopes),
                Attribute::Subject(subject) => all.subject = Some(subject),
                Attribute::Parent(parent) => all.parent = Some(parent),
            }
        }
        all
    }
}

impl From<TokenAttributes> for Vec<Attribute> {
    fn from(TokenAttributes { scopes, subject, parent }: TokenAttributes) -> Self {
        let (scopes, subject) = (scopes.map(Attribute::Scopes), subject.map(Attribute::Subject));
        [scopes, subject, parent.map(Attribute::Parent)].into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each scope, with the others that it includes.
    const INCLUDED: &[(&str, &[&str])] = &[
        ("send", &["send:a", "send:b", "send:a.pay", "send:a.pay-2", "send:b.pay"]),
        ("send:a", &["send:a.pay", "send:a.pay-2"]),
        ("send:b", &["send:b.pay"]),
        ("send:a.pay", &[]),
        ("send:a.pay-2", &[]),
        ("send:b.pay", &[]),
        ("read", &["read:a", "list", "list:a", "list:b"]),
        ("read:a", &["list:a"]),
        ("list", &["list:a", "list:b"]),
        ("list:a", &[]),
        ("list:b", &[]),
        ("changes", &[]),
        ("audit", &["read", "read:a", "list", "list:a", "list:b", "changes"]),
        ("backup", &["read", "read:a", "list", "list:a", "list:b", "changes", "audit"]),
        ("status", &[]),
        ("operate", &["status"]),
        ("deploy", &[]),
        ("tokens", &[]),
        ("personal", &[]),
    ];

    #[test]
    fn each_scope_is_spelled_as_it_is_parsed_and_includes_only_what_it_should() {
        for (text, included) in INCLUDED {
            let scope: Scope = text.parse().unwrap();
            assert_eq!(scope.to_string(), *text);
            for (other, _) in INCLUDED {
                let expected = other == text || included.contains(other);
                assert_eq!(scope.includes(&other.parse().unwrap()), expected, "{text}, {other}");
            }
        }
    }

    #[test]
    fn text_that_is_nearly_a_scope_is_refused_and_quoted_harmlessly() {
        let near =
            ["", "send:", "send:a.", "send:.pay", "send:a.b.c", "send:a:b", "send:*", "Read"];
        for text in near.into_iter().chain(["read:a.pay", "read:A", "audit:a", "read,list"]) {
            assert!(text.parse::<Scope>().is_err(), "{text}");
        }
        let hostile = format!("\u{1b}[2J\n{}", "x".repeat(1 << 20));
        let message = hostile.parse::<Scope>().unwrap_err().to_string();
        assert!(message.len() < 400 && !message.contains(char::is_control), "{message}");
    }

    #[test]
    fn an_attribute_or_a_scope_of_a_later_release_is_never_skipped() {
        let read = |json| serde_json::from_str::<TokenAttributes>(json);
        let scopes = read(r#"[{"scopes":["read"]}]"#).unwrap().scopes;
        assert_eq!(scopes, Some(vec![Scope::Read(None)]));
        assert!(read(r#"[{"scopes":["later"]}]"#).is_err());
        assert!(read(r#"[{"issuer":"corp"}]"#).is_err());
    }
}
