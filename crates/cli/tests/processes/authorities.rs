//! An operator's own authority, which may be limited in its names, its rights and its time.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::harness::{Ran, eventually, hopwire, run};
use crate::joining::secure_cluster;

const DAY: Duration = Duration::from_hours(24);

fn openssl(folder: &Path, line: &str) {
    run(Command::new("openssl").args(line.split_whitespace()).current_dir(folder)).expect_code(0);
}

/// Renews the authority in that folder, with its name and key. A negative count of `days` has it expired.
fn make_last(keys: &Path, days: i32) {
    openssl(keys, &format!("x509 -in ca.pem -signkey ca.key -days {days} -out renewed.pem"));
    fs::rename(keys.join("renewed.pem"), keys.join("ca.pem")).unwrap();
}

/// With how many files are in the folder of keys afterwards.
fn init_with(extensions: &str, days: i32) -> (Ran, usize) {
    let folder = tempfile::tempdir().unwrap();
    let keys = folder.path().join("tls");
    fs::create_dir(&keys).unwrap();
    let request = "req -x509 -nodes -keyout ca.key -out ca.pem -subj /CN=CA -newkey ec";
    openssl(&keys, &format!("{request} -pkeyopt ec_paramgen_curve:P-256 {extensions}"));
    make_last(&keys, days);
    let hosts = "--hosts=a.example.com,b.example.com,c.example.org";
    let ran = run(hopwire(["init", hosts, "--dir"]).arg(folder.path()));
    (ran, fs::read_dir(keys).unwrap().count())
}

fn permitting(domains: &[&str]) -> String {
    let domains = domains.iter().map(|domain| format!(",permitted;DNS:{domain}"));
    format!("-addext nameConstraints=critical{}", String::from_iter(domains))
}

#[test]
fn init_refuses_an_authority_that_nodes_or_clients_would_and_says_why() {
    for (extensions, days, cause) in [
        (&*permitting(&["example.com", "example.org"]), 99, "hopwire.internal and a.example.com"),
        (&permitting(&["example.com", "hopwire.internal"]), 99, "and c.example.org"),
        ("-addext keyUsage=digitalSignature", 99, "may not sign certificates"),
        ("", -1, "expired at"),
    ] {
        let (ran, files) = init_with(extensions, days);
        ran.expect_code(1).expect_text(cause);
        assert_eq!(files, 2, "it has left keys behind");
    }
    let (ran, _) = init_with(&permitting(&["example.com", "example.org", "hopwire.internal"]), 99);
    assert_eq!(ran.expect_code(0).stderr, "");
}

#[test]
fn init_warns_of_an_authority_that_ends_soon() {
    init_with("", 20).0.expect_code(0).expect_text("certificates expires at");
}

#[tokio::test]
async fn the_metrics_the_status_and_the_log_go_by_the_authoritys_end() {
    let cluster = secure_cluster().await;
    let keys = cluster.folder().keys().0;
    let days_left = async |metric: &str| {
        let metrics = cluster.client.metrics().await.ok()?;
        let seconds = metrics.lines().find_map(|line| line.strip_prefix(metric))?.trim().parse();
        let end = UNIX_EPOCH + Duration::from_secs(seconds.unwrap());
        Some(end.duration_since(SystemTime::now()).unwrap().div_duration_f64(DAY).round() as i32)
    };
    for (days, certificate_days, is_urgent) in [(1, 1, true), (20, 7, true), (99, 7, false)] {
        make_last(&keys, days);
        eventually("the metrics and the status to follow ca.pem", async || {
            let status = run(hopwire(["status", "--cluster"]).arg(cluster.folder().path()));
            let is_shown = days_left("hopwire_certificate_expiry_seconds").await?
                == certificate_days
                && days_left("hopwire_authority_expiry_seconds").await? == days
                && status.stdout.contains("certificates expires at") == is_urgent
                && cluster.log_of("west-1").contains("certificates expires at");
            is_shown.then_some(())
        })
        .await;
    }
}
