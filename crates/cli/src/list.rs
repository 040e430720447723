//! `hopwire list`: a kind's objects, by one of its indexes or by id.

use std::process::ExitCode;

use anyhow::Result;
use hopwire_client::{Client, Cursor, Error, ListPage, Listed, Search};
use hopwire_tester::parse_value;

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
    let search = Search {
        is: args.values.iter().map(|word| parse_value(word)).collect(),
        from: args.from.as_deref().map(parse_value),
        to: args.to.as_deref().map(parse_value),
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
