//! `hopwire show`: one whole transaction.

use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::Transaction;
use hopwire_model::PublicId;
use serde_json::Value;

use crate::connection::Reporting;
use crate::exit;
use crate::output::{Table, harmless, inline, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// From an answer, a history or a node's log
    #[arg(value_name = "HISTORY_ID", value_parser = identifier)]
    id: PublicId,
    #[command(flatten)]
    reporting: Reporting,
}

pub async fn run(Args { id, reporting }: Args) -> Result<ExitCode> {
    match hopwire_audit::show(&reporting.client()?, id).await? {
        None => return Ok(no_such_transaction(id)),
        Some(transaction) if reporting.json => say_json(&transaction)?,
        Some(transaction) => print(&transaction),
    }
    Ok(ExitCode::SUCCESS)
}

/// It is often pasted, with the blanks or quotes that stood around it.
pub fn identifier(text: &str) -> Result<PublicId, hopwire_model::InvalidHistoryId> {
    text.trim().trim_matches('"').parse()
}

pub fn no_such_transaction(id: PublicId) -> ExitCode {
    eprintln!("no transaction has the identifier {id}; the `at` of a read names only a cut");
    exit::NO.into()
}

/// `part` gives `result`, `code` and `reason`.
pub fn verdict<'a>(part: impl Fn(&str) -> Option<&'a Value>) -> String {
    let text = |name| part(name).and_then(Value::as_str).map(harmless);
    match (text("code"), text("reason"), part("result").filter(|it| !it.is_null())) {
        (Some(code), Some(reason), _) if !reason.is_empty() => format!("refused {code}: {reason}"),
        (Some(code), ..) => format!("refused {code}"),
        (None, _, Some(result)) => format!("committed, with the result {result}"),
        (None, _, None) => "committed".into(),
    }
}

/// An object's fields after an entry.
pub fn state(fields: &Value) -> String {
    if fields.is_null() { "(destroyed)".into() } else { inline(fields) }
}

fn print(transaction: &Transaction) {
    let Transaction {
        history_id, time, object, message, arguments, request, entries, rest, ..
    } = transaction;
    let text =
        |value: Option<&Value>| value.and_then(Value::as_str).map(harmless).unwrap_or_default();
    let caller = |part| text(rest.get("caller").and_then(|caller| caller.get(part)));
    say!("Transaction  {history_id} at {time}");
    say!("Sent         {object} {message} {}", inline(arguments));
    say!("By           the {} {}, with the key {request}", caller("role"), caller("name"));
    say!("Program      {}", text(rest.get("program")));
    say!("Outcome      {}", verdict(|name| rest.get(name)));
    if let Some(delivery) = rest.get("delivery") {
        say!("Bounced      {}", inline(delivery));
    }
    if !entries.is_empty() {
        let rows = entries.iter().map(|it| {
            [it.object.clone(), it.seq.to_string(), text(it.rest.get("change")), state(&it.fields)]
        });
        say!("\n{}", Table::new(["OBJECT", "SEQ", "CHANGE", "FIELDS"], rows));
    }
}
