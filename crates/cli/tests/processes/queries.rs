//! Queries on a cluster: their cuts, who may ask them, and what they cost.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::Duration;

use futures_util::future::join_all;
use hopwire_client::{Client, Quotas, Verdict};
use serde_json::{Value, json};

use crate::audits::audit;
use crate::harness::{TestCluster, eventually, run};
use crate::members::client_for;
use crate::splitting::split;
use crate::typescript::module;

const POTS: &str = "
const db = schema({ pot: kind({ firm: t.owner, coins: t.tally, gifts: t.tally }) });
const { pot } = db.kinds;
pot.create('open', { args: { firm: t.string } }, (_, { firm }) => ({ firm, coins: 100n }));
pot.message('give', { from: 'owner', args: { to: t.id('pot') } }, (self, { to }) => {
  self.coins.add(-1n), self.gifts.add(1n), db.get(to).coins.add(1n);
});
pot.query('coins', { from: 'owner', args: { rounds: t.i32.default(0), on: t.optional(t.time) }, returns: t.i64 }, (self, { rounds, on }) => {
  while (rounds--);
  return (on ? db.at(on, self.id)! : self).coins.value;
});
pot.query('asOf', { args: { cut: t.string }, returns: t.i64 }, (self, { cut }) => db.at(cut, self.id)!.coins.value);
pot.query('sums', { args: { of: t.array(t.id('pot')), gathers: t.bool }, returns: t.array(t.i64) }, (_, { of, gathers }) => {
  const pots = gathers ? db.getAll(of) : of.map((id) => db.get(id));
  return (['coins', 'gifts'] as const).map((name) => pots.reduce((sum, it) => sum + it[name].value, 0n));
});";

async fn start_with_pots() -> TestCluster {
    static MODULE: LazyLock<Vec<u8>> = LazyLock::new(|| module(POTS));
    let (module, cluster) = (MODULE.clone(), TestCluster::start().await);
    cluster.client.deploy(module).await.unwrap();
    for firm in ["acme", "bolt"] {
        cluster.commit(&format!("pot:{firm}"), "open", json!({"firm": firm})).await;
    }
    cluster
}

/// The result, or else the code or the limit that came in its place.
async fn ask(client: &Client, pot: &str, query: &str, arguments: Value, at: Option<&str>) -> Value {
    match client.query(pot, query, &arguments, at).await.map(|queried| queried.verdict) {
        Ok(Verdict::Returned { result }) => result,
        Ok(Verdict::Refused { code, .. }) => format!("refused {code}").into(),
        Err(error) => {
            let problem = error.problem().unwrap_or_else(|| panic!("{error}"));
            json!(problem.limit.as_ref().unwrap_or(&problem.code))
        }
    }
}

#[tokio::test]
async fn a_query_at_a_date_can_read_at_that_date_and_no_later() {
    let cluster = start_with_pots().await;
    let now = || run(&mut cluster.hopwire(["query", "pot:acme", "coins", "--json"])).json();
    let date = now()["time"].take();
    cluster.commit("pot:acme", "give", json!({"to": "pot:bolt"})).await;
    let later = now()["time"].take();
    for (on, expected) in [(&date, json!(100)), (&later, json!("refused future_identifier"))] {
        let asked = ask(&cluster.client, "pot:acme", "coins", json!({"on": on}), date.as_str());
        assert_eq!(asked.await, expected, "{on} at {date}");
    }
}

/// The transactions of a lane's batch differ only in their serials.
#[tokio::test]
async fn a_query_cannot_read_at_a_later_serial_of_its_own_time() {
    let cluster = start_with_pots().await;
    let own = cluster.commit("pot:acme", "give", json!({"to": "pot:bolt"})).await.history_id;
    let later = format!("{}{}", &own[..16], "f".repeat(16));
    for (cut, expected) in [(&own, json!(99)), (&later, json!("refused future_identifier"))] {
        let asked = ask(&cluster.client, "pot:acme", "asOf", json!({"cut": cut}), Some(&own));
        assert_eq!(asked.await, expected, "{cut} at {own}");
    }
}

