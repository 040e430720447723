//! `hopwire chaos`, briefly: real processes, every kind of fault, and the checker.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

/// The verdict, and whether the exit code was success. The diary goes to the test's own stderr.
fn chaos(arguments: &[&str]) -> (Value, bool) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_hopwire"));
    let output = command.args(["chaos", "--json"]).args(arguments).output().unwrap();
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    (serde_json::from_slice(&output.stdout).unwrap(), output.status.success())
}

/// Elle cannot place an element that nobody appended, or that two did.
fn assert_all_that_was_read_was_written(history: &str) {
    /// Only a letter appends a value as high as this.
    const FROM_LETTERS: i64 = 100_000_000_000_000_000;
    let (mut written, mut read) = (BTreeSet::new(), BTreeSet::new());
    for line in history.lines().filter(|line| line.contains(":type :ok")) {
        for access in line.split("[:").skip(1) {
            let mut numbers = access.split([' ', '[', ']']).filter_map(|word| word.parse().ok());
            let key: i64 = numbers.next().unwrap();
            match access.starts_with("append") {
                true => assert!(written.insert((key, numbers.next().unwrap())), "{line}"),
                false => read.extend(numbers.map(|element| (key, element))),
            }
        }
    }
    assert_eq!(read.difference(&written).next(), None);
    assert!(read.iter().any(|(_, element)| *element >= FROM_LETTERS));
}

#[test]
fn every_promise_holds_under_faults_and_a_doctored_record_does_not_pass() {
    // Removed only at the end, so that a failure leaves its evidence.
    let folder = tempfile::Builder::new().prefix("hopwire-chaos-").tempdir().unwrap().keep();
    let dir = folder.to_str().unwrap();
    let (verdict, passed) = chaos(&[
        "--seed",
        "1",
        "--seconds",
        "20",
        "--controllers",
        "3",
        "--generated",
        "0",
        // With more kinds to draw from, so short a run might see none of these.
        "--faults",
        "kill,pause,partition,disk",
        "--dir",
        dir,
    ]);
    assert!(passed, "{verdict:#}");
    assert!(verdict["faults"].as_u64().unwrap() >= 2, "{verdict:#}");

    let record = verdict["record"].as_str().unwrap();
    let elle = format!("{dir}/elle.edn");
    let (again, passed) = chaos(&["--check", record, "--elle", &elle]);
    assert!(passed, "{again:#}");
    assert_eq!(again["counts"], verdict["counts"]);
    assert_all_that_was_read_was_written(&fs::read_to_string(&elle).unwrap());

    let text = fs::read_to_string(record).unwrap();
    fs::write(record, text.replace(r#""balance":0"#, r#""balance":1"#)).unwrap();
    let (doctored, passed) = chaos(&["--check", record]);
    assert!(!passed && doctored["violations"].to_string().contains("money_conserved"));

    fs::remove_dir_all(folder).unwrap();
}

#[test]
fn generated_programs_keep_every_promise_under_faults() {
    let (verdict, passed) = chaos(&["--seconds", "10", "--controllers", "3", "--clients", "128"]);
    assert!(passed, "{verdict:#}");
    assert!(verdict["counts"]["scripted"].as_u64().unwrap() > 0, "{verdict:#}");
    fs::remove_dir_all(Path::new(verdict["record"].as_str().unwrap()).parent().unwrap()).unwrap();
}

#[test]
fn reads_under_leases_keep_every_promise_under_faults() {
    let load = ["--seconds", "15", "--controllers", "3", "--generated", "0"];
    let (verdict, passed) =
        chaos(&[&load[..], &["--faults", "kill,pause,partition,lease"]].concat());
    assert!(passed, "{verdict:#}");
    assert!(verdict["counts"]["under_leases"].as_u64().unwrap() > 0, "{verdict:#}");
    fs::remove_dir_all(Path::new(verdict["record"].as_str().unwrap()).parent().unwrap()).unwrap();
}

/// Long enough for checkpoints, after which the archive has the only copy.
#[test]
fn history_moves_to_a_failing_archive_while_nodes_and_disks_fail() {
    let faults = "kill,disk,archive";
    let (verdict, passed) = chaos(&["--seconds", "40", "--controllers", "3", "--faults", faults]);
    assert!(passed, "{verdict:#}");
    let dir = Path::new(verdict["record"].as_str().unwrap()).parent().unwrap();
    let diary = fs::read_to_string(dir.join("diary.log")).unwrap();
    let dropped = diary.lines().find(|line| line.ends_with("have left the nodes")).unwrap();
    assert!(!dropped.contains(" 0 of "), "{dropped}");
    fs::remove_dir_all(dir).unwrap();
}

#[test]
fn replicas_move_while_nodes_and_disks_fail() {
    let faults = "kill,partition,disk,absence,move";
    // Every storm must keep the promises. One that kept the directory from every order is not enough.
    let has_moved = (0..4).any(|_| {
        let (verdict, passed) =
            chaos(&["--seconds", "20", "--controllers", "3", "--faults", faults]);
        assert!(passed, "{verdict:#}");
        let dir = Path::new(verdict["record"].as_str().unwrap()).parent().unwrap();
        let diary = fs::read_to_string(dir.join("diary.log")).unwrap();
        fs::remove_dir_all(dir).unwrap();
        let has_moved = diary.contains("move controller");
        let met_a_fault = |line: &str| {
            ["(unreachable)", "cannot connect to", "no answer from"]
                .iter()
                .any(|why| line.contains(why))
        };
        let mut failures = diary.lines().filter(|line| line.contains("an order to move may have"));
        assert!(has_moved || failures.all(met_a_fault), "{diary}");
        has_moved
    });
    assert!(has_moved, "no order to move was taken in four storms");
}
