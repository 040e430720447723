//! What `hopwire backup` copies, in the backup's own terms.
//!
//! Identifiers here are the bare ones that are stored. Each answer names the cluster instead.

use axum::body::Body;
use axum::extract::State;
use axum::response::IntoResponse;
use hopwire_backup::{
    ClusterId, Delivery, Era, Expiry, Hash, Holder, Id, Identity, KeyRange, KeySpace, Offer, Page,
    Program, Quota, Report, Role, Settings, Token,
};
use hopwire_directory::{Catalog, Credential, Landmark, QuotaSettings};
use hopwire_model::{self as model, ControllerId, HistoryId, Key, Layout, Moment, Rfc3339, Time};
use hopwire_protocol::{Found, Query, Scan};
use http::header;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{backup_landmark, catalog};
use crate::api::input::{self, InQuery, Timeout};
use crate::api::limits::reading::Reading;
use crate::api::objects::feed;
use crate::api::problem::Code;
use crate::api::{Api, Reply, Shared, ok};
use hopwire_machine::clock;

/// Entries and records have been encoded in the same way since this `FORMAT`.
const ITEM_ENCODING: u32 = 17;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Kept {
    /// The cluster that the backup is of. The landmark of another cluster is not compared.
    #[param(value_type = Option<String>)]
    cluster: Option<ClusterId>,
    /// The `landmark` of an earlier answer. If the cluster no longer has it, this answer has `went_back`.
    landmark: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageWanted {
    /// The first key of a range. Any will do, so a backup carries on when a controller splits.
    /// It is in decimal, and may be too large for a signed integer of 64 bits.
    #[param(value_type = String)]
    first: u64,
    /// Its last.
    #[param(value_type = String)]
    last: u64,
    /// Where the page begins, as 32 hexadecimal digits.
    #[param(value_type = String)]
    after: Id,
    /// The cut to stop at, in the same form. Without it, one that covers all that was acknowledged.
    #[param(value_type = Option<String>)]
    at: Option<Id>,
}

/// The time of the latest cut that a follower has reported to this process, and when it first did.
#[derive(Default)]
pub struct Reported(Mutex<Option<(Time, Moment)>>);

/// How far the most advanced `hopwire backup --follow` has come.
#[derive(Serialize, ToSchema)]
pub struct BackupView {
    /// Of its cut, in RFC 3339.
    #[schema(value_type = String, format = DateTime)]
    time: Rfc3339,
    /// The age of that cut. It goes on growing if the backup stops.
    pub lag_ms: u64,
}

impl BackupView {
    pub fn of(api: &Api) -> Option<Self> {
        let (time, reported_at) = (*api.backup.0.lock())?;
        // The cluster's time stands still on a node that is cut off, and the lag must not.
        let lag = api.node.said_time().since(time).max(clock::now().since(reported_at));
        Some(Self { time: Rfc3339(time), lag_ms: lag.as_millis() as u64 })
    }
}

/// What a backup has to copy: the cluster's identity, its ranges of keys, and the catalog's version.
#[utoipa::path(
    get, path = "/v1/backup", tag = "backup", params(Kept),
    responses((status = 200, body = Object, description = "For `hopwire backup`")),
)]
pub async fn offer(State(api): Shared, InQuery(kept): InQuery<Kept>) -> Reply {
    let shown = kept.landmark.filter(|_| kept.cluster == Some(identity(&api).cluster));
    let shown = shown.map_or(Ok(Landmark::default()), |text| text.parse());
    let shown = shown.map_err(|why| Code::InvalidParameter.because(why))?;
    let compare = || backup_landmark::compare(&api, shown);
    let (catalog, comparison) = tokio::try_join!(catalog::refreshed(&api), compare())?;
    // The refresh may have brought the news that an upgrade is finished.
    let comparison = if comparison.is_some() { comparison } else { compare().await? };
    if let Some(closure) = catalog.unconfirmed() {
        return Err(backup_landmark::heed_while_closed(&api, closure, comparison).await);
    }
    let placement = catalog.placement();
    let holder = |controller: ControllerId| {
        let (keys, replicas) = (placement.range(controller), placement.replicas(controller));
        let mut nodes = Vec::from_iter(replicas.nodes());
        nodes.sort_by_key(|&node| replicas.preferred_leader == node);
        let urls = api.urls_for_a_token(&catalog, nodes);
        Holder { keys: KeyRange { first: keys.first.0, last: keys.last.0 }, urls }
    };
    ok(&Offer {
        identity: identity(&api),
        catalog_version: catalog.version().0,
        settings: settings(&api, &catalog),
        ranges: placement.controllers().map(holder).collect(),
        nodes: api.urls_for_a_token(&catalog, placement.nodes()),
        landmark: comparison.map(|it| hopwire_backup::Landmark(it.latest.to_string())),
        went_back: comparison.is_some_and(|it| it.is_lacking),
        cannot_tell: comparison.is_some_and(|it| it.is_forgotten),
    })
}

