//! Machines that join, move, take another's place, or are shut out.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::{Catalog, Command, MachineChange, PublicKey, Rejection, since};
use hopwire_model::{Digest, GroupId, NodeId};
use hopwire_node::Request;
use http::HeaderMap;
use http::request::Parts;
use serde::{Deserialize, Serialize};
use tracing::info;
use utoipa::{IntoParams, ToSchema};

use super::{catalog, revoking, tokens};
use crate::api::input::{self, InPath, InQuery};
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, Shared, access, ok};
use crate::peer::Announcement;
use hopwire_machine::clock;
use hopwire_machine::config::{ArchiveUrl, ClusterConfig, NodeAddress};
use hopwire_machine::joining::{Enrolment, JoinToken, Newcomer, Welcome};
use hopwire_machine::tls::{KeyError, Sponsors};

const INVITATION_LASTS_MAX: Duration = Duration::from_secs(24 * 3600);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const URLS_IN_A_TOKEN: usize = 3;
/// A stranger can send this much.
const ENROLMENT_BYTES_MAX: usize = 4 << 10;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct InvitationTerms {
    /// A day at most.
    expires_in_seconds: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// Repeats a request, for the modules that its answer had no room for, from the one with this hash on.
    modules_from: Option<String>,
}

impl Page {
    fn start(&self) -> Result<Option<Digest>, Problem> {
        let start = self.modules_from.as_deref().map(str::parse).transpose();
        start.map_err(|_| Code::InvalidParameter.because("`modules_from` must be a module's hash"))
    }
}

#[derive(Serialize, ToSchema)]
struct InvitationView {
    /// For `hopwire join`. It is a secret, and is shown once.
    token: String,
    /// RFC 3339.
    expires: String,
}

#[derive(Serialize, ToSchema)]
struct Revoked {
    /// The node's name.
    revoked: String,
}

/// Makes a token with which one machine can join the cluster.
#[utoipa::path(
    post, path = "/v1/invitations", tag = "cluster", request_body = InvitationTerms,
    responses((status = 200, body = InvitationView, description = "The directory has saved it")),
)]
pub async fn invite(State(api): Shared, headers: HeaderMap, body: Body) -> Reply {
    let terms: InvitationTerms = json(body).await?;
    let lasts = Duration::from_secs(terms.expires_in_seconds);
    if lasts > INVITATION_LASTS_MAX {
        return Err(Code::InvalidArguments.because("a join token may last a day at most"));
    }
    let (issued, catalog) =
        (crate::api::operator::closing::start_of(&api, Some(lasts)).await?, api.node.catalog());
    let directory = catalog.placement().replicas(GroupId::Directory);
    let others = directory.other_than(api.me).filter(|&node| catalog.is_admitted(node));
    let nodes = [api.me].into_iter().chain(others).take(URLS_IN_A_TOKEN);
    let authorities = api.config.uses_tls().then(|| api.folders.keys.authorities()).transpose();
    let token = JoinToken {
        cluster: api.config.cluster_id,
        secret: hex::encode(rand::random::<[u8; 24]>()),
        urls: nodes.map(|node| api.config.address_in(&catalog, node).url).collect(),
        authorities: authorities
            .map_err(|error| Code::NotReady.because(error))?
            .unwrap_or_default(),
    };
    let (hash, expires) = (Digest::of(token.secret.as_bytes()), issued + lasts);
    let issuer = access::token_hash(&headers)?;
    change(&api, &headers, MachineChange::Invite { hash, issuer, issued, expires }).await?;
    ok(&InvitationView { token: token.to_string(), expires: clock::as_date(expires).to_string() })
}

/// Adds a node to the cluster. The bearer token is the secret within a join token.
///
/// The same machine may ask again, whatever has become of the token.
#[utoipa::path(
    post, path = "/v1/join", tag = "cluster", params(Page), request_body = Enrolment,
    responses((status = 200, body = Welcome, description = "The directory has saved it")),
)]
pub async fn join(
    State(api): Shared,
    InQuery(page): InQuery<Page>,
    request: axum::extract::Request,
) -> Reply {
    let (parts, body) = request.into_parts();
    let span = crate::api::security_log::span(&api, &parts);
    let joining = tracing::Instrument::instrument(enrol(&api, &parts, page.start()?, body), span);
    joining.await.inspect_err(|problem| {
        if problem.is_unauthorized() {
            api.failed_logins.note(&api, &parts, problem);
        }
    })
}

