//! Tells a node's group which machine has each of its seats. A machine is known by its address.

use hopwire_consensus::{Group, Occupant};
use hopwire_directory::machine_at;
use hopwire_model::REPLICAS;

use crate::context::Context;

/// Where the configuration says that the replicas of one group listen for peers.
pub type GroupAddresses = [Box<str>; REPLICAS as usize];

impl Context {
    pub fn own_address(&self) -> Option<&str> {
        Some(&self.addresses.as_ref()?[usize::from(self.me.replica())])
    }

    /// Call it before the group is first advanced, and whenever the catalog changes.
    pub fn tell_occupants(&self, group: &mut Group) {
        let (Some(addresses), catalog) = (&self.addresses, self.directory.catalog()) else {
            return;
        };
        group.handle_occupants(std::array::from_fn(|seat| {
            let (node, configured) = (self.me.sibling(seat as u8), &*addresses[seat]);
            match catalog.address(node) {
                // This machine is where it is, whoever the catalog says has its seat.
                Some(moved) if node != self.me || moved.peer == configured => {
                    occupant(&moved.peer, catalog.last_move(node).0)
                }
                _ => occupant(configured, 0),
            }
        }));
    }
}

fn occupant(address: &str, as_of: u64) -> Occupant {
    Occupant { machine: machine_at(address), as_of, claims: 0 }
}