/// Tells this node how far a backup has come, for its status and its metrics.
#[utoipa::path(
    put, path = "/v1/backup/cut", operation_id = "backup_cut", tag = "backup", request_body = Object,
    responses((status = 200, body = Object, description = "For `hopwire backup`")),
)]
pub async fn note_cut(State(api): Shared, body: Body) -> Reply {
    let report: Report = input::parse_json(&input::body(body, input::JSON_BYTES_MAX, None).await?)?;
    if report.cluster != identity(&api).cluster {
        return Err(Code::InvalidArguments.because("that is a backup of another cluster"));
    }
    // A cut in the future would hide a dead backup until then.
    let time = Time(report.cut.time()).min(api.node.said_time());
    let mut latest = api.backup.0.lock();
    if time > latest.map_or(Time(0), |(time, _)| time) {
        *latest = Some((time, clock::now()));
    }
    ok(&report)
}

/// The whole catalog but for its modules. It has the hash of every token.
#[utoipa::path(
    get, path = "/v1/backup/catalog", tag = "backup",
    responses((status = 200, body = Vec<Object>, description = "For `hopwire backup`")),
)]
pub async fn whole_catalog(State(api): Shared) -> Reply {
    let catalog = catalog::refreshed(&api).await?;
    // With a full table of tokens it is 40 MB.
    let render = move || ok(&(identity(&api), portable(&catalog, settings(&api, &catalog))));
    let rendered = tokio::task::spawn_blocking(render).await;
    rendered.map_err(|_| Code::NotReady.because("this node is stopping; ask another"))?
}

