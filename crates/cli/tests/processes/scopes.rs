//! Scoped tokens and the log of changes, on a cluster with TLS that loses a node and is restored.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use hopwire_client::{Client, Error, Issued, LoggedChange, Method, Outcome, TokenOptions};
use hopwire_local::Shape;
use hopwire_model::Digest;
use serde_json::{Value, json};

use crate::harness::{Ran, TestCluster, committed, eventually, hopwire, packed, run};
use crate::restoring::{open_anyway, restore};

const SCOPES: [&str; 14] = [
    "send",
    "send:account",
    "send:account.freeze",
    "read",
    "read:account",
    "list",
    "list:account",
    "changes",
    "audit",
    "backup",
    "status",
    "operate",
    "deploy",
    "tokens",
];

async fn secure() -> TestCluster {
    TestCluster::start_shaped(Shape { tls: true, ..packed(1) }).await
}

async fn try_issue(by: &Client, role: &str, name: &str, may: &str) -> Result<Issued, Error> {
    let may = Some(may.split(',').map(String::from).collect());
    let options = TokenOptions { may, ..TokenOptions::default() };
    Ok(by.issue_tokens_with(role, &[name], &options).await?.remove(0))
}

async fn issue(by: &Client, role: &str, name: &str, may: &str) -> Issued {
    try_issue(by, role, name, may).await.unwrap()
}

fn holder(cluster: &TestCluster, issued: &Issued) -> Client {
    cluster.client.clone().with_token(&issued.token).unwrap()
}

fn code_of<T>(result: Result<T, Error>) -> String {
    result.err().and_then(|error| Some(error.problem()?.code.clone())).unwrap_or_default()
}

fn run_as(cluster: &TestCluster, token: &str, line: &str, folder: Option<&Path>) -> Ran {
    let mut command = cluster.hopwire(line.split(' '));
    command.args(folder).arg("--patience=90s").env("HOPWIRE_TOKEN", token);
    run(command.env("HOPWIRE_CA", cluster.manifest().ca.unwrap()))
}

/// Each scope with each route that lets it in. No request is sound, so none changes anything.
async fn admissions(client: &Client, tokens: &[Issued]) -> BTreeSet<(&'static str, String)> {
    let description = client.request(Method::GET, "/openapi.json", None, "").await.unwrap();
    let description: Value = description.json().unwrap();
    let mut admitted = BTreeSet::new();
    for (route, methods) in description["paths"].as_object().unwrap() {
        let path = route.replace("objects/{id}", "objects/account:none");
        let path = path.replace("{kind}", "account").replace("{message}", "freeze");
        let path = path.replace(['{', '}'], "");
        let query = match route.as_str() {
            "/v1/watch" => "?kinds=account&member=acme&after=2020-01-01",
            "/v1/feed" => "?misspelt=1",
            _ => "",
        };
        // The first takes a join token, and a restored cluster does not serve the others.
        let is_tried = route != "/v1/join" && !route.starts_with("/v1/rehearsal/");
        for method in methods.as_object().unwrap().keys().filter(|_| is_tried) {
            let method: Method = method.to_uppercase().parse().unwrap();
            let body = if method == Method::GET { "" } else { "{" };
            for (scope, issued) in SCOPES.into_iter().zip(tokens) {
                let holder = client.clone().with_token(&issued.token).unwrap();
                let path = format!("{path}{query}");
                let answer = eventually("a node to check the token", async || {
                    let answer = holder.request(method.clone(), &path, Some("key"), body).await;
                    answer.ok().filter(|answer| !matches!(answer.status, 429 | 503))
                });
                let answer = answer.await;
                if matches!(answer.status, 401 | 403) {
                    assert_eq!(code_of(answer.success()), "out_of_scope", "{scope}: {path}");
                } else {
                    admitted.insert((scope, format!("{method} {route}")));
                }
            }
        }
    }
    admitted
}

async fn log_of(client: &Client) -> Vec<LoggedChange> {
    client.changes(0).await.unwrap().changes
}

