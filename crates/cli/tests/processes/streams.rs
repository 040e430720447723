//! Streams that catch up, read from bare sockets so that no client hides an error by reconnecting.

use std::thread;

use futures_util::{StreamExt, stream};
use hopwire_client::Event;
use serde_json::json;

use crate::harness::{TestCluster, apart, packed};
use crate::raw::Raw;
use crate::typescript::module;

const QUOTES: usize = 100;

fn quotes() -> Vec<u8> {
    module(&format!(
        "const db = schema({{
  dealer: kind({{ n: t.i32 }}),
  quote: kind({{ firm: t.owner, n: t.i32 }}, {{ watched: true }}),
}});
const args = {{ firm: t.string }};
const ids = (firm: string) =>
  Array.from({{ length: {QUOTES} }}, (_, i) => `quote:${{i}}@${{firm}}` as const);
db.kinds.dealer.create('open', {{ args }}, (_, {{ firm }}) => {{
  for (const id of ids(firm)) db.create(id, {{ firm, n: 0 }});
  return {{ n: 0 }};
}});
db.kinds.dealer.message('amend', {{ args }}, (_, {{ firm }}) => {{
  for (const quote of db.getAll(ids(firm))) quote.n++;
}});"
    ))
}

/// Changes all of the firm's quotes in one transaction, and returns its identifier.
async fn change(cluster: &TestCluster, firm: &str, message: &str) -> String {
    cluster.commit(&format!("dealer:main@{firm}"), message, json!({"firm": firm})).await.history_id
}

/// Each event, or else the text of the error with which the stream ends.
fn watch(
    cluster: &TestCluster,
    node: &str,
    token: &str,
    after: &str,
) -> impl Iterator<Item = Result<Event, String>> + use<> {
    let mut raw = Raw::connect(cluster, node);
    // With HTTP/1.0 the answer is not divided into chunks.
    raw.write(format!(
        "GET /v1/watch?kinds=quote&after={after} HTTP/1.0\r\nauthorization: Bearer {token}\r\n\r\n"
    ));
    raw.into_lines().filter_map(|line| {
        let data = line.strip_prefix("data: ").or(line.starts_with('{').then_some(&line))?;
        Some(serde_json::from_str(data).map_err(|_| data.to_owned()))
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_that_resume_together_from_different_places_all_get_exactly_their_own_changes() {
    const FIRMS: usize = 120;
    const CHANGES: usize = 30;
    let (module, cluster) = (quotes(), TestCluster::start_shaped(packed(24)).await);
    cluster.client.deploy(module).await.unwrap();
    let firms = Vec::from_iter((0..FIRMS).map(|number| format!("firm{number}")));
    let names = Vec::from_iter(firms.iter().map(String::as_str));
    let tokens = cluster.client.issue_tokens("member", &names, None).await.unwrap();
    let mut histories = vec![Vec::new(); FIRMS];
    for step in 0..CHANGES {
        let message = if step == 0 { "open" } else { "amend" };
        let ids = stream::iter(&firms).map(|firm| change(&cluster, firm, message)).buffered(8);
        let ids: Vec<_> = ids.collect().await;
        histories.iter_mut().zip(ids).for_each(|(history, id)| history.push(id));
    }
    // The nodes forget every change, and have no room to keep what they replay.
    cluster.kill_all();
    let nodes = cluster.names();
    for name in &nodes {
        let small = ["--index-memory", "200KiB"].map(String::from);
        cluster.restart_with(name, |command| command.extend(small)).unwrap();
    }
    cluster.wait_ready().await.unwrap();
    // Every controller must be back, or a stream could rightly end.
    for (firm, history) in firms.iter().zip(&mut histories) {
        history.push(change(&cluster, firm, "amend").await);
    }

    thread::scope(|scope| {
        for (number, (firm, history)) in firms.iter().zip(&histories).enumerate() {
            let (node, seen) = (&nodes[number % nodes.len()], number / nodes.len() % CHANGES);
            let events = watch(&cluster, node, &tokens[number].token, &history[seen]);
            scope.spawn(move || {
                let mut events = events.map(Result::unwrap).filter(|it| !it.entries.is_empty());
                for (step, id) in history.iter().enumerate().skip(seen + 1) {
                    let Event { history_id, entries, .. } = events.next().unwrap();
                    assert_eq!((&history_id, entries.len()), (id, QUOTES), "{firm}");
                    for entry in entries {
                        assert_eq!(entry.fields, json!({"firm": firm, "n": step}));
                    }
                }
            });
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_waits_to_catch_up_gets_empty_events_until_a_lost_controller_ends_it() {
    let (module, cluster) = (quotes(), TestCluster::start_shaped(apart(1)).await);
    cluster.client.deploy(module).await.unwrap();
    let token = cluster.token_for("acme").await;
    let place = change(&cluster, "acme", "open").await;
    change(&cluster, "acme", "amend").await;
    cluster.replicas(0).iter().for_each(|name| cluster.kill(name).unwrap());

    let mut events = Vec::from_iter(watch(&cluster, &cluster.replicas(None)[0], &token, &place));
    let error = events.pop().unwrap().expect_err("the stream says why it ends");
    assert!(error.contains("controller"), "{error}");
    assert!(events.len() > 1, "only the opening event came before {error}");
    for event in events.into_iter().map(Result::unwrap) {
        assert_eq!((&event.history_id, event.entries.len()), (&place, 0));
    }
}