/// The next page of one range's entries and records, and which of its receipts have expired.
#[utoipa::path(
    get, path = "/v1/backup/history", operation_id = "backup_history", tag = "backup",
    params(PageWanted, Timeout),
    responses((status = 200, content_type = "application/octet-stream", description = "A page")),
)]
pub async fn history(mut reading: Reading, InQuery(wanted): InQuery<PageWanted>) -> Reply {
    let (api, PageWanted { first, last, after, at }) = (reading.api.clone(), wanted);
    if first > last {
        return Err(Code::InvalidParameter.because("`first` must not be above `last`"));
    }
    let keys = model::KeyRange { first: Key(first), last: Key(last) };
    let bytes = crate::api::objects::scan::largest_page(&reading, keys);
    let stretch_after = |after| Query::Scan(keys, Scan::Stretch { after, bytes });
    let at = match at {
        Some(at) => reading.date_scan(Some(stored(at))).await.map(|_| stored(at))?,
        // This empty read wakes a controller that sleeps, and waits until it has logged a time beyond the
        // fresh cut. Every range does so at each beat, so the few permits must not be held meanwhile.
        None => reading.date_scan_by(stretch_after(stored(Id::MAX))).await?,
    };
    reading.wait_to_scan().await?;
    reading.reservation().make_room_for_answer(bytes as usize)?;
    let (cut, Found::Stretch { stretch, expired, .. }) =
        reading.peek(stretch_after(stored(after)), Some(at)).await?
    else {
        unreachable!("a stretch was asked for")
    };
    if id(cut) < after {
        return Err(Code::NotReady.because("`after` is later than the cut; ask again later"));
    }
    let rows = stretch.rows().map_err(feed::unsound)?.into_iter().map(|(it, row)| (id(it), row));
    let page = Page::new(KeyRange { first, last }, (after, id(stretch.through)), rows);
    let expiry = Expiry {
        as_of: expired.as_of.0,
        expired_before: expired.before.0,
        expired_under: expired.under,
    };
    let retentions =
        stretch.retentions.iter().map(|(span, before)| (span.as_millis() as u64, before.0));
    let retentions = retentions.collect();
    let delivery = Delivery { identity: identity(&api), cut: id(cut), expiry, retentions, page };
    let body = reading.reservation().hold_until_sent(delivery.encode())?;
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

fn identity(api: &Api) -> Identity {
    Identity {
        cluster: ClusterId(api.config.cluster_id.0),
        key_space: KeySpace::Hashed,
        item_encoding: ITEM_ENCODING,
    }
}

fn settings(api: &Api, catalog: &Catalog) -> Settings {
    let placement = match catalog.placement().layout() {
        Layout::Spread => "spread",
        Layout::Homed => "homed",
    };
    Settings {
        controllers: catalog.placement().controllers().len() as u16,
        placement: placement.into(),
        receipt_retention: api.config.receipt_retention,
        founding_token: Hash(api.config.operator_token_hash.0),
        dated_id_window: Some(api.config.dated_id_window),
        tls: api.config.uses_tls(),
    }
}

fn portable(catalog: &Catalog, settings: Settings) -> hopwire_backup::Catalog {
    let programs = catalog.versions().filter_map(|hash| catalog.program(hash)).map(|it| Program {
        name: it.schema.name.to_string(),
        hash: Hash(it.hash.0),
        in_force: catalog.programs().any(|current| current.hash == it.hash),
    });
    let eras = catalog.eras().iter().map(|era| Era {
        after: id(era.after),
        tag: era.tag,
        kept_through: id(era.kept_through),
    });
    let (tokens, tokens_with_attributes) =
        catalog.credentials().map(token).partition(|token| token.attributes.is_none());
    hopwire_backup::Catalog {
        version: catalog.version().0,
        settings,
        programs: programs.collect(),
        tokens,
        tokens_with_attributes,
        changes: catalog.changes_after(0).cloned().collect(),
        quotas: catalog.quota_settings().map(quota).collect(),
        eras: eras.collect(),
        format12_through: id(catalog.format12_through()),
    }
}

fn token(Credential { hash, caller, issued, expires, revoked, attributes }: &Credential) -> Token {
    let role = match caller.role {
        model::Role::Operator => Role::Operator,
        model::Role::Auditor => Role::Auditor,
        model::Role::Member => Role::Member,
        model::Role::Monitor => Role::Monitor,
    };
    let (hash, name) = (Hash(hash.0), caller.name.to_string());
    Token {
        hash,
        role,
        name,
        issued: issued.0,
        expires: expires.0,
        revoked: *revoked,
        attributes: attributes.clone(),
    }
}

fn quota((member, settings): (Option<&str>, QuotaSettings)) -> Quota {
    let QuotaSettings { fuel_per_second, memory_bytes, connections, storage_bytes } = settings;
    Quota {
        member: member.map(String::from),
        fuel_per_second,
        memory_bytes,
        connections,
        storage_bytes,
    }
}

fn id(stored: HistoryId) -> Id {
    Id::new(stored.time.0, stored.serial)
}

fn stored(id: Id) -> HistoryId {
    HistoryId { time: Time(id.time()), serial: id.serial() }
}
