//! A cluster in which every replica has a node to itself, so that a test can strike just that one.
//!
//! A node is named for its replica: `c7-b` has the second of controller 7, and `dir-a` the
//! directory's first. Its entry in `dev.json` also gives that `controller`, and a numbered `region`.

use hopwire_model::{Layout, Placement, PlacementError};
use serde_json::{Value, json};

const REGIONS: [&str; 3] = ["east", "west", "north"];
const LETTERS: [char; 3] = ['a', 'b', 'c'];

/// Each node's name and region, in the order in which a founding hands out replicas.
pub(crate) fn nodes(controllers: u16, layout: Layout) -> Vec<(String, &'static str)> {
    let directory =
        LETTERS.into_iter().zip(REGIONS).map(|(it, region)| (format!("dir-{it}"), region));
    let replicas = (0..usize::from(controllers)).flat_map(|controller| {
        LETTERS.into_iter().enumerate().map(move |(place, letter)| {
            let region = if layout == Layout::Homed { controller } else { place };
            (format!("c{controller}-{letter}"), REGIONS[region % REGIONS.len()])
        })
    });
    let last = [("dir-d".into(), REGIONS[0]), ("dir-e".into(), REGIONS[1])];
    directory.chain(replicas).chain(last).collect()
}

pub(crate) fn placement(controllers: u16, layout: Layout) -> Result<Placement, PlacementError> {
    let nodes = nodes(controllers, layout);
    Placement::found(nodes.iter().map(|(name, region)| (&**name, *region)), controllers, layout)
}

/// Rewrites one node's entry for `dev.json`. A node that was added later has no controller.
pub(crate) fn number(entry: &mut Value) {
    let name = entry["name"].as_str().and_then(|name| name.strip_prefix('c')?.split_once('-'));
    entry["controller"] = json!(name.and_then(|(number, _)| number.parse::<u16>().ok()));
    if let Some(region) = REGIONS.iter().position(|region| entry["region"] == *region) {
        entry["region"] = region.into();
    }
}

/// Gives an entry that has been read its region's name again.
pub(crate) fn name_region(entry: &mut Value) {
    if let Some(region) = entry["region"].as_u64().and_then(|it| REGIONS.get(it as usize)) {
        entry["region"] = (*region).into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_has_the_one_replica_that_it_is_named_for() {
        for layout in [Layout::Spread, Layout::Homed] {
            for controllers in [1, 2, 3, 4, 5, 12, 60] {
                let map = placement(controllers, layout).unwrap();
                for node in map.nodes() {
                    let groups = map.groups_on(node).map(|group| match group.controller() {
                        Some(controller) => format!("c{controller}"),
                        None => "dir".into(),
                    });
                    let (group, _) = map.name(node).split_once('-').unwrap();
                    assert_eq!(Vec::from_iter(groups), [group], "{controllers} {layout:?}");
                }
            }
        }
    }
}
