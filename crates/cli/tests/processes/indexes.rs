//! Pages of indexes, and members' streams, held against the feed.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use hopwire_client::{
    Client, Cursor, Error, Event, Method, Outcome, Quotas, Search, Transaction, Watch, WatchOptions,
};
use hopwire_local::Shape;
use hopwire_model::Digest;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::harness::{TestCluster, committed, eventually, packed, run};
use crate::splitting::split;
use crate::typescript::module;

const FIRMS: [&str; 3] = ["acme", "acme2", "bolt"];
const DECLARED: &str = "{ watched: true, indexes: {
  open: { on: ['parties', 'rank'], only: { open: true } },
  own: { on: ['firm', 'memo'] },
  ranked: { on: ['rank'] },
} }";

fn desk(options: &str) -> Vec<u8> {
    module(&format!(
        "const terms = {{ rank: t.i32, open: t.bool.default(true), memo: t.string.default('') }};
const db = schema({{
  deal: kind({{ firm: t.owner, parties: t.readers, ...terms, fees: t.tally }}, {options}),
  note: kind({{ firm: t.owner }}),
}});
const args = {{ firm: t.string, parties: t.array(t.string).default([]), ...terms }};
const {{ deal, note }} = db.kinds;
deal.create('strike', {{ args }}, (_, given) => given);
deal.message('amend', {{ args }}, (self, given) => void Object.assign(self, given));
deal.message('drop', {{}}, (self) => db.destroy(self.id));
deal.message('charge', {{ args: {{ other: t.id('deal') }} }}, (self, {{ other }}) => {{
  self.fees.add(1n);
  db.find(other)?.fees.add(2n);
}});
note.create('many', {{ from: 'members', args: {{ count: t.i32, memo: t.i32 }} }}, (id, {{ count, memo }}) => {{
  const fields = {{ firm: 'acme', parties: ['acme'], memo: 'm'.repeat(memo) }};
  for (let rank = 0; rank < count; rank++)
    db.create(`deal:${{rank}}-${{id.slice(5)}}`, {{ ...fields, rank, open: rank === 0 }});
  return {{ firm: 'acme' }};
}});"
    ))
}

async fn start(shape: Shape, options: &str) -> TestCluster {
    let (module, cluster) = (desk(options), TestCluster::start_shaped(shape).await);
    cluster.client.deploy(module).await.unwrap();
    cluster
}

async fn start_with_a_small_budget() -> TestCluster {
    let cluster = start(packed(1), DECLARED).await;
    restart_with_a_small_budget(&cluster);
    cluster
}

pub fn restart_with_a_small_budget(cluster: &TestCluster) {
    cluster.kill_all();
    for name in cluster.names() {
        let small = ["--index-memory", "200KiB"].map(String::from);
        cluster.restart_with(&name, |command| command.extend(small)).unwrap();
    }
}

async fn member(cluster: &TestCluster, name: &str) -> Client {
    cluster.client.clone().with_token(&cluster.token_for(name).await).unwrap()
}

fn is(first: &str) -> Search {
    Search { is: vec![first.into()], ..Search::default() }
}

/// The ids on every page, and their cut.
async fn ids(
    client: &Client,
    index: &str,
    search: &Search,
) -> Result<(Vec<String>, String), Error> {
    let first = Cursor { limit: Some(7), ..Cursor::default() };
    let mut page = client.page("deal", index, search, first).await?;
    let mut ids = Vec::new();
    loop {
        ids.extend(page.objects.into_iter().map(|it| it.id));
        let Some(next) = page.next else { return Ok((ids, page.at)) };
        let cursor = Cursor { after: Some(&next), at: Some(&page.at), ..first };
        page = client.page("deal", index, search, cursor).await?;
    }
}

#[track_caller]
fn code<T>(result: Result<T, Error>) -> String {
    result.err().expect("it was answered").problem().unwrap().code.clone()
}

async fn next_change(watch: &mut Watch) -> Result<Event, Error> {
    let next = async || {
        Some(watch.next().await).filter(|it| !it.as_ref().is_ok_and(|it| it.entries.is_empty()))
    };
    eventually("a change", next).await
}

async fn feed_through(client: &Client, at: &str) -> Vec<Transaction> {
    let (mut all, mut after) = (Vec::new(), None::<String>);
    loop {
        let cursor = Cursor { after: after.as_deref(), limit: None, at: Some(at) };
        let page = client.feed(cursor).await.unwrap();
        all.extend(page.transactions);
        if page.caught_up {
            return all;
        }
        after = Some(page.next);
    }
}

