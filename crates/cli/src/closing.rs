//! `hopwire halt` and `hopwire open`

use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use hopwire_client::{Client, Risks};
use hopwire_model::{PublicId, Time};

use crate::connection::Connection;
use crate::exit;
use crate::leap::MARGIN;
use crate::status::wall_offset;

/// Witnesses that have just started take this long to compare themselves with the wall clocks.
const OFFSET_KNOWN_WITHIN: Duration = Duration::from_secs(5);
/// A leap takes up to 21 s.
const LEAPS_WITHIN: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub struct OpenArgs {
    // Gains service while no clock can be trusted; there is no figure to measure. Off because expired
    // tokens then work, and a later leap cuts short every timer that is set meanwhile. Turn it on
    // only if the clocks cannot be mended first. See journal/bugs/wall-clocks-fire-timers.md.
    /// Open it even if its time is off, and do not let that leap
    #[arg(long)]
    keep_time: bool,
    // Gains a restore after which no firm needs a new token; there is no figure to measure. Off because
    // a token that was revoked after the backup then works again. Turn it on once you have repeated
    // those revocations. See journal/bugs/restore-misses-a-late-revocation.md.
    /// After a restore whose sources may lack the last revocations: let the old tokens work
    #[arg(long)]
    keep_tokens: bool,
    // Gains service from a migrated program that cannot be built again yet. Off because every member can
    // then learn the room in a rival's tally. Turn it on if that is no secret. See journal/bugs/escrow-room.md.
    /// After a restore: open it even if a program is from before tallies were private, and shares them all
    #[arg(long)]
    share_tallies: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn halt(Args { connection }: Args) -> Result<ExitCode> {
    let (client, began) = (connection.client()?.as_of_now().await?, Instant::now());
    let mut unsettled = client.halt().await?;
    say!("The cluster is closed. Only operators and auditors can read. `hopwire open` ends this.");
    // These are copies of the first order, so they cannot undo another operator's `open`.
    while !unsettled.is_empty() && began.elapsed() < connection.patience() {
        unsettled = client.halt().await.context(exit::Begun)?;
    }
    if unsettled.is_empty() {
        say!("Nothing more can commit.");
        if let Err(error) = log_a_last_time(&client).await {
            eprintln!(
                "warning: not every controller has logged a later time ({error}), so a restore from \
                 copies may abandon the last identifiers; run `hopwire halt` again"
            );
        }
        return Ok(ExitCode::SUCCESS);
    }
    say!(
        "These controllers are silent or have a vote in doubt: {}. What had begun there may still commit.
See `hopwire status`, or run `hopwire halt` again to ask them again. A restore need not wait for them.",
        Vec::from_iter(unsettled.iter().map(u16::to_string)).join(", ")
    );
    Ok(exit::UNKNOWN.into())
}

/// A read makes each controller log its cut. Even a copy of an idle one's disks then shows that it lacks
/// nothing, so a restore cuts above every transaction.
async fn log_a_last_time(client: &Client) -> Result<()> {
    let (now, controllers) = (client.now().await?, client.controllers().await?.controllers);
    try_join_all(controllers.iter().map(|it| client.scan_page(&it.range, &now, &now, false)))
        .await?;
    Ok(())
}

pub async fn open(args: OpenArgs) -> Result<ExitCode> {
    let OpenArgs { keep_time, keep_tokens, share_tallies, connection } = args;
    let client = connection.client()?;
    // A cold start has closed it by when it tells the time. Any later halt overtakes this order.
    client.now().await?;
    let client = client.as_of_now().await?;
    if !keep_time && client.cluster().await?.closed {
        make_up_for_an_outage(&client).await?;
    }
    // The time has been judged above, by more clocks than one node's.
    client.open(Risks { keep_tokens, share_tallies, keep_time: true }).await?;
    say!("The cluster is open. Members are served, and letters are delivered.");
    Ok(ExitCode::SUCCESS)
}

/// Time leaps before members return, if the nodes' wall clocks and this machine's agree on the gap.
async fn make_up_for_an_outage(client: &Client) -> Result<()> {
    let began = Instant::now();
    let offset = loop {
        match wall_offset(&client.cluster().await?) {
            None if began.elapsed() < OFFSET_KNOWN_WITHIN => tokio::time::sleep(LOOK_EVERY).await,
            offset => break offset,
        }
    };
    // Wall clocks that are far behind the cluster's time say nothing of how long it was down.
    let offset = offset.filter(|it| it.ahead_ms >= -(MARGIN.as_millis() as i64) / 2);
    let stopped_at = time_of(client).await?;
    let own = SystemTime::now().duration_since(stopped_at);
    let (is_own_ahead, by_own_clock) = (own.is_ok(), own.unwrap_or_else(|it| it.duration()));
    let by_nodes = offset.map(|it| Duration::from_millis(it.ahead_ms.max(0).unsigned_abs()));
    let gap = by_nodes.unwrap_or(by_own_clock);
    if gap <= MARGIN && by_own_clock <= gap + MARGIN {
        return Ok(());
    }
    let spell = |span: Duration| humantime::format_duration(Duration::from_secs(span.as_secs()));
    let nodes = by_nodes
        .map_or("are behind or do not agree".into(), |gap| format!("are {} ahead", spell(gap)));
    let time = humantime::format_rfc3339_seconds(stopped_at);
    say!(
        "The cluster's time is {time}. Its wall clocks {nodes}, and this machine's is {} {}.",
        spell(by_own_clock),
        if is_own_ahead { "ahead" } else { "behind" }
    );
    // `hopwire leap` may have given the word already.
    if gap <= MARGIN || offset.is_none_or(|it| it.needs_operator) {
        let agree = by_nodes.is_some() && is_own_ahead && gap.abs_diff(by_own_clock) <= MARGIN / 2;
        if !agree && by_own_clock <= MARGIN {
            say!("So its wall clocks seem wrong, and its time stays as it is. Mend them.");
            return Ok(());
        } else if by_nodes.is_none() && !is_own_ahead {
            bail!(
                "its time seems to be ahead, which would fire timers early, so it stays closed; mend \
                 the clocks, or give --keep-time"
            );
        } else if !agree {
            bail!(
                "the clocks disagree, so the cluster stays closed; mend those that are wrong, or \
                 run `hopwire leap --to TIME` if only this machine's is, or give --keep-time"
            );
        }
        let limit = humantime::format_rfc3339_seconds(SystemTime::now() + MARGIN);
        client.allow_leap(&limit.to_string()).await?;
    }
    say!("Waiting for its time to leap. Timers that fell due meanwhile fire once it is open.");
    while time_of(client).await? + MARGIN / 2 < stopped_at + gap + began.elapsed() {
        let advice = "the cluster's time did not leap, so it stays closed; see `hopwire status`";
        ensure!(began.elapsed() < LEAPS_WITHIN, advice);
        tokio::time::sleep(LOOK_EVERY).await;
    }
    Ok(())
}

async fn time_of(client: &Client) -> Result<SystemTime> {
    let now = client.now().await?.parse::<PublicId>()?.unchecked();
    Ok(SystemTime::UNIX_EPOCH + now.time.since(Time(0)))
}
