//! A request for new tokens, and whether it is sound.

use hopwire_directory::Credential;
use hopwire_model::{Caller, Digest, Role, Scope, TokenAttributes};
use serde::Deserialize;
use utoipa::ToSchema;

use crate::api::input::never_null;
use crate::api::problem::{Code, Problem};

const NAMES_MAX: usize = 10_000;
/// For one token's scopes, with the commas between them.
const SCOPES_BYTES_MAX: usize = 1_024;
/// As OpenID Connect allows for `sub`.
const SUBJECT_BYTES_MAX: usize = 255;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Application {
    /// `operator`, `auditor`, `member` or `monitor`.
    #[schema(value_type = String)]
    pub role: Role,
    /// One token is made for each. A member's name is what programs know it by.
    pub names: Vec<String>,
    /// Unless this is given they never expire, or expire with the scoped token that issues them.
    pub expires_in_seconds: Option<u64>,
    /// Their scopes, such as `send:account.accrue` or `read`. Leave it out for tokens that may do all
    /// that their role allows. An empty list and null are refused, since either may be a mistake.
    #[serde(default, deserialize_with = "never_null")]
    #[schema(value_type = Vec<String>, min_items = 1)]
    may: Option<Vec<String>>,
    /// The person or system that will hold them, by an opaque id. It is kept for good.
    pub subject: Option<String>,
}

impl Application {
    /// Checks all that depends on nobody else.
    pub fn attributes(&self) -> Result<TokenAttributes, Problem> {
        check_names(&self.names)?;
        let is_subject = |text: &String| {
            (1..=SUBJECT_BYTES_MAX).contains(&text.len())
                && text.bytes().all(|byte| byte.is_ascii_graphic())
        };
        if !self.subject.as_ref().is_none_or(is_subject) {
            return Err(Code::InvalidArguments.because(format_args!(
                "a subject is an id of 1 to {SUBJECT_BYTES_MAX} printable ASCII characters, without spaces"
            )));
        }
        Ok(TokenAttributes {
            scopes: self.may.as_deref().map(|texts| self.scopes(texts)).transpose()?,
            subject: self.subject.as_deref().map(Into::into),
            parent: None,
        })
    }

    fn scopes(&self, texts: &[String]) -> Result<Vec<Scope>, Problem> {
        let bytes: usize = texts.iter().map(|text| text.trim().len() + 1).sum();
        if !(1..=SCOPES_BYTES_MAX + 1).contains(&bytes) {
            return Err(Code::InvalidArguments.because(format_args!(
                "give at least one scope, and at most {SCOPES_BYTES_MAX} bytes of them"
            )));
        }
        let founder = Credential::founding(Digest::default()).caller;
        if self.role == founder.role && self.names.iter().any(|name| founder.name == name) {
            return Err(Code::InvalidArguments.because(
                "a scoped token would hold the founding token's name to quotas; choose another name",
            ));
        }
        let mut scopes = Vec::new();
        for text in texts {
            let scope: Scope =
                text.trim().parse().map_err(|error| Code::InvalidArguments.because(error))?;
            if !scope.suits(self.role) {
                return Err(Code::InvalidArguments.because(format_args!(
                    "scopes only narrow a role, and no {} may do what the scope {scope} allows",
                    self.role.name()
                )));
            }
            if !scopes.contains(&scope) {
                scopes.push(scope);
            }
        }
        Ok(scopes)
    }
}

pub fn check_names(names: &[String]) -> Result<(), Problem> {
    if (1..=NAMES_MAX).contains(&names.len()) && names.iter().all(|name| Caller::is_name(name)) {
        return Ok(());
    }
    Err(Code::InvalidArguments
        .because(format_args!("give 1 to {NAMES_MAX} names, each of {}", Caller::NAME_RULE)))
}