async fn enrol(api: &Api, head: &Parts, page: Option<Digest>, body: Body) -> Reply {
    let headers = &head.headers;
    let invitation = access::token_hash(headers)?;
    let body = input::body(body, ENROLMENT_BYTES_MAX, None).await?;
    let Enrolment { name, region, machine, claim } = input::parse_json(&body)?;
    let (claim, protocol) = (Digest::of(claim.to_string().as_bytes()), machine.protocol);
    // The answer holds the cluster's secret, so it must not rest on an old catalog. And only one
    // who is invited may write to the directory's log.
    access::refresh_for_stranger(api, head).await?;
    let catalog = api.node.catalog();
    if catalog.enrolled_by(&claim).is_none() {
        catalog.check_invitation(&invitation, tokens::cluster_time(api)?)?;
        check_newcomer(api, &catalog, None, &machine)?;
        let (address, key) = (machine.address.into(), machine.key);
        let enrol = MachineChange::Enrol { invitation, claim, name, region, address, key };
        change(api, headers, enrol).await?;
    }
    let catalog = api.node.catalog();
    let node = catalog.enrolled_by(&claim).filter(|&node| catalog.is_admitted(node));
    welcome(api, &catalog, node.ok_or(Rejection::RevokedKey)?, protocol, page)
}

/// Tells every node that a node's machine, with its disk, has other addresses.
///
/// The directory may be waiting for that very node. A node that cannot reach the directory therefore answers
/// `unreachable`, but it and its peers listen for the machine there, which then saves the move itself.
#[utoipa::path(
    put, path = "/v1/members/{name}", tag = "cluster",
    params(("name" = String, Path, example = "east-1"), input::Seen), request_body = NodeAddress,
    responses((status = 200, body = NodeAddress, description = "The directory has saved it")),
)]
pub async fn relocate(
    State(api): Shared,
    InPath(name): InPath<String>,
    headers: HeaderMap,
    body: Body,
) -> Reply {
    let moved: NodeAddress = json(body).await?;
    let node = node_named(&api.node.catalog(), &name)?;
    api.config.check_address(&moved).map_err(|error| Code::InvalidAddress.because(error))?;
    if !access::is_in_touch(&api) {
        let seen = input::seen(&headers)?.ok_or_else(|| {
            Code::SeenRequired.because(
                "a late copy of this command could undo a later one; send it with the header \
                 `Hopwire-Seen`, set to the `catalog_version` in GET /v1/cluster",
            )
        })?;
        api.node.catalog().check_move(node, moved.clone().into(), seen)?;
        info!("expects node {name} at {:?}", moved.peer);
        api.node.announce_move(Announcement { node, address: moved.into(), seen });
        let why = format!(
            "the directory cannot be reached, but this node and its peers will now hear {name} at \
             that address; start it there, and send this again to a node that has not moved"
        );
        return Err(Code::Unreachable.because(why).at(None));
    }
    let (address, how) = (moved.clone().into(), api.node.describe_move(node));
    catalog::replace(&api, &headers, Command::Relocate { node, address, how }).await?;
    ok(&moved)
}

/// Tells the directory if this node has started at another peer address than the catalog has. Only a node that
/// its peers have admitted there gets in touch to do so. A URL that differs alone may be the operator's choice.
pub async fn log_own_address(api: Arc<Api>) {
    while api.node.touch().is_none() {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    let (node, own) = (api.me, api.config.address(api.me));
    let outdated = api.address(&api.node.catalog(), node);
    loop {
        let catalog = api.node.catalog();
        // Any other is the operator's later word.
        if outdated.peer == own.peer || api.address(&catalog, node) != outdated {
            return;
        }
        let command = Command::Relocate {
            node,
            address: own.clone().into(),
            how: api.node.describe_move(node),
        };
        let (token, seen) = (Digest::default(), catalog.version());
        api.node.ask(Request::Replace { command, token, seen }).await;
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Revokes a node, and adds a new one with its name, to which its replicas move.
#[utoipa::path(
    put, path = "/v1/members/{name}/machine", tag = "cluster",
    params(("name" = String, Path, example = "east-1"), input::Seen, Page), request_body = Newcomer,
    responses((status = 200, body = Welcome, description = "The directory has saved it")),
)]
pub async fn replace(
    State(api): Shared,
    InPath(name): InPath<String>,
    InQuery(page): InQuery<Page>,
    headers: HeaderMap,
    body: Body,
) -> Reply {
    let page = page.start()?;
    let (machine, catalog): (Newcomer, _) = (json(body).await?, catalog::refreshed(&api).await?);
    let key = machine.key.clone();
    // A repeat finds its own node under that name.
    if catalog.holder_of(&key).is_none() {
        let node = catalog.placement().last_named(&name).ok_or(Rejection::NoSuchNode)?;
        check_newcomer(&api, &catalog, Some(node), &machine)?;
        let replace = |survey| {
            let (address, key) = (machine.address.clone().into(), key.clone());
            let change = MachineChange::Replace { node, address, key, survey };
            catalog::replace(&api, &headers, Command::Machine(change))
        };
        revoking::when_bearable(&api, catalog, node, replace).await?;
    }
    let catalog = api.node.catalog();
    let node = catalog.holder_of(&key).filter(|&node| catalog.is_admitted(node));
    welcome(&api, &catalog, node.ok_or(Rejection::RevokedKey)?, machine.protocol, page)
}

/// Shuts a node's machine out for good. Its replicas move, and the node is then retired.
#[utoipa::path(
    delete, path = "/v1/members/{name}/machine", tag = "cluster",
    params(("name" = String, Path, example = "east-1"), input::Seen),
    responses(
        (status = 200, body = Revoked, description = "The directory has saved it"),
        (status = 409, body = Problem, description = "The cluster cannot yet do without it, or another machine has taken its name"),
    ),
)]
pub async fn revoke_machine(
    State(api): Shared,
    InPath(name): InPath<String>,
    headers: HeaderMap,
) -> Reply {
    // A replacement takes the name, so an old catalog or a late copy would mean another machine.
    let catalog = catalog::refreshed(&api).await?;
    let node = node_named(&catalog, &name)?;
    let revoke = |survey| {
        let change = MachineChange::RevokeAfter { node, survey };
        catalog::replace(&api, &headers, Command::Machine(change))
    };
    revoking::when_bearable(&api, catalog, node, revoke).await?;
    ok(&Revoked { revoked: name })
}

