//! Times in place of identifiers, and exports of one period each.

use std::fs;

use hopwire_client::{Cursor, Method};
use serde_json::{Value, json};

use crate::harness::{TestCluster, eventually, hopwire, run};

/// Three payments from acme's account, and a time before each and after the last.
async fn three_days(cluster: &TestCluster) -> Vec<String> {
    cluster.commit("account:a@acme", "open", json!({"balance": 100, "firm": "acme"})).await;
    cluster.commit("account:b", "open", json!({"balance": 0})).await;
    let mut times = Vec::new();
    loop {
        let last = cluster.client.get("account:b", None).await.unwrap().unwrap();
        let later = async || {
            let now = cluster.client.request(Method::GET, "/v1/now", None, "").await.ok()?;
            let time = now.json::<Value>().ok()?["time"].as_str()?.to_owned();
            (time > last.time).then_some(time)
        };
        times.push(eventually("the next millisecond", later).await);
        if times.len() == 4 {
            return times;
        }
        let payment = json!({"to": "account:b", "amount": times.len()});
        cluster.commit("account:a@acme", "pay", payment).await;
    }
}

#[tokio::test]
async fn reads_take_a_time_for_an_identifier_and_show_one_beside_each() {
    let cluster = TestCluster::start_small().await;
    let times = three_days(&cluster).await;
    let then = cluster.client.get("account:a@acme", Some(&times[2])).await.unwrap().unwrap();
    assert_eq!(then.fields["balance"], 97);
    assert!(times[1] <= then.time && then.time < times[2]);
    let day = Cursor { after: Some(&times[1]), limit: None, at: Some(&times[2]) };
    let feed = cluster.client.feed(day).await.unwrap().transactions;
    assert!(matches!(&feed[..], [one] if one.time == then.time && one.arguments["amount"] == 2));

    for token in [cluster.manifest().token, cluster.token_for("acme").await] {
        let history = |span: &[&str]| {
            let line = ["history", "account:a@acme", "--json", "--token", &token];
            let entries =
                run(cluster.hopwire(line).args(span)).expect_code(0).json()["entries"].take();
            Vec::from_iter(entries.as_array().unwrap().iter().map(|it| it["seq"].as_u64().unwrap()))
        };
        assert_eq!(history(&["--from", &times[1], "--to", &times[2]]), [3]);
        assert_eq!(history(&["--from", &then.time, "--to", "2500-01-01"]), [3, 4]);
        assert_eq!(history(&["--from", "2001-01-01", "--to", &then.time]), [1, 2]);
        assert!(history(&["--from", "2500-01-01"]).is_empty());
    }
    let stranger = ["--token".into(), cluster.token_for("bolt").await];
    let line = ["history", "account:a@acme", "--json", "--from", &times[1]];
    assert_eq!(run(cluster.hopwire(line).args(stranger)).json(), json!({"entries": []}));
    for (at, complaint) in [("2500-01-01", "in the future"), ("2027-01-08T16:00", "with its zone")]
    {
        run(&mut cluster.hopwire(["get", "account:b", "--at", at]))
            .expect_code(2)
            .expect_text(complaint);
    }
}

#[tokio::test]
async fn exports_of_single_days_are_audited_together_or_one_each_night() {
    let (cluster, dir) = (TestCluster::start_small().await, tempfile::tempdir().unwrap());
    let times = three_days(&cluster).await;
    let online = |line: String| run(cluster.hopwire(line.split(' ')).current_dir(&dir));
    online(format!("export one --to {}", times[1])).expect_code(0);
    let two = online(format!("export two --json --from {} --to {}", times[1], times[2]));
    assert_eq!(two.expect_code(0).json()["transactions"], 1);
    online(format!("export three --after two --to {}", times[3])).expect_code(0);
    online(format!("export none --from {0} --to {0}", times[1]))
        .expect_code(1)
        .expect_text("before");
    let kept = online(format!("digest --at {}", times[3])).expect_code(0).stdout;
    drop(cluster);

    let says = |line: &str, code| {
        run(hopwire(line.split_whitespace()).current_dir(&dir)).expect_code(code)
    };
    let all = format!("audit --export three --export one --export two --against {kept}");
    says(&format!("{all} --sum account.balance=100"), 0);
    assert_eq!(says("digest --export one --export two --export three", 0).stdout, kept);
    says("audit --export one --export three", 1).expect_text("the export before it ends");
    says("audit --export two", 1).expect_text("earlier exports");
    says("digest --export two", 1).expect_text("earlier exports");

    says("audit --work nightly --export one", 0);
    says("audit --work nightly --export three", 1).expect_text("earlier exports");
    says("audit --work nightly --export two", 0);
    says("audit --work nightly --export two", 0);
    let last = says(&format!("audit --json --work nightly --export three --against {kept}"), 0);
    assert_eq!(last.json()["digest"], kept.trim());

    // A day cannot be left out by claiming that the next one began earlier.
    let manifest = |name: &str| dir.path().join(name).join("manifest.json");
    let [second, third] = ["two", "three"].map(|name| fs::read_to_string(manifest(name)).unwrap());
    let [early, late] =
        [&second, &third].map(|it| serde_json::from_str::<Value>(it).unwrap()["after"].to_string());
    fs::write(manifest("three"), third.replace(&late, &early)).unwrap();
    says(&format!("audit --export one --export three --against {kept}"), 6);
    fs::write(manifest("three"), third).unwrap();
    fs::write(dir.path().join("two/entries/more.parquet"), "").unwrap();
    says(&all, 6).expect_text("in two, entries/more.parquet");
}
