//! What travels between nodes: the protocol's messages, the console's, the indexers', and certificates.

use hopwire_model::NodeId;
use hopwire_protocol::Message;
use serde::{Deserialize, Serialize};

use crate::indexing::Indexing;
use crate::observe::{Glance, Wanted};
use crate::renewal::Certification;

#[derive(Debug, Serialize, Deserialize)]
pub enum Wire {
    Node(Message),
    Console(Console),
    Certification(Certification),
    Indexing(Indexing),
    /// The operator has given the sender a new peer address for `node`, during an outage of the directory.
    ExpectMove {
        node: NodeId,
        address: String,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Console {
    AskGlance { gathering: u64, wanted: Wanted },
    Glance { gathering: u64, glance: Box<Glance> },
}
