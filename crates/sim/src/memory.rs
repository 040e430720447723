//! What a replica may still hold once its work is done.

use hopwire_controller::Footprint;
use hopwire_model::{NodeId, REPLICAS};

use crate::world::World;

/// These need not empty, or only slowly, but each has a limit of its own.
const LIMITED: [&str; 5] =
    ["early reports", "letters", "letters on agendas", "posters", "hot objects"];
/// These also wait for as long as a controller is away, up to a limit.
const LIMITED_DURING_A_FAULT: [&str; 2] = ["letters in lines", "backlogged adds"];
/// Letters that cannot be delivered are tried all the time, so no table is quite at rest.
const ENTRIES_PER_DELIVERY: usize = 2;
/// In entries of the log.
const LAG_MAX: u64 = 20;

/// A table that should be empty by now.
pub fn leftover(world: &World, node: NodeId) -> Option<String> {
    let footprint = world.footprint(node)?;
    let size = |table| footprint.get(table).copied().unwrap_or_default();
    let is_excess = |&(&table, &entries): &(&&'static str, &usize)| match table {
        "letters on agendas" | "posters" => entries > size("letters"),
        // A leader logs its uptime and a floor for as long as it has receipts to expire.
        "rulings" | "proposed entries" => entries > 2,
        _ => entries > 0 && !LIMITED.contains(&table),
    };
    let (table, entries) = footprint.iter().find(is_excess)?;
    Some(format!("{node} still has {entries} {table}: {footprint:?}"))
}

/// Every running replica's footprint at one time.
pub struct Census(Vec<(NodeId, Footprint)>);

impl Census {
    /// One that its leader no longer feeds is left out. It keeps what it had at that moment.
    pub fn take(world: &World) -> Self {
        let applied = |node| world.status(node).map_or(0, |status| status.consensus.applied);
        let is_fed = |node: NodeId| {
            (0..REPLICAS).all(|other| applied(node.sibling(other)) < applied(node) + LAG_MAX)
        };
        let footprint = |node| Some((node, world.footprint(node).filter(|_| is_fed(node))?));
        Self(world.topology().nodes().filter_map(footprint).collect())
    }

    /// For two pauses in the load, during one fault.
    pub fn demand_no_growth_since(&self, earlier: &Self, aborts: usize) {
        let total = |table| self.0.iter().filter_map(|(_, it)| it.get(table)).sum::<usize>();
        let slack = 8 + ENTRIES_PER_DELIVERY * total("deliveries");
        for (node, footprint) in &self.0 {
            let Some((_, before)) = earlier.0.iter().find(|(other, _)| other == node) else {
                continue;
            };
            for (table, &entries) in footprint {
                let before = before.get(table).unwrap_or(&0);
                let is_limited = LIMITED.contains(table) || LIMITED_DURING_A_FAULT.contains(table);
                // It counts the letters of each line, so an entry without a letter is a leak.
                if *table == "lines" {
                    let letters = footprint["letters in lines"];
                    assert!(entries <= letters, "{node} has {entries} lines for {letters} letters");
                    continue;
                }
                if *table == "letters tried" {
                    let letters = footprint["letters"];
                    assert!(entries <= letters, "{node} has tried {entries} of {letters} letters");
                    continue;
                }
                // Each recent try that failed leaves an entry for some seconds.
                let slack = match *table {
                    "outcomes" | "hand-overs" => slack + aborts,
                    // Emptied every 50 ms, but it outlasts a delivery that gives up at once.
                    "admitted ranks" => slack + total("letters tried"),
                    _ => slack,
                };
                assert!(
                    is_limited || entries <= before + slack,
                    "during a long fault, {node} went from {before} {table} to {entries}"
                );
            }
        }
    }
}
