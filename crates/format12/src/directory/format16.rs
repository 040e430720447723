//! All that `FORMAT` 16 adds to 12: two last fields of the catalog's listing, and `Change::SetClosed`.

use hopwire_backup::Era;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::catalog::Setting;
use crate::item::Stamp;

/// What follows the listing of `FORMAT` 12. For that format it is `()`, which takes no bytes.
pub trait Additions: Clone + Default + PartialEq + DeserializeOwned {
    fn closed(&mut self) -> Option<&mut Option<Setting<bool>>> {
        None
    }

    fn eras(&self) -> Vec<Era> {
        Vec::new()
    }
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct Sixteen {
    closed: Option<Setting<bool>>,
    /// The cut and the tag of each restore.
    eras: Vec<(Stamp, u64)>,
}

impl Additions for () {}

impl Additions for Sixteen {
    fn closed(&mut self) -> Option<&mut Option<Setting<bool>>> {
        Some(&mut self.closed)
    }

    fn eras(&self) -> Vec<Era> {
        self.eras
            .iter()
            .map(|&(cut, tag)| Era { after: cut.into(), tag, kept_through: cut.into() })
            .collect()
    }
}
