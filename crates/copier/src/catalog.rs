//! Fetching the catalog. With many tokens it is tens of megabytes, and its version rises with every move
//! of a replica, so a backup that has one asks only for what has changed.

use anyhow::Result;
use hopwire_backup::{Catalog, CatalogUpdate, Identity};

use crate::source::Source;

/// The cluster's catalog, and whose it is.
pub async fn fetch(nodes: &mut Source, kept: Option<&Catalog>) -> Result<(Identity, Catalog)> {
    if let Some(kept) = kept {
        let last_change = kept.changes.last().map_or(0, |last| last.number);
        let path = &format!("/catalog?since={}&change={last_change}", kept.version);
        let answer = nodes.ask(|client| async move { client.backup_part(path).await }).await?;
        // A node of an earlier release sends all of it.
        if let Ok(whole) = answer.json() {
            return Ok(whole);
        }
        let update = answer.json().ok().map(|[update]: [CatalogUpdate; 1]| update);
        if let Some(updated) = update.and_then(|it| Some((it.identity, kept.updated(it)?))) {
            return Ok(updated);
        }
    }
    Ok(nodes.ask(|client| async move { client.backup_part("/catalog").await?.json() }).await?)
}
