//! Which scope a request needs, if its token has scopes.
//!
//! Scopes only narrow a role, so a route's [`Rule`](super::access::Rule) is checked first. They never
//! change once a token is issued, so one check is enough, by a catalog of any age.

use std::fmt::Display;
use std::sync::Arc;

use hopwire_model::{ObjectId, Scope, TokenAttributes};
use http::request::Parts;

use super::input;
use super::problem::{Code, Problem};

/// What a route asks of a token that has scopes.
#[derive(Clone, Copy)]
pub enum Needs {
    /// Every client asks these of a cluster, whatever it is for.
    Nothing,
    AnyOf(&'static [Scope]),
    /// To read the kind of the object in the path.
    ReadObject,
    /// To list the kind in the path.
    ListKind,
    /// To send something. [`Scopes::check_send`] then checks each send by its own token.
    Sending,
    /// To read something. The handler then checks each kind.
    ReadingKinds,
    /// The same, for a request that only carries reads. Each is checked and admitted by itself.
    ReadingEach,
    /// No scope is enough: whoever may do this can get all of the cluster's power.
    Unscoped,
}

/// Those of the token that made a request.
#[derive(Clone)]
pub struct Scopes(pub Option<Arc<TokenAttributes>>);

impl Scopes {
    /// `None` for a token that may do all that its role allows.
    pub fn listed(&self) -> Option<&[Scope]> {
        self.0.as_ref()?.scopes.as_deref()
    }

    pub fn check(&self, needed: &Scope) -> Result<(), Problem> {
        self.require(needed, |own| own.includes(needed))
    }

    pub fn check_send(&self, object: &ObjectId, message: &str) -> Result<(), Problem> {
        if self.listed().is_none() {
            return Ok(());
        }
        self.check(&Scope::SendMessage { kind: object.kind().into(), message: message.into() })
    }

    pub async fn check_route(&self, needs: Needs, request: &mut Parts) -> Result<(), Problem> {
        match needs {
            Needs::Nothing => Ok(()),
            Needs::AnyOf(enough) => {
                let names = Vec::from_iter(enough.iter().map(Scope::to_string)).join(" or ");
                self.require(names, |own| enough.iter().any(|it| own.includes(it)))
            }
            Needs::ReadObject => {
                let id = input::path_parameter(request, "id").await.unwrap_or_default();
                self.check(&Scope::Read(Some(input::object_id(&id)?.kind().into())))
            }
            Needs::ListKind => {
                let kind = input::path_parameter(request, "kind").await.unwrap_or_default();
                self.check(&Scope::List(Some(kind.into())))
            }
            Needs::Sending => self.require("send", |own| Scope::Send(None).includes(own)),
            Needs::ReadingKinds | Needs::ReadingEach => self.require("read", |own| {
                matches!(own, Scope::Read(_)) || own.includes(&Scope::Read(None))
            }),
            Needs::Unscoped if self.listed().is_none() => Ok(()),
            Needs::Unscoped => Err(self.refusal("a token without scopes")),
        }
    }

    fn require(
        &self,
        needed: impl Display,
        is_enough: impl Fn(&Scope) -> bool,
    ) -> Result<(), Problem> {
        if self.listed().is_none_or(|own| own.iter().any(is_enough)) {
            return Ok(());
        }
        // It may hold a name from the request.
        let needed = format!("{:.120}", needed.to_string());
        Err(self.refusal(format_args!("the scope {}", needed.escape_default())))
    }

    fn refusal(&self, needed: impl Display) -> Problem {
        let own = self.0.as_ref().and_then(|it| it.spelled_scopes()).unwrap_or_default();
        Code::OutOfScope.because(format_args!("this needs {needed}, and this token has only {own}"))
    }
}
