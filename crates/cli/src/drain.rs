//! `hopwire drain`: moves every replica off a node, and retires it.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use hopwire_client::{Client, Drain, Standing};

use crate::connection::Connection;
use crate::exit::Begun;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A node that retires takes its connections with it.
const FAILURES_IN_A_ROW_MAX: u32 = 5;

#[derive(clap::Args)]
pub struct Args {
    /// As `hopwire status` names them. One that is dead can be drained too
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<String>,
    /// Go ahead even if some controllers will then lie in fewer regions
    #[arg(long)]
    force: bool,
    /// Stop draining them, and keep them
    #[arg(long, conflicts_with = "force")]
    cancel: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { nodes, force, cancel, connection }: Args) -> Result<ExitCode> {
    let client = connection.client()?;
    if cancel {
        for (place, node) in nodes.iter().enumerate() {
            client.cancel_drain(node).await.map_err(|error| after(place, error))?;
            say!("{node} stays.");
        }
        return Ok(ExitCode::SUCCESS);
    }
    // The one that it was given may be among those that leave.
    let others = client.cluster().await?.nodes.into_iter().filter(|it| !nodes.contains(&it.name));
    let urls = Vec::from_iter(others.filter(|node| node.up && !node.revoked).map(|node| node.url));
    let client = if urls.is_empty() { client } else { client.with_nodes(&urls)? };
    for (place, node) in nodes.iter().enumerate() {
        let Drain { replicas, .. } =
            client.drain(node, force).await.map_err(|error| after(place, error))?;
        say!("Draining {node}, which holds {replicas} replicas. That goes on if you stop waiting.");
    }
    for node in &nodes {
        await_retirement(&client, node).await?;
        connection.note_removed(&[node]).await;
        say!("{node} is retired. Its machine and its disk are no longer needed.");
    }
    Ok(ExitCode::SUCCESS)
}

fn after(orders_accepted: usize, error: hopwire_client::Error) -> anyhow::Error {
    if orders_accepted == 0 { error.into() } else { anyhow::Error::new(error).context(Begun) }
}

async fn await_retirement(client: &Client, node: &str) -> Result<()> {
    let mut failures = 0;
    loop {
        match client.drain_progress(node).await {
            Ok(Drain { standing: Standing::Retired, .. }) => return Ok(()),
            Ok(Drain { standing: Standing::Active, .. }) => bail!("someone has cancelled it"),
            Ok(_) => failures = 0,
            Err(error) if failures == FAILURES_IN_A_ROW_MAX => return Err(after(1, error)),
            Err(_) => failures += 1,
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
