//! Certificates that last a few seconds.

use std::fs;
use std::time::{Duration, Instant};

use hopwire_client::{Method, Outcome, Trust};
use serde_json::json;

use crate::clock_shim::Shimmed;
use crate::harness::{Background, TestCluster, copy_dir, eventually, hopwire, run};
use crate::joining::{NewMachine, invite, secure_cluster};
use crate::ledger::Ledger;

const LIFETIME: Duration = Duration::from_secs(9);
/// It holds no replica of the directory.
const SIGNER: &str = "east-2";

/// Returns the signer's own folder of keys too.
async fn cluster_with_one_signer() -> (TestCluster, std::path::PathBuf) {
    let cluster = secure_cluster().await;
    cluster.kill_all();
    let (folder, keys) = (cluster.folder(), cluster.folder().keys());
    let mut config = folder.config().unwrap().unwrap();
    config.certificate_lifetime = LIFETIME;
    hopwire_machine::tls::certify_all(&keys, &mut config).unwrap();
    config.save(&folder.config_path()).unwrap();
    let signers = folder.path().join("signer");
    copy_dir(&keys.0, &signers);
    fs::remove_file(keys.authority_key()).unwrap();
    for name in cluster.names() {
        let own_keys = (name == SIGNER).then(|| format!("--keys={}", signers.display()));
        cluster.restart_with(&name, |command| command.extend(own_keys)).unwrap();
    }
    cluster.wait_ready().await.unwrap();
    (cluster, signers)
}

/// On a connection of its own, so that the certificate is checked anew.
async fn is_believed(cluster: &TestCluster, name: &str) -> bool {
    cluster.client_of(name).request(Method::GET, "/healthz", None, "").await.is_ok()
}

#[tokio::test]
async fn founding_and_joined_nodes_renew_under_load_and_no_request_or_link_is_lost() {
    let (cluster, _) = cluster_with_one_signer().await;
    let machine = NewMachine::new(&cluster, "south-1");
    let _process = Background::start(&mut machine.join(&invite(&cluster, "5m")));
    let joined = machine.ready(&cluster).await;
    let ledger = Ledger::open(&cluster, 24).await;
    let traffic = ledger.start_traffic(&joined, 4);
    let lost_links = || -> usize {
        cluster.names().iter().map(|it| cluster.log_of(it).matches("lost the conn").count()).sum()
    };
    let (began, lost_before) = (Instant::now(), lost_links());
    cluster.commit("account:quiet", "open", json!({"balance": 1})).await;
    while began.elapsed() < 2 * LIFETIME {
        let founders = cluster.names().into_iter().map(|name| cluster.client_of(&name));
        for fresh in
            founders.chain([joined.clone().with_trust(&cluster.manifest().trust().unwrap())])
        {
            let key = hopwire_client::fresh_key();
            let outcome = fresh.send_once("account:quiet", "statement", &json!({}), &key).await;
            assert!(matches!(outcome, Outcome::Committed(_)), "{outcome}");
        }
    }
    assert_eq!(lost_links(), lost_before);
    assert!(cluster.log_of("west-1").matches("renewed this node's certificate").count() >= 2);
    traffic.stop().await;
    ledger.audit(&joined).await;
}

async fn await_certified_as_localhost(cluster: &TestCluster) {
    let url = cluster.survey().await.into_iter().find(|it| it.name == SIGNER).unwrap().url;
    let client = cluster.client.with_nodes([url.replace("127.0.0.1", "localhost")]).unwrap();
    eventually("a certificate for that name", async || client.is_ready().await.then_some(())).await;
}

#[tokio::test]
async fn a_shared_host_that_is_added_is_certified_after_a_restart() {
    let cluster = secure_cluster().await;
    let mut config = cluster.folder().config().unwrap().unwrap();
    config.shared_hosts.push("localhost".into());
    config.save(&cluster.folder().config_path()).unwrap();
    cluster.restart(SIGNER).unwrap();
    await_certified_as_localhost(&cluster).await;
}

/// Returns the file in which it keeps the grant, and what that holds.
async fn have_renewed(cluster: &TestCluster) -> (std::path::PathBuf, Vec<u8>) {
    let kept = cluster.folder().path().join("nodes").join(SIGNER).join("certificate");
    eventually("it to keep its certificate", async || kept.exists().then_some(())).await;
    cluster.kill(SIGNER).unwrap();
    fs::remove_file(&kept).unwrap();
    fs::remove_file(cluster.folder().keys().certificate(SIGNER)).unwrap();
    cluster.restart(SIGNER).unwrap();
    let granted = eventually("it to keep a grant", async || fs::read(&kept).ok()).await;
    (kept, granted)
}

fn certify_as_localhost_for_less_long(cluster: &TestCluster) {
    let mut config = cluster.folder().config().unwrap().unwrap();
    config.shared_hosts.push("localhost".into());
    config.certificate_lifetime = config.certificate_lifetime * 9 / 10;
    hopwire_machine::tls::certify_all(&cluster.folder().keys(), &mut config).unwrap();
}

