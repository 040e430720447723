//! Looks for a cycle among dependencies and real time (Adya's graph, inferred as Elle does).
//!
//! Appended values are unique, so the longest read of a list gives the order of its writers, and
//! any other read falls between two of them. Neither identifiers nor the model are used. If this
//! passes while the replay fails, the data is serializable and the identifiers are what is wrong.

use std::collections::{BTreeMap, HashMap};

use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, NodeIndex};

use super::lists::{Access, Operation, Outcome};
use crate::report::{Promise, Report};

/// Node `i` is operation `i`. The nodes after those are moments in time.
type Graph = DiGraph<(), &'static str>;

pub fn check(operations: &[Operation], report: &mut Report) {
    let operations: Vec<&Operation> =
        operations.iter().filter(|operation| operation.outcome == Outcome::Happened).collect();
    let mut graph = Graph::new();
    for _ in &operations {
        graph.add_node(());
    }
    add_dependencies(&mut graph, &operations, report);
    add_real_time(&mut graph, &operations);
    // Describing a cycle searches the whole graph, so only the smallest knot is described.
    let knots = kosaraju_scc(&graph).into_iter().filter(|component| component.len() > 1);
    if let Some(knot) = knots.min_by_key(Vec::len) {
        report.violate(Promise::NoDependencyCycle, describe(&graph, &knot, &operations));
    }
}

fn add_dependencies(graph: &mut Graph, operations: &[&Operation], report: &mut Report) {
    let mut writers = HashMap::new();
    let mut reads = Vec::new();
    let mut longest = BTreeMap::<&str, &[i64]>::new();
    for (operation, node) in operations.iter().zip(graph.node_indices()) {
        for access in &operation.accesses {
            match access {
                Access::Append { cell, value } => drop(writers.insert((*cell, *value), node)),
                Access::Read { cell, list } => {
                    let known = longest.entry(cell).or_default();
                    *known = if list.len() > known.len() { list } else { known };
                    reads.push((node, *cell, list));
                }
            }
        }
    }
    let writer = |cell, value: Option<&i64>| writers.get(&(cell, *value?)).copied();
    for (&cell, order) in &longest {
        for pair in order.windows(2) {
            link(graph, writer(cell, pair.first()), writer(cell, pair.last()), "appends before");
        }
    }
    for (reader, cell, list) in reads {
        let order = longest[cell];
        if !order.starts_with(list) {
            let read = operations[reader.index()].exchange;
            let evidence = format_args!("{read}\ndisagrees with another read of {cell}: {order:?}");
            report.violate(Promise::NoDependencyCycle, evidence);
            continue;
        }
        link(graph, writer(cell, list.last()), Some(reader), "is seen by");
        link(graph, Some(reader), writer(cell, order.get(list.len())), "does not see");
    }
}

fn link(graph: &mut Graph, from: Option<NodeIndex>, to: Option<NodeIndex>, reason: &'static str) {
    if let (Some(from), Some(to)) = (from, to)
        && from != to
    {
        graph.add_edge(from, to, reason);
    }
}

/// A chain of moments stands for all the pairs in which one operation ends before another begins.
fn add_real_time(graph: &mut Graph, operations: &[&Operation]) {
    let mut timeline = Vec::new();
    for (operation, node) in operations.iter().zip(graph.node_indices()) {
        timeline
            .extend([(operation.invoked_us, false, node), (operation.completed_us, true, node)]);
    }
    timeline.sort_unstable();
    let mut latest = None;
    for (_, is_completion, node) in timeline {
        if is_completion {
            let moment = Some(graph.add_node(()));
            link(graph, Some(node), moment, "ends before");
            link(graph, latest, moment, "");
            latest = moment;
        } else {
            link(graph, latest, Some(node), "");
        }
    }
}

fn describe(graph: &Graph, component: &[NodeIndex], operations: &[&Operation]) -> String {
    // Moments alone form no cycle, so the lowest node is an operation.
    let Some(&start) = component.iter().min() else { return String::new() };
    let closes_cycle = |node| graph.contains_edge(node, start);
    let path = astar(graph, start, closes_cycle, |_| 1, |_| 0).map(|(_, path)| path);
    let path = path.unwrap_or_default();
    let mut lines = String::new();
    for (&node, &next) in path.iter().zip(path.iter().cycle().skip(1)) {
        if let (Some(operation), Some(edge)) =
            (operations.get(node.index()), graph.find_edge(node, next))
        {
            lines += &format!("{}\n  {}\n", operation.exchange, graph[edge]);
        }
    }
    lines + "the first"
}
