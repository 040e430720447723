//! The change feed and the lists of a kind's objects.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::future::join_all;
use hopwire_client::{Client, Cursor, FeedOptions, Method, Transaction};
use serde_json::{Value, json};
use tokio::sync::oneshot;

use crate::harness::{TestCluster, apart, compile, eventually, hopwire, run};
use crate::ledger::Ledger;
use crate::receiver::{signal, start};

/// Reads at the very edge of the present, where a transaction is easiest to miss.
pub async fn follow(client: Client, limit: u32, ending: Arc<AtomicBool>) -> Vec<Transaction> {
    let (mut after, mut all) = (None::<String>, Vec::new());
    loop {
        let is_last = ending.load(Ordering::Relaxed);
        let cursor = Cursor { after: after.as_deref(), limit: Some(limit), at: None };
        let page = client.feed(cursor).await.unwrap();
        assert!(page.transactions.len() <= limit as usize);
        all.extend(page.transactions);
        after = Some(page.next);
        if is_last && page.caught_up {
            return all;
        }
    }
}

/// The same with the reader that asks for pages side by side, and waits for news.
async fn follow_until(client: Client, mut end: oneshot::Receiver<String>) -> Vec<Transaction> {
    let mut feed = client.read_feed(FeedOptions { follow: true, ..FeedOptions::default() });
    let (mut all, mut last) = (Vec::new(), None);
    loop {
        let page = feed.next().await.unwrap().expect("it follows for ever");
        all.extend(page.transactions);
        last = last.or_else(|| end.try_recv().ok());
        if last.as_ref().is_some_and(|last| page.next >= *last) {
            return all;
        }
    }
}

#[tokio::test]
async fn the_feed_has_no_gap_or_repeat_while_nodes_are_killed() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let ledger = Ledger::open(&cluster, 12).await;
    let traffic = ledger.start_traffic(&cluster.client, 12);
    let ending = Arc::new(AtomicBool::new(false));
    let follower = tokio::spawn(follow(cluster.client.clone(), 1000, ending.clone()));
    let (tell_end, end) = oneshot::channel();
    let waiting = tokio::spawn(follow_until(cluster.client.clone(), end));

    // The client prefers the first node, so the feed loses its own node as well as leaders.
    for group in [Some(0), None, Some(1), Some(2)] {
        ledger.wait_for_commits(20).await;
        let victim = match group {
            None => cluster.names()[0].clone(),
            group => cluster.leader_of(group).await,
        };
        cluster.kill(&victim).unwrap();
    }
    ledger.wait_for_commits(20).await;
    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ending.store(true, Ordering::Relaxed);
    let live = follower.await.unwrap();
    tell_end.send(live.last().unwrap().history_id.clone()).unwrap();
    assert!(waiting.await.unwrap().starts_with(&live), "the reader that waits differs");

    assert!(live.is_sorted_by(|a, b| a.history_id < b.history_id));
    let mut histories = BTreeMap::<_, Vec<_>>::new();
    for transaction in &live {
        for entry in &transaction.entries {
            let seen = (entry.seq, transaction.history_id.clone(), entry.fields.clone());
            histories.entry(&entry.object).or_default().push(seen);
        }
    }
    for account in ledger.accounts.iter() {
        let history = cluster.client.history(account, None).await.unwrap().into_iter();
        let history: Vec<_> = history.map(|e| (e.seq, e.history_id, e.fields)).collect();
        assert_eq!(histories[account], history);
    }
    let by_request: BTreeMap<_, _> = live.iter().map(|found| (&found.request, found)).collect();
    assert_eq!(by_request.len(), live.len());
    for payment in ledger.commits() {
        let found = by_request[&payment.key];
        assert_eq!(Some(found.history_id.as_str()), payment.outcome.history_id());
        assert_eq!(found.arguments, json!({"to": payment.to, "amount": payment.amount}));
        assert_eq!(found.entries.len(), 2);
    }
    assert!(
        follow(cluster.client_of("north-4"), 37, ending).await == live,
        "a later reader differs"
    );
}

