//! A scoped token that issues, lists or revokes tokens of its own.
//!
//! Its holder may be a member, and nothing else lets a member give the directory a command. So its
//! request is admitted as a read is, and each caller has one at a time under way on a node.

use std::time::Duration;

use hopwire_directory::{Catalog, Credential};
use hopwire_model::{Scope, Time, TokenAttributes};
use http::request::Parts;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{sleep, timeout};

use super::application::Application;
use crate::api::access::{self, Authorized};
use crate::api::limits::memory::Reservation;
use crate::api::limits::reading::Reading;
use crate::api::problem::{Code, Problem};

/// A revocation that is repeated changes nothing, so no limit on tokens bounds how many there are. Yet
/// it must reach the directory, since the first may have been answered `undecided`.
const PAUSE_BEFORE_REPEAT: Duration = Duration::from_secs(1);

pub struct Parent {
    /// As of every change that was answered before its turn came.
    credential: Credential,
    reading: Reading,
    _turn: OwnedMutexGuard<()>,
}

impl Parent {
    /// `None` for an operator's token without scopes, which may do anything with tokens.
    pub async fn of(request: &mut Parts) -> Result<Option<Self>, Problem> {
        let caller: &Authorized = request.extensions.get().ok_or_else(access::unknown_token)?;
        if caller.scopes.listed().is_none() {
            return Ok(None);
        }
        let token = caller.token;
        let reading: Reading = request.extensions.remove().ok_or_else(access::unknown_token)?;
        let turn = timeout(reading.time_left(), reading.api.issuers.reach_front(&reading.caller));
        let _turn = turn.await.map_err(|_| {
            Code::Overloaded.because("your requests about tokens go one at a time; keep fewer open")
        })?;
        let credential = reading.refreshed().await?.credential(&token).cloned();
        Ok(Some(Self { credential: credential.ok_or_else(access::unknown_token)?, reading, _turn }))
    }

    pub fn memory(&self) -> Reservation {
        self.reading.reservation()
    }

    /// Itself, and those that it has issued.
    pub fn family<'a>(&'a self, catalog: &'a Catalog) -> impl Iterator<Item = &'a Credential> {
        [&self.credential].into_iter().chain(catalog.children_of(self.credential.hash))
    }

    /// Makes `wanted` the attributes of a child, unless the child could do what its parent cannot.
    pub fn adopt(&self, asked: &Application, wanted: &mut TokenAttributes) -> Result<(), Problem> {
        let Credential { hash, caller, .. } = &self.credential;
        if asked.role != caller.role || asked.names.iter().any(|name| caller.name != name) {
            let (role, name) = (caller.role.name(), &caller.name);
            return refuse(format_args!("can issue tokens only for the {role} {name}"));
        }
        let Some(scopes) = &wanted.scopes else {
            return refuse("can issue only scoped tokens; say what they may do");
        };
        if scopes.contains(&Scope::Tokens) {
            return refuse("cannot pass on the scope tokens");
        }
        let own = self.credential.scopes().unwrap_or_default();
        if let Some(wider) = scopes.iter().find(|it| !own.iter().any(|own| own.includes(it))) {
            return refuse(format_args!("lacks the scope {wider}, and so cannot pass it on"));
        }
        if let Some(own) = self.credential.subject()
            && wanted.subject.get_or_insert_with(|| own.into()) != own
        {
            return refuse(format_args!("can issue tokens only for its own subject, {own}"));
        }
        wanted.parent = Some(*hash);
        Ok(())
    }

    /// When a child expires, if it is asked to at `wanted`.
    pub fn end_of_child(&self, wanted: Option<Time>) -> Result<Time, Problem> {
        match wanted.unwrap_or(self.credential.expires) {
            end if end <= self.credential.expires => Ok(end),
            _ => refuse("expires sooner than that; give a shorter lifetime, or none"),
        }
    }

    pub async fn pace_revocation(&self, child: &Credential) {
        if child.revoked {
            sleep(PAUSE_BEFORE_REPEAT).await;
        }
    }
}

fn refuse<T>(why: impl std::fmt::Display) -> Result<T, Problem> {
    Err(Code::OutOfScope.because(format_args!("this token {why}")))
}
