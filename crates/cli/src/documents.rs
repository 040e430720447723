//! Every `hopwire` command that the documents show is one that the parser takes.
//! `tests/processes/manual.rs` also runs those that need no more than one machine.

use std::fs;
use std::path::{Path, PathBuf};

use clap::error::{ContextKind, ErrorKind};
use clap::{CommandFactory, Parser};

use crate::Cli;

/// The changelog and the journal are left out, since they also name what is gone.
const PLACES: [&str; 7] = ["README.md", "docs", "clients", "crates", "lab", "programs", "sdk"];

fn pages(path: PathBuf) -> Vec<PathBuf> {
    let name = path.file_name().unwrap().to_string_lossy().into_owned();
    match fs::read_dir(&path) {
        _ if name.ends_with(".md") => vec![path],
        Ok(entries) if !name.starts_with('.') && name != "node_modules" && name != "target" => {
            entries.flatten().flat_map(|entry| pages(entry.path())).collect()
        }
        _ => Vec::new(),
    }
}

/// The words of each `hopwire` command in some lines of shell.
fn commands(shell: &str) -> Vec<Vec<String>> {
    let is_operator =
        |word: &String| word.starts_with(['&', '|', '>', ';']) || word.starts_with("2>");
    let mut found = Vec::new();
    for line in shell.replace("\\\n", " ").lines() {
        let line = line.replace("cargo run --release --", "hopwire");
        let line = line.trim_start_matches("$ ").trim_start_matches("target/release/");
        let words = shlex::split(line).unwrap_or_default();
        let ours = words.split(is_operator).filter(|words| words.starts_with(&["hopwire".into()]));
        found.extend(ours.map(<[String]>::to_vec));
    }
    found
}

/// Prose often names a flag without its value, so only the names can be checked there.
fn check_names(words: &[String]) -> Result<(), String> {
    let mut root = Cli::command();
    root.build();
    let (mut command, mut words) = (&root, words[1..].iter().peekable());
    while let Some(name) = words.next_if(|it| command.has_subcommands() && !it.starts_with('-')) {
        command = command.find_subcommand(name).ok_or(format!("no command {name}"))?;
    }
    for flag in words.filter_map(|word| word.strip_prefix("--")?.split('=').next()) {
        let is_named = |it: &clap::Arg| {
            it.get_long() == Some(flag) || it.get_all_aliases().unwrap_or_default().contains(&flag)
        };
        if !command.get_arguments().any(is_named) {
            return Err(format!("no flag --{flag}"));
        }
    }
    Ok(())
}

fn check_whole(words: &[String]) -> Result<(), String> {
    check_names(words)?;
    let is_placeholder =
        |word: &String| word.starts_with(|it: char| it == '$' || it.is_uppercase());
    let Err(error) = Cli::try_parse_from(words) else { return Ok(()) };
    let missing = error.get(ContextKind::InvalidArg).map(ToString::to_string).unwrap_or_default();
    match error.kind() {
        ErrorKind::DisplayHelp | ErrorKind::DisplayVersion => Ok(()),
        ErrorKind::ValueValidation | ErrorKind::InvalidValue
            if words.iter().any(is_placeholder) =>
        {
            Ok(())
        }
        // A token comes from the environment.
        ErrorKind::MissingRequiredArgument
            if missing.split(", ").all(|it| it.ends_with("TOKEN>")) =>
        {
            Ok(())
        }
        _ => Err(error.to_string()),
    }
}

/// Each command on a page, with the parser's verdict.
fn verdicts(page: &str) -> Vec<(String, Result<(), String>)> {
    let mut verdicts = Vec::new();
    for (index, part) in page.split("```").enumerate() {
        if index % 2 == 1 {
            verdicts.extend(commands(part).iter().map(|it| (it.join(" "), check_whole(it))));
        } else {
            let named = part.split('`').skip(1).step_by(2).flat_map(commands);
            verdicts.extend(named.map(|it| (it.join(" "), check_names(&it))));
        }
    }
    verdicts
}

#[test]
fn the_parser_takes_every_command_in_the_documents() {
    let (mut count, mut faults) = (0, Vec::new());
    for page in PLACES.iter().flat_map(|place| pages(Path::new("../..").join(place))) {
        for (command, verdict) in verdicts(&fs::read_to_string(&page).unwrap()) {
            count += 1;
            faults.extend(verdict.err().map(|why| format!("{}: {command}: {why}", page.display())));
        }
    }
    assert!(count > 200, "only {count} commands were found");
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

#[test]
fn a_wrong_command_is_found_in_prose_and_in_a_block() {
    for page in [
        "Run `hopwire certify`.",
        "Run `hopwire token list --everything`.",
        "```sh\ncd x && hopwire get # needs an object\n```",
        "```\n$ hopwire dev \\\n  --nodes many > log &\n```",
    ] {
        assert!(matches!(verdicts(page)[..], [(_, Err(_))]), "{page}");
    }
}