pub fn node_named(catalog: &Catalog, name: &str) -> Result<NodeId, Problem> {
    Ok(catalog.placement().node_named(name).ok_or(Rejection::NoSuchNode)?)
}

/// `node` is the one that it replaces, if any.
fn check_newcomer(
    api: &Api,
    catalog: &Catalog,
    node: Option<NodeId>,
    Newcomer { protocol, address, key }: &Newcomer,
) -> Result<(), Problem> {
    // A build also speaks the protocol before its own.
    let required = catalog.protocol().required;
    if ![required, required + 1].contains(protocol) {
        return Err(Code::InvalidArguments.because(format_args!(
            "this cluster speaks protocol {required}, and that machine {protocol}; run the same \
             version of Hopwire on both"
        )));
    } else if rcgen::SubjectPublicKeyInfo::from_der(&key.0).is_err() {
        return Err(Code::InvalidArguments.because("`key` is not a public key"));
    }
    api.config.check_address(address).map_err(|error| Code::InvalidAddress.because(error))?;
    let mut others = catalog
        .placement()
        .nodes()
        .filter(|&other| Some(other) != node && catalog.is_admitted(other));
    let is_there = |&other: &NodeId| api.config.address_in(catalog, other).peer == address.peer;
    others.find(is_there).map_or(Ok(()), |other| {
        let name = catalog.placement().name(other);
        Err(Code::InvalidAddress.because(format_args!("{name} is at {}", address.peer)))
    })
}

/// `protocol` is the newcomer's.
fn welcome(
    api: &Api,
    catalog: &Catalog,
    node: NodeId,
    protocol: u32,
    page: Option<Digest>,
) -> Reply {
    // If this node is a copy, the newcomer would list the original, and lend it the copy's catalog.
    if api.address(catalog, api.me).peer != api.config.address(api.me).peer {
        return Err(Code::NotReady.because("this node has yet to log its new address; try again"));
    }
    let mut config = ClusterConfig { joined: Vec::new(), ..ClusterConfig::clone(&api.config) };
    // It is beside this node's configuration, not the newcomer's.
    let archive = config.archive.as_mut().map(|it| &mut it.url);
    for url in archive.into_iter().chain(config.personal.as_mut().map(|it| &mut it.url)) {
        let ArchiveUrl::Folder(folder) = url else { continue };
        // The archive itself may not have been made yet.
        let base = Path::new(".").join(&api.folders.config).canonicalize();
        *folder = base.map_err(|error| Code::NotReady.because(error))?.join(&*folder);
    }
    let key = catalog.key(node).filter(|_| config.uses_tls());
    let sponsors = key.map(|key| sponsor(api, key)).transpose();
    let sponsors = sponsors.map_err(|error| Code::NotReady.because(error))?;
    let page = (protocol >= since::PAGED_MODULES).then(|| catalog.page(page));
    ok(&Welcome::new(node, &config, page.as_ref().unwrap_or(catalog), sponsors))
}

fn sponsor(api: &Api, newcomer: &PublicKey) -> Result<Sponsors, KeyError> {
    let (keys, name) = (&api.folders.keys, api.config.name(api.me));
    keys.sponsors(name).extended(&keys.key(name)?, newcomer, api.config.cluster_id)
}

async fn change(api: &Api, headers: &HeaderMap, change: MachineChange) -> Result<(), Problem> {
    catalog::command(api, headers, Command::Machine(change)).await
}

async fn json<T: serde::de::DeserializeOwned>(body: Body) -> Result<T, Problem> {
    input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)
}
