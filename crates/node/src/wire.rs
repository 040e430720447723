//! What travels between nodes: the replicas' messages, and the console's.

use hopwire_controller::Message;
use hopwire_directory::CatalogVersion;
use serde::{Deserialize, Serialize};

use crate::observe::{Glance, Wanted};
use crate::peer::PeerMessage;

#[derive(Debug, Serialize, Deserialize)]
pub enum Wire {
    Replica(Message),
    AskGlance { gathering: u64, wanted: Wanted },
    Glance { gathering: u64, glance: Box<Glance> },
}

impl PeerMessage for Wire {
    fn without_testimony(self) -> Self {
        match self {
            Self::Replica(Message::Directory(message)) => {
                Self::Replica(Message::Directory(message.without_testimony()))
            }
            other => other,
        }
    }

    fn testified_in(&self) -> Option<CatalogVersion> {
        let Self::Replica(Message::Directory(message)) = self else { return None };
        message.testified_in()
    }
}
