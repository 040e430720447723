//! TypeScript programs on a cluster: taking over, real values, several readers, and rolling back.
//!
//! What needs no cluster is tested in `sdk/typescript/test`.

use std::fs;
use std::path::Path;

use hopwire_client::Method;
use hopwire_local::{Shape, TALLYHALL};
use hopwire_model::Digest;
use hopwire_vm::inspect;
use serde_json::{Value, json};

use crate::audits::audit;
use crate::harness::{TestCluster, committed, copy_dir, eventually, hopwire, packed, run};
use crate::ledger::Ledger;
use crate::members::client_for;

pub fn built(name: &str, write: impl FnOnce(&Path)) -> Vec<u8> {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join(name);
    run(hopwire(["new"]).arg(&dir)).expect_code(0);
    write(&dir);
    run(hopwire(["build"]).arg(&dir)).expect_code(0);
    fs::read(dir.join(name).with_extension("wasm")).unwrap()
}

pub fn tallyhall() -> Vec<u8> {
    built("tallyhall", |dir| copy_dir("../../programs/tallyhall-typescript".as_ref(), dir))
}

pub fn module(source: &str) -> Vec<u8> {
    let source = format!(
        "import {{ kind, now, refuse, schema, send, sendAt, t }} from 'hopwire';\n{source}"
    );
    built("desk", |dir| fs::write(dir.join("index.ts"), source).unwrap())
}

async fn fields(cluster: &TestCluster, object: &str) -> Value {
    json!(cluster.client_of("north-2").get(object, None).await.unwrap().unwrap().fields)
}

pub fn audit_with_its_export(cluster: &TestCluster) {
    let replayed = audit(cluster, &[])["replayed"].take();
    let dir = tempfile::tempdir().unwrap();
    let export = dir.path().join("export");
    run(cluster.hopwire(["export"]).arg(&export)).expect_code(0);
    let again = run(hopwire(["audit", "--json", "--export"]).arg(&export)).expect_code(0).json();
    assert!(replayed.as_u64() > Some(0) && again["replayed"] == replayed, "{replayed}, {again}");
}

#[tokio::test]
async fn typescript_takes_over_tallyhall_and_hands_it_back_while_nodes_are_killed() {
    let (module, cluster) = (tallyhall(), TestCluster::start().await);
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&cluster.client, 8);
    ledger.wait_for_commits(20).await;
    let deployed = cluster.client.deploy(module).await.unwrap();
    let taken_over = cluster.client.now().await.unwrap();
    for name in ["east-1", "north-2"] {
        cluster.kill(name).unwrap();
        ledger.wait_for_commits(20).await;
        cluster.restart(name).unwrap();
        cluster.wait_ready().await.unwrap();
    }
    cluster.client.roll_back(&Digest::of(TALLYHALL).to_string(), false).await.unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;

    let feed = format!("/v1/feed?after={taken_over}");
    let feed: Value =
        cluster.client.request(Method::GET, &feed, None, "").await.unwrap().json().unwrap();
    assert!(
        feed["transactions"].as_array().unwrap().iter().any(|it| it["program"] == deployed.hash)
    );
    ledger.audit(&cluster.client).await;
    audit_with_its_export(&cluster);
}

#[test]
fn the_compiled_engine_is_kept_and_is_compiled_again_if_it_is_damaged() {
    let (cache, parent) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let dir = parent.path().join("jar");
    let with_cache =
        |verb| run(hopwire([verb]).arg(&dir).env("HOPWIRE_CACHE", cache.path())).expect_code(0);
    with_cache("new");
    with_cache("test");
    let mut files = fs::read_dir(&cache).unwrap().map(|file| file.unwrap().path());
    let kept = files.find(|path| path.is_file()).unwrap();
    let written = || kept.metadata().unwrap().modified().unwrap();
    let first = written();
    with_cache("test");
    assert_eq!(written(), first);

    let mut damaged = fs::read(&kept).unwrap();
    damaged[10_000..3_000_000].fill(0);
    fs::write(&kept, &damaged).unwrap();
    with_cache("test").expect_text("3 passed");
    assert!(fs::read(&kept).unwrap() != damaged);
}

