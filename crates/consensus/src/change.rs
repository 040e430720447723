//! The entries of a log that say who belongs to the group.

use bytes::Bytes;
use hopwire_model::{EntryKind, LogEntry, LogPosition, ReplicaSet};
use serde::{Deserialize, Serialize};

use crate::{Configuration, Members};

/// What an entry of the kind [`EntryKind::Configuration`] holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Roster {
    /// The first entry of any group.
    Founders { epoch: u32, replicas: ReplicaSet },
    /// In the directory's log.
    Voters(Configuration),
    /// In a controller's log.
    Members(Members),
}

/// A roster, and the entry that holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    pub position: LogPosition,
    pub roster: Roster,
}

impl Roster {
    pub fn encode(&self) -> Bytes {
        hopwire_model::encoding::encode(self).into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        hopwire_model::encoding::decode(bytes).ok().filter(Self::is_well_formed)
    }

    fn is_well_formed(&self) -> bool {
        match self {
            &Self::Founders { epoch, replicas } => {
                Configuration::settled(epoch, replicas).is_well_formed()
            }
            Self::Voters(configuration) => configuration.is_well_formed(),
            Self::Members(members) => members.is_well_formed(),
        }
    }
}

impl Change {
    pub fn read(position: LogPosition, kind: EntryKind, data: &[u8]) -> Option<Self> {
        let data = Some(data).filter(|_| kind == EntryKind::Configuration)?;
        Some(Self { position, roster: Roster::decode(data)? })
    }

    pub fn of(entry: &LogEntry) -> Option<Self> {
        Self::read(entry.position, entry.kind, &entry.data)
    }
}
