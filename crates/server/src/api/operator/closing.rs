//! Closing a cluster and opening it, and the restores that led to it.

use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use hopwire_directory::Command;
use hopwire_model::Time;
use hopwire_protocol::Status;
use http::request::Parts;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::ToSchema;

use super::{catalog, cluster, tokens};
use crate::api::limits::reading::Reading;
use crate::api::problem::{Code, Problem};
use crate::api::{Api, Reply, Shared, input, ok, ok_in};
use hopwire_machine::clock;

/// Enough for an election and a recovery, and within a client's usual timeout.
const SETTLED_WITHIN: Duration = Duration::from_secs(3);
const SURVEY_EVERY: Duration = Duration::from_millis(100);
/// Beyond this, the cluster's time follows the wall clocks only at an operator's word.
const TIME_BEHIND_MAX: Duration = Duration::from_secs(60);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Closed {
    /// While it is, no send or delivery of a letter begins, and members cannot read.
    closed: bool,
    /// Open a restored cluster with its old tokens, though its sources may lack their revocations.
    #[serde(default)]
    keep_tokens: bool,
    /// Open a restored cluster though a program is from before tallies were private.
    #[serde(default)]
    share_tallies: bool,
    /// Open a restored cluster though its time is over a minute behind this node's wall clock.
    #[serde(default)]
    keep_time: bool,
}

#[derive(Serialize, ToSchema)]
struct Closing {
    closed: bool,
    /// The controllers that have not shown within 3 s, or the timeout, that nothing more can commit on them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unsettled: Vec<u16>,
}

#[derive(Serialize, ToSchema)]
struct ErasView {
    /// Oldest first. Empty for a cluster that was not made by a restore.
    eras: Vec<EraView>,
    /// After a migration: the transactions up to this cut have the hashes and rules of `FORMAT` 12.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    format12_through: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct EraView {
    /// The cut to which the cluster was restored.
    after: String,
    /// What the history identifiers above that cut end with, up to the next era's.
    tag: String,
    /// The transactions from the cut up to here ran before the restore, under identifiers without
    /// this tag. Others of that time may be missing.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    kept_through: Option<String>,
}

/// Closes the cluster, or opens it. It holds for every request that is made after the answer.
///
/// Closing waits until nothing more can commit, and names any controller that does not show that.
/// The first opening after a restore is refused as `unsafe`, unless it accepts each risk that is left.
#[utoipa::path(
    put, path = "/v1/closed", tag = "cluster", params(input::Seen, input::Timeout),
    request_body = Closed,
    responses((status = 200, body = Closing, description = "The directory has saved it")),
)]
pub async fn set(State(api): Shared, head: Parts, body: Body) -> Reply {
    let deadline = Instant::now() + input::timeout(&head.headers)?;
    let wanted: Closed = input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    if !wanted.closed {
        api.went_back.check_may_open()?;
        check_is_safe_to_open(&api, &wanted).await?;
    }
    catalog::replace(&api, &head.headers, Command::SetClosed(wanted.closed)).await?;
    let unsettled = if wanted.closed { await_settling(&api, deadline).await } else { Vec::new() };
    ok(&Closing { closed: wanted.closed, unsettled })
}

async fn check_is_safe_to_open(api: &Api, wanted: &Closed) -> Result<(), Problem> {
    if !api.node.catalog().awaits_opening() {
        return Ok(());
    }
    let (catalog, now) = (catalog::refreshed(api).await?, tokens::cluster_time(api)?);
    let mut risks = Vec::new();
    let suspended = catalog.credentials().filter(|it| catalog.suspends(it));
    let living = suspended.filter(|it| !catalog.has_ended(&it.hash, now)).count();
    if living > 0 && !wanted.keep_tokens {
        risks.push(format!(
            "any of {living} old tokens may have been revoked after the restore's sources end, so \
             check `hopwire token list`, revoke those again, and give --keep-tokens"
        ));
    }
    let outdated = catalog.programs().filter(|it| it.schema.predates_private_tallies());
    let names = Vec::from_iter(outdated.map(|it| it.schema.name.as_str())).join(", ");
    if !names.is_empty() && !wanted.share_tallies {
        risks.push(format!(
            "every member could learn the room in the tallies of {names}, so build and deploy each \
             again, or give --share-tallies"
        ));
    }
    if clock::wall().since(now) > TIME_BEHIND_MAX && !wanted.keep_time {
        risks.push("its time is behind, so let that leap, or give --keep-time".into());
    }
    if risks.is_empty() || !catalog.awaits_opening() {
        return Ok(());
    }
    Err(Code::Unsafe.because(format_args!("the cluster stays closed: {}", risks.join("; and "))))
}

/// The time from which a token's `lifetime` counts. None begins while the cluster awaits a leap: by its
/// own time the leap would cut that short, and by a wall clock that is wrong it would last too long.
pub async fn start_of(api: &Api, lifetime: Option<Duration>) -> Result<Time, Problem> {
    let now = tokens::cluster_time(api)?;
    if lifetime.is_none_or(|it| it.is_zero()) || !api.node.catalog().is_closed() {
        return Ok(now);
    }
    let statuses = cluster::survey(api).await?;
    let ahead_ms = statuses.iter().filter_map(|status| Some(status.wall_offset?.ahead_ms)).max();
    let (catalog, now) = (catalog::refreshed(api).await?, tokens::cluster_time(api)?);
    // A leap follows most wall clocks, so this node's own counts only until a witness can speak for those.
    let lag = ahead_ms
        .map_or(clock::wall().since(now), |it| Duration::from_millis(it.try_into().unwrap_or(0)));
    if lag > TIME_BEHIND_MAX && catalog.is_closed() {
        return Err(Code::Closed.because(
            "the cluster's time is behind, and its leap would cut this lifetime short; run \
             `hopwire leap` or `hopwire open` first",
        ));
    }
    Ok(now)
}

/// A cluster is halted when a controller is lost, so this cannot wait for all. Returns those that are left.
async fn await_settling(api: &Api, deadline: Instant) -> Vec<u16> {
    let mut statuses = Vec::new();
    let unsettled = |statuses: &[Status]| {
        // No reply proves anything if another operator has opened it meanwhile.
        let catalog = api.node.catalog();
        Status::unsettled(if catalog.is_closed() { statuses } else { &[] }, &catalog)
    };
    let surveying = async {
        loop {
            statuses = cluster::survey(api).await.unwrap_or_default();
            if unsettled(&statuses).is_empty() {
                break;
            }
            sleep(SURVEY_EVERY).await;
        }
    };
    match timeout_at(deadline.min(Instant::now() + SETTLED_WITHIN), surveying).await {
        Ok(()) => Vec::new(),
        Err(_) => unsettled(&statuses).iter().map(|controller| controller.0).collect(),
    }
}

/// The restores that led to this cluster.
#[utoipa::path(
    get, path = "/v1/eras", tag = "audit", params(input::Timeout),
    responses((status = 200, body = ErasView, description = "One era for each restore")),
)]
pub async fn eras(reading: Reading) -> Reply {
    reading.confirm().await?;
    let view = |(after, tag, kept_through)| EraView { after, tag, kept_through };
    let eras = reading.eras().await?.spelled().map(view).collect();
    let catalog = reading.api.node.catalog();
    let migrated = Some(catalog.format12_through()).filter(|&cut| cut != Default::default());
    let format12_through = migrated.map(|cut| catalog.eras().publish(cut).to_string());
    ok_in(reading.reservation(), &ErasView { eras, format12_through })
}
