//! The tutorial, run as it is written.

use std::path::Path;
use std::process::Command;

use crate::harness::{BINARY, run, turn};

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");
const END_OF_STEP: &str = "--- the step has ended ---";

/// A block of commands, and the lines that the page shows it printing.
struct Step {
    commands: &'static str,
    shown: &'static str,
}

fn steps() -> Vec<Step> {
    let mut steps = Vec::new();
    for block in TUTORIAL.split("```").skip(1).step_by(2) {
        match block.split_once('\n').unwrap() {
            ("sh", commands) => steps.push(Step { commands, shown: "" }),
            ("text", shown) => steps.last_mut().unwrap().shown = shown,
            // Building the binary, which this test has been given.
            ("console", _) if steps.is_empty() => {}
            (language, _) => panic!("a block of {language:?} would not be tested"),
        }
    }
    steps
}

/// In `shown`, three dots stand for anything.
fn matches(shown: &str, line: &str) -> bool {
    match shown.split_once("...") {
        None => shown == line,
        Some((start, rest)) => line.strip_prefix(start).is_some_and(|line| {
            (0..=line.len()).filter_map(|skip| line.get(skip..)).any(|end| matches(rest, end))
        }),
    }
}

#[tokio::test]
async fn the_tutorial_does_what_it_shows() {
    let _turn = turn().await;
    let (steps, scratch) = (steps(), tempfile::tempdir().unwrap());
    let mut script = String::from("trap 'jobs -p | xargs -r kill; wait' EXIT\n");
    script.extend(steps.iter().map(|step| format!("{}echo '{END_OF_STEP}'\n", step.commands)));
    let folder = Path::new(BINARY).parent().unwrap().display();
    let ran = run(Command::new("bash")
        .args(["-euo", "pipefail", "-c", &script])
        .current_dir("../..")
        .env("PATH", format!("{folder}:{}", std::env::var("PATH").unwrap()))
        .env("TMPDIR", scratch.path())
        .env("HOPWIRE_CACHE", env!("CARGO_TARGET_TMPDIR"))
        .env_remove("HOPWIRE_CA"))
    .expect_code(0);

    let outputs: Vec<_> = ran.stdout.split_terminator(&format!("{END_OF_STEP}\n")).collect();
    assert_eq!(outputs.len(), steps.len());
    for (step, output) in steps.iter().zip(outputs) {
        let mut printed = output.lines();
        for shown in step.shown.lines() {
            assert!(printed.any(|line| matches(shown, line)), "no {shown:?} in:\n{output}");
        }
    }
}
