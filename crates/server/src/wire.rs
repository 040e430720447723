//! What travels between nodes: the protocol's messages, the console's, and certificates.

use hopwire_model::Caller;
use hopwire_model::encoding::decode_prefix;
use hopwire_protocol::Message;
use serde::{Deserialize, Serialize};

use crate::observe::{Glance, Wanted};
use crate::peer::Announcement;
use crate::renewal::Certification;

#[derive(Debug, Serialize, Deserialize)]
pub enum Wire {
    /// Its payer comes first, so that it can be counted while it comes in.
    Node(Option<Caller>, Message),
    Console(Console),
    Certification(Certification),
    /// The operator has given the sender a new peer address for a node, during an outage of the directory.
    ExpectMove(Announcement),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Console {
    AskGlance { gathering: u64, wanted: Wanted },
    Glance { gathering: u64, glance: Box<Glance> },
}

impl Wire {
    /// The payer of a message whose encoding has this `beginning`.
    pub fn payer_in(beginning: &[u8]) -> Option<Caller> {
        #[derive(Deserialize)]
        enum Beginning {
            Node(Option<Caller>),
        }
        decode_prefix(beginning).ok().and_then(|(Beginning::Node(payer), _)| payer)
    }
}

#[cfg(test)]
mod tests {
    use hopwire_machine::frame::{FrameError, decode_first};
    use hopwire_model::Role;
    use hopwire_model::encoding::encode;
    use hopwire_protocol::ToGateway;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_messages_payer_is_known_before_its_end() {
        let payer = Some(Caller { role: Role::Member, name: "firm".into() });
        let bytes = encode(&Wire::Node(
            payer.clone(),
            Message::Gateway(0, ToGateway::Misrouted { read: 0 }),
        ));
        assert_eq!(Wire::payer_in(&bytes[..bytes.len() - 1]), payer);
    }

    proptest! {
        #[test]
        fn garbage_never_panics_even_behind_a_valid_header(garbage: Vec<u8>) {
            let _ = decode_first::<Wire>(&garbage);
            let length = (garbage.len() as u32).to_le_bytes();
            let frame = [&length, &crc32fast::hash(&garbage).to_le_bytes(), &garbage[..]].concat();
            let decoded = decode_first::<Wire>(&frame);
            prop_assert!(matches!(decoded, Ok(Some(_)) | Err(FrameError::Malformed(_))));
        }
    }
}
