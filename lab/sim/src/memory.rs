//! What a node may still hold once its work is done.

use hopwire_model::NodeId;
use hopwire_node::Footprint;

use crate::world::World;

/// These need not empty, or only slowly, but each has a limit of its own.
const LIMITED: [&str; 5] =
    ["early reports", "letters", "letters on agendas", "posters", "hot objects"];
/// These also wait for as long as a controller is away, up to a limit.
const LIMITED_DURING_A_FAULT: [&str; 2] = ["letters in lines", "backlogged adds"];
/// Letters that cannot be delivered are tried all the time, so no table is quite at rest.
const ENTRIES_PER_DELIVERY: usize = 2;
const STRANDED: &str = "stranded requests";
const STRANDED_PEAK: &str = "stranded requests at their peak";
/// In entries of the log.
const LAG_MAX: u64 = 20;

/// A table that should be empty by now.
pub fn leftover(world: &World, node: NodeId) -> Option<String> {
    let footprint = world.footprint(node)?;
    let replicas = world.placement().groups_on(node).count();
    let size = |table| footprint.get(table).copied().unwrap_or_default();
    let is_excess = |&(&table, &entries): &(&&'static str, &usize)| match table {
        "letters on agendas" | "posters" => entries > size("letters"),
        // A leader logs its uptime and a floor for as long as it has receipts to expire.
        "proposed entries" => entries > 2 * replicas,
        _ => entries > 0 && !LIMITED.contains(&table),
    };
    let (table, entries) = footprint.iter().find(is_excess)?;
    Some(format!("{node:?} still has {entries} {table}: {footprint:?}"))
}

/// Every running node's footprint at one time.
pub struct Census(Vec<(NodeId, Footprint)>);

impl Census {
    /// One with a replica that its leader no longer feeds is left out. That keeps what it had then.
    pub fn take(world: &World) -> Self {
        let applied = |node, of| world.replica(node, of).map_or(0, |it| it.consensus.applied);
        let is_fed = |node: NodeId| {
            world.placement().groups_on(node).all(|group| {
                let furthest = world.members(group).into_iter().map(|other| applied(other, group));
                furthest.into_iter().all(|other| other < applied(node, group) + LAG_MAX)
            })
        };
        let footprint = |node| Some((node, world.footprint(node).filter(|_| is_fed(node))?));
        Self(world.placement().nodes().filter_map(footprint).collect())
    }

    /// Inquiries to a leaderless group come every second and are dropped sooner, so a single look finds
    /// all of them or none. So the fewest and the most are kept, and neither may grow.
    pub fn with_range_of_stranded(mut self, earlier: &Self) -> Self {
        for (node, footprint) in &mut self.0 {
            let Some(&entries) = footprint.get(STRANDED) else { continue };
            let before = earlier.0.iter().find(|it| it.0 == *node);
            let seen = |table| before.and_then(|it| it.1.get(table).copied()).unwrap_or(entries);
            footprint.insert(STRANDED, entries.min(seen(STRANDED)));
            footprint.insert(STRANDED_PEAK, entries.max(seen(STRANDED_PEAK)));
        }
        self
    }

    /// For two pauses in the load, during one fault.
    pub fn demand_no_growth_since(&self, earlier: &Self, aborts: usize) {
        let deliveries = self.0.iter().filter_map(|(_, footprint)| footprint.get("deliveries"));
        let slack = 8 + ENTRIES_PER_DELIVERY * deliveries.sum::<usize>();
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
                    assert!(
                        entries <= letters,
                        "{node:?} has {entries} lines for {letters} letters"
                    );
                    continue;
                }
                if *table == "letters tried" {
                    let letters = footprint["letters"];
                    assert!(
                        entries <= letters,
                        "{node:?} has tried {entries} of {letters} letters"
                    );
                    continue;
                }
                // Each recent try that failed leaves an entry for some seconds.
                let slack = match *table {
                    "outcomes" | "hand-overs" => slack + aborts,
                    _ => slack,
                };
                assert!(
                    is_limited || entries <= before + slack,
                    "during a long fault, {node:?} went from {before} {table} to {entries}"
                );
            }
        }
    }
}