async fn list(client: &Client, kind: &str, limit: u32, at: &str) -> Vec<(String, i64)> {
    let (mut after, mut all) = (None::<String>, Vec::new());
    loop {
        let cursor = Cursor { after: after.as_deref(), limit: Some(limit), at: Some(at) };
        let page = client.list(kind, cursor).await.unwrap();
        assert!(page.objects.len() <= limit as usize);
        all.extend(page.objects.into_iter().map(|o| (o.id, o.fields["value"].as_i64().unwrap())));
        after = page.next;
        if after.is_none() {
            return all;
        }
    }
}

#[tokio::test]
async fn a_list_has_exactly_the_objects_that_lived_at_its_cut() {
    let cluster = TestCluster::start_with_probe().await;
    let cell = |number: i64| (format!("cell:{number:03}"), number);
    let open = async |(id, value): (String, i64)| {
        cluster.commit(&id, "open", json!({"value": value})).await
    };
    cluster.open_account(0, "before-cells", 1).await;
    cluster.commit("page:after-cells", "open", json!({"text": ""})).await;
    join_all((0..200).map(cell).map(open)).await;
    let early = cluster.client.now().await.unwrap();
    // More in a row than a controller looks at for one page.
    let close = async |(id, _): (String, i64)| cluster.commit(&id, "close", json!({})).await;
    join_all((20..180).map(cell).map(close)).await;
    open(cell(500)).await;
    let late = cluster.client.now().await.unwrap();

    for limit in [1, 7, 1000] {
        let all: Vec<_> = (0..200).map(cell).collect();
        assert_eq!(list(&cluster.client, "cell", limit, &early).await, all);
        let survivors: Vec<_> = (0..20).chain(180..200).chain([500]).map(cell).collect();
        assert_eq!(list(&cluster.client, "cell", limit, &late).await, survivors);
    }
    let unknown = cluster.client.list("cel", Cursor::default()).await.unwrap_err();
    assert_eq!(unknown.problem().unwrap().code, "unknown_kind");
}

#[tokio::test]
async fn a_reader_of_some_kinds_waits_for_them_and_gets_their_whole_transactions() {
    let cluster = TestCluster::start_with_probe().await;
    cluster.commit("account:a", "open", json!({"balance": 5})).await;
    let first = cluster.commit("cell:a", "open", json!({"value": 1})).await.history_id;
    // The node waits for half of this, so no page is empty for lack of time.
    let patient = cluster.client.clone().with_timeout(std::time::Duration::from_secs(60));
    let options = FeedOptions { after: Some(&first), at: None, kinds: &["cell"], follow: true };
    let mut feed = patient.read_feed(options);
    let news = async {
        cluster.commit("account:b", "open", json!({"balance": 0})).await;
        cluster.commit("account:a", "pay", json!({"to": "account:b", "amount": 2})).await;
        cluster.commit("cell:b", "open", json!({"value": 2})).await.history_id
    };
    let (page, second) = tokio::join!(feed.next(), news);
    let page = page.unwrap().unwrap();
    assert_eq!(Vec::from_iter(page.transactions.iter().map(|it| &it.history_id)), [&second]);

    let printed = |line: &str| {
        let ran = run(&mut cluster.hopwire(line.split(' '))).expect_code(0);
        Vec::from_iter(
            ran.stdout.lines().map(|it| serde_json::from_str::<Transaction>(it).unwrap()),
        )
    };
    let all = cluster.client.feed(Cursor::default()).await.unwrap().transactions;
    assert_eq!(printed("feed"), all);
    assert_eq!(printed("feed --kinds account,cell"), all);
    assert_eq!(printed(&format!("feed --kinds account --after {first}")), all[2..4]);
    assert_eq!(printed(&format!("feed --at {first}")), all[..2]);
    run(&mut cluster.hopwire(["feed", "--kinds", "cel"])).expect_code(2).expect_text("cel");
}

#[tokio::test]
async fn a_place_in_the_future_is_rejected_and_one_beyond_a_pinned_cut_is_not() {
    let cluster = TestCluster::start().await;
    let first = cluster.commit("account:a", "open", json!({"balance": 1})).await.history_id;
    let second = cluster.commit("account:b", "open", json!({"balance": 1})).await.history_id;
    let beyond = Cursor { after: Some(&second), limit: None, at: Some(&first) };
    assert!(cluster.client.feed(beyond).await.unwrap().transactions.is_empty());

    let mut future: hopwire_model::HistoryId = second.parse().unwrap();
    future.time = future.time + std::time::Duration::from_secs(3600);
    let future = future.to_string();
    for at in [None, Some(first.as_str())] {
        let page = cluster.client.feed(Cursor { after: Some(&future), limit: None, at }).await;
        assert_eq!(page.unwrap_err().problem().unwrap().code, "future_identifier");
    }
}

