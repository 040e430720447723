//! Programs, tokens, quotas and moved nodes, and the commands that change them.
//!
//! Each change raises the catalog's version. A command names the version that it was given against,
//! and may replace only what has not changed since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;

use super::format16::Additions;
use super::salvage::{Holders, Remnant};
use super::schema::Schema;
use crate::item::{Caller, Digest, Time};

const CREDENTIALS_MAX: usize = 200_000;
const VERSIONS_SKIPPED_A_TERM: u64 = 1 << 32;

#[derive(Default, Deserialize)]
pub struct Catalog<A> {
    pub listing: Listing<A>,
    pub programs: BTreeMap<Digest, Arc<Program>>,
    /// Each with the version in which it last changed.
    pub credentials: BTreeMap<Digest, (Credential, u64)>,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
pub struct Listing<A> {
    pub version: u64,
    /// The version at the last accepted loss.
    pub renewed_in: u64,
    pub deployed: BTreeSet<Digest>,
    /// The versions in which programs changed.
    pub deployments: BTreeSet<u64>,
    /// Deployments that only controllers know of, each with the version in which that was noted.
    pub lost: BTreeMap<u64, u64>,
    /// By the program's name.
    pub current: BTreeMap<String, Setting<Digest>>,
    pub kinds: BTreeMap<String, Digest>,
    pub addresses: BTreeMap<u16, Setting<Address>>,
    /// The version of a lost move of one of the directory's replicas, and the machine that stayed.
    pub void_moves: BTreeMap<u16, (u64, u64)>,
    /// By member. The empty name stands for all.
    pub quotas: BTreeMap<String, Setting<Quotas>>,
    pub leap_limit: Option<Setting<Time>>,
    pub additions: A,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct Setting<T> {
    pub value: T,
    pub since: u64,
    /// When it was last asked for, which may have changed nothing.
    pub affirmed: u64,
    /// That was after the last accepted loss.
    pub is_new: bool,
}

#[derive(Deserialize)]
pub struct Program {
    pub hash: Digest,
    pub schema: Schema,
    pub module: Bytes,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct Address {
    pub peer: String,
    url: String,
}

/// Fuel a second, bytes of memory, and connections.
pub type Quotas = [Option<u64>; 3];

#[derive(Clone, PartialEq, Deserialize)]
pub struct Credential {
    pub hash: Digest,
    pub caller: Caller,
    pub issued: Time,
    pub expires: Time,
    pub revoked: bool,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Edition {
    pub version: u64,
    pub renewed_in: u64,
}

#[derive(Deserialize)]
pub enum Change {
    Deploy(Program),
    Relocate {
        node: u16,
        address: Address,
    },
    Record(Vec<Credential>),
    SetQuotas {
        member: Option<String>,
        quotas: Quotas,
    },
    AllowLeap(Time),
    Curtail(Credential),
    GiveBack(Program),
    /// Only in `FORMAT` 16.
    SetClosed(bool),
}

pub struct Rejected;

impl<A: Additions> Catalog<A> {
    pub fn has_ended(&self, token: &Digest, time: Time) -> bool {
        self.credentials.get(token).is_some_and(|(it, _)| it.revoked || time >= it.expires)
    }

    pub fn apply(&mut self, change: Change, seen: u64) -> Result<(), Rejected> {
        let Listing { version, addresses, quotas, leap_limit, additions, lost, .. } =
            &mut self.listing;
        match change {
            Change::Deploy(program) => return self.deploy(program, seen),
            Change::Relocate { node, address } => set_in(addresses, node, address, seen, version)?,
            Change::SetQuotas { member, quotas: to } => {
                set_in(quotas, member.unwrap_or_default(), to, seen, version)?;
            }
            Change::AllowLeap(time) => set(leap_limit, time, seen, version)?,
            Change::SetClosed(to) => set(additions.closed().ok_or(Rejected)?, to, seen, version)?,
            Change::Record(credentials) => {
                let new = credentials.iter().filter(|it| !self.credentials.contains_key(&it.hash));
                if new.count() > CREDENTIALS_MAX.saturating_sub(self.credentials.len()) {
                    return Err(Rejected);
                }
                self.record(credentials);
            }
            Change::Curtail(credential) => self.record(vec![credential]),
            Change::GiveBack(program) => {
                if !self.programs.contains_key(&program.hash) && lost.is_empty() {
                    return Err(Rejected);
                }
                self.salvage(Remnant::Programs(vec![Arc::new(program)]), Holders::default());
            }
        }
        Ok(())
    }