#[tokio::test]
async fn a_query_is_answered_only_to_those_who_may_ask_and_leaves_no_record() {
    let cluster = start_with_pots().await;
    let acme = client_for(&cluster, "member", "acme").await;
    let auditor = client_for(&cluster, "auditor", "eve").await;
    let before = cluster.client.now().await.unwrap();
    let gift = cluster.commit("pot:acme", "give", json!({"to": "pot:bolt"})).await;

    let (both, future) =
        (json!({"of": ["pot:acme", "pot:bolt"], "gathers": false}), "7".repeat(32));
    for (client, pot, query, arguments, at, expected) in [
        (&acme, "pot:acme", "coins", json!({}), None, json!(99)),
        (&acme, "pot:acme", "coins", json!({}), Some(&*before), json!(100)),
        (&acme, "pot:acme", "coins", json!({}), Some(&*future), json!("future_identifier")),
        (&acme, "pot:bolt", "coins", json!({}), None, json!("refused not_found")),
        (&acme, "pot:none", "coins", json!({}), None, json!("refused not_found")),
        (&acme, "pot:acme", "sums", both.clone(), None, json!("forbidden")),
        (&acme, "pot:acme", "coins", json!({"round": 1}), None, json!("invalid_arguments")),
        (&acme, "pot:acme", "give", json!({"to": "pot:bolt"}), None, json!("unknown_query")),
        (&acme, "pan:acme", "coins", json!({}), None, json!("unknown_kind")),
        (&auditor, "pot:bolt", "coins", json!({}), None, json!(101)),
        (&auditor, "pot:bolt", "sums", both, None, json!([200, 1])),
    ] {
        assert_eq!(ask(client, pot, query, arguments, at).await, expected, "{pot} {query}");
    }
    assert_eq!(acme.send("pot:acme", "coins", &json!({})).await.code(), Some("unknown_message"));

    let command = |words: &str| run(cluster.hopwire(["query"]).args(words.split(' ')));
    let printed = command("pot:acme coins rounds=3 --json").expect_code(0).json();
    assert!(
        printed["result"] == 99 && printed["at"].as_str() >= Some(&gift.history_id),
        "{printed}"
    );
    assert_eq!(command(&format!("pot:acme coins --at {before}")).expect_code(0).stdout, "100\n");
    command("pot:none coins").expect_code(3).expect_text("pot:none does not exist");
    command("pot:acme coin").expect_code(2).expect_text("it has: coins, asOf, sums");
    assert_eq!(audit(&cluster, &[])["replayed"], 3);

    run(&mut cluster.hopwire(["halt", "--patience=90s"])).expect_code(0);
    assert_eq!(ask(&auditor, "pot:acme", "coins", json!({}), None).await, 99);
    let acme = acme.with_patience(Duration::ZERO);
    eventually("a member to be shut out", async || {
        let told = ask(&acme, "pot:acme", "coins", json!({}), None).await;
        assert_ne!(told, 99);
        (told == "closed").then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_query_pays_fuel_and_needs_no_storage() {
    let cluster = start_with_pots().await;
    let no_storage = Quotas { storage_bytes: Some(1), ..Quotas::default() };
    cluster.client.set_quotas(Some("bolt"), no_storage).await.unwrap();
    let bolt = client_for(&cluster, "member", "bolt").await;
    let hasty = bolt.clone().with_patience(Duration::ZERO);
    eventually("the storage quota to be used up", async || {
        let outcome = hasty.send("pot:bolt", "give", &json!({"to": "pot:bolt"})).await;
        outcome.to_string().contains("storage quota").then_some(())
    })
    .await;

    for (role, name) in [("member", "acme"), ("auditor", "eve")] {
        let little_fuel = Quotas { fuel_per_second: Some(1000), ..Quotas::default() };
        cluster.client.set_quotas(Some(name), little_fuel).await.unwrap();
        let client = client_for(&cluster, role, name).await.with_patience(Duration::ZERO);
        eventually("the fuel quota to be used up", async || {
            let told = ask(&client, "pot:acme", "coins", json!({"rounds": 1000}), None).await;
            (told == "fuel_quota").then_some(())
        })
        .await;
    }
    assert_eq!(ask(&bolt, "pot:bolt", "coins", json!({}), None).await, 100);
}

#[tokio::test]
async fn a_query_sees_whole_transactions_and_all_that_were_answered_through_a_split_and_kills() {
    let cluster = start_with_pots().await;
    let pots = Vec::from_iter((0..12).map(|number| format!("pot:{number}")));
    join_all(pots.iter().map(|pot| cluster.commit(pot, "open", json!({"firm": ""})))).await;
    let (gifts, sums, is_over) = (Cell::new(0), Cell::new(0), Cell::new(false));
    let give = async |first: usize| {
        for turn in (first..).take_while(|_| !is_over.get()) {
            cluster.commit(&pots[turn % 12], "give", json!({"to": pots[(turn + 5) % 12]})).await;
            gifts.set(gifts.get() + 1);
        }
    };
    let sum = async |gathers: bool| {
        while !is_over.get() {
            let (answered, arguments) = (gifts.get(), json!({"of": pots, "gathers": gathers}));
            let told = ask(&cluster.client, &pots[0], "sums", arguments, None).await;
            assert!(told[0] == 1200 && told[1].as_u64() >= Some(answered), "{told}, {answered}");
            sums.set(sums.get() + 1);
        }
    };
    let progress = async || {
        let wanted = (gifts.get() + 20, sums.get() + 10);
        let has_come = async || (gifts.get() >= wanted.0 && sums.get() >= wanted.1).then_some(());
        eventually("more gifts and sums", has_come).await;
    };
    let strike = async {
        progress().await;
        split(&cluster, 0).await;
        for name in ["east-2", "east-1"] {
            progress().await;
            cluster.kill(name).unwrap();
            progress().await;
            cluster.restart(name).unwrap();
            cluster.wait_ready().await.unwrap();
        }
        is_over.set(true);
    };
    tokio::join!(join_all([0, 3, 6, 9].map(&give)), sum(false), sum(true), strike);
}
