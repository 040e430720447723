//! `hopwire revoke`: a machine may no longer speak for its node.

use std::process::ExitCode;

use anyhow::Result;

use crate::connection::Connection;

#[derive(clap::Args)]
pub struct Args {
    /// The node that it runs, such as east-1
    node: String,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { node, connection }: Args) -> Result<ExitCode> {
    connection.client()?.revoke_machine(&node).await?;
    say!(
        "Revoked the machine of {node}. Its replicas move to other nodes. `hopwire replace` adds a machine in its place.
Clients will believe the old one until its certificate expires, so take its URL from their lists."
    );
    Ok(ExitCode::SUCCESS)
}
