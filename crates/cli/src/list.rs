//! `hopwire list`: a kind's objects, by one of its indexes or by id.

use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::{Client, Cursor, Error, ListPage, Listed, Search};
use hopwire_model::schema::{Kind, Type};
use hopwire_tester::parse_value;
use serde::Deserialize;
use serde_json::Value;

use crate::connection::Reporting;
use crate::output::{Table, inline, say_json};

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Args {
    /// Such as trade
    kind: String,
    /// One of the kind's indexes. Only operators and auditors may leave it out, to list by id
    index: Option<String>,
    /// The values of the index's first fields. A member gives its own name first
    values: Vec<String>,
    /// The least value of the next field
    #[arg(long, value_name = "VALUE", requires = "index")]
    from: Option<String>,
    /// The next field is below this
    #[arg(long, value_name = "VALUE", requires = "index")]
    to: Option<String>,
    /// Highest first
    #[arg(long, requires = "index")]
    desc: bool,
    /// Only objects whose ids end in @HOME
    #[arg(long, requires = "index")]
    home: Option<String>,
    /// Show at most this many objects [default: all]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    /// Go on where a list with --limit ended
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// List as of this history identifier or time. An index goes back a minute
    #[arg(long, value_name = "CUT")]
    at: Option<String>,
    #[command(flatten)]
    reporting: Reporting,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let list = fetch(&args.reporting.client()?, &args).await?;
    if args.reporting.json {
        say_json(&list)?;
    } else {
        let row = |it: &Listed| [it.id.clone(), it.seq.to_string(), inline(&it.fields)];
        say!("{}", Table::new(["ID", "SEQ", "FIELDS"], list.objects.iter().map(row)));
        list.next.inspect(|next| eprintln!("There may be more: add --after {next}"));
    }
    Ok(ExitCode::SUCCESS)
}

/// All of it is at one cut.
async fn fetch(client: &Client, args: &Args) -> Result<ListPage, Error> {
    let mut words = args.values.iter().chain(&args.from).chain(&args.to);
    let is_plain = words.all(|word| parse_value(word).is_string());
    let types = if is_plain { None } else { indexed_types(&client.programs().await?, args) };
    let value = |place: usize, word: &str| value_of(word, types.iter().flatten().nth(place));
    let search = Search {
        is: args.values.iter().enumerate().map(|(place, word)| value(place, word)).collect(),
        from: args.from.as_deref().map(|word| value(args.values.len(), word)),
        to: args.to.as_deref().map(|word| value(args.values.len(), word)),
        descending: args.desc,
        home: args.home.clone(),
    };
    let page = async |cursor: Cursor<'_>| match &args.index {
        Some(index) => client.page(&args.kind, index, &search, cursor).await,
        None => client.list(&args.kind, cursor).await,
    };
    let limit = args.limit.unwrap_or(u32::MAX);
    let (after, at) = (args.after.as_deref(), args.at.as_deref());
    let mut list = page(Cursor { after, limit: Some(limit), at }).await?;
    while let (Some(after), left @ 1..) = (&list.next, limit - list.objects.len() as u32) {
        let more =
            page(Cursor { after: Some(after), limit: Some(left), at: Some(&list.at) }).await?;
        list.objects.extend(more.objects);
        list.next = more.next;
    }
    Ok(list)
}

/// The types of the index's fields. `None` if there is no such index, which the node will explain.
fn indexed_types(programs: &Value, args: &Args) -> Option<Vec<Type>> {
    let programs = programs["programs"].as_array()?.iter();
    let mut kinds = programs.filter_map(|program| program["kinds"].as_array()).flatten();
    let kind = Kind::deserialize(kinds.find(|kind| kind["name"] == args.kind)?).ok()?;
    let index = kind.indexes.iter().find(|it| Some(it.name.as_str()) == args.index.as_deref())?;
    Some(index.fields(&kind).map(|field| field.r#type.clone()).collect())
}

/// Only its field's type tells whether `123` or `true` is text.
fn value_of(word: &str, r#type: Option<&Type>) -> Value {
    match (parse_value(word), r#type) {
        (value, Some(Type::Optional(inner))) if !value.is_null() => value_of(word, Some(inner)),
        (value, Some(Type::String | Type::Readers | Type::Enum(_))) if !value.is_string() => {
            word.into()
        }
        (value, _) => value,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_word_is_text_if_its_field_is() {
        let optional = Type::Optional(Box::new(Type::String));
        for (word, r#type, expected) in [
            ("123", &Type::String, json!("123")),
            ("\"123\"", &Type::String, json!("123")),
            ("true", &Type::Readers, json!("true")),
            ("123", &optional, json!("123")),
            ("null", &optional, json!(null)),
            ("123", &Type::I64, json!(123)),
        ] {
            assert_eq!(value_of(word, Some(r#type)), expected);
        }
    }
}