fn names(fields: &Value, reader: &str) -> bool {
    fields["parties"].as_array().is_some_and(|parties| parties.contains(&reader.into()))
}

/// What the index `open` must list for `firm` at the cut.
fn open_deals(feed: &[Transaction], firm: &str, at: &str) -> Vec<String> {
    let entries = feed.iter().take_while(|it| *it.history_id <= *at).flat_map(|it| &it.entries);
    let last = BTreeMap::from_iter(entries.map(|entry| (&entry.object, &entry.fields)));
    let mut open =
        Vec::from_iter(last.into_iter().filter(|(_, it)| it["open"] == true && names(it, firm)));
    open.sort_by_key(|(_, fields)| fields["rank"].as_i64());
    open.into_iter().map(|(id, _)| id.clone()).collect()
}

/// The events that `firm` must get, as identifiers and entries.
fn events_for(feed: &[Transaction], firm: &str) -> Vec<(String, Value)> {
    let (mut may_read, mut events) = (BTreeMap::new(), Vec::new());
    for transaction in feed {
        let own = transaction.entries.iter().filter(|entry| {
            let now = entry.fields["firm"] == firm
                || names(&entry.fields, firm)
                || names(&entry.fields, "*");
            let before = may_read.insert(&entry.object, now) == Some(true);
            now || before && entry.fields.is_null()
        });
        let own = Vec::from_iter(own.map(|it| {
            json!({"object": it.object, "seq": it.seq, "change": it.rest["change"], "fields": it.fields})
        }));
        events.extend((!own.is_empty()).then(|| (transaction.history_id.clone(), own.into())));
    }
    events
}

