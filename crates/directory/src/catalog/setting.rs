//! A value that an operator sets, and that no late command may put back.

use serde::{Deserialize, Serialize};

use crate::{CatalogVersion, Rejection};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Setting<T> {
    pub value: T,
    pub since: CatalogVersion,
    /// When it was last asked for, which may have changed nothing.
    affirmed: CatalogVersion,
}

impl<T: PartialEq> Setting<T> {
    /// Raises the catalog's `version`.
    pub fn new(value: T, version: &mut CatalogVersion) -> Self {
        version.0 += 1;
        Self { value, since: *version, affirmed: *version }
    }

    /// Another value that is set by the same command.
    pub fn with<U>(&self, value: U) -> Setting<U> {
        Setting { value, since: self.since, affirmed: self.affirmed }
    }

    /// Whether `value` is not the one in force, and may replace it. To ask for the one in force
    /// shuts out older commands as a change does, and so raises the catalog's `version` too.
    pub fn yields(
        current: Option<&mut Self>,
        (value, seen): (&T, CatalogVersion),
        version: &mut CatalogVersion,
        name: &str,
    ) -> Result<bool, Rejection> {
        let Some(current) = current else { return Ok(true) };
        match (current.value == *value, current.affirmed > seen) {
            (false, true) => Err(Rejection::Overtaken(name.into())),
            (true, false) => {
                version.0 += 1;
                current.affirmed = *version;
                Ok(false)
            }
            (is_same, _) => Ok(!is_same),
        }
    }
}
