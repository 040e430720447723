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
    connection.client_to_revoke(&node)?.revoke_machine(&node).await?;
    connection.note_removed(&[&node]).await;
    say!(
        "Revoked the machine of {node}. Its replicas move to other nodes. `hopwire replace` adds a machine in its place.
If it was stolen, this is not enough:
  Shut it out of the network. A node that has not heard of this revocation still believes it.
  Take its URL from clients' lists. They believe it until its certificate expires.
  If it had ca.key, change the authority, as docs/machines.md says. Until then it can pose to clients as any node.
  Replace the tokens that it may have seen."
    );
    Ok(ExitCode::SUCCESS)
}
