//! Letters that their targets refuse: where they show, and how they are tried again.

use std::process::Command;

use hopwire_client::Cursor;
use serde_json::{Value, json};

use crate::harness::{PYTHON, TestCluster, committed, eventually, run};
use crate::letters::{time_of, until_gone};
use crate::members::client_for;
use crate::restoring::restore;
use crate::splitting::split;
use crate::typescript::{audit_with_its_export, module};

const DOORS: &str = "
const { door } = schema({ door: kind({ isOpen: t.bool.default(false), guests: t.tally }) }).kinds;
const knock = (times: number) => door.message(`knock${times}`, { posted: { retry: { every: '1s', times } } }, (self) => {
  self.guests.add(1n);
  if (!self.isOpen) refuse('shut', 'nobody is in');
});
const [twice, often] = [knock(1), knock(10_000)];
door.create('build', {}, () => ({}));
door.message('open', {}, (self) => { self.isOpen = true; });
const visit = { from: 'members', args: { to: t.id('door'), insists: t.bool } } as const;
door.create('visit', visit, (_, { to, insists }) => (send(insists ? often : twice, to, {}), {}));";

async fn start_with_a_door() -> (TestCluster, String) {
    let (module, cluster) = (module(DOORS), TestCluster::start().await);
    cluster.client.deploy(module).await.unwrap();
    let door = cluster.id_on(1, "door:shut").await;
    cluster.commit(&door, "build", json!({})).await;
    (cluster, door)
}

async fn until_refused(cluster: &TestCluster, count: usize) -> Vec<String> {
    eventually("the list and the metric of refused letters to agree", async || {
        let mut counted = 0;
        for name in cluster.names() {
            let metrics = cluster.client_of(&name).metrics().await.ok()?;
            let gauge = metrics.lines().find_map(|it| it.strip_prefix("hopwire_letters_refused "));
            counted += gauge.unwrap().parse::<i64>().unwrap();
        }
        let listed =
            run(&mut cluster.hopwire(["letters", "--refused", "--json", "--patience", "90s"]));
        let listed = listed.expect_code(0).json();
        let ids = listed["letters"].as_array()?.iter().map(|it| it["id"].as_str().unwrap().into());
        (counted == count as i64 && ids.len() == count).then(|| ids.collect())
    })
    .await
}

/// The time of each refused delivery of `letter`, and what the feed says of it.
async fn bounces(cluster: &TestCluster, letter: &str) -> Vec<(u64, Value)> {
    let (mut found, mut after) = (Vec::new(), None::<String>);
    loop {
        let cursor = Cursor { after: after.as_deref(), ..Cursor::default() };
        let page = cluster.client.feed(cursor).await.unwrap();
        let own = page.transactions.iter().filter(|it| it.object == letter);
        found.extend(
            own.filter_map(|it| Some((time_of(&it.history_id), it.rest.get("delivery")?.clone()))),
        );
        if page.caught_up {
            return found;
        }
        after = Some(page.next);
    }
}

#[tokio::test]
async fn a_refused_letter_shows_everywhere_until_an_operator_retries_or_discards_it() {
    let (cluster, door) = start_with_a_door().await;
    let acme = client_for(&cluster, "member", "acme").await;
    for number in 0..6 {
        let guest = cluster.id_on(0, &format!("door:guest{number}")).await;
        committed(acme.send(&guest, "visit", &json!({"to": door, "insists": false})).await);
    }
    let letters = until_refused(&cluster, 6).await;
    let command = |words: &[&str]| run(cluster.hopwire(words).args(["--patience", "90s"]));
    eventually("the status and a log to say so", async || {
        let is_logged = |name: &String| cluster.log_of(name).contains("letters were refused");
        let is_shown = command(&["status"]).stdout.contains("Refused letters: 6.");
        (is_shown && cluster.names().iter().any(is_logged)).then_some(())
    })
    .await;
    command(&["letters"]).expect_code(0).expect_text("shut \"nobody is in\"");
    for message in ["retry", "discard"] {
        assert_eq!(acme.send(&letters[0], message, &json!({})).await.code(), Some("forbidden"));
    }

    split(&cluster, 0).await;
    for _ in 0..2 {
        command(&["letters", "retry", &letters[0], "--key", "once"]).expect_code(0);
        until_refused(&cluster, 6).await;
    }
    let bounce = |tries, again| json!({"target": door, "message": "knock1", "refused": "shut", "tries": tries, "again": again});
    let shown = Vec::from_iter(bounces(&cluster, &letters[0]).await.into_iter().map(|it| it.1));
    assert_eq!(shown, [bounce(1, true), bounce(2, false), bounce(3, false)]);

    cluster.commit(&door, "open", json!({})).await;
    for (letter, verb) in letters.iter().zip(["retry", "discard"].into_iter().cycle()) {
        command(&["letters", verb, letter]).expect_code(0);
        until_gone(&cluster.client, letter).await;
        command(&["letters", "retry", letter]).expect_code(3).expect_text("not_found");
    }
    until_refused(&cluster, 0).await;
    assert_eq!(cluster.field(&door, "guests").await, 3);

    let dir = tempfile::tempdir().unwrap();
    run(cluster.hopwire(["export", "x"]).current_dir(&dir)).expect_code(0);
    let count = "import duckdb; print(duckdb.sql(\"select count(*) from 'x/transactions/*.parquet' where code = 'shut'\").fetchall())";
    run(Command::new(PYTHON).args(["-c", count]).current_dir(&dir)).expect_text("[(13,)]");
    audit_with_its_export(&cluster);
}

#[tokio::test]
async fn a_letter_is_retried_on_time_through_a_killed_leader_and_a_restore_and_arrives_once() {
    let (cluster, door) = start_with_a_door().await;
    let guest = cluster.id_on(0, "door:guest").await;
    cluster.commit(&guest, "visit", json!({"to": door, "insists": true})).await;
    let letter =
        cluster.client.list("letter", Cursor::default()).await.unwrap().objects.remove(0).id;
    for message in ["retry", "discard"] {
        let outcome = cluster.client.send(&letter, message, &json!({})).await;
        assert_eq!(outcome.code(), Some("still_waiting"));
    }
    cluster.commit("door:shy", "visit", json!({"to": door, "insists": false})).await;
    let refused = until_refused(&cluster, 1).await;
    let until_tried_again = async |cluster: &TestCluster| {
        let before = cluster.field(&letter, "retries").await;
        let has_risen =
            async || (cluster.field(&letter, "retries").await > before + 1).then_some(());
        eventually("two more tries", has_risen).await;
    };
    cluster.kill(&cluster.leader_of(Some(0)).await).unwrap();
    until_tried_again(&cluster).await;
    cluster.kill_all();

    let new = cluster.start_another(restore(&[cluster.folder().path().into()], &[]).dir).await;
    new.client.set_closed(false).await.unwrap();
    assert_eq!(until_refused(&new, 1).await, refused);
    until_tried_again(&new).await;
    new.commit(&door, "open", json!({})).await;
    until_gone(&new.client, &letter).await;
    assert_eq!(new.field(&door, "guests").await, 1);
    let bounces = bounces(&new, &letter).await;
    assert!(bounces.iter().zip(1..).all(|((_, it), tries)| it["tries"] == tries), "{bounces:?}");
    let history = new.client.history(&letter, None).await.unwrap();
    for (before, (time, _)) in history.iter().zip(&bounces).skip(1) {
        assert!(before.fields["due"].as_u64() <= Some(*time), "{history:?}");
    }
    audit_with_its_export(&new);
}