/// A version that comes later makes one transaction longer in JSON than all of a node's places.
#[tokio::test]
async fn a_long_default_stops_no_feed_history_or_list() {
    const SEATS: usize = 2000;
    // Each is six bytes of JSON.
    let (cluster, terms) = (TestCluster::start_small().await, "\u{1}".repeat(14_000));
    let program = |added: &str| {
        compile(&format!(
            r#"@object class Seat {{ taken: bool = false; {added} }}
            @object class Hall {{
              visits: i32 = 0; {added}
              @create open(seats: i32): void {{
                for (let i = 0; i < seats; i++) Ref.named<Seat>(i.toString() + "@hall").create();
              }}
              @message visit(): void {{ this.visits++; }}
            }}"#
        ))
    };
    let (hall, visits) = ("hall:a@hall", 120);
    cluster.client.deploy(program("")).await.unwrap();
    cluster.commit(hall, "open", json!({"seats": SEATS})).await;
    for _ in 0..visits {
        cluster.commit(hall, "visit", json!({})).await;
    }
    cluster.client.deploy(program(&format!("terms: string = {};", json!(terms)))).await.unwrap();

    let token = cluster.client.issue_tokens("auditor", &["audrey"], None).await.unwrap().remove(0);
    let auditor = cluster.client.clone().with_token(&token.token).unwrap();
    // Gives the member `list` of each page.
    let follow = async |path: &str, list: &str, next: fn(&Value) -> Option<String>| {
        let (mut after, mut pages) = (Some(String::new()), Vec::new());
        while let Some(query) = after {
            let path = format!("{path}?limit=1000{query}");
            let reply = eventually("a page", async || {
                let reply = auditor.request(Method::GET, &path, None, "").await.ok()?;
                (reply.status != 503).then_some(reply)
            });
            let reply = reply.await;
            let mut page: Value = reply.json().unwrap();
            assert_eq!(reply.status, 200, "{page}");
            after = next(&page).map(|next| format!("&after={next}"));
            pages.push(page[list].take().as_array().unwrap().clone());
        }
        assert!(pages.iter().filter(|page| !page.is_empty()).count() > 1, "{path} was not cut");
        pages.concat()
    };
    let distinct = |items: &[Value], name: &str| {
        assert!(items.iter().all(|item| item["fields"]["terms"] == terms));
        let names = BTreeMap::from_iter(items.iter().map(|item| (item[name].to_string(), ())));
        (items.len(), names.len())
    };

    let next = |page: &Value| {
        page["next"].as_str().filter(|_| page["caught_up"] != true).map(str::to_owned)
    };
    let feed = follow("/v1/feed", "transactions", next).await;
    assert_eq!(feed.len(), 1 + visits);
    assert_eq!(distinct(feed[0]["entries"].as_array().unwrap(), "object"), (1 + SEATS, 1 + SEATS));
    drop(feed);
    let seats = follow("/v1/kinds/seat/objects", "objects", next).await;
    assert_eq!(distinct(&seats, "id"), (SEATS, SEATS));
    let last = |page: &Value| Some(page["entries"].as_array()?.last()?["seq"].to_string());
    let history = follow(&format!("/v1/objects/{hall}/history"), "entries", last).await;
    assert_eq!(distinct(&history, "seq"), (1 + visits, 1 + visits));
}

#[test]
fn a_reader_that_is_stopped_before_its_end_does_not_exit_with_0() {
    for (name, flags, code) in [
        ("feed", "", 1),
        ("feed", "--follow", 0),
        ("watch", "note --limit 5", 1),
        ("watch", "note", 0),
    ] {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut command = hopwire([name]);
        command.args(flags.split_whitespace()).arg("--patience=1h").env("HOPWIRE_TOKEN", "none");
        command.env("HOPWIRE_URL", format!("http://{}", silent.local_addr().unwrap()));
        let mut reader = start(command);
        let _waiting = silent.accept().unwrap();
        signal(&reader, "TERM");
        assert_eq!(reader.0.wait().unwrap().code(), Some(code), "{name} {flags}");
    }
}
