//! One payment, followed from controller to controller before the load begins.

use std::time::Instant;

use anyhow::{Context, Result, bail};
use hopwire_client::{Client, Outcome};
use hopwire_local::LocalCluster;
use serde_json::json;

use super::market::{FIRMS, account};
use crate::output::Table;

const AMOUNT: i64 = 250;

pub async fn show(cluster: &LocalCluster) -> Result<()> {
    let (client, payer) = (cluster.client(), account(FIRMS[0], 1));
    let payee = account_elsewhere(client, &payer).await?;
    let (before, started) = (client.now().await?, Instant::now());
    say!("\n{payer} pays {AMOUNT} to {payee}, which another controller owns.");
    let payment = match client.send(&payer, "pay", &json!({"to": payee, "amount": AMOUNT})).await {
        Outcome::Committed(commit) => commit,
        other => bail!("the payment ended {other}"),
    };
    let (took, manifest) = (started.elapsed(), cluster.manifest());
    let stops = payment.controllers.iter().zip(&payment.route).map(|(controller, name)| {
        Ok(format!("controller {controller} on {name} (process {})", manifest.node(name)?.pid))
    });
    say!("  The program ran at {}", stops.collect::<Result<Vec<_>>>()?.join(" -> "));
    say!("  and committed on both at {}, in {took:.1?}.\n", payment.history_id);

    let mut rows = Vec::new();
    for (cut, at) in [("before the payment", &before), ("at the payment", &payment.history_id)] {
        let (paid, got) = (balance(client, &payer, at).await?, balance(client, &payee, at).await?);
        rows.push([cut.into(), paid.to_string(), got.to_string(), (paid + got).to_string()]);
    }
    say!("{:2}", Table::new(["CUT", &payer, &payee, "TOTAL"], rows));
    Ok(())
}

/// One whose controller shares no node with the payer's, so that the program has to travel.
async fn account_elsewhere(client: &Client, payer: &str) -> Result<String> {
    let controllers = client.placement().await?.controllers;
    let nodes_of = async |object: &str| {
        let owner = Some(client.owner(object).await?);
        let group = controllers.iter().find(|it| it.id == owner);
        anyhow::Ok(&group.context("a controller has just split; try again")?.replicas)
    };
    let home = nodes_of(payer).await?;
    for payee in FIRMS.map(|firm| account(firm, 1)) {
        if nodes_of(&payee).await?.iter().all(|node| !home.contains(node)) {
            return Ok(payee);
        }
    }
    bail!("every firm lives with {payer}")
}

async fn balance(client: &Client, account: &str, at: &str) -> Result<i64> {
    let object = client.get(account, Some(at)).await?;
    let balance = object.and_then(|object| object.fields["balance"].as_i64());
    balance.with_context(|| format!("{account} has no balance"))
}
