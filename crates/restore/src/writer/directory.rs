//! The new directory: the old catalog, a new era, and a time above all that was used.

use bytes::Bytes;
use hopwire_backup::{Hash, Quota, Token};
use hopwire_directory::{
    Catalog, CatalogVersion, Credential, Program, QuotaSettings, restored_checkpoint,
};
use hopwire_format12::Listed;
use hopwire_model::{Caller, Digest, HistoryId, Role, Time};

use super::group::GroupWriter;
use super::{Destination, eras_of};
use crate::{Error, Result};

pub fn write(destination: &Destination, old: Listed, cut: HistoryId, time: Time) -> Result<()> {
    let programs =
        old.programs.iter().map(|it| Ok((program(&old.modules[&it.hash])?, it.in_force)));
    let mut catalog = Catalog::restored(
        CatalogVersion(old.version),
        programs.collect::<Result<Vec<_>>>()?,
        old.tokens.into_iter().map(credential),
        old.quotas.into_iter().map(quota),
    );
    catalog.begin_era(&eras_of(&old.eras), cut, rand::random());
    GroupWriter::open(destination, None)?.finish(restored_checkpoint(catalog, time))
}

pub fn program_name(module: &Bytes) -> Result<String> {
    Ok(program(module)?.schema.name.into())
}

fn program(module: &Bytes) -> Result<Program> {
    let schema = hopwire_vm::inspect(module).map_err(|error| Error::InvalidModule {
        hash: Hash::of(module),
        reason: error.to_string(),
    })?;
    Ok(Program { hash: Digest::of(module), schema, module: module.clone() })
}

fn credential(Token { hash, role, name, issued, expires, revoked }: Token) -> Credential {
    let role = match role {
        hopwire_backup::Role::Operator => Role::Operator,
        hopwire_backup::Role::Auditor => Role::Auditor,
        hopwire_backup::Role::Member => Role::Member,
    };
    let caller = Caller { role, name: name.into() };
    Credential {
        hash: Digest(hash.0),
        caller,
        issued: Time(issued),
        expires: Time(expires),
        revoked,
    }
}

fn quota(quota: Quota) -> (Option<String>, QuotaSettings) {
    let Quota { member, fuel_per_second, memory_bytes, connections } = quota;
    (member, QuotaSettings { fuel_per_second, memory_bytes, connections })
}
