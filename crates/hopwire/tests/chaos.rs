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
