//! `t.sorted` and `t.queue` on a cluster, where they meet rivals, splits, restores and deployments.
//!
//! Their rules are tested in `sdk/typescript/test`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use futures_util::future::join_all;
use hopwire_client::{Client, Committed, Outcome};
use hopwire_local::Shape;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::audits::audit;
use crate::eras::restored_from;
use crate::harness::{TestCluster, committed, packed, run};
use crate::manual::blocks;
use crate::members::client_for;
use crate::splitting::split_with;
use crate::typescript::{audit_with_its_export, built, module};

const BOOK: &str = "book:main@acme";
const SENDERS: u64 = 8;

/// `later` is more members of an order, and `field` declares the bids.
fn books(page_size: u8, later: &str, field: &str) -> Vec<u8> {
    module(&format!(
        "const members = {{ price: t.i32, number: t.i32, size: t.i64, {later} }};
        const [Order, options] = [t.record(members), {{ pageSize: {page_size} }}];
        const db = schema({{ book: kind({{ firm: t.owner, {field}, waiting: t.queue(t.i32, options) }}) }});
        const {{ book }} = db.kinds;
        const bidsOf = (self: any) => self.bids ?? self.buys;
        const key = {{ price: t.i32, number: t.i32 }};
        const answers = {{ from: 'owner', returns: t.optional(t.i32) }} as const;
        book.create('open', {{}}, () => ({{ firm: 'acme' }}));
        book.message('add', {{ ...answers, args: members }}, (self, order) => (bidsOf(self).add(order), null));
        book.message('double', {{ args: key }}, (self, key) => {{
          bidsOf(self).update({{ ...key, size: 2n * bidsOf(self).get(key).size }});
        }});
        book.message('delete', {{ ...answers, args: key }}, (self, key) => bidsOf(self).delete(key)?.number ?? null);
        book.message('take', answers, (self) => bidsOf(self).shift()?.number ?? null);
        book.message('push', {{ ...answers, args: key }}, (self, {{ number }}) => (self.waiting.push(number), null));
        book.message('shift', answers, (self) => self.waiting.shift() ?? null);
        book.message('fill', {{ args: {{ from: t.i32, to: t.i32 }} }}, (self, {{ from, to }}) => {{
          for (let number = from; number < to; number++) bidsOf(self).add({{ price: number * 7919 % 1000, number, size: 1n }});
        }});
        book.message('close', {{}}, (self) => {{
          while (bidsOf(self).shift() ?? self.waiting.shift() !== undefined);
          db.destroy(self.id);
        }});
        book.query('bids', {{ from: 'owner', returns: t.array(Order) }}, (self) => [...bidsOf(self)]);
        book.query('waiting', {{ from: 'owner', returns: t.array(t.i32) }}, (self) => [...self.waiting]);"
    ))
}

const BIDS: &str = "bids: t.sorted(Order, ['-price', 'number'], options)";

async fn with_a_book(module: Vec<u8>, shape: Shape) -> TestCluster {
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..shape }).await;
    cluster.client.deploy(module).await.unwrap();
    cluster.commit(BOOK, "open", json!({})).await;
    cluster
}

async fn ask(client: &Client, query: &str, at: Option<&str>) -> Value {
    json!(client.query(BOOK, query, &json!({}), at).await.unwrap())["result"].take()
}

/// The ids of all the pages that exist.
async fn pages(cluster: &TestCluster) -> Vec<String> {
    let programs = cluster.client.programs().await.unwrap();
    let mut ids = Vec::new();
    for kind in &programs["programs"][0]["kinds"].as_array().unwrap()[1..] {
        let kind = kind["name"].as_str().unwrap();
        let mut listed = cluster.client.list(kind, Default::default()).await.unwrap();
        loop {
            ids.extend(listed.objects.iter().map(|page| page.id.clone()));
            let Some(after) = listed.next.as_deref() else { break };
            let cursor = hopwire_client::Cursor { after: Some(after), ..Default::default() };
            listed = cluster.client.list(kind, cursor).await.unwrap();
        }
    }
    ids
}

struct Change {
    message: &'static str,
    price: i64,
    number: i64,
    commit: Committed,
}

