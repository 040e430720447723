//! Tells the directory of the token in this node's `cluster.toml`, which may differ from the others'.
//! Otherwise no other node could list it, or revoke it.

use std::sync::Arc;
use std::time::Duration;

use hopwire_directory::Command;
use hopwire_node::Request;

use crate::api::{Api, access};

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// It never ends, since the directory may lose what it was told.
pub async fn keep_listed(api: Arc<Api>) {
    let founding = access::founding_credential(&api);
    loop {
        if api.node.touch().is_some() && api.node.catalog().credential(&founding.hash).is_none() {
            // This needs no room in the table, and gives no power back to a token that has ended.
            let command = Command::Curtail(founding.clone());
            api.node.ask(Request::Command(command, founding.hash)).await;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