    fn deploy(&mut self, program: Program, seen: u64) -> Result<(), Rejected> {
        let name = &program.schema.name;
        if let Some(current) = self.listing.current.get_mut(name) {
            if !current.yields_to(&program.hash, seen, &mut self.listing.version)? {
                return Ok(());
            }
            let current = &self.programs.get(&current.value).ok_or(Rejected)?.schema;
            // One that was only given back may ask what not even the current version does.
            let binds =
                |past: &&Schema| past.name == *name && current.may_replace(current, &[past]);
            let past = Vec::from_iter(self.programs.values().map(|it| &it.schema).filter(binds));
            if !program.schema.may_replace(current, &past) {
                return Err(Rejected);
            }
        }
        if !self.are_kinds_free(&program.schema) {
            return Err(Rejected);
        }
        let setting = Setting::next(program.hash, &mut self.listing.version);
        self.put_in_force(setting, Arc::new(program));
        Ok(())
    }

    pub fn put_in_force(&mut self, setting: Setting<Digest>, program: Arc<Program>) {
        self.listing.deployments.insert(setting.since);
        self.listing.current.insert(program.schema.name.clone(), setting);
        for kind in &program.schema.kinds {
            self.listing.kinds.insert(kind.name.clone(), program.hash);
        }
        self.listing.deployed.insert(program.hash);
        self.programs.insert(program.hash, program);
    }

    pub fn are_kinds_free(&self, schema: &Schema) -> bool {
        let hashes = schema.kinds.iter().filter_map(|kind| self.listing.kinds.get(&kind.name));
        hashes.filter_map(|it| self.programs.get(it)).all(|it| it.schema.name == schema.name)
    }

    fn record(&mut self, credentials: Vec<Credential>) {
        self.listing.version += u64::from(self.merge(credentials));
    }

    /// Adds those that are new, and curtails those that are known. Says whether any changed.
    pub fn merge(&mut self, credentials: Vec<Credential>) -> bool {
        let mut has_changed = false;
        for given in credentials {
            let known = self.credentials.get(&given.hash).map(|(known, _)| known);
            let merged = known.map_or(given.clone(), |known| Credential {
                expires: known.expires.min(given.expires),
                revoked: known.revoked || given.revoked,
                ..known.clone()
            });
            if known != Some(&merged) {
                self.credentials.insert(given.hash, (merged, self.listing.version + 1));
                has_changed = true;
            }
        }
        has_changed
    }

    /// After a loss has been accepted in `term`.
    pub fn renew(&mut self, term: u64) {
        self.renew_in(term.saturating_mul(VERSIONS_SKIPPED_A_TERM).max(self.listing.version + 1));
        let Listing { current, addresses, quotas, leap_limit, .. } = &mut self.listing;
        current.values_mut().for_each(|it| it.is_new = false);
        addresses.values_mut().for_each(|it| it.is_new = false);
        quotas.values_mut().for_each(|it| it.is_new = false);
        leap_limit.iter_mut().for_each(|it| it.is_new = false);
    }

    /// Renews it above a copy that is of another history, and with `None` in any case.
    pub fn renew_above(&mut self, copy: Option<Edition>, mark: u32) {
        let Listing { version, renewed_in, .. } = self.listing;
        if copy.is_none_or(|copy| copy.renewed_in != renewed_in && copy.version >= renewed_in) {
            let above = copy.map_or(version, |copy| copy.version.max(version));
            let round =
                (above / VERSIONS_SKIPPED_A_TERM + 1).saturating_mul(VERSIONS_SKIPPED_A_TERM);
            self.renew_in(round.saturating_add(u64::from(mark / 2)));
        }
    }

    fn renew_in(&mut self, version: u64) {
        (self.listing.version, self.listing.renewed_in) = (version, version);
        self.listing.deployments.insert(version);
    }
}

impl<T: PartialEq> Setting<T> {
    fn next(value: T, version: &mut u64) -> Self {
        *version += 1;
        Self { value, since: *version, affirmed: *version, is_new: true }
    }

    /// Whether `value` is another than the one in force, and may replace it. To ask for the one in
    /// force shuts out older commands as a change does.
    fn yields_to(&mut self, value: &T, seen: u64, version: &mut u64) -> Result<bool, Rejected> {
        match (self.value == *value, self.affirmed > seen) {
            (false, true) => Err(Rejected),
            (true, false) => {
                *version += 1;
                (self.affirmed, self.is_new) = (*version, true);
                Ok(false)
            }
            (is_same, _) => Ok(!is_same),
        }
    }
}

fn set<T: PartialEq>(
    setting: &mut Option<Setting<T>>,
    value: T,
    seen: u64,
    version: &mut u64,
) -> Result<(), Rejected> {
    if setting.as_mut().map_or(Ok(true), |it| it.yields_to(&value, seen, version))? {
        *setting = Some(Setting::next(value, version));
    }
    Ok(())
}

fn set_in<K: Ord, T: PartialEq>(
    settings: &mut BTreeMap<K, Setting<T>>,
    key: K,
    value: T,
    seen: u64,
    version: &mut u64,
) -> Result<(), Rejected> {
    let mut setting = settings.remove(&key);
    let result = set(&mut setting, value, seen, version);
    settings.extend(setting.map(|setting| (key, setting)));
    result
}
