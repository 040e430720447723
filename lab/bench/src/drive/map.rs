//! The nodes, their regions and whose replicas they hold, as the cluster last listed them.

use anyhow::{Context, Result};
use hopwire_client::{ListedNode, NodeList};

/// Nodes and regions are numbered by their places in these lists, which only grow.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Map {
    pub nodes: Vec<Node>,
    pub region_names: Vec<String>,
    /// Those that the cluster began with. Trades are drawn against them, whatever has split since.
    pub controllers: Vec<Controller>,
    version: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    pub name: String,
    pub region: u8,
    pub url: String,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It has joined, and has not yet been found ready.
    Arriving,
    Serving,
    Leaving,
    Retired,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Controller {
    pub replicas: Vec<u16>,
    /// When all is well.
    pub leader: u16,
}

impl Map {
    /// Every node that is staying is taken to be serving.
    pub fn new(list: &NodeList, controllers: u16) -> Self {
        let controllers = vec![Controller::default(); controllers.into()];
        let mut map = Self { controllers, ..Self::default() };
        map.follow(list);
        let arriving = map.nodes.iter_mut().filter(|node| node.phase == Phase::Arriving);
        arriving.for_each(|node| node.phase = Phase::Serving);
        map
    }

    pub fn follow(&mut self, list: &NodeList) {
        if list.version < self.version {
            return;
        }
        self.version = list.version;
        let is_gone = |node: &&mut Node| list.nodes.iter().all(|it| it.name != node.name);
        self.nodes.iter_mut().filter(is_gone).for_each(|node| node.phase = Phase::Retired);
        self.controllers.iter_mut().for_each(|controller| controller.replicas.clear());
        for listed in &list.nodes {
            let place = self.place(listed);
            for id in &listed.controllers {
                let Some(controller) = self.controllers.get_mut(usize::from(*id)) else { continue };
                controller.replicas.push(place);
                if listed.leads.contains(id) {
                    controller.leader = place;
                }
            }
        }
    }

    fn place(&mut self, ListedNode { name, region, url, leaving, .. }: &ListedNode) -> u16 {
        let region = self.region_named(region).unwrap_or_else(|_| {
            self.region_names.push(region.clone());
            self.region_names.len() as u8 - 1
        });
        let phase = if *leaving { Phase::Leaving } else { Phase::Arriving };
        let new = Node { name: name.clone(), region, url: url.clone(), phase };
        let Some(place) = self.nodes.iter().position(|node| node.name == *name) else {
            self.nodes.push(new);
            return self.nodes.len() as u16 - 1;
        };
        let old = &mut self.nodes[place];
        if old.phase != Phase::Serving || *leaving || old.url != *url {
            *old = new;
        }
        place as u16
    }

    pub fn region_named(&self, name: &str) -> Result<u8> {
        let place = self.region_names.iter().position(|known| known == name);
        let known = || format!("there is no region {name}, only {}", self.region_names.join(", "));
        Ok(place.with_context(known)? as u8)
    }

    pub fn node(&self, place: u16) -> &Node {
        &self.nodes[usize::from(place)]
    }

    /// A node that has only just joined may have none yet.
    pub fn places_of(&self, names: &[String]) -> Vec<u16> {
        let named = (0..).zip(&self.nodes).filter(|(_, node)| names.contains(&node.name));
        named.map(|(place, _)| place).collect()
    }

    /// With their places.
    pub fn serving(&self) -> impl Iterator<Item = (u16, &Node)> {
        (0..).zip(&self.nodes).filter(|(_, node)| node.phase == Phase::Serving)
    }
}