/// Each sender makes `count` random changes, beside the others.
async fn change_at_once(client: &Client, round: u64, count: i64) -> Vec<Change> {
    let sender = async |seed: u64| {
        let (mut random, mut changes) = (StdRng::seed_from_u64(seed), Vec::<Change>::new());
        for step in 0..count {
            let messages = ["add", "add", "add", "add", "delete", "take", "push", "push", "shift"];
            let message = messages[random.random_range(0..messages.len())];
            let added = changes.iter().rfind(|it| it.message == "add");
            let (price, number) = match added.filter(|_| message == "delete") {
                Some(earlier) => (earlier.price, earlier.number),
                None => (random.random_range(0..20), seed as i64 * 1000 + step),
            };
            let arguments = match message {
                "add" => json!({"price": price, "number": number, "size": 1}),
                "delete" | "push" => json!({"price": price, "number": number}),
                _ => json!({}),
            };
            let commit = committed(client.send(BOOK, message, &arguments).await);
            changes.push(Change { message, price, number, commit });
        }
        changes
    };
    let senders = (0..SENDERS).map(|number| sender(round * SENDERS + number));
    join_all(senders).await.into_iter().flatten().collect()
}

/// What the collections must hold.
#[derive(Default)]
struct Model {
    /// Under the negated price and the number.
    bids: BTreeMap<(i64, i64), Value>,
    waiting: VecDeque<i64>,
}

impl Model {
    /// Every answer must be the one that the changes give in the order of their identifiers.
    fn follow(&mut self, mut changes: Vec<Change>) {
        changes.sort_by(|one, other| one.commit.history_id.cmp(&other.commit.history_id));
        for Change { message, price, number, commit } in changes {
            let order = json!({"price": price, "number": number, "size": 1});
            let answer = match message {
                "add" => self.bids.insert((-price, number), order).map(|_| number),
                "delete" => self.bids.remove(&(-price, number)).map(|_| number),
                "take" => self.bids.pop_first().map(|((_, number), _)| number),
                "shift" => self.waiting.pop_front(),
                _ => {
                    self.waiting.push_back(number);
                    None
                }
            };
            assert_eq!(commit.result, json!(answer), "{message} at {}", commit.history_id);
        }
    }

    async fn check(&self, client: &Client, at: Option<&str>) {
        assert_eq!(ask(client, "bids", at).await, json!(Vec::from_iter(self.bids.values())));
        assert_eq!(ask(client, "waiting", at).await, json!(self.waiting));
    }
}