async fn trade_forever(client: Client, struck: Arc<AtomicU64>, commits: Arc<AtomicU64>) {
    let firm = || FIRMS[rand::random_range(0..3)];
    let recent =
        || format!("deal:{}", struck.load(Relaxed).saturating_sub(rand::random_range(1..40)));
    loop {
        let terms = json!({
            "firm": firm(),
            "parties": [firm(), if rand::random_bool(0.1) { "*" } else { firm() }],
            "rank": rand::random_range(-5..5),
            "open": rand::random_bool(0.4),
        });
        let (object, message, arguments) = match rand::random_range(0..10) {
            0..3 => (format!("deal:{}", struck.fetch_add(1, Relaxed)), "strike", terms),
            3..7 => (recent(), "amend", terms),
            7..9 => (recent(), "charge", json!({"other": recent()})),
            _ => (recent(), "drop", json!({})),
        };
        let outcome = client.send(&object, message, &arguments).await;
        commits.fetch_add(matches!(outcome, Outcome::Committed(_)).into(), Relaxed);
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
}

/// What one firm has been shown.
#[derive(Default)]
struct Seen {
    lists: Vec<(Vec<String>, String)>,
    events: Vec<Event>,
}

async fn list_forever(client: Client, firm: &str, seen: Arc<Mutex<Seen>>) {
    loop {
        match ids(&client, "open", &is(firm)).await {
            Ok(list) => seen.lock().unwrap().lists.push(list),
            // Every replica has restarted since the list's first page.
            failed => assert_eq!(code(failed), "cut_expired"),
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

async fn watch_forever(mut watch: Watch, seen: Arc<Mutex<Seen>>) {
    loop {
        let event = watch.next().await.unwrap();
        seen.lock().unwrap().events.push(event);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_and_streams_agree_with_the_feed_through_splits_moves_and_killed_nodes() {
    let cluster = start(Shape::default(), DECLARED).await;
    cluster.client.set_switch("balancer", false).await.unwrap();
    let (began, mut tasks) = (cluster.client.now().await.unwrap(), JoinSet::new());
    let seen = FIRMS.map(|_| Arc::<Mutex<Seen>>::default());
    for (firm, seen) in FIRMS.into_iter().zip(&seen) {
        let client = member(&cluster, firm).await;
        let watch = client.watch(&["deal"], WatchOptions::default()).await.unwrap();
        tasks.spawn(watch_forever(watch, seen.clone()));
        tasks.spawn(list_forever(client, firm, seen.clone()));
    }
    let (struck, commits, mut traders) =
        (Arc::default(), Arc::<AtomicU64>::default(), JoinSet::new());
    for _ in 0..4 {
        traders.spawn(trade_forever(cluster.client.clone(), Arc::clone(&struck), commits.clone()));
    }
    let mut all_get_on = async || {
        let enough = commits.load(Relaxed) + 40;
        eventually("commits", async || (commits.load(Relaxed) >= enough).then_some(())).await;
        let now = cluster.client.now().await.unwrap();
        eventually("every list and stream to get there", async || {
            tasks.try_join_next().inspect(|failed| panic!("{failed:?}"));
            let has_come = |seen: &Arc<Mutex<Seen>>| {
                let Seen { lists, events } = &*seen.lock().unwrap();
                lists.last().map(|it| &it.1).min(events.last().map(|it| &it.history_id))
                    >= Some(&now)
            };
            seen.iter().all(has_come).then(|| now.clone())
        })
        .await
    };

    all_get_on().await;
    split(&cluster, 0).await;
    all_get_on().await;
    let order = json!({"controller": 1, "nodes": ["west-2", "east-2", "north-2"]});
    let _: Value =
        cluster.client.command(Method::PUT, "/v1/rehearsal/moves", &order).await.unwrap();
    eventually("the move", async || {
        let map = cluster.client.placement().await.unwrap();
        let mut holders = map.controllers.iter().flat_map(|it| &it.replicas);
        holders.all(|node| node.ends_with('2')).then_some(())
    })
    .await;
    all_get_on().await;
    // The first serves the clients, and the second is the nearest with any shard.
    for name in ["east-1", "east-2"] {
        cluster.kill(name).unwrap();
        all_get_on().await;
        cluster.restart(name).unwrap();
        cluster.wait_ready().await.unwrap();
    }
    cluster.kill_all();
    cluster.names().iter().for_each(|name| cluster.restart(name).unwrap());
    let end = all_get_on().await;
    drop((traders, tasks));

    let feed = feed_through(&cluster.client, &end).await;
    let changes = |events: &[Event]| {
        assert!(events.is_sorted_by(|a, b| a.history_id < b.history_id));
        let full = events.iter().filter(|it| !it.entries.is_empty() && it.history_id <= end);
        Vec::from_iter(full.map(|it| (it.history_id.clone(), json!(it.entries))))
    };
    for (firm, seen) in FIRMS.into_iter().zip(seen) {
        let Seen { lists, events } = std::mem::take(&mut *seen.lock().unwrap());
        assert!(lists.iter().any(|(ids, _)| ids.len() > 7));
        for (ids, at) in lists.iter().filter(|(_, at)| *at <= end) {
            assert_eq!(*ids, open_deals(&feed, firm, at), "{firm} at {at}");
        }
        assert_eq!(changes(&events), events_for(&feed, firm), "{firm}");

        // No node remembers the beginning, so this comes from history.
        let options = WatchOptions { after: Some(&began), member: Some(firm) };
        let (mut watch, mut again) =
            (cluster.client.watch(&["deal"], options).await.unwrap(), vec![]);
        while again.last().is_none_or(|last: &Event| last.history_id < events_end(&events, &end)) {
            again.push(watch.next().await.unwrap());
        }
        assert_eq!(changes(&again), changes(&events), "{firm}");
    }
}

/// The identifier of the last change up to `end`.
fn events_end(events: &[Event], end: &str) -> String {
    let last = events.iter().rfind(|it| !it.entries.is_empty() && *it.history_id <= *end);
    last.unwrap().history_id.clone()
}

#[tokio::test]
async fn a_member_can_list_and_watch_only_its_own_and_only_while_its_token_lasts() {
    let cluster = start(packed(2), DECLARED).await;
    let issued = cluster.client.issue_tokens("member", &["acme"], None).await.unwrap().remove(0);
    let acme = cluster.client.clone().with_token(&issued.token).unwrap();
    let mut watch = acme.watch(&["deal"], WatchOptions::default()).await.unwrap();
    for (name, firm, parties) in [("a", "bolt", "bolt"), ("b", "*", "acme2"), ("c", "bolt", "*")] {
        let terms = json!({"firm": firm, "parties": [parties], "rank": 1});
        cluster.commit(&format!("deal:{name}"), "strike", terms).await;
    }
    assert_eq!(next_change(&mut watch).await.unwrap().entries[0].object, "deal:c");
    assert_eq!(ids(&acme, "open", &is("*")).await.unwrap().0, ["deal:c"]);
    assert_eq!(ids(&acme, "own", &is("acme")).await.unwrap().0, [""; 0]);

    let from_own_name = Search { from: Some("acme".into()), ..Search::default() };
    for (index, search) in
        [("open", is("bolt")), ("own", is("*")), ("own", from_own_name), ("ranked", is("acme"))]
    {
        assert_eq!(code(ids(&acme, index, &search).await), "forbidden", "{index} {search:?}");
    }
    assert_eq!(code(acme.list("deal", Cursor::default()).await), "forbidden");
    let of_bolt = WatchOptions { member: Some("bolt"), after: None };
    assert_eq!(code(acme.watch(&["deal"], of_bolt).await), "forbidden");

    cluster.client.revoke_token(&issued.about.id).await.unwrap();
    cluster.commit("deal:c", "drop", json!({})).await;
    assert_eq!(code(next_change(&mut watch).await), "unauthorized");
}

#[tokio::test]
async fn an_index_is_added_to_a_kind_that_has_data_and_the_commands_use_it() {
    let (plain, cluster) = (desk("{}"), start(packed(2), "{}").await);
    for home in ["acme", "bolt"] {
        cluster.commit(&format!("note:n@{home}"), "many", json!({"count": 600, "memo": 0})).await;
    }
    let before = cluster.client.now().await.unwrap();
    cluster.commit("deal:599-n@acme", "drop", json!({})).await;
    let says = |line: &str, code| run(&mut cluster.hopwire(line.split(' '))).expect_code(code);
    says("list deal ranked", 2).expect_text("no such index; it has: none");
    says("watch deal --member acme", 2).expect_text("watched: true");

    let file = cluster.folder().path().join("desk.wasm");
    std::fs::write(&file, desk(DECLARED)).unwrap();
    run(cluster.hopwire(["deploy", "--patience=90s"]).arg(file)).expect_code(0);
    let listed = |line: &str| {
        let list = says(&format!("list deal {line} --json --patience 90s"), 0).json();
        let ids = list["objects"].as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap());
        (Vec::from_iter(ids.map(|id| id[5..].to_owned())), list["next"].as_str().map(String::from))
    };
    assert_eq!(listed("own acme").0.len(), 1199);
    assert_eq!(listed("open acme").0, ["0-n@acme", "0-n@bolt"]);
    assert_eq!(listed("ranked --from -1 --to 2 --home bolt").0, ["0-n@bolt", "1-n@bolt"]);
    let (highest, next) = listed("ranked --desc --limit 2");
    assert_eq!(highest, ["599-n@bolt", "598-n@bolt"]);
    let next = next.unwrap();
    assert_eq!(listed(&format!("ranked --desc --limit 1 --after {next}")).0, ["598-n@acme"]);
    says(&format!("watch deal --member acme --limit 1 --patience 90s --after {before}"), 0)
        .expect_text("deal:599-n@acme  2  destroyed");

    let long_ago = "0".repeat(32);
    for (line, complaint) in [
        (&*format!("list deal own --after {next}"), "of this index"),
        ("list deal ranked high", "\"rank\" must be a whole number"),
        ("list deal ranked 1 --from 2", "too many values"),
        (&format!("list deal ranked --patience 90s --at {before}"), "without `at`"),
        ("watch deal", "give `member`"),
        (&format!("watch deal --member acme --after {long_ago}"), "for a day"),
    ] {
        says(line, 2).expect_text(complaint);
    }

    let options = WatchOptions { member: Some("acme"), after: None };
    let mut watch = cluster.client.watch(&["deal"], options).await.unwrap();
    cluster.client.roll_back(&Digest::of(&plain).to_string(), false).await.unwrap();
    assert_eq!(code(ids(&cluster.client, "own", &is("acme")).await), "unknown_index");
    assert_eq!(code(next_change(&mut watch).await), "not_watched");
    eventually("the memory to be given back", async || {
        let metrics = cluster.client.metrics().await.unwrap();
        metrics.contains("hopwire_index_memory_bytes 0\n").then_some(())
    })
    .await;
}

#[tokio::test]
async fn over_the_budget_the_largest_index_says_so_and_all_else_goes_on() {
    let cluster = start_with_a_small_budget().await;
    let acme = member(&cluster, "acme").await;
    let mut unread = acme.watch(&["deal"], WatchOptions::default()).await.unwrap();
    cluster.commit("note:small@acme", "many", json!({"count": 600, "memo": 250})).await;
    eventually("the index to be dropped", async || {
        ids(&acme, "own", &is("acme"))
            .await
            .err()
            .map(|it| assert_eq!(code::<()>(Err(it)), "index_too_large"))
    })
    .await;

    // Far more than a watcher's inbox, its connection, or the nodes' memory of changes can hold.
    for number in 0..12 {
        let large = json!({"count": 20, "memo": 40_000});
        cluster.commit(&format!("note:{number}@acme"), "many", large).await;
    }
    assert_eq!(ids(&acme, "open", &is("acme")).await.unwrap().0.len(), 13);
    let all = Cursor { limit: Some(1000), ..Cursor::default() };
    let page = cluster.client.page("deal", "ranked", &Search::default(), all).await.unwrap();
    assert!(page.objects.len() < 100 && page.next.is_some(), "a page's bytes are bounded");
    assert_eq!(next_change(&mut unread).await.unwrap().entries.len(), 600);
    for number in 0..12 {
        let entries = next_change(&mut unread).await.unwrap().entries;
        assert_eq!((entries.len(), &entries[0].object), (20, &format!("deal:0-{number}@acme")));
    }
}

#[tokio::test]
async fn a_stream_catches_up_on_transactions_that_are_each_larger_than_its_memory_quota() {
    catch_up(1 << 20, 3, (30, 40_000)).await;
}

#[tokio::test]
async fn a_stream_catches_up_on_a_long_backlog_under_a_small_memory_quota() {
    catch_up(2 << 20, 60, (500, 0)).await;
}

async fn catch_up(quota_bytes: u64, transactions: usize, (count, memo): (usize, usize)) {
    let cluster = start(packed(1), DECLARED).await;
    let small = Quotas { memory_bytes: Some(quota_bytes), ..Quotas::default() };
    cluster.client.set_quotas(Some("acme"), small).await.unwrap();
    let acme = member(&cluster, "acme").await;
    let place = cluster.client.now().await.unwrap();
    for number in 0..transactions {
        let large = json!({"count": count, "memo": memo});
        cluster.commit(&format!("note:{number}@acme"), "many", large).await;
    }
    let options = WatchOptions { member: None, after: Some(&place) };
    let mut watch = acme.watch(&["deal"], options).await.unwrap();
    for number in 0..transactions {
        let entries = next_change(&mut watch).await.unwrap().entries;
        assert_eq!((entries.len(), &entries[0].object), (count, &format!("deal:0-{number}@acme")));
    }
}

#[tokio::test]
async fn a_member_that_overfills_an_index_spoils_it_for_no_other() {
    let cluster = start_with_a_small_budget().await;
    let (acme, bolt) = (member(&cluster, "acme").await, member(&cluster, "bolt").await);
    cluster.commit("deal:1@bolt", "strike", json!({"firm": "bolt", "rank": 1})).await;
    cluster.commit("note:flood@acme", "many", json!({"count": 600, "memo": 250})).await;
    let refusal = async || ids(&acme, "own", &is("acme")).await.err();
    assert_eq!(
        code::<()>(Err(eventually("a share to be dropped", refusal).await)),
        "index_too_large"
    );

    cluster.commit("deal:2@bolt", "strike", json!({"firm": "bolt", "rank": 2})).await;
    assert_eq!(ids(&bolt, "own", &is("bolt")).await.unwrap().0, ["deal:1@bolt", "deal:2@bolt"]);
    assert_eq!(code(ids(&cluster.client, "own", &Search::default()).await), "index_too_large");
}

/// Open: see journal/indexes-and-streams.md.
#[tokio::test]
#[should_panic(expected = "a rival has spoilt its share")]
async fn nor_does_one_that_makes_its_objects_under_anothers_name() {
    let cluster = start_with_a_small_budget().await;
    let (acme, bolt) = (member(&cluster, "acme").await, member(&cluster, "bolt").await);
    committed(bolt.send("note:flood@bolt", "many", &json!({"count": 600, "memo": 250})).await);
    let refusal = async || ids(&acme, "own", &is("acme")).await.err();
    let refusal = code::<()>(Err(eventually("a share to be dropped", refusal).await));
    assert_ne!(refusal, "index_too_large", "a rival has spoilt its share");
}

#[tokio::test]
async fn a_cursor_is_refused_once_its_index_has_another_order() {
    let cluster = start(packed(1), DECLARED).await;
    cluster.commit("note:a@acme", "many", json!({"count": 3, "memo": 1})).await;
    let (client, own) = (&cluster.client, is("acme"));
    let first = Cursor { limit: Some(1), ..Cursor::default() };
    let next = client.page("deal", "own", &own, first).await.unwrap().next;
    let rest = Cursor { after: next.as_deref(), ..Cursor::default() };

    let narrower = DECLARED.replace("'memo'] }", "'memo'], only: { open: false } }");
    client.deploy(desk(&narrower)).await.unwrap();
    assert_eq!(client.page("deal", "own", &own, rest).await.unwrap().objects.len(), 2);
    client.deploy(desk(&DECLARED.replace("'firm', 'memo'", "'firm', 'rank'"))).await.unwrap();
    assert_eq!(code(client.page("deal", "own", &own, rest).await), "invalid_parameter");
}
