//! Offering the Bourse's transactions, each stream on generator threads of its own.

use std::sync::Arc;

use anyhow::{Context, Result};
use hopwire_model::{HistoryId, PublicId};

use super::generator::{Counts, offer};
use super::{Nodes, Plan, Run, load};
use crate::job::Share;
use crate::job::bourse::{Call, Calls, MODULE, Objects, Stream};

/// Deploys the program, and opens this generator's share of the objects that every run can use.
pub async fn install(nodes: &Nodes, objects: &Objects, all: &[Stream], share: Share) -> Result<()> {
    nodes.patient_clients()?[0][0].deploy(MODULE).await.context("deploying the Bourse")?;
    load(nodes, objects.lasting(all, share)).await
}

/// Opens one run's hot objects, and returns a cut from which the run can be replayed.
pub async fn open(nodes: &Nodes, objects: &Objects, all: &[Stream]) -> Result<HistoryId> {
    let openings = objects.fresh(all);
    if !openings.is_empty() {
        load(nodes, [openings]).await?;
    }
    let cut = nodes.patient_clients()?[0][0].now().await.context("asking for a cut")?;
    Ok(cut.parse::<PublicId>()?.unchecked())
}

/// The plan gives this generator's part of the stream's rate.
pub async fn send(
    nodes: &Nodes,
    plan: Plan,
    objects: Objects,
    stream: Stream,
    counts: &Arc<Counts>,
) -> Result<Run<Call>> {
    let name = plan.name.clone();
    let calls = move |seed| Calls::new(objects.clone(), stream, name.clone(), seed);
    let lanes = offer(nodes, &plan, counts, calls).await?;
    Ok(Run { name: plan.name, population: plan.population, lanes, usage: None })
}
