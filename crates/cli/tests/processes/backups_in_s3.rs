//! A backup in a real S3 server, and the cluster that is restored from it.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use crate::archive::S3;
use crate::backups::until_backed_up;
use crate::harness::{Background, TestCluster, eventually, hopwire, run};
use crate::ledger::Ledger;
use crate::restoring::{Restored, digest};

const URL: &str = "s3://bucket/backups/one";

#[tokio::test]
async fn a_backup_in_s3_outlives_an_outage_and_restores_every_payment() {
    let (s3, cluster) = (S3::new().await, TestCluster::start().await);
    let (scratch, objects) = (tempfile::tempdir().unwrap(), s3.bucket().join("backups/one"));
    let log = scratch.path().join("log");
    let until_logged = async |text: &str| {
        eventually(text, async || fs::read_to_string(&log).unwrap().contains(text).then_some(()))
            .await;
    };
    let backup =
        |s3: &S3, to: &str| s3.serve(cluster.hopwire(["backup", "--patience=90s", "--to", to]));
    let follow = |s3: &S3| {
        let mut command = backup(s3, URL);
        command.arg("--follow").stdout(Stdio::null()).stderr(fs::File::create(&log).unwrap());
        Background(command.spawn().unwrap())
    };
    let ledger = Ledger::open(&cluster, 12).await;
    let traffic = ledger.start_traffic(&cluster.client, 4);
    ledger.wait_for_commits(20).await;
    run(&mut backup(&s3, URL)).expect_code(0).expect_text(&format!("restore --from {URL} "));
    run(&mut backup(&s3, "s3://bucket/backups")).expect_code(1).expect_text("holds other files");
    run(backup(&s3, URL).env("AWS_SECRET_ACCESS_KEY", "wrong")).expect_code(1).expect_text("403");
    run(&mut backup(&s3, objects.to_str().unwrap())).expect_code(1).expect_text("not continued");

    let follower = follow(&s3);
    until_backed_up(&cluster, &objects).await;
    s3.signal("STOP");
    until_logged("S3 does not answer").await;
    until_logged("warning: the backup is over 5s behind").await;
    s3.signal("CONT");
    ledger.wait_for_commits(20).await;
    traffic.stop().await;
    let kept = digest(&cluster, &[]);
    until_backed_up(&cluster, &objects).await;
    until_logged("the backup has caught up").await;
    drop(follower);

    let restore = |from: &str, dir: &Path| {
        run(s3.serve(hopwire(["restore", "--json", "--from", from, "--dir"])).arg(dir))
    };
    let dir = tempfile::tempdir().unwrap();
    let report = restore(URL, dir.path()).expect_code(0).json();
    let (new, lost) = Restored { dir, report }.check(&cluster, &ledger).await;
    assert!(lost.is_empty(), "{lost:?}");
    assert_eq!(digest(&new, &["--at", kept["at"].as_str().unwrap()]), kept);

    let never = scratch.path().join("never");
    restore("s3://bucket/none", &never).expect_code(1).expect_text("holds no backup");
    let range = fs::read_dir(objects.join("history")).unwrap().next().unwrap().unwrap();
    fs::remove_file(range.path().join("00000000")).unwrap();
    restore(URL, &never).expect_code(1).expect_text("00000000 is damaged: it is missing");
    assert!(!never.exists());
}

#[tokio::test]
async fn a_backup_in_s3_that_has_lost_an_old_object_stops() {
    let (s3, cluster) = (S3::new().await, TestCluster::start_small().await);
    for (prefix, flags) in [("once", &[][..]), ("followed", &["--follow"])] {
        let url = format!("s3://bucket/{prefix}");
        let backup =
            || s3.serve(cluster.hopwire(["backup", "--json", "--patience=90s", "--to", &url]));
        for run_number in 0..2 {
            cluster.open_account(0, &format!("{prefix}{run_number}"), 1).await;
            run(&mut backup()).expect_code(0);
        }
        for range in fs::read_dir(s3.bucket().join(prefix).join("history")).unwrap() {
            let range = range.unwrap().path();
            if range.join("00000001").exists() {
                fs::remove_file(range.join("00000000")).unwrap();
            }
        }
        let mut next = Background::start(backup().args(flags));
        assert_eq!(
            eventually("its end", async || next.0.try_wait().unwrap()).await.code(),
            Some(1)
        );
        // A supervisor's restart must not report a cut before it too has listed the bucket.
        let again = run(backup().arg("--follow")).expect_code(1).expect_text("it is missing");
        assert!(!again.stdout.contains("\"cut\""), "{}", again.stdout);
    }
}