#[test]
fn a_generated_schema_builds_and_has_the_kinds_that_it_was_made_from() {
    let regenerated = |name, module: &[u8]| {
        let module = built(name, |dir| {
            fs::write(dir.join("old"), module).unwrap();
            let mut generate = hopwire(["generate", "--lang", "schema", "--module", "old"]);
            fs::write(dir.join("index.ts"), run(generate.current_dir(dir)).expect_code(0).stdout)
                .unwrap();
        });
        inspect(&module).unwrap()
    };
    let sampler = built("sampler", |dir| copy_dir("../../clients/sampler".as_ref(), dir));
    assert_eq!(regenerated("sampler", &sampler), inspect(&sampler).unwrap());
    let old = inspect(TALLYHALL).unwrap();
    assert_eq!(
        regenerated("tallyhall", TALLYHALL).check_replaces(
            &old,
            &[&old],
            hopwire_model::Defaults::BySpelling
        ),
        Ok(())
    );
}

const DEALS: &str = "
const Terms = t.record({ price: t.decimal, due: t.time, fees: t.map(t.i128), venue: t.optional(t.enum('lse')) });
const { deal } = schema({ deal: kind({ terms: Terms, parties: t.readers }) }).kinds;
deal.create('strike', { args: { terms: Terms, parties: t.array(t.string) } }, (_, given) => given);
deal.message('leave', { from: 'readers', returns: Terms }, (self) => (self.parties.shift(), self.terms));";

#[tokio::test]
async fn a_record_is_shown_alike_on_every_route_and_only_to_its_readers() {
    let (module, cluster) = (module(DEALS), TestCluster::start().await);
    cluster.client.deploy(module).await.unwrap();
    let huge = i128::MAX.to_string();
    let given = json!({"fees": {"b": huge, "a": 1}, "due": "2027-01-08", "price": "1.50"});
    let shown = json!({"price": "1.5", "due": "2027-01-08T00:00:00.000Z", "fees": {"a": "1", "b": huge}, "venue": null});
    cluster.commit("deal:1", "strike", json!({"terms": given, "parties": ["acme", "bolt"]})).await;
    cluster.commit("deal:2", "strike", json!({"terms": given, "parties": ["*"]})).await;
    let rounded = json!({"terms": {"price": 0.1}, "parties": []});
    let rejection = cluster.client.send("deal:3", "strike", &rounded).await.to_string();
    assert!(rejection.contains("\"terms.price\" must be a string"), "{rejection}");

    let member = async |name| client_for(&cluster, "member", name).await;
    let (acme, bolt, cork) = (member("acme").await, member("bolt").await, member("cork").await);
    for (reader, deal) in [(&acme, "deal:1"), (&bolt, "deal:1"), (&cork, "deal:2")] {
        assert_eq!(reader.get(deal, None).await.unwrap().unwrap().fields["terms"], shown);
        assert_eq!(reader.history(deal, None).await.unwrap().len(), 1);
    }
    for _ in 0..2 {
        assert_eq!(
            committed(acme.send_with_key("deal:1", "leave", &json!({}), "k").await).result,
            shown
        );
    }
    assert_eq!(committed(acme.receipt("deal:1", "k").await.unwrap().unwrap()).result, shown);
    for outsider in [&acme, &cork] {
        assert!(outsider.get("deal:1", None).await.unwrap().is_none());
        assert!(outsider.history("deal:1", None).await.unwrap_or_default().is_empty());
        assert_eq!(outsider.send("deal:1", "leave", &json!({})).await.code(), Some("not_found"));
    }

    let feed: Value =
        cluster.client.request(Method::GET, "/v1/feed", None, "").await.unwrap().json().unwrap();
    let (struck, left) = (&feed["transactions"][0], &feed["transactions"][2]);
    for terms in
        [&struck["arguments"]["terms"], &left["result"], &left["entries"][0]["fields"]["terms"]]
    {
        assert_eq!(*terms, shown, "{feed}");
    }
    audit_with_its_export(&cluster);
}

