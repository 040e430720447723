//! The map that a new cluster starts with.
//!
//! Each group takes the least loaded nodes that its layout allows. Ties always fall the same way,
//! so with regions of equal size the same three nodes keep coming up together. Those are
//! *copysets*: a node then shares all its groups with two others, and has only those two far peers.

use serde::{Deserialize, Serialize};

use super::{
    CONTROLLERS_MAX, Node, NodeId, Placement, PlacementError, PlacementVersion, REPLICAS, RegionId,
    Replicas,
};
use crate::KeyRange;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Layout {
    /// A controller's replicas lie in as many regions as they can.
    #[default]
    Spread,
    /// A controller's replicas share a region. The directory is still spread.
    Homed,
}

impl Placement {
    /// `nodes` gives each one's name and region. Their ids follow that order.
    pub fn found<'a>(
        nodes: impl IntoIterator<Item = (&'a str, &'a str)>,
        controllers: u16,
        layout: Layout,
    ) -> Result<Self, PlacementError> {
        if !(1..=CONTROLLERS_MAX).contains(&controllers) {
            return Err(PlacementError::Controllers(controllers));
        }
        let mut placement = Self {
            version: PlacementVersion(0),
            layout,
            regions: Vec::new(),
            nodes: Vec::new(),
            directory: Replicas::founding(&[], NodeId(0)),
            is_directory_small: false,
            controllers: Vec::new(),
            splits: Vec::new(),
            ranges: Vec::new(),
        };
        for (name, region) in nodes {
            placement.add_node(name, region)?;
        }
        if placement.nodes.len() < REPLICAS.into() {
            return Err(PlacementError::Nodes(placement.nodes.len()));
        }
        let mut loads = Loads::new(&placement.nodes, placement.regions.len());
        let directory = loads.take(None, &[], REPLICAS.into());
        placement.directory = Replicas::founding(&directory, directory[0]);
        placement.version = PlacementVersion(1);
        let mut homes = placement.regions().cycle();
        for controller in 0..controllers {
            let home = homes.next().filter(|_| layout == Layout::Homed);
            if let Some(home) = home.filter(|&it| placement.nodes_in(it).count() < REPLICAS.into())
            {
                return Err(PlacementError::SmallRegion(placement.region_name(home).into()));
            }
            let (range, nodes) =
                (KeyRange::part(controller, controllers), loads.take(home, &[], REPLICAS.into()));
            let replicas = Replicas::founding(&nodes, loads.take_lead(&nodes));
            placement.controllers.push(super::Controller {
                keys: Some(range),
                parent: None,
                replicas,
            });
            placement.ranges.push((range.first, super::ControllerId(controller)));
        }
        // Its other two come last, or they would break up the copysets.
        let nodes = loads.take(None, &directory, placement.directory_size(placement.nodes()));
        placement.directory = Replicas::founding(&nodes, directory[0]);
        Ok(placement)
    }

    /// For a map that has just been founded.
    pub fn with_small_directory(mut self, is_small: bool) -> Self {
        self.is_directory_small = is_small;
        if is_small {
            let nodes =
                Loads::new(&self.nodes, self.regions.len()).take(None, &[], REPLICAS.into());
            self.directory = Replicas::founding(&nodes, nodes[0]);
        }
        self
    }

    /// Deals `nodes` out to `regions` in turn, and names them `east-1`, `west-1`, `north-1` and so on.
    pub fn even(
        nodes: u16,
        regions: u8,
        controllers: u16,
        layout: Layout,
    ) -> Result<Self, PlacementError> {
        let regions = u16::from(regions.max(1));
        let name = |node: u16| {
            let (region, number) = (node % regions, node / regions + 1);
            let compass = ["east", "west", "north", "south"].get(usize::from(region));
            let region = compass.map_or_else(|| format!("region{}", region + 1), |&it| it.into());
            (format!("{region}-{number}"), region)
        };
        let names = Vec::from_iter((0..nodes).map(name));
        Self::found(names.iter().map(|(node, region)| (&**node, &**region)), controllers, layout)
    }
}

struct Loads {
    nodes: Vec<Load>,
    leaders_by_region: Vec<u32>,
}

struct Load {
    region: RegionId,
    /// How many nodes of its region come before it.
    rank: usize,
    replicas: u32,
    leaders: u32,
}

impl Loads {
    fn new(nodes: &[Node], regions: usize) -> Self {
        let mut counts = vec![0; regions];
        let load = |&Node { region, .. }: &Node| {
            let count = &mut counts[usize::from(region.0)];
            *count += 1;
            Load { region, rank: *count, replicas: 0, leaders: 0 }
        };
        Self { nodes: nodes.iter().map(load).collect(), leaders_by_region: vec![0; regions] }
    }

