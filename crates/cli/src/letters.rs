//! `hopwire letters`: the messages that programs have sent, and that have not arrived.

use std::io::IsTerminal;
use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::{Cursor, Listed, Outcome};
use hopwire_model::letter::{DISCARD, RETRY};
use hopwire_model::schema::spell_time;
use serde_json::json;

use crate::connection::Reporting;
use crate::exit;
use crate::output::{Table, say_json};
use crate::send::{describe, with_key};

const SHOWN_MAX: usize = 1_000;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// Only those that were refused, and are not tried again
    #[arg(long)]
    refused: bool,
    /// Show them all at a terminal too, and not only the first 1,000. So do --refused and --json
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    reporting: Reporting,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Deliver a refused letter once more, now
    Retry(Decision),
    /// Give a refused letter up. Its history stays
    Discard(Decision),
}

#[derive(clap::Args)]
struct Decision {
    /// Its id, as `hopwire letters` lists it
    #[arg(value_parser = parse_letter)]
    letter: String,
    /// The idempotency key, which the cluster then remembers for good. With the same key and
    /// caller, this applies at most once [default: random]
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    reporting: Reporting,
}

impl Args {
    pub fn only_reads(&self) -> bool {
        self.action.is_none()
    }
}

pub async fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Some(Action::Retry(decision)) => {
            decide(decision, RETRY, "It is due now. If it is refused again, it is listed again.")
                .await
        }
        Some(Action::Discard(decision)) => decide(decision, DISCARD, "It is discarded.").await,
        None => list(args).await,
    }
}

async fn decide(
    Decision { letter, key, reporting }: Decision,
    message: &str,
    done: &str,
) -> Result<ExitCode> {
    let (client, key) = with_key(reporting.client()?, key);
    let outcome = client.send_with_key(&letter, message, &json!({}), &key).await;
    match outcome {
        _ if reporting.json => say_json(&outcome)?,
        Outcome::Committed(_) => say!("{done}"),
        _ => describe(&outcome, &key),
    }
    Ok(exit::for_outcome(&outcome))
}

async fn list(Args { refused, all, reporting, .. }: Args) -> Result<ExitCode> {
    let client = reporting.client()?;
    // A script would not notice that the list was cut short.
    let is_whole = all || refused || reporting.json || !std::io::stdout().is_terminal();
    let wanted = if is_whole { usize::MAX } else { SHOWN_MAX + 1 };
    let (at, mut letters, mut after) = (client.now().await?, Vec::new(), None::<String>);
    loop {
        let cursor = Cursor { after: after.as_deref(), limit: Some(1000), at: Some(&at) };
        let page = match refused {
            true => client.refused_letters(cursor).await?,
            false => client.list("letter", cursor).await?,
        };
        letters.extend(page.objects);
        after = page.next;
        if after.is_none() || letters.len() >= wanted {
            break;
        }
    }
    if letters.len() >= wanted {
        letters.truncate(SHOWN_MAX);
        eprintln!(
            "These are the first {SHOWN_MAX} that were sent. Add --all for the rest, or --refused for those that were refused."
        );
    }
    if reporting.json {
        say_json(&json!({"letters": letters, "at": at}))?;
    } else if letters.is_empty() {
        say!("There are none.");
    } else {
        let header = ["LETTER", "TARGET", "MESSAGE", "DUE", "RETRIES", "REFUSED"];
        say!("{}", Table::new(header, letters.iter().map(row)));
    }
    Ok(ExitCode::SUCCESS)
}

fn row(Listed { id, fields, .. }: &Listed) -> [String; 6] {
    let text = |name: &str| fields[name].as_str().unwrap_or_default().to_owned();
    let due = fields["due"].as_i64().filter(|&due| due >= 0);
    let due = due.map_or("at once".into(), |due| spell_time(due).unwrap_or("never".into()));
    // The reason may be a member's text, so it stays in quotes, with its control characters escaped.
    let refused = match text("refused") {
        none if none.is_empty() => none,
        code => format!("{code} {}", fields["reason"]),
    };
    [id.clone(), text("target"), text("message"), due, fields["retries"].to_string(), refused]
}

/// Another kind of object may well have a message of the same name.
fn parse_letter(id: &str) -> Result<String, &'static str> {
    id.starts_with("letter:").then(|| id.into()).ok_or("a letter's id begins with letter:")
}
