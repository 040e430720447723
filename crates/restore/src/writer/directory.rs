//! The new catalog: the old one's programs, tokens, quotas and log of changes, on a new map and in a new era.

use std::sync::Arc;

use bytes::Bytes;
use hopwire_backup::Hash;
use hopwire_directory::{Catalog, CatalogVersion, Program};
use hopwire_format12::Listed;
use hopwire_model::{Digest, Eras, Placement, Rfc3339, Time};

use crate::terms::{credential, quota_settings};
use crate::{Error, Result};

/// A program in force that must be built again.
pub struct Outdated {
    pub name: String,
    /// Why today's VM refuses it. Otherwise it runs, but keeps no tally private.
    pub refusal: Option<String>,
}

pub fn catalog(
    map: Arc<Placement>,
    old: Listed,
    eras: Eras,
    time: Time,
) -> Result<(Catalog, Vec<Outdated>)> {
    let (mut programs, mut outdated) = (Vec::new(), Vec::new());
    for listed in old.programs {
        let (program, refusal) = program(&old.modules[&listed.hash])?;
        if listed.in_force && (refusal.is_some() || program.schema.predates_private_tallies()) {
            outdated.push(Outdated { name: listed.name, refusal });
        }
        programs.push((program, listed.in_force));
    }
    let (tokens, quotas) = (old.tokens.into_iter(), old.quotas.into_iter());
    let (tokens, quotas) = (tokens.map(credential), quotas.map(quota_settings));
    let mut catalog = Catalog::restored(map, CatalogVersion(old.version), programs, tokens, quotas);
    let (cut, era, _) = eras.spelled().last().expect("a restore begins an era");
    catalog.begin_era(eras);
    // The entry bears the cluster's time, which resumes where the sources end, however long ago that was.
    let now = Rfc3339(hopwire_machine::clock::wall());
    let what = format!("restored the cut {cut} as the era {era}, at {now} by that machine's clock");
    catalog.continue_log(old.changes, what, time);
    Ok((catalog, outdated))
}

pub fn program_of(module: &Bytes) -> Result<Program> {
    Ok(program(module)?.0)
}

pub fn program_name(module: &Bytes) -> Result<String> {
    Ok(program_of(module)?.schema.name.into())
}

/// One that only the rules of `FORMAT` 12 accept is kept all the same, for the audit.
fn program(module: &Bytes) -> Result<(Program, Option<String>)> {
    let (schema, refusal) = match hopwire_vm::inspect(module) {
        Ok(schema) => (schema, None),
        Err(refusal) => match hopwire_rules12::Program::compile(module) {
            Ok(old) => (old.schema().clone(), Some(refusal.to_string())),
            Err(_) => {
                return Err(Error::InvalidModule {
                    hash: Hash::of(module),
                    reason: refusal.to_string(),
                });
            }
        },
    };
    Ok((Program { hash: Digest::of(module), schema, module: module.clone() }, refusal))
}
