//! The versions of the protocol that a build speaks, and the one that its cluster is at.
//!
//! `docs/upgrading.md` has the rules for changing what nodes send or store.

use std::fmt;

use serde::{Deserialize, Serialize};

/// This build's. A release that adds to the protocol raises `newest` by one. A node refuses a disk that is
/// below `oldest`, so that stays for as long as the format does.
pub const SPOKEN: Protocols = Protocols { oldest: 26, newest: 28 };

/// The protocol that must be in force before a node sends or stores each thing. See [`crate::Catalog::may_use`].
pub mod since {
    /// Earlier builds write no boot notes, so until then a missing note means nothing.
    pub const BOOT_NOTES: u32 = 27;
    /// A confirmation says that it waits for a controller's machines.
    pub const AWAITED_WITNESSES: u32 = 28;
    /// Many small messages of one turn travel as one.
    pub const BUNDLES: u32 = 27;
    /// A node asks whether the directory's log has a landmark.
    pub const COMPARISONS: u32 = 27;
    /// The directory keeps conserved rules in force, and has commands that may drop them.
    pub const CONSERVED_RULES: u32 = 28;
    /// A deployment compares the defaults of fields by their values, and not by their spellings.
    pub const DEFAULTS_BY_VALUE: u32 = 28;
    /// Entries and checkpoints are compressed.
    pub const COMPRESSION: u32 = 27;
    /// The catalog says whether a restore's cut has been confirmed, and evidence can be of another era.
    pub const CONFIRMED_RESTORES: u32 = 28;
    /// A batch follows one that is still in flight.
    pub const FOLLOWERS: u32 = 27;
    /// A gateway hands its guess of a transaction's objects to the lane.
    pub const GUESSES: u32 = 27;
    /// A busy lane sends news to the gateways that use it.
    pub const LANE_NEWS: u32 = 27;
    /// A halt of a cluster that wrong clocks have closed has an entry in the log of changes.
    pub const LOGGED_HALTS: u32 = 28;
    /// A new machine that speaks this takes the modules in pages. Here its own build is the gate.
    pub const PAGED_MODULES: u32 = 28;
    /// The catalog records which store of personal data is the cluster's.
    pub const PERSONAL_IDENTITY: u32 = 28;
    /// Nodes keep personal values in a store outside the record.
    pub const PERSONAL_VALUES: u32 = 27;
    /// A node saves the programs beside its catalog, where earlier builds want them inside.
    pub const PROGRAMS_APART: u32 = 27;
    /// A scan passes over letters that cannot have been refused.
    pub const REFUSED_LETTERS: u32 = 27;
    /// A leader asks the other replicas' nodes how long they keep receipts.
    pub const RETENTIONS: u32 = 28;
    /// Annexes, the log of changes, and the attributes of tokens.
    pub const SCOPES: u32 = 27;
    /// Nodes tell each other their vitals, and how long programs wait.
    pub const SERVICE: u32 = 27;
    /// The forms of a store's files, and of their keys in the archive, that earlier builds cannot read.
    pub const STORE_FORMS: u32 = 27;
    /// A module names the third JavaScript engine. [`hopwire_vm::protocol_needed`] answers this for one.
    pub const THIRD_ENGINE: u32 = 28;
    /// A replica that repairs a large table of contents asks for it in parts.
    pub const TABLES_IN_PARTS: u32 = 28;
}

/// The versions that a build speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protocols {
    pub oldest: u32,
    pub newest: u32,
}

/// A cluster's version. Finishing an upgrade raises `required`, and then `in_force`. Neither falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterProtocol {
    /// Nodes send and store nothing that is newer than this.
    pub in_force: u32,
    /// Nodes save this, and shut out every build that does not speak it.
    pub required: u32,
}

impl Protocols {
    pub fn contains(self, version: u32) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }
}

impl ClusterProtocol {
    pub(crate) fn at(version: u32) -> Self {
        Self { in_force: version, required: version }
    }

    pub(crate) fn requiring(self, version: u32) -> Self {
        Self { required: self.required.max(version), ..self }
    }

    pub(crate) fn using(self, version: u32) -> Self {
        Self { in_force: version.min(self.required).max(self.in_force), ..self }
    }
}

impl fmt::Display for Protocols {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest { write!(f, "{newest}") } else { write!(f, "{oldest} to {newest}") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::Change::{RequireProtocol, UseProtocol};
    use crate::{Catalog, CatalogVersion, Command, Rejection};

    #[test]
    fn a_protocol_is_used_only_once_it_is_required_and_no_late_command_lowers_it() {
        let mut catalog = Catalog::example().founded_at(7);
        let mut apply = |change| {
            catalog.apply(change, CatalogVersion(0)).unwrap();
            (catalog.protocol().required, catalog.may_use(8), catalog.version().0)
        };
        assert_eq!(apply(UseProtocol(8)), (7, false, 0));
        assert_eq!(apply(RequireProtocol(8)), (8, false, 1));
        assert_eq!(apply(UseProtocol(8)), (8, true, 2));
        for late in [RequireProtocol(7), UseProtocol(7), RequireProtocol(8), UseProtocol(8)] {
            assert_eq!(apply(late), (8, true, 2));
        }
    }

    #[test]
    fn the_directory_does_not_require_what_its_own_build_cannot_speak() {
        let next = SPOKEN.newest + 1;
        let checked = Command::RequireProtocol(next).check(&Catalog::example());
        assert_eq!(checked.err(), Some(Rejection::UnspokenProtocol(next)));
    }
}