#[tokio::test]
async fn scopes_and_the_log_outlast_a_lost_node_and_restores_from_a_backup_and_from_disks() {
    let (cluster, backup) = (secure().await, tempfile::tempdir().unwrap());
    cluster.commit("account:a", "open", json!({"balance": 1})).await;
    let mut tokens = Vec::new();
    for scope in SCOPES {
        tokens.push(issue(&cluster.client, "operator", "job", scope).await);
    }
    let before = admissions(&cluster.client, &tokens).await;
    let admitted_to = |route: &str| {
        Vec::from_iter(before.iter().filter(|(_, it)| it == route).map(|(scope, _)| *scope))
    };
    assert_eq!(admitted_to("POST /v1/objects/{id}/{message}"), SCOPES[..3]);
    assert_eq!(admitted_to("POST /v1/programs"), ["deploy"]);
    assert_eq!(admitted_to("POST /v1/invitations"), [""; 0]);
    let parent = issue(&cluster.client, "member", "acme", "read,tokens").await;

    let lost = cluster.leader_of(None).await;
    cluster.kill(&lost).unwrap();
    let survivor = cluster.names().into_iter().find(|name| *name != lost).unwrap();
    let survivor = cluster.client_of(&survivor);
    assert_eq!(admissions(&survivor, &tokens).await, before);
    let child = issue(&holder(&cluster, &parent), "member", "acme", "read:account").await;
    let log = log_of(&survivor).await;
    cluster.restart(&lost).unwrap();
    assert_eq!(log_of(&cluster.client_of(&lost)).await, log);
    let copier = &tokens[SCOPES.iter().position(|&it| it == "backup").unwrap()].token;
    run_as(&cluster, copier, "backup --to", Some(backup.path())).expect_code(0);
    let listed = cluster.client.tokens().await.unwrap();
    cluster.kill_all();

    // Earlier releases refuse version 2, and find no scoped token among those that they know how to read.
    let catalog = fs::read_to_string(backup.path().join("catalog")).unwrap();
    let (head, json) = catalog.split_once('\n').unwrap();
    assert!(head.starts_with("hopwire-backup 2 "));
    assert_eq!(
        serde_json::from_str::<Value>(json).unwrap()[1]["tokens"].as_array().unwrap().len(),
        1
    );

    let from_backup = restore(&[], &["--from", backup.path().to_str().unwrap(), "--nodes", "3"]);
    let from_disks = restore(&[cluster.folder().path().into()], &["--nodes", "3"]);
    for restored in [from_backup, from_disks] {
        let new = cluster.start_another(restored.dir).await;
        open_anyway(&new).await;
        assert_eq!(admissions(&new.client, &tokens).await, before);
        let kept = new.client.tokens().await.unwrap();
        assert!(listed.iter().filter(|it| it.may.is_some()).all(|it| kept.contains(it)));
        let continued = log_of(&new.client).await;
        assert_eq!(continued[..log.len()], log);
        assert_eq!(continued[log.len()].action, "restore");
        let check = format!("changes --against {}", log[log.len() - 1].hash);
        run_as(&new, &new.manifest().token, &check, None).expect_code(0).expect_text("chain holds");
        new.client.revoke_token(&parent.about.id).await.unwrap();
        assert_eq!(code_of(holder(&new, &child).now().await), "unauthorized");
    }
}

