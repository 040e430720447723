//! Groups whose voters change: replicas that move, and replicas that stay away.

use std::fs;

use hopwire_client::{Client, Method};
use hopwire_local::{PortPair, Shape};
use hopwire_machine::PROTOCOL;
use hopwire_machine::joining::Newcomer;
use hopwire_machine::tls::PrivateKey;
use serde_json::{Value, json};

use crate::harness::{Background, TestCluster, apart, committed, eventually, packed, run};
use crate::joining::NewMachine;
use crate::ledger::Ledger;
use crate::raw::{Raw, request};

pub async fn order(cluster: &TestCluster, controller: u16, nodes: [&str; 3]) {
    let body = json!({"controller": controller, "nodes": nodes}).to_string();
    eventually("the order to be saved", async || {
        let answer = cluster.client.request(Method::PUT, "/v1/rehearsal/moves", None, body.clone());
        answer.await.ok()?.success().ok()
    })
    .await;
}

/// Until the directory has finished a change that leaves it two voters, and no controller on `name` counts
/// on its third replica.
pub async fn await_demotions(cluster: &TestCluster, name: &str) {
    let client = cluster.client_of(name);
    eventually("the demotions", async || {
        let status = client.node_status().await.ok()?;
        let has_two = |replica: &Value| {
            if !replica["controller"].is_null() {
                return replica["consensus"]["full"] == false;
            }
            let configuration = &replica["consensus"]["configuration"];
            configuration["voters"].as_array().is_some_and(|voters| voters.len() == 2)
                && configuration["stage"] == "settled"
        };
        status["replicas"].as_array()?.iter().all(has_two).then_some(())
    })
    .await;
}

#[tokio::test]
async fn once_a_replica_has_been_lost_for_a_while_another_restarts_unaided_even_with_no_disk() {
    let cluster = TestCluster::start_shaped(packed(3)).await;
    let ledger = Ledger::open(&cluster, 12).await;
    let traffic = ledger.start_traffic(&cluster.client, 4);
    cluster.kill("east-1").unwrap();
    await_demotions(&cluster, "north-1").await;

    cluster.restart("west-1").unwrap();
    cluster.wait_ready().await.unwrap();
    ledger.wait_for_commits(20).await;
    cluster.kill("north-1").unwrap();
    fs::remove_dir_all(cluster.folder().data_dir("north-1")).unwrap();
    cluster.restart("north-1").unwrap();
    cluster.wait_ready().await.unwrap();
    ledger.wait_for_commits(20).await;

    // It is ready only once it counts again.
    cluster.restart("east-1").unwrap();
    cluster.wait_ready().await.unwrap();
    cluster.kill("west-1").unwrap();
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    ledger.audit(&cluster.client).await;
}

#[tokio::test]
async fn status_names_the_voter_that_is_needed_although_two_of_three_nodes_are_up() {
    let cluster = TestCluster::start_small().await;
    cluster.kill("east-1").unwrap();
    await_demotions(&cluster, "north-1").await;
    let status = run(&mut cluster.hopwire(["status"])).expect_code(0);
    assert!(!status.stdout.contains("cannot mend themselves"), "{}", status.stdout);

    cluster.kill("west-1").unwrap();
    cluster.restart("east-1").unwrap();
    let status = eventually("status to name it", async || {
        let status = run(&mut cluster.hopwire(["status"]));
        let line = "for want of west-1: directory\n";
        (status.stdout.contains(line) && status.stdout.contains("east-1 waits")).then_some(status)
    })
    .await;
    // Nothing is at risk: all that was committed is on both voters.
    let status = status.expect_text("Start those nodes again").expect_text("--gone west-1");
    assert!(!status.stdout.contains("only copy") && !status.stdout.contains("hopwire restore"));
}

#[tokio::test]
async fn status_advises_no_restore_while_a_controller_can_mend_itself_from_one_replica() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let survivor = cluster.client_of("east-2");
    eventually("all three to count", async || {
        let status = survivor.node_status().await.ok()?;
        let mut replicas = status["replicas"].as_array()?.iter();
        replicas.any(|it| it["controller"] == 0 && it["consensus"]["full"] == true).then_some(())
    })
    .await;
    ["west-2", "north-2"].into_iter().for_each(|name| cluster.kill(name).unwrap());
    eventually("status to say so", async || {
        let status = run(&mut cluster.hopwire(["status"])).stdout;
        let line = "will mend themselves:\n  for want of west-2 and north-2: controller 0\n";
        (status.contains(line) && !status.contains("hopwire restore")).then_some(())
    })
    .await;
}

