//! Times pages and streams, on a cluster that has `lab/measure/blotter`, and checks every answer.
//! `lab/measure/indexes` runs it.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Parser, Subcommand};
use futures_util::{StreamExt, TryStreamExt, stream};
use hopwire_client::{Client, Cursor, Outcome, Search, WatchOptions};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const BATCH: u64 = 500;

#[derive(Parser)]
struct Args {
    #[arg(long, env = "HOPWIRE_URL", value_delimiter = ',')]
    url: Vec<String>,
    #[arg(long, env = "HOPWIRE_TOKEN")]
    token: String,
    #[arg(long, global = true, default_value_t = 4000)]
    members: u64,
    #[command(subcommand)]
    what: What,
}

#[derive(Subcommand)]
enum What {
    /// Books trades, and then reads members' newest 100, one page at a time
    Pages {
        #[arg(long, default_value_t = 1_000_000)]
        objects: u64,
    },
    /// Every member watches, while trades are booked one in a transaction
    Streams {
        #[arg(long, default_value_t = 1000)]
        rate: u64,
        #[arg(long, default_value_t = 20)]
        seconds: u64,
    },
}

#[tokio::main]
async fn main() -> Result<()> {
    let Args { url, token, members, what } = Args::parse();
    let any = Client::pinned_to(url, token)?.with_patience(Duration::from_secs(120));
    let nodes = any.cluster().await?.nodes.into_iter().map(|node| any.with_nodes([node.url]));
    let nodes: Vec<_> = nodes.collect::<Result<_, _>>()?;
    let figures = match what {
        What::Pages { objects } => pages(&nodes, members, objects / BATCH * BATCH).await?,
        What::Streams { rate, seconds } => streams(&nodes, members, rate, seconds).await?,
    };
    println!("{figures}");
    Ok(())
}

/// Two members. The first is drawn unevenly: of 4,000, the busiest is in an eighth of all trades.
fn parties(number: u64, members: u64) -> [u64; 2] {
    let draw = |seed| xxh3_64_with_seed(&number.to_le_bytes(), seed);
    let first = ((draw(0) as f64 / u64::MAX as f64).powi(4) * members as f64) as u64 % members;
    [first, (first + 1 + draw(1) % (members - 1)) % members]
}

fn name(member: u64) -> String {
    format!("firm-{member}")
}

fn terms(number: u64, members: u64) -> Value {
    json!({"parties": parties(number, members).map(name), "number": number})
}

fn newest_of(member: u64) -> Search {
    Search { is: vec![name(member).into()], descending: true, ..Search::default() }
}

async fn book(client: &Client, object: String, arguments: Value) -> Result<()> {
    match client.send_with_key(&object, "book", &arguments, "once").await {
        Outcome::Committed(_) => Ok(()),
        other => bail!("{object}: {other}"),
    }
}

/// Each member's client, spread over the nodes.
async fn sign_in(nodes: &[Client], members: u64) -> Result<Vec<Client>> {
    let (names, mut clients) = (Vec::from_iter((0..members).map(name)), Vec::new());
    for names in Vec::from_iter(names.iter().map(String::as_str)).chunks(500) {
        for issued in nodes[0].issue_tokens("member", names, None).await? {
            clients.push(nodes[clients.len() % nodes.len()].clone().with_token(&issued.token)?);
        }
    }
    Ok(clients)
}

