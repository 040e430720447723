//! How many nodes and controllers a simulated cluster has, and so which replicas share a node.

use hopwire_model::{Layout, Placement, REPLICAS};
use rand::Rng;

use crate::chance::Chance;

const GROUP: u16 = REPLICAS as u16;

#[derive(Clone, Copy, Debug)]
pub struct Cluster {
    pub nodes: u16,
    pub regions: u8,
    pub controllers: u16,
    pub layout: Layout,
}

impl Cluster {
    /// Three regions, and a node for each replica. A small directory has the first three.
    pub fn apart(controllers: u16, layout: Layout) -> Self {
        let groups = match layout {
            Layout::Spread => controllers,
            Layout::Homed => controllers.next_multiple_of(3),
        };
        Self { nodes: GROUP * (groups + 1), regions: 3, controllers, layout }
    }

    /// Three regions, and as few nodes as the layout allows.
    pub fn packed(controllers: u16, layout: Layout) -> Self {
        Self { nodes: fewest_nodes(3, layout), regions: 3, controllers, layout }
    }

    /// Anything from the fewest nodes that will do to one for each replica.
    pub(crate) fn draw(controllers: u16, regions: u8, random: &mut impl Rng) -> Self {
        let layout = random.pick(&[Layout::Spread, Layout::Spread, Layout::Homed]);
        let fewest = fewest_nodes(regions, layout);
        let most = fewest.max(GROUP * (controllers + 1));
        let between = random.random_range(fewest..=most);
        Self { nodes: random.pick(&[fewest, between, between, most]), regions, controllers, layout }
    }

    pub fn placement(self) -> Placement {
        Placement::even(self.nodes, self.regions, self.controllers, self.layout)
            .expect("the cluster has room for its replicas")
    }
}

fn fewest_nodes(regions: u8, layout: Layout) -> u16 {
    match layout {
        Layout::Spread => GROUP.max(regions.into()),
        Layout::Homed => GROUP * u16::from(regions),
    }
}