async fn stay_a_sorted_list_through_a_split_a_kill_and_a_restore(page_size: u8) {
    let cluster = with_a_book(books(page_size, "", BIDS), Shape::default()).await;
    let (acme, mut model) = (client_for(&cluster, "member", "acme").await, Model::default());
    model.follow(change_at_once(&acme, 0, 30).await);
    model.check(&acme, None).await;
    let early = cluster.client.now().await.unwrap();
    let early_bids = ask(&acme, "bids", None).await;

    // A home is divided only by a split at a key inside it, which here is that of the middle page.
    let key_of = |id: &String| id.parse::<hopwire_model::ObjectId>().unwrap().key().to_string();
    let mut keys = Vec::from_iter(pages(&cluster).await.iter().map(key_of));
    keys.sort();
    let controller = cluster.client.owner(BOOK).await.unwrap();
    let middle = ["--at", keys[keys.len() / 2].as_str()];
    let (changes, _) =
        tokio::join!(change_at_once(&acme, 1, 30), split_with(&cluster, controller, &middle));
    model.follow(changes);
    let mut owners = BTreeSet::new();
    for page in pages(&cluster).await {
        owners.insert(cluster.client.owner(&page).await.unwrap());
    }
    assert!(page_size > 2 || owners.len() == 2, "the split must divide the pages");

    let leader = cluster.leader_of(Some(controller)).await;
    let fault = async {
        // This changes nothing. By the time that it is answered, the senders are at work.
        cluster.commit(BOOK, "fill", json!({"from": 0, "to": 0})).await;
        cluster.kill(&leader).unwrap();
        cluster.restart(&leader).unwrap();
    };
    let (changes, ()) = tokio::join!(change_at_once(&acme, 2, 30), fault);
    model.follow(changes);
    model.check(&acme, None).await;
    assert_eq!(ask(&acme, "bids", Some(&early)).await, early_bids);

    let restored = restored_from(&cluster).await;
    drop(cluster);
    model.check(&restored.client, None).await;
    model.follow(change_at_once(&restored.client, 3, 15).await);
    model.check(&restored.client, None).await;
    assert!(model.bids.len() > 64 && model.waiting.len() > 32, "each must have several pages");
    restored.commit(BOOK, "close", json!({})).await;
    assert_eq!(pages(&restored).await, [""; 0]);
    audit_with_its_export(&restored);
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_2_stay_a_sorted_list_through_a_split_a_kill_and_a_restore() {
    stay_a_sorted_list_through_a_split_a_kill_and_a_restore(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_32_stay_a_sorted_list_through_a_split_a_kill_and_a_restore() {
    stay_a_sorted_list_through_a_split_a_kill_and_a_restore(32).await;
}

#[tokio::test]
async fn a_change_to_a_large_collection_stores_a_few_kilobytes() {
    let (cluster, dir) =
        (with_a_book(books(32, "", BIDS), packed(1)).await, tempfile::tempdir().unwrap());
    for from in (0..20_000).step_by(400) {
        cluster.commit(BOOK, "fill", json!({"from": from, "to": from + 400})).await;
    }
    let stored = || {
        let mut backup = crate::backups::backup(&cluster, dir.path());
        run(backup.args(["--json", "--patience=90s"])).expect_code(0).json()["bytes"].as_u64()
    };
    let before = stored().unwrap();
    let changes = change_at_once(&cluster.client, 100, 25).await.len() as u64;
    let each = (stored().unwrap() - before) / changes;
    assert!((100..3000).contains(&each), "a change stores {each} bytes");
}

#[tokio::test]
async fn members_see_items_only_through_queries() {
    let cluster = with_a_book(books(2, "", BIDS), Shape::default()).await;
    cluster.commit(BOOK, "fill", json!({"from": 0, "to": 5})).await;
    let member = async |name| client_for(&cluster, "member", name).await;
    let (acme, bolt) = (member("acme").await, member("bolt").await);
    let fields = json!(acme.get(BOOK, None).await.unwrap().unwrap().fields);
    let root = fields["bids"]["root"].as_str().unwrap();
    assert_eq!(fields, json!({"firm": "acme", "bids": {"root": root}, "waiting": {"root": null}}));
    run(&mut cluster.hopwire(["get", BOOK])).expect_code(0).expect_text(root);

    let pages = pages(&cluster).await;
    assert!(pages.len() > 2 && pages.iter().any(|page| page == root), "{pages:?}");
    for (page, member) in pages.iter().flat_map(|page| [(page, &acme), (page, &bolt)]) {
        assert!(member.get(page, None).await.unwrap().is_none());
        assert!(member.history(page, None).await.unwrap_or_default().is_empty());
        let listed = member.list(page.split_once(':').unwrap().0, Default::default()).await;
        assert!(listed.map_or(true, |listed| listed.objects.is_empty()));
    }
    let sent = cluster.client.send(root, "take", &json!({})).await;
    assert_eq!(sent.code(), Some("unknown_message"));
    assert_eq!(bolt.send(BOOK, "take", &json!({})).await.code(), Some("not_found"));
    assert_eq!(ask(&bolt, "bids", None).await, Value::Null);
    assert_eq!(ask(&acme, "bids", None).await.as_array().unwrap().len(), 5);
}

#[tokio::test]
async fn items_keep_their_later_members_through_a_rollback_and_keep_their_order() {
    let memo = "memo: t.optional(t.string), fee: t.i64.default(3n)";
    let renamed = "buys: t.sorted(Order, ['-price', 'number'], options).was('bids')";
    let (first, second) = (books(2, "", BIDS), books(3, memo, renamed));
    let refused = [
        (books(2, "", &BIDS.replace("-price", "price")), "book.bids was removed, moved or changed"),
        (books(2, "memo: t.string", BIDS), "item_memo was added lack it"),
    ];
    let cluster = with_a_book(first.clone(), packed(1)).await;
    for (module, reason) in refused {
        let refusal = cluster.client.deploy(module).await.unwrap_err().to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
    let mut expected = BTreeMap::new();
    let mut add = async |number: i64, memo: Option<&str>| {
        let mut order = json!({"price": 5, "number": number, "size": 1});
        let mut given = order.clone();
        if let Some(memo) = memo {
            (given["memo"], given["fee"]) = (json!(memo), json!(number));
        }
        (order["memo"], order["fee"]) = (json!(memo), json!(memo.map_or(3, |_| number)));
        cluster.commit(BOOK, "add", given).await;
        expected.insert(number, order);
    };
    for number in [10, 40, 70] {
        add(number, None).await;
    }
    cluster.client.deploy(second.clone()).await.unwrap();
    for (number, memo) in [(20, "a"), (30, "b"), (50, "c"), (60, "d")] {
        add(number, Some(memo)).await;
    }
    let first = hopwire_model::Digest::of(&first).to_string();
    cluster.client.roll_back(&first, false).await.unwrap();
    for number in [25, 15, 55, 35, 45] {
        add(number, None).await;
    }
    cluster.commit(BOOK, "double", json!({"price": 5, "number": 50})).await;
    expected.get_mut(&50).unwrap()["size"] = json!(2);
    for number in [10, 30] {
        cluster.commit(BOOK, "delete", json!({"price": 5, "number": number})).await;
        expected.remove(&number);
    }
    let generated = run(&mut cluster.hopwire(["generate", "--lang", "schema", "desk"]));
    let generated = generated.expect_code(0).expect_text("buys: t.sorted(").stdout;

    // What was generated during the rollback can take over, so it has the later members too.
    let taking_over = built("desk", |dir| std::fs::write(dir.join("index.ts"), generated).unwrap());
    for module in [taking_over, second] {
        cluster.client.deploy(module).await.unwrap();
    }
    assert_eq!(ask(&cluster.client, "bids", None).await, json!(Vec::from_iter(expected.values())));
    audit_with_its_export(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_recipe_for_netting_settles_4000_members_all_at_once_or_not_at_all() {
    let recipe = blocks("docs/recipes.md", "ts").into_iter().find(|it| it.contains("\"settle\""));
    let module =
        built("netting", |dir| std::fs::write(dir.join("index.ts"), recipe.unwrap()).unwrap());
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(3) }).await;
    cluster.client.deploy(module).await.unwrap();
    cluster.commit("house:main", "open", json!({})).await;
    let firms = Vec::from_iter((0..4000).map(|number| format!("firm{number}")));
    for some in firms.chunks(1000) {
        cluster.commit("house:main", "admit", json!({"firms": some, "balance": 100})).await;
    }
    let owe = async |from: usize, amount: i64| {
        let arguments = json!({"to": firms[(from + 1) % firms.len()], "amount": amount});
        cluster.commit(&format!("position:main@firm{from}"), "owe", arguments).await;
    };
    // Every even firm pays the next, and the last of them is short by 1.
    for some in Vec::from_iter((0..4000).step_by(2)).chunks(50) {
        join_all(some.iter().map(|&from| owe(from, if from == 3998 { 101 } else { 30 }))).await;
    }
    cluster.commit("house:main", "close", json!({})).await;
    let short = cluster.client.send("house:main", "settle", &json!({})).await;
    assert!(
        matches!(&short, Outcome::Refused(_)) && short.to_string().contains("firm3998"),
        "{short}"
    );
    assert_eq!(cluster.field("account:main@firm0", "balance").await, 100);

    cluster.commit("account:main@firm3998", "deposit", json!({"amount": 1})).await;
    let settle = cluster.commit("house:main", "settle", json!({}));
    tokio::join!(settle, join_all((0..50).map(|from| owe(from * 80, 7))));
    for (firm, balance) in [(0, 70), (1, 130), (2000, 70), (3998, 0), (3999, 201)] {
        assert_eq!(cluster.field(&format!("account:main@firm{firm}"), "balance").await, balance);
        assert_eq!(cluster.field(&format!("position:main@firm{firm}"), "odd").await, 0);
    }
    assert_eq!(cluster.field("position:main@firm81", "even").await, 7);
    audit(&cluster, &["--sum", "account.balance=400001", "--sum", "position.odd+position.even=0"]);
}