#[tokio::test]
async fn one_of_two_voters_is_replaced_although_the_directory_is_stopped_without_it() {
    let cluster = TestCluster::start_shaped(Shape { tls: true, ..packed(3) }).await;
    let ledger = Ledger::open(&cluster, 6).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    cluster.kill("east-1").unwrap();
    await_demotions(&cluster, "north-1").await;
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    cluster.kill("west-1").unwrap();

    let machine = NewMachine::new(&cluster, "west-1");
    run(&mut machine.replace(&cluster)).expect_code(1).expect_text("`--gone west-1`");
    let gone = |command: &mut Vec<String>| command.extend(["--gone", "west-1"].map(Into::into));
    cluster.restart_with("north-1", gone).unwrap();
    // It has no vote, but stands in for the voter that is gone.
    cluster.restart("east-1").unwrap();
    let survivor = cluster.client_of("north-1");
    eventually("the directory to go on", async || survivor.catalog_version().await.ok()).await;
    let _newcomer = Background::start(&mut machine.replace(&cluster));
    let client = machine.ready(&cluster).await;
    committed(ledger.pay(&client, payer, payee, 10).await);
    let old_url = cluster.address_of("west-1").url;
    eventually("the directory to save its address", async || {
        let seen = cluster.client_of("north-1").cluster().await.ok()?;
        (seen.node("west-1")?.url != old_url).then_some(())
    })
    .await;
    ledger.audit(&client).await;
}

#[tokio::test]
async fn a_move_keeps_the_old_replica_until_the_new_one_is_ready() {
    let cluster = TestCluster::start_shaped(apart(3)).await;
    let ledger = Ledger::open(&cluster, 12).await;
    let (payer, payee) = (&ledger.accounts[0], &ledger.accounts[1]);
    let is_deleted = || cluster.log_of("north-2").contains("its replica has moved to another node");
    cluster.kill("north-1").unwrap();
    order(&cluster, 0, ["east-2", "west-2", "north-1"]).await;

    // Were north-2 no longer a voter, nothing could commit without west-2.
    cluster.kill("west-2").unwrap();
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    assert!(!is_deleted());
    run(&mut cluster.hopwire(["status"])).expect_text("controller 0 from north-2 to north-1");

    ["west-2", "north-1"].into_iter().for_each(|name| cluster.restart(name).unwrap());
    eventually("the old replica to be deleted", async || is_deleted().then_some(())).await;
    cluster.wait_ready().await.unwrap();
    ["north-2", "east-2"].into_iter().for_each(|name| cluster.kill(name).unwrap());
    committed(ledger.pay(&cluster.client, payer, payee, 10).await);
    ledger.audit(&cluster.client).await;
}

pub async fn await_departure(cluster: &TestCluster, name: &str) {
    let has_left = || cluster.log_of(name).contains("its replica has moved to another node");
    eventually("a replica to move away", async || has_left().then_some(())).await;
}