fn bells(later_fields: &str, later_code: &str) -> Vec<u8> {
    module(&format!(
        "const {{ bell }} = schema({{ bell: kind({{ rung: t.i32.default(0), {later_fields} }}) }}).kinds;
         bell.create('open', {{}}, () => ({{}}) as never);
         bell.message('ring', {{ args: {{ n: t.i32 }} }}, (self, {{ n }}) => {{ self.rung += n; }});
         {later_code}"
    ))
}

const TUNING: &str = "tunes: t.array(t.record({ at: t.time })).default([]), tips: t.tally";
const TOWERS: &str = "
const { tower } = schema({ tower: kind({ high: t.bool.default(true) }) }).kinds;
tower.create('open', {}, () => ({}));
const fall = tower.message('fall', { posted: true }, (self) => { sendAt(new Date(+now() + 100), fall, self.id, {}); });
bell.message('tune', {}, (self) => { self.tunes.push({ at: new Date(0) }); self.tips.add(5n); });";

#[tokio::test]
async fn a_release_that_added_fields_and_a_kind_is_rolled_back_and_nothing_is_lost() {
    let (first, second) = (bells("", ""), bells(TUNING, TOWERS));
    let (lacks_a_default, misreads) =
        (bells("pitch: t.i32", ""), bells("pitch: t.i32.default(1)", ""));
    let cluster = TestCluster::start().await;
    let refusal = async |module| cluster.client.deploy(module).await.unwrap_err().to_string();
    let entries = async |bell| cluster.client.history(bell, None).await.unwrap().len();
    let first = cluster.client.deploy(first).await.unwrap().hash;
    cluster.commit("bell:a", "open", json!({})).await;
    assert!(refusal(lacks_a_default).await.contains("bell.pitch was added lack it"));

    cluster.client.deploy(second.clone()).await.unwrap();
    cluster.commit("bell:a", "ring", json!({"n": 0})).await;
    assert_eq!(entries("bell:a").await, 1, "reading an old object does not rewrite it");
    for (object, message) in [("bell:a", "tune"), ("tower:a", "open"), ("tower:a", "fall")] {
        cluster.commit(object, message, json!({})).await;
    }

    run(&mut cluster.hopwire(["rollback", "desk"])).expect_code(1).expect_text(&first);
    let mut rollback = cluster.hopwire(["rollback", "desk", "--to", &first[..8]]);
    assert!(run(&mut rollback).stderr.contains("it lacks the tally bell.tips"));
    let rolled = run(rollback.arg("--past-tallies"));
    rolled.expect_code(0).expect_text("letters for tower.fall will be refused");
    cluster.commit("bell:a", "ring", json!({"n": 0})).await;
    assert_eq!(entries("bell:a").await, 2, "nor does reading a new one");
    cluster.commit("bell:a", "ring", json!({"n": 300})).await;
    cluster.commit("bell:b", "open", json!({})).await;
    let tune = json!({"at": "1970-01-01T00:00:00.000Z"});
    assert_eq!(fields(&cluster, "bell:a").await, json!({"rung": 300, "tunes": [tune], "tips": 5}));
    assert_eq!(fields(&cluster, "bell:b").await, json!({"rung": 0, "tunes": [], "tips": 0}));
    assert_eq!(fields(&cluster, "tower:a").await, json!({"high": true}));
    for (object, message, code) in
        [("bell:a", "tune", "unknown_message"), ("tower:b", "open", "unknown_kind")]
    {
        assert_eq!(cluster.client.send(object, message, &json!({})).await.code(), Some(code));
    }
    eventually("the later version's letter to be refused", async || {
        let letters =
            cluster.client.request(Method::GET, "/v1/kinds/letter/objects", None, "").await.ok()?;
        String::from_utf8_lossy(&letters.body).contains("unknown_message").then_some(())
    })
    .await;

    assert!(refusal(misreads).await.contains("bell.tunes was removed, moved or changed"));
    cluster.client.deploy(second).await.unwrap();
    cluster.commit("bell:a", "tune", json!({})).await;
    assert_eq!(
        fields(&cluster, "bell:a").await,
        json!({"rung": 300, "tunes": [tune, tune], "tips": 10})
    );
    audit_with_its_export(&cluster);
}