async fn pages(nodes: &[Client], members: u64, objects: u64) -> Result<Value> {
    let batches = stream::iter(0..objects / BATCH).map(|batch| {
        let trades = (batch * BATCH..).take(BATCH as usize).map(|it| terms(it, members));
        let node = &nodes[batch as usize % nodes.len()];
        book(node, format!("batch:{batch}"), json!({"trades": Vec::from_iter(trades)}))
    });
    batches.buffer_unordered(16).try_collect::<()>().await?;
    let (clients, mut own) = (sign_in(nodes, members).await?, vec![Vec::new(); members as usize]);
    for number in (0..objects).rev() {
        parties(number, members).into_iter().for_each(|member| own[member as usize].push(number));
    }
    sleep(Duration::from_secs(10)).await;
    let (mut pages, mut gets) = (Vec::new(), Vec::new());
    for member in (0..200).map(|_| rand::random_range(0..clients.len())) {
        let (search, began) = (newest_of(member as u64), Instant::now());
        let page = clients[member].page("trade", "unsettled", &search, Cursor::default()).await?;
        pages.push(began.elapsed());
        let wanted = own[member].iter().take(100).map(|number| format!("trade:{number}"));
        ensure!(page.objects.iter().map(|it| it.id.clone()).eq(wanted), "a page is wrong");
        let began = Instant::now();
        clients[member].get("trade:0", None).await?;
        gets.push(began.elapsed());
    }
    Ok(json!({"page_ms": quantiles(pages), "get_ms": quantiles(gets)}))
}

async fn streams(nodes: &[Client], members: u64, rate: u64, seconds: u64) -> Result<Value> {
    let ((report, mut reports), mut tasks) = (mpsc::unbounded_channel(), JoinSet::new());
    let opening = stream::iter(sign_in(nodes, members).await?)
        .map(async |client| client.watch(&["trade"], WatchOptions::default()).await);
    for (member, mut watch) in (0..).zip(opening.buffered(200).try_collect::<Vec<_>>().await?) {
        let report = report.clone();
        tasks.spawn(async move {
            while report.send((member, watch.next().await, Instant::now())).is_ok() {}
        });
    }
    let (first, began) = (u64::from(rand::random::<u32>()) << 24, Instant::now());
    let end = began + Duration::from_secs(seconds);
    let (pages, mut sends) = (tokio::spawn(page_until(nodes[0].clone(), end)), JoinSet::new());
    for count in 0..rate * seconds {
        sleep_until(began + Duration::from_secs(count) / rate as u32).await;
        let (node, number) = (nodes[count as usize % nodes.len()].clone(), first + count);
        sends.spawn(async move {
            let sent = Instant::now();
            book(&node, format!("trade:{number}"), terms(number, members)).await?;
            anyhow::Ok((number, (sent, Instant::now())))
        });
    }
    let mut due = HashMap::new();
    for send in sends.join_all().await {
        let (number, times) = send?;
        due.extend(parties(number, members).map(|member| ((number, member), times)));
    }
    let commits = quantiles(due.values().map(|(sent, answered)| *answered - *sent).collect());
    let mut delays = Vec::new();
    while !due.is_empty() {
        let Ok(Some((member, event, came))) =
            timeout(Duration::from_secs(30), reports.recv()).await
        else {
            bail!("the streams fell silent")
        };
        ensure!(came < end + Duration::from_secs(120), "{} changes never came", due.len());
        for entry in event?.entries {
            let known = entry.fields["number"].as_u64().and_then(|it| due.remove(&(it, member)));
            let Some((_, answered)) = known else { bail!("member {member} wrongly got {entry:?}") };
            delays.push(came.saturating_duration_since(answered));
        }
    }
    Ok(json!({
        "send_to_answer_ms": commits,
        "answer_to_watcher_ms": quantiles(delays),
        "page_ms": quantiles(pages.await??),
    }))
}

async fn page_until(client: Client, end: Instant) -> Result<Vec<Duration>> {
    let mut waits = Vec::new();
    while let began = Instant::now()
        && began < end
    {
        client.page("trade", "unsettled", &newest_of(0), Cursor::default()).await?;
        waits.push(began.elapsed());
    }
    Ok(waits)
}

fn quantiles(mut waits: Vec<Duration>) -> Value {
    waits.sort_unstable();
    let at =
        |percent: usize| (waits[(waits.len() - 1) * percent / 100].as_micros() / 100) as f64 / 10.0;
    json!({"p50": at(50), "p99": at(99), "max": at(100)})
}