#[tokio::test]
async fn a_send_outlasts_the_move_of_its_controller_to_a_node_that_joined_after_it_began() {
    let cluster = TestCluster::start_shaped(packed(1)).await;
    cluster.client.set_switch("balancer", false).await.unwrap();
    let issued = cluster.client.issue_tokens("operator", &["slow"], None).await.unwrap();
    let (mut connection, body) = (Raw::connect(&cluster, "east-1"), r#"{"balance": 5}"#);
    let whole = request("POST /v1/objects/account:slow/open", &issued[0].token, body);
    let head = whole.strip_suffix(body).unwrap();
    connection.write(head.replacen("host:", "expect: 100-continue\r\nhost:", 1));
    connection.await_continue();
    let added = cluster.add_node("east").await.unwrap();
    order(&cluster, 0, [&added.name, "west-1", "north-1"]).await;
    await_departure(&cluster, "east-1").await;
    connection.write(body);
    let told = connection.read();
    assert_eq!(told.status, 200, "{}", told.body);
}

/// After a power cut, the node would not know that it has one.
#[tokio::test]
async fn a_node_that_cannot_save_the_map_opens_no_replica_of_the_directory() {
    let cluster = TestCluster::start_shaped(apart(1)).await;
    let others = cluster.replicas(0);
    let catalogs = others.each_ref().map(|name| cluster.folder().data_dir(name).join("catalog"));
    for catalog in &catalogs {
        while fs::create_dir(catalog).is_err() {
            fs::remove_file(catalog).unwrap();
        }
    }
    cluster.client.set_switch("balancer", true).await.unwrap();
    cluster.client.drain("east-1", false).await.unwrap();
    let has_said_so = |name: &&String| cluster.log_of(name).contains("until the map can be saved");
    let heir = eventually("a node to say so", async || others.iter().find(has_said_so)).await;
    let replicas = async || {
        let status = cluster.client_of(heir).node_status().await.unwrap();
        status["replicas"].as_array().unwrap().iter().filter(|it| it["running"] == true).count()
    };
    assert_eq!(replicas().await, 1);
    catalogs.iter().for_each(|catalog| fs::remove_dir(catalog).unwrap());
    eventually("its replica to open", async || (replicas().await == 2).then_some(())).await;
}

#[tokio::test]
async fn one_of_two_running_voters_is_revoked_only_once_the_third_is_back() {
    let cluster = TestCluster::start_shaped(packed(3)).await;
    let ledger = Ledger::open(&cluster, 3).await;
    cluster.kill("east-1").unwrap();
    await_demotions(&cluster, "north-1").await;
    let survivor = cluster.client_of("north-1");
    let refusal = survivor.revoke_machine("west-1").await.unwrap_err().to_string();
    assert!(refusal.contains("would lose its majority without west-1"), "{refusal}");

    cluster.restart("east-1").unwrap();
    cluster.wait_ready().await.unwrap();
    eventually("the revocation", async || survivor.revoke_machine("west-1").await.ok()).await;
    committed(ledger.pay(&survivor, &ledger.accounts[0], &ledger.accounts[1], 10).await);
}

/// As `hopwire replace` asks for it, though that command would first see that the node runs.
async fn replace_by_request(client: &Client, name: &str) -> bool {
    let (ports, key) = (PortPair::reserve_any().unwrap(), PrivateKey::generate().unwrap());
    let newcomer = Newcomer { protocol: PROTOCOL, address: ports.address(), key: key.public() };
    let path = format!("/v1/members/{name}/machine");
    client.command::<Value>(Method::PUT, &path, &newcomer).await.is_ok()
}

#[tokio::test]
async fn of_two_replacements_at_once_that_would_strand_the_directory_only_one_is_made() {
    let cluster = TestCluster::start_shaped(Shape { nodes: Some(5), ..packed(1) }).await;
    // Each survey then waits for this node, so the two overlap.
    cluster.pause("east-2").unwrap();
    let client = cluster.client_of("north-1").as_of_now().await.unwrap();
    let made = eventually("a replacement", async || {
        let [one, other] = ["east-1", "west-1"].map(|name| replace_by_request(&client, name));
        Some(tokio::join!(one, other)).filter(|&(one, other)| one || other)
    })
    .await;
    assert_ne!(made, (true, true));
    eventually("the directory to answer", async || client.catalog_version().await.ok()).await;
}

#[tokio::test]
async fn a_late_copy_of_a_revocation_spares_the_machine_that_has_taken_the_name() {
    let cluster = TestCluster::start_shaped(Shape { nodes: Some(6), ..packed(1) }).await;
    let client = cluster.client_of("east-1");
    let late = client.as_of_now().await.unwrap();
    cluster.kill("north-2").unwrap();
    eventually("the revocation", async || late.revoke_machine("north-2").await.ok()).await;
    assert!(replace_by_request(&client.as_of_now().await.unwrap(), "north-2").await);
    eventually("the late copy to be overtaken", async || {
        let refusal = late.revoke_machine("north-2").await.unwrap_err();
        refusal.to_string().contains("overtaken").then_some(())
    })
    .await;
    eventually("a new revocation", async || client.revoke_machine("north-2").await.ok()).await;
}

#[tokio::test]
async fn a_node_that_is_cut_off_does_not_keep_replace_from_a_working_directory() {
    let cluster = TestCluster::start_shaped(Shape { nodes: Some(6), tls: true, ..packed(1) }).await;
    cluster.isolate(&["east-1"]).await;
    cluster.kill("north-2").unwrap();
    let (machine, first) = (NewMachine::new(&cluster, "north-2"), cluster.address_of("east-1").url);
    eventually("the replacement", async || {
        let ran = run(machine.replace(&cluster).args(["--no-run", "--url", &first]));
        ran.stdout.contains("is now at").then_some(())
    })
    .await;
}