    /// Adds to `first` until there are `count`.
    fn take(&mut self, home: Option<RegionId>, first: &[NodeId], count: usize) -> Vec<NodeId> {
        let mut taken =
            Vec::from_iter(first.iter().map(|&it| (self.nodes[usize::from(it.0)].region, it)));
        while taken.len() < count {
            let beside = |load: &Load| taken.iter().filter(|(of, _)| *of == load.region).count();
            let is_free = |node: NodeId| taken.iter().all(|&(_, other)| other != node);
            let (node, load) = ((0..).map(NodeId).zip(&mut self.nodes))
                .filter(|(node, load)| is_free(*node) && home.is_none_or(|it| it == load.region))
                .min_by_key(|(_, load)| (beside(load), load.replicas, load.rank, load.region))
                .expect("there are enough nodes");
            load.replicas += 1;
            taken.push((load.region, node));
        }
        taken.sort_unstable();
        taken.into_iter().map(|(_, node)| node).collect()
    }

    fn take_lead(&mut self, nodes: &[NodeId]) -> NodeId {
        let burden = |node: &NodeId| {
            let load = &self.nodes[usize::from(node.0)];
            (load.leaders, self.leaders_by_region[usize::from(load.region.0)])
        };
        let leader = nodes.iter().copied().min_by_key(burden).expect("a group has replicas");
        let load = &mut self.nodes[usize::from(leader.0)];
        load.leaders += 1;
        self.leaders_by_region[usize::from(load.region.0)] += 1;
        leader
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Key;

    fn regions_of(placement: &Placement, replicas: &Replicas) -> usize {
        BTreeSet::from_iter(replicas.nodes().map(|node| placement.region(node))).len()
    }

    #[test]
    fn equal_regions_give_copysets_with_leaders_spread_evenly() {
        let placement = Placement::even(24, 3, 48, Layout::Spread).unwrap();
        let all = || placement.controllers().map(|controller| placement.replicas(controller));
        assert_eq!(BTreeSet::from_iter(all().map(|it| Vec::from_iter(it.nodes()))).len(), 8);
        for node in placement.nodes() {
            assert_eq!(all().filter(|replicas| replicas.preferred_leader == node).count(), 2);
        }
    }

    #[test]
    fn replicas_lie_on_three_nodes_in_as_many_regions_as_there_are() {
        for (nodes, regions) in [(3, 1), (4, 1), (3, 2), (7, 2), (4, 3), (4, 4), (11, 5)] {
            let placement = Placement::even(nodes, regions, 20, Layout::Spread).unwrap();
            for replicas in placement.controllers().map(|it| placement.replicas(it)) {
                assert_eq!(BTreeSet::from_iter(replicas.nodes()).len(), 3);
                assert_eq!(regions_of(&placement, replicas), usize::from(regions.min(3)));
            }
            assert!(placement.nodes().all(|node| placement.groups_on(node).count() > 1));
        }
    }

    #[test]
    fn the_directory_has_five_replicas_unless_that_would_make_it_depend_on_a_region() {
        for (regions, expected) in [
            ("aaaa", "aaa"),
            ("aaaaaa", "aaaaa"),
            ("aaaaab", "aaaab"),
            ("aabc", "abc"),
            ("aaaabc", "abc"),
            ("aaaabbc", "aabbc"),
            ("abbbccc", "abbcc"),
            ("aaabcd", "aabcd"),
        ] {
            let names = Vec::from_iter((0..regions.len()).map(|node| node.to_string()));
            let nodes = names.iter().enumerate().map(|(at, name)| (&**name, &regions[at..=at]));
            let map = Placement::found(nodes, 1, Layout::Spread).unwrap();
            let nodes = map.directory.nodes().map(|node| map.region_name(map.region(node)));
            let mut found = Vec::from_iter(nodes);
            found.sort_unstable();
            assert_eq!(found.concat(), expected);
        }
    }

    #[test]
    fn homed_controllers_stay_in_one_region_which_must_have_room() {
        let placement = Placement::even(9, 3, 5, Layout::Homed).unwrap();
        let spans = placement.groups().map(|it| regions_of(&placement, placement.replicas(it)));
        assert_eq!(Vec::from_iter(spans), [3, 1, 1, 1, 1, 1]);
        let small = Placement::even(8, 3, 5, Layout::Homed);
        assert_eq!(small, Err(PlacementError::SmallRegion("north".into())));
    }

    #[test]
    fn every_key_has_one_owner() {
        for controllers in [1, 2, 7, CONTROLLERS_MAX] {
            let placement = Placement::even(3, 3, controllers, Layout::Spread).unwrap();
            let mut next = Key(0);
            for controller in placement.controllers() {
                let KeyRange { first, last } = placement.range(controller);
                assert_eq!(first, next);
                assert_eq!([first, last].map(|key| placement.owner_of_key(key)), [controller; 2]);
                next = Key(last.0.wrapping_add(1));
            }
            assert_eq!(next, Key(0));
        }
    }
}
