//! The log of who changed the cluster, and of who failed to get in.
//!
//! Each line is written by the node that took the request. None holds a secret, nor anything that
//! a stranger wrote: a token is named by its id, and only if the cluster knows it.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use hopwire_directory::{Catalog, Command, Credential, MachineChange};
use hopwire_model::{Moment, Standing, Time};
use http::request::Parts;
use tracing::{Span, info, info_span, warn};

use super::operator::tokens;
use super::problem::Problem;
use super::transport::connections::ClientConnection;
use super::{Api, access};
use hopwire_machine::clock;

const FAILURES_PER_WINDOW: u32 = 10;
const WINDOW: Duration = Duration::from_secs(5);

/// Anyone can fail to log in, and must not fill the disk by it.
#[derive(Default)]
pub struct FailedLogins(Mutex<Window>);

#[derive(Default)]
struct Window {
    ends: Moment,
    logged: u32,
    skipped: u64,
}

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
        token = known.as_ref().map(|known| tokens::id_of(&known.hash)),
        from = connection.map(|connection| connection.address().to_string()),
    )
}

impl FailedLogins {
    pub fn note(&self, api: &Api, request: &Parts, problem: &Problem) {
        api.metrics.failed_logins.inc();
        if let Some(skipped) = self.take_turn(clock::now()) {
            let reason = problem.message();
            span(api, request).in_scope(|| warn!(reason, skipped, "failed login"));
        }
    }

    /// With how many went unlogged since the last turn.
    fn take_turn(&self, now: Moment) -> Option<u64> {
        let mut window = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if now >= window.ends {
            (window.ends, window.logged) = (now + WINDOW, 0);
        }
        if window.logged == FAILURES_PER_WINDOW {
            window.skipped += 1;
            return None;
        }
        window.logged += 1;
        Some(std::mem::take(&mut window.skipped))
    }
}

impl Changes {
    pub fn of(command: &Command, before: &Catalog) -> Self {
        Self(match command {
            Command::Deploy(program) | Command::DeployOneWay(program) => {
                vec![format!("deployed module {}", program.hash)]
            }
            Command::RollBack { to, .. } => vec![format!("rolled back to module {to}")],
            Command::Relocate { node, address, .. } => {
                let name = before.placement().name(*node);
                vec![format!("moved node {name} to {:?} and {:?}", address.peer, address.url)]
            }
            Command::Curtail(credential) => {
                return Self::of(&Command::Record(vec![credential.clone()]), before);
            }
            Command::Place(step) => vec![format!("changed the placement: {step:?}")],
            &Command::DrainKeepingLayout(node) => {
                return Self::of(
                    &Command::SetStanding { node, standing: Standing::Draining },
                    before,
                );
            }
            Command::SetStanding { node, standing } => {
                let standing = format!("{standing:?}").to_lowercase();
                vec![format!("made node {} {standing}", before.placement().name(*node))]
            }
            Command::Machine(change) => vec![machine_change(change, before)],
            Command::Record(all) => all.iter().map(|given| token_change(given, before)).collect(),
            Command::AllowLeap(to) => {
                let to = humantime::format_rfc3339_seconds(UNIX_EPOCH + to.since(Time(0)));
                vec![format!("allowed the cluster's time to leap up to {to}")]
            }
            Command::SetSwitch { switch, is_on } => {
                vec![format!(
                    "switched {} {}",
                    serde_json::json!(switch),
                    if *is_on { "on" } else { "off" }
                )]
            }
            Command::RequireProtocol(to) => vec![format!("required protocol {to} of every node")],
            Command::UseProtocol(to) => vec![format!("finished the upgrade to protocol {to}")],
            Command::SetClosed(true) => vec!["closed the cluster".into()],
            Command::SetClosed(false) => vec!["opened the cluster".into()],
            Command::SetQuotas { member, settings } => {
                let member = member.as_deref().unwrap_or("all members");
                let settings = serde_json::to_string(settings).expect("they are plain data");
                vec![format!("set the quotas of {member} to {settings}")]
            }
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

fn machine_change(change: &MachineChange, before: &Catalog) -> String {
    let name = |node: &_| before.placement().name(*node);
    match change {
        MachineChange::Invite { hash, expires, .. } => {
            format!("issued join token {}, until {}", tokens::id_of(hash), clock::as_date(*expires))
        }
        MachineChange::Enrol { invitation, name, address, .. } => {
            let token = tokens::id_of(invitation);
            format!("enrolled node {name:?} at {:?}, by join token {token}", address.peer)
        }
        MachineChange::Replace { node, address, .. } => {
            format!(
                "revoked node {}, and replaced it with a new one at {:?}",
                name(node),
                address.peer
            )
        }
        MachineChange::Revoke { node } | MachineChange::RevokeAfter { node, .. } => {
            format!("revoked the machine of node {}", name(node))
        }
    }
}

fn token_change(given: &Credential, before: &Catalog) -> String {
    // The founding token is in no catalog until it is curtailed.
    let is_new = before.credential(&given.hash).is_none() && given.issued != Time(0);
    let done = match (given.revoked, is_new) {
        (true, _) => "revoked",
        (false, true) => "issued",
        (false, false) => "set the expiry of",
    };
    let role = format!("{:?}", given.caller.role).to_lowercase();
    format!("{done} token {} of the {role} {}", tokens::id_of(&given.hash), given.caller.name)
}
