//! Between the terms of a backup, in which every source is described, and the server's.

use hopwire_backup::{Era, Hash, Id, KeyRange, Program, Quota, Token};
use hopwire_directory::{Catalog, Credential, QuotaSettings};
use hopwire_format12::Listed;
use hopwire_model::{Caller, Digest, Eras, HistoryId, Key, Role, Time};

pub fn history_id(id: Id) -> HistoryId {
    HistoryId { time: Time(id.time()), serial: id.serial() }
}

pub fn id_of(id: HistoryId) -> Id {
    Id::new(id.time.0, id.serial)
}

pub fn keys_of(keys: hopwire_model::KeyRange) -> KeyRange {
    KeyRange { first: keys.first.0, last: keys.last.0 }
}

pub fn hashed_keys(keys: KeyRange) -> hopwire_model::KeyRange {
    hopwire_model::KeyRange { first: Key(keys.first), last: Key(keys.last) }
}

pub fn eras_of(eras: &[Era]) -> Eras {
    let era = |era: &Era| hopwire_model::Era {
        after: history_id(era.after),
        tag: era.tag,
        kept_through: history_id(era.kept_through),
    };
    Vec::from_iter(eras.iter().map(era)).into()
}

pub fn credential(
    Token { hash, role, name, issued, expires, revoked, attributes }: Token,
) -> Credential {
    let role = match role {
        hopwire_backup::Role::Operator => Role::Operator,
        hopwire_backup::Role::Auditor => Role::Auditor,
        hopwire_backup::Role::Member => Role::Member,
        hopwire_backup::Role::Monitor => Role::Monitor,
    };
    let (caller, hash) = (Caller { role, name: name.into() }, Digest(hash.0));
    Credential { hash, caller, issued: Time(issued), expires: Time(expires), revoked, attributes }
}

fn token(Credential { hash, caller, issued, expires, revoked, attributes }: Credential) -> Token {
    let role = match caller.role {
        Role::Operator => hopwire_backup::Role::Operator,
        Role::Auditor => hopwire_backup::Role::Auditor,
        Role::Member => hopwire_backup::Role::Member,
        Role::Monitor => hopwire_backup::Role::Monitor,
    };
    let (hash, name) = (Hash(hash.0), caller.name.into());
    Token { hash, role, name, issued: issued.0, expires: expires.0, revoked, attributes }
}

pub fn quota_settings(quota: Quota) -> (Option<String>, QuotaSettings) {
    let Quota { member, fuel_per_second, memory_bytes, connections, storage_bytes } = quota;
    (member, QuotaSettings { fuel_per_second, memory_bytes, connections, storage_bytes })
}

fn quota((member, settings): (Option<&str>, QuotaSettings)) -> Quota {
    let QuotaSettings { fuel_per_second, memory_bytes, connections, storage_bytes } = settings;
    let member = member.map(Into::into);
    Quota { member, fuel_per_second, memory_bytes, connections, storage_bytes }
}

pub fn listed(catalog: &Catalog) -> Listed {
    let versions = || catalog.versions().filter_map(|hash| catalog.program(hash));
    let programs = versions().map(|program| Program {
        name: program.schema.name.to_string(),
        hash: Hash(program.hash.0),
        in_force: catalog.programs().any(|current| current.hash == program.hash),
    });
    let eras = catalog.eras().iter().map(|era| Era {
        after: id_of(era.after),
        tag: era.tag,
        kept_through: id_of(era.kept_through),
    });
    Listed {
        version: catalog.version().0,
        programs: programs.collect(),
        modules: versions().map(|it| (Hash(it.hash.0), it.module.clone())).collect(),
        tokens: catalog.credentials().cloned().map(token).collect(),
        quotas: catalog.quota_settings().map(quota).collect(),
        eras: eras.collect(),
        changes: catalog.changes_after(0).cloned().collect(),
    }
}

/// The ranges into which the ends of `ranges` divide all keys.
pub fn pieces(ranges: impl Iterator<Item = KeyRange>) -> Vec<KeyRange> {
    let edges = ranges.flat_map(|keys| [keys.first, keys.last.wrapping_add(1)]);
    let firsts = Vec::from_iter(std::collections::BTreeSet::from_iter(edges.chain([0])));
    let lasts = firsts.iter().skip(1).map(|next| next - 1).chain([u64::MAX]);
    firsts.iter().zip(lasts).map(|(&first, last)| KeyRange { first, last }).collect()
}
