//! `hopwire split`: gives the upper part of a controller's keys to a new one.

use std::process::ExitCode;

use anyhow::{Context, Result};
use hopwire_client::{Group, KeyRange};

use crate::connection::Connection;
use crate::exit::Begun;

#[derive(clap::Args)]
pub struct Args {
    /// Its number, as `hopwire status` shows it
    controller: u16,
    /// The new controller's first key, as 16 hexadecimal digits [default: the median of the recent load]
    #[arg(long, value_name = "KEY")]
    at: Option<String>,
    /// Print the new controller as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { controller, at, json, connection }: Args) -> Result<ExitCode> {
    let client = connection.client()?;
    let order = client.split(controller, at.as_deref()).await?;
    let child = client.await_split(order).await.context(Begun)?.with_context(|| {
        format!(
            "controller {controller} gave up, and is as it was: transactions on those keys did not \
             end in time. `hopwire status` lists any that are in doubt"
        )
    })?;
    if json {
        say!("{}", serde_json::to_string(&child)?);
    } else if let Group { range: Some(KeyRange { first, last }), replicas, .. } = child {
        let (child, nodes) = (order.split.child, replicas.join(", "));
        say!("Controller {child} now has the keys {first} to {last} of {controller}, on {nodes}.");
    }
    Ok(ExitCode::SUCCESS)
}
