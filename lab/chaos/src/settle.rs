//! What a healed cluster owes: no hold remains, by its own account and by trial.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use hopwire_check::probe::{RUN, Request, Step, is_scripted};
use hopwire_check::{Call, Record, Reply};
use hopwire_client::{Client, Cluster, Outcome};
use serde_json::json;
use tokio::time::sleep;

use crate::diary::Diary;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const TOUCHES_IN_FLIGHT: usize = 64;

/// Waits until every group has one leader and has stopped moving, and no node that is up has a vote without an outcome, or
/// a file to archive.
pub async fn await_quiet(client: &Client, patience: Duration, diary: &Diary) {
    let started = Instant::now();
    loop {
        let complaints = match client.cluster().await {
            Ok(cluster) => complaints(&cluster),
            Err(error) => vec![error.to_string()],
        };
        if complaints.is_empty() {
            return;
        }
        if started.elapsed() > patience {
            return diary
                .fail(format_args!("unsettled after {patience:?}: {}", complaints.join("; ")));
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn complaints(cluster: &Cluster) -> Vec<String> {
    let mut complaints = Vec::new();
    for group in cluster.groups() {
        let name = group.map_or("the directory".into(), |id| format!("controller {id}"));
        let leaders = cluster.replicas_of(group).filter(|(_, replica)| replica.leader).count();
        if leaders != 1 {
            complaints.push(format!("{name} has {leaders} leaders"));
        }
        for (node, replica) in cluster.replicas_of(group).filter(|(node, _)| node.up) {
            let (node, pending) = (&node.name, replica.pending);
            if !replica.ready {
                complaints.push(format!("{name} on {node} is not ready"));
            } else if pending > 0 || !replica.in_doubt.is_empty() {
                let in_doubt = json!(replica.in_doubt);
                complaints
                    .push(format!("{name} on {node} has {pending} pending, in doubt: {in_doubt}"));
            } else if let Some(files) = replica.rest.get("files_to_archive").filter(|it| **it != 0)
            {
                complaints.push(format!("{name} on {node} has {files} files to archive"));
            }
        }
    }
    complaints.extend(cluster.balancer.moves.iter().map(|it| format!("{it:?} has not finished")));
    let unready = cluster.nodes.iter().filter(|node| node.up && !node.ready);
    complaints.extend(unready.map(|node| format!("{} is not ready", node.name)));
    complaints
}

/// Reads and rewrites each cell that the audit found alive, which any forgotten hold would block.
/// An object of the interpreter's may have no field to rewrite, so it is destroyed instead.
/// This comes after the audit's cut, so it is no part of the record.
pub async fn touch_every_cell(client: &Client, record: &Record, patience: Duration, diary: &Diary) {
    let living = record.exchanges.iter().filter(|exchange| exchange.audit).filter_map(|exchange| {
        match (&exchange.call, &exchange.reply) {
            (Call::Get { object, .. }, Reply::Http { status: 200, .. }) => Some(object),
            _ => None,
        }
    });
    let client = &client.clone().with_patience(patience);
    let touches = stream::iter(living).map(|cell| async move {
        let steps = match is_scripted(cell) {
            true => vec![Step::Script(format!("drop {cell}"))],
            false => vec![Step::Balance(cell.clone()), Step::Append(cell.clone())],
        };
        (cell, client.send(cell, RUN, &json!(Request { tag: 0, steps })).await)
    });
    let mut outcomes = touches.buffer_unordered(TOUCHES_IN_FLIGHT);
    while let Some((cell, outcome)) = outcomes.next().await {
        // A letter may have destroyed it since the audit.
        let is_gone = is_scripted(cell)
            && matches!(&outcome, Outcome::Refused(refusal) if refusal.code == "not_found");
        if !matches!(outcome, Outcome::Committed(_)) && !is_gone {
            return diary.fail(format_args!("{cell} cannot be written after healing: {outcome}"));
        }
    }
}