/// `fields` are an owner, a tally and a record, and `first` is their first values.
fn tills(fields: &str, first: &str) -> Vec<u8> {
    module(&format!(
        "schema({{ till: kind({{ {fields} }}) }}).kinds.till.create('open', {{}}, () => ({{ {first} }} as const));"
    ))
}

#[tokio::test]
async fn renamed_fields_can_be_rolled_back_and_widened_ones_cannot() {
    let (narrow, wide) = (
        "last: t.record({ n: t.i32, by: t.enum('cash') })",
        "last: t.record({ n: t.i64, by: t.enum('card', 'cash') })",
    );
    let renamed = "shop: t.owner.was('firm'), cents: t.tally.was('sum')";
    let first = tills(
        &format!("firm: t.owner, sum: t.tally, {narrow}"),
        "firm: 'acme', sum: 1n, last: { n: 1, by: 'cash' }",
    );
    let second = tills(
        &format!("{renamed}, {narrow}"),
        "shop: 'acme', cents: 2n, last: { n: 2, by: 'cash' }",
    );
    let third = tills(
        &format!("{renamed}, {wide}"),
        "shop: 'acme', cents: 4n, last: { n: 2n ** 40n, by: 'card' }",
    );
    let cluster = TestCluster::start().await;
    let first = cluster.client.deploy(first).await.unwrap().hash;
    cluster.client.deploy(second).await.unwrap();
    cluster.commit("till:b", "open", json!({})).await;
    cluster.client.roll_back(&first, false).await.unwrap();
    cluster.commit("till:a", "open", json!({})).await;
    let old = json!({"shop": "acme", "cents": 1, "last": {"n": 1, "by": "cash"}});
    let acme = client_for(&cluster, "member", "acme").await;
    assert_eq!(acme.get("till:a", None).await.unwrap().unwrap().fields, old);
    let generated = run(&mut cluster.hopwire(["generate", "--lang", "schema", "desk"]));
    generated.expect_code(0).expect_text("shop: t.owner.was(\"firm\")");

    let refusal = cluster.client.deploy(third.clone()).await.unwrap_err().to_string();
    assert!(refusal.contains("till.last has been widened"), "{refusal}");
    cluster.client.deploy_one_way(third).await.unwrap();
    cluster.commit("till:c", "open", json!({})).await;
    assert_eq!(fields(&cluster, "till:c").await["last"], json!({"n": 1_i64 << 40, "by": "card"}));
    assert_eq!(fields(&cluster, "till:a").await, old);
    let refusal = cluster.client.roll_back(&first, true).await.unwrap_err().to_string();
    assert!(refusal.contains("has widened till.last"), "{refusal}");
    audit(&cluster, &["--sum", "till.cents=7", "--sum", "till.sum=7"]);
    audit_with_its_export(&cluster);
}

#[tokio::test]
async fn status_names_a_program_that_is_on_an_earlier_engine() {
    const EARLIER: &[u8] = include_bytes!("../../../vm/tests/frozen/frozen-2.wasm");
    const LATEST: &[u8] = include_bytes!("../../../vm/tests/frozen/frozen-3.wasm");
    let cluster = TestCluster::start_shaped(Shape { is_empty: true, ..packed(1) }).await;
    for (module, is_named) in [(EARLIER, true), (LATEST, false)] {
        cluster.client.deploy(module.to_vec()).await.unwrap();
        eventually("the status shows the version in force", async || {
            let status = run(&mut cluster.hopwire(["status"])).expect_code(0);
            (status.stdout.contains("and deploy it:\n  frozen\n") == is_named).then_some(())
        })
        .await;
    }
}