#[tokio::test]
async fn a_job_sends_only_its_message_and_a_firm_looks_after_tokens_of_its_own() {
    let cluster = secure().await;
    let operator = cluster.manifest().token;
    cluster.commit("account:a", "open", json!({"balance": 1})).await;
    let line = "token issue operator eod --may send:account.freeze,list:account";
    let job = run_as(&cluster, &operator, line, None).expect_code(0).stdout.trim().to_owned();
    run_as(&cluster, &job, "list account", None).expect_code(0).expect_text("account:a");
    run_as(&cluster, &job, "get account:a", None).expect_code(2).expect_text("read:account");
    let job = cluster.client.clone().with_token(&job).unwrap();
    committed(job.send("account:a", "freeze", &json!({"frozen": true})).await);
    let minting = job.send("account:b", "open", &json!({"balance": 1})).await;
    assert!(matches!(minting, Outcome::Rejected(problem) if problem.code == "out_of_scope"));
    assert!(cluster.client.get("account:b", None).await.unwrap().is_none());

    let parent = issue(&cluster.client, "member", "acme", "send,read,tokens").await;
    let rival = issue(&cluster.client, "member", "acme", "read,tokens").await;
    let line = "token issue member acme --may read --subject u-1042 --json";
    let child = run_as(&cluster, &parent.token, line, None).expect_code(0).json();
    let child: Issued = serde_json::from_value(child["tokens"][0].clone()).unwrap();
    let (firm, other) = (holder(&cluster, &parent), holder(&cluster, &rival));
    let seen = firm.tokens().await.unwrap();
    assert!(
        seen.contains(&parent.about) && seen.contains(&child.about) && !seen.contains(&rival.about)
    );
    assert_eq!(code_of(other.revoke_token(&child.about.id).await), "not_found");
    run_as(&cluster, &operator, "token list", None).expect_code(0).expect_text("u-1042");

    // They race through every node, so only the directory can keep the count.
    let through = |name: String| cluster.client_of(&name).with_token(&parent.token).unwrap();
    let clients = Vec::from_iter(cluster.names().into_iter().map(through));
    let race = clients.iter().cycle().take(30).map(|it| try_issue(it, "member", "acme", "read"));
    futures_util::future::join_all(race).await;
    while try_issue(&firm, "member", "acme", "read").await.is_ok() {}
    assert_eq!(code_of(try_issue(&firm, "member", "acme", "read").await), "too_large");
    let family = firm.tokens().await.unwrap();
    assert_eq!(family.len(), 21);

    let sibling = family.iter().find(|it| it.parent.is_some() && **it != child.about).unwrap();
    assert_eq!(firm.revoke_token(&sibling.id).await.unwrap().state, "revoked");
    holder(&cluster, &child).now().await.unwrap();
    cluster.client.revoke_token(&parent.about.id).await.unwrap();
    assert_eq!(code_of(holder(&cluster, &child).now().await), "unauthorized");
    other.now().await.unwrap();
}

#[tokio::test]
async fn an_auditor_sees_who_changed_what_and_notices_a_rewritten_entry() {
    let (cluster, backup) = (secure().await, tempfile::tempdir().unwrap());
    let operator = cluster.manifest().token;
    cluster.commit("account:a", "open", json!({"balance": 1})).await;
    let line = "token issue operator olga --may operate --subject u-7";
    let olga = run_as(&cluster, &operator, line, None).expect_code(0).stdout.trim().to_owned();
    for _repeat in 0..2 {
        run_as(&cluster, &olga, "switch leases off", None).expect_code(0);
    }
    let auditor = issue(&cluster.client, "auditor", "anna", "changes").await;
    let log = log_of(&holder(&cluster, &auditor)).await;
    let by_olga = |it: &&LoggedChange| it.by.as_ref().is_some_and(|by| by.name == "olga");
    let [switched] = Vec::from_iter(log.iter().filter(by_olga))[..] else { panic!("{log:?}") };
    assert!(log.iter().any(|it| it.action == "deploy"));

    // As docs/changes.md tells an outsider to work it out.
    let LoggedChange { number, time, previous, by, hash, .. } = switched;
    let id = &by.as_ref().unwrap().token;
    let text = format!(
        "{previous}\n{number}\n{time}\noperator\nolga\n{id}\nu-7\nswitch\nswitched \"leases\" off\n"
    );
    assert_eq!(Digest::of(text.as_bytes()).to_string(), *hash);
    let shown = run_as(&cluster, &auditor.token, "changes", None).expect_code(0);
    let shown = shown.expect_text("operator olga").expect_text(&auditor.about.id);
    assert!(!shown.stdout.contains(&Digest::of(olga.as_bytes()).to_string()));

    run_as(&cluster, &operator, "backup --to", Some(backup.path())).expect_code(0);
    cluster.kill_all();
    let path = backup.path().join("catalog");
    let catalog = fs::read_to_string(&path).unwrap();
    let forged = catalog.split_once('\n').unwrap().1.replace("leases", "\\u001b[2J");
    fs::write(&path, format!("hopwire-backup 2 {}\n{forged}", Digest::of(forged.as_bytes())))
        .unwrap();
    let restored = restore(&[], &["--from", backup.path().to_str().unwrap(), "--nodes", "3"]);
    let new = cluster.start_another(restored.dir).await;
    let shown = run_as(&new, &new.manifest().token, "changes", None).expect_code(6);
    assert!(!shown.expect_text("the chain is broken").stdout.contains('\u{1b}'));
    run(&mut hopwire(["changes", "--against", "soon"])).expect_code(2).expect_text("64 hex");
}