#[tokio::test]
async fn the_operators_certificate_is_taken_up_though_the_node_was_stopped() {
    let cluster = secure_cluster().await;
    have_renewed(&cluster).await;
    cluster.kill(SIGNER).unwrap();
    certify_as_localhost_for_less_long(&cluster);
    for _ in 0..2 {
        cluster.restart(SIGNER).unwrap();
        await_certified_as_localhost(&cluster).await;
    }
}

#[tokio::test]
async fn the_operators_certificate_is_taken_up_though_it_ends_sooner() {
    let cluster = secure_cluster().await;
    let (kept, granted) = have_renewed(&cluster).await;
    certify_as_localhost_for_less_long(&cluster);
    await_certified_as_localhost(&cluster).await;
    eventually("it to drop the grant", async || fs::read(&kept).ok().filter(|it| *it != granted))
        .await;
    cluster.restart(SIGNER).unwrap();
    await_certified_as_localhost(&cluster).await;
}

#[tokio::test]
async fn a_node_that_was_off_past_its_expiry_renews_and_a_revoked_one_expires() {
    let (cluster, _) = cluster_with_one_signer().await;
    cluster.kill("north-1").unwrap();
    cluster.client.revoke_machine("west-2").await.unwrap();
    let has_expired = async || (!is_believed(&cluster, "west-2").await).then_some(());
    eventually("the revoked machine's certificate to expire", has_expired).await;
    tokio::time::sleep(LIFETIME / 2).await;
    cluster.restart("north-1").unwrap();
    let is_back = async || cluster.client_of("north-1").is_ready().await.then_some(());
    eventually("the node to be ready and believed", is_back).await;
    assert!(!is_believed(&cluster, "west-2").await);
}

#[tokio::test]
async fn without_a_signer_status_warns_and_the_cluster_outlives_every_certificate() {
    let (cluster, signers) = cluster_with_one_signer().await;
    let ledger = Ledger::open(&cluster, 6).await;
    let resident = cluster.client_of("west-1");
    let traffic = ledger.start_traffic(&resident, 2);
    ledger.wait_for_commits(1).await;
    fs::rename(signers.join("ca.key"), signers.join("away")).unwrap();
    let status = || run(hopwire(["status", "--cluster"]).arg(cluster.folder().path()));
    eventually("a warning", async || {
        status().stdout.contains("No node that is up can").then_some(())
    })
    .await;
    tokio::time::sleep(LIFETIME + Duration::from_secs(1)).await;
    assert!(!is_believed(&cluster, "north-2").await);
    cluster.restart("north-2").unwrap();
    eventually("it to rejoin", async || {
        resident.cluster().await.ok()?.node("north-2")?.ready.then_some(())
    })
    .await;
    ledger.wait_for_commits(5).await;

    fs::rename(signers.join("away"), cluster.folder().keys().authority_key()).unwrap();
    eventually("a renewal", async || is_believed(&cluster, "north-2").await.then_some(())).await;
    traffic.stop().await;
    ledger.audit(&resident).await;
}

#[tokio::test]
async fn a_certificate_that_a_wrong_clock_has_dated_in_the_future_is_replaced() {
    let cluster = secure_cluster().await;
    let others = Vec::from_iter(cluster.names().into_iter().filter(|name| name != SIGNER));
    let kept = cluster.folder().path().join("nodes").join(SIGNER).join("certificate");
    let first = eventually("it to keep its certificate", async || fs::read(&kept).ok()).await;
    // With no peer to tell it the time, it has only its wall clock to sign by.
    let sign_alone = async {
        let _ahead = Shimmed::restart(&cluster, SIGNER, 30 * 24);
        let is_cached = async || fs::read(&kept).ok().filter(|it| *it != first);
        eventually("it to keep a new certificate", is_cached).await;
        cluster.kill(SIGNER).unwrap();
    };
    cluster.while_paused(&others, sign_alone).await;
    cluster.restart(SIGNER).unwrap();
    eventually("a valid certificate", async || is_believed(&cluster, SIGNER).await.then_some(()))
        .await;
}

#[tokio::test]
async fn the_authority_of_a_stolen_signer_is_changed_one_node_at_a_time() {
    let cluster = secure_cluster().await;
    cluster.client.revoke_machine(SIGNER).await.unwrap();
    let fresh = cluster.folder().path().join("fresh");
    run(hopwire(["init", "--tls", "--dir"]).arg(&fresh)).expect_code(0);
    let trust = Trust::load(Some(&fresh.join("tls/ca.pem"))).unwrap();
    for name in cluster.names().into_iter().filter(|it| it != SIGNER) {
        let keys = cluster.folder().path().join(format!("keys-of-{name}"));
        copy_dir(&cluster.folder().keys().0, &keys);
        for file in ["ca.pem", "ca.key"] {
            fs::copy(fresh.join("tls").join(file), keys.join(file)).unwrap();
        }
        fs::remove_file(keys.join(format!("{name}.pem"))).unwrap();
        cluster.kill(&name).unwrap();
        let own_keys = format!("--keys={}", keys.display());
        cluster.restart_with(&name, |command| command.extend([own_keys])).unwrap();
        let client = cluster.client_of(&name).with_trust(&trust);
        eventually("it to be believed", async || client.is_ready().await.then_some(())).await;
    }
}
