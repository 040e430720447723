//! The log of who changed the cluster, and of who failed to get in.
//!
//! Each line is written by the node that took the request. None holds a secret, nor anything that
//! a stranger wrote: a token is named by its id, and only if the cluster knows it.

use std::sync::Arc;

use hopwire_directory::{Catalog, Command, Credential, token_id};
use hopwire_model::Time;
use http::request::Parts;
use tracing::{Span, info, info_span, warn};

use super::problem::Problem;
use super::transport::connections::ClientConnection;
use super::{Api, access};
use crate::log_ration::LogRation;
use hopwire_machine::clock;

/// Anyone can fail to log in, and must not fill the disk by it.
#[derive(Default)]
pub struct FailedLogins(LogRation);

/// What a command does, a line for each thing.
pub struct Changes(Vec<String>);

/// Adds to each line who made the request, and from where.
pub fn span(api: &Api, request: &Parts) -> Span {
    let known = access::token_hash(&request.headers).ok();
    let known = known.and_then(|hash| access::credential(api, &api.node.catalog(), hash));
    let connection = request.extensions.get::<Arc<ClientConnection>>();
    info_span!(
        "request",
        by = known.as_ref().map(|known| known.caller.name.as_str()),
        token = known.as_ref().map(|known| token_id(&known.hash)),
        from = connection.map(|connection| connection.address().to_string()),
    )
}

impl FailedLogins {
    pub fn note(&self, api: &Api, request: &Parts, problem: &Problem) {
        api.metrics.failed_logins.inc();
        if let Some(skipped) = self.0.take_turn(clock::now()) {
            let reason = problem.message();
            span(api, request).in_scope(|| warn!(reason, skipped, "failed login"));
        }
    }
}

impl Changes {
    pub fn of(command: &Command, before: &Catalog) -> Self {
        Self(match command {
            Command::Record(all) => all.iter().map(|given| token_change(given, before)).collect(),
            Command::Curtail(given) => vec![token_change(given, before)],
            other => other.describe(before).into_iter().collect(),
        })
    }

    /// A command that was not answered may be in force all the same.
    pub fn log(self, result: &Result<(), Problem>) {
        match result {
            Ok(()) => self.0.iter().for_each(|change| info!("{change}")),
            Err(problem) if problem.is_undecided() => {
                self.0.iter().for_each(|change| warn!("may have {change}"));
            }
            Err(problem) => log_refusal(problem),
        }
    }
}

pub fn log_refusal(problem: &Problem) {
    info!(reason = problem.message(), "refused a change");
}

fn token_change(given: &Credential, before: &Catalog) -> String {
    // The founding token is in no catalog until it is curtailed.
    let is_new = before.credential(&given.hash).is_none() && given.issued != Time(0);
    let done = match (given.revoked, is_new) {
        (true, _) => "revoked",
        (false, true) => "issued",
        (false, false) => "set the expiry of",
    };
    let role = given.caller.role.name();
    format!("{done} token {} of the {role} {}", token_id(&given.hash), given.caller.name)
}
