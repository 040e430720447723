//! Opening the population through the programs' own messages. Loading twice changes nothing, so a
//! load that was interrupted can simply be run again.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use hopwire_client::{Client, Outcome};
use hopwire_progress::Progress;

use super::Nodes;
use crate::job::Opening;

pub const LOAD_KEY_PREFIX: &str = "load-";
/// Openings in flight for each controller: enough to hide a slow link.
const SMALL_IN_FLIGHT: usize = 64;
const BULK_IN_FLIGHT: usize = 12;

pub async fn load<const N: usize>(nodes: &Nodes, stages: [Vec<Opening>; N]) -> Result<()> {
    let total = stages.iter().flatten().map(|opening| u64::from(opening.objects)).sum();
    let (mut progress, mut opened) = (Progress::new("loading", total), 0);
    let clients = nodes.patient_clients()?;
    for stage in stages {
        let is_bulk = stage.iter().any(|opening| opening.objects > 1);
        let controllers: BTreeSet<_> = stage.iter().map(|opening| opening.controller).collect();
        let in_flight = controllers.len() * if is_bulk { BULK_IN_FLIGHT } else { SMALL_IN_FLIGHT };
        let sends = stage.into_iter().enumerate().map(|(turn, opening)| {
            let replicas = &clients[usize::from(opening.controller)];
            open(&replicas[turn / clients.len() % replicas.len()], opening)
        });
        let mut answers = stream::iter(sends).buffer_unordered(in_flight.max(1));
        while let Some(objects) = answers.next().await {
            opened += u64::from(objects?);
            progress.update(opened, "");
        }
    }
    progress.finish(&format!("loaded {total} objects"));
    Ok(())
}

async fn open(client: &Client, opening: Opening) -> Result<u32> {
    let Opening { object, message, arguments, objects, .. } = opening;
    let key = format!("{LOAD_KEY_PREFIX}{message}-{}", arguments["first"].as_u64().unwrap_or(0));
    match client.send_with_key(&object, message, &arguments, &key).await {
        Outcome::Committed(_) => Ok(objects),
        // An earlier load did it, so long ago that its receipt is gone.
        Outcome::Refused(refusal) if refusal.code == "already_exists" => Ok(objects),
        other => bail!(
            "loading stopped: {message} to {object} was {other}. The cluster must be up, with \
             Tallyhall deployed; if it was loaded with other options, pass a new --population"
        ),
    }
}
