//! The catalog is never cut back, or a revoked token would return.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_backup::{Backup, Hash, Program, Role, Token};
use hopwire_directory::{CatalogVersion, Past};
use hopwire_format12::Listed;

use crate::Result;
use crate::disks::Disks;

/// One source's catalog.
pub struct Found {
    pub listed: Listed,
    pub past: Past,
}

pub struct Merged {
    /// The newest catalog, with every revocation and module that any source has.
    pub listed: Listed,
    /// Whether the token of the old configuration is known.
    pub has_founding_token: bool,
    /// Whether the first of the disks' catalogs has all that any other has, and as high a version.
    pub is_the_disks_first: bool,
    /// Whether some source has obeyed a command that the newest has not.
    pub has_forked: bool,
}

impl From<Listed> for Found {
    fn from(listed: Listed) -> Self {
        Self { past: Past::of(listed.changes.clone(), CatalogVersion(listed.version)), listed }
    }
}

pub fn merge(backup: Option<&Backup>, disks: Option<&Disks>) -> Result<Merged> {
    let copied = backup.map(listed).transpose()?.map(Found::from);
    let mut all = Vec::from_iter(disks.iter().flat_map(|disks| &disks.catalogs).chain(&copied));
    let lacks_any = |own: &Found, all: &[&Found]| all.iter().any(|it| own.past.lacks(&it.past));
    let highest_version = all.iter().map(|it| it.listed.version).max().unwrap_or(0);
    let is_the_disks_first = (disks.and_then(|it| it.catalogs.first()))
        .is_some_and(|first| first.listed.version == highest_version && !lacks_any(first, &all));
    if let Some(place) = Past::newest(&Vec::from_iter(all.iter().map(|it| &it.past))) {
        all.swap(0, place);
    }
    let has_forked = all.first().is_some_and(|newest| lacks_any(newest, &all));
    let all = Vec::from_iter(all.into_iter().map(|it| &it.listed));
    let mut newest = all.first().map(|&newest| newest.clone()).unwrap_or_default();
    let mut tokens = BTreeMap::from_iter(newest.tokens.drain(..).map(|token| (token.hash, token)));
    for older in all.iter().skip(1) {
        for token in &older.tokens {
            // Only a directory that lost its log lacks an older token, and perhaps its revocation too.
            let revoked = token.revoked || !is_founding(token);
            let kept = tokens.entry(token.hash).or_insert(Token { revoked, ..token.clone() });
            kept.expires = kept.expires.min(token.expires);
            kept.revoked |= token.revoked;
        }
        for program in &older.programs {
            if newest.modules.insert(program.hash, older.modules[&program.hash].clone()).is_none() {
                newest.programs.push(Program { in_force: false, ..program.clone() });
            }
        }
    }
    // A backup that an earlier release's command took has no log, however new its catalog is.
    let logging = all.iter().max_by_key(|it| it.changes.last().map(|last| last.number));
    if let Some(logging) = logging.filter(|_| newest.changes.is_empty()) {
        newest.changes.clone_from(&logging.changes);
    }
    let founding =
        founding_token_in_force(backup, disks, is_the_disks_first, newest.version, &tokens);
    if let Some(hash) = founding {
        let (role, name) = (Role::Operator, "operator".into());
        let unlisted = Token {
            hash,
            role,
            name,
            issued: 0,
            expires: u64::MAX,
            revoked: false,
            attributes: None,
        };
        tokens.entry(hash).or_insert(unlisted);
    }
    // The new configuration names another, so these become tokens like any other.
    for token in tokens.values_mut().filter(|token| is_founding(token)) {
        token.issued = 1;
        token.revoked |= Some(token.hash) != founding;
    }
    newest.tokens = tokens.into_values().collect();
    newest.version = highest_version;
    let has_founding_token = founding.is_some();
    Ok(Merged { listed: newest, has_founding_token, is_the_disks_first, has_forked })
}

/// Such a token has power only where `cluster.toml` names it.
fn is_founding(token: &Token) -> bool {
    token.issued == 0 && token.role == Role::Operator
}

/// `None` if the sources leave open whether an edit of the configuration has replaced it. The catalog
/// lists every token that a node was ever started with, but not which came last.
fn founding_token_in_force(
    backup: Option<&Backup>,
    disks: Option<&Disks>,
    is_the_disks_first: bool,
    newest_version: u64,
    tokens: &BTreeMap<Hash, Token>,
) -> Option<Hash> {
    let mut possible: BTreeSet<_> = disks.map(|it| it.founding_tokens.clone()).unwrap_or_default();
    let nodes_know = disks.is_some_and(|disks| {
        disks.are_settings_noted && disks.has_whole_directory && is_the_disks_first
    });
    if !nodes_know {
        possible.extend(backup.map(|backup| backup.catalog().settings.founding_token));
    }
    let current = backup.map(Backup::catalog).filter(|catalog| catalog.version == newest_version);
    let witnessed = match disks.is_some_and(|disks| disks.are_settings_noted) {
        true => possible.clone(),
        false => BTreeSet::from_iter(current.map(|catalog| catalog.settings.founding_token)),
    };
    let listed = tokens.values().filter(|token| is_founding(token)).map(|token| token.hash);
    possible.extend(listed.filter(|_| !nodes_know));
    let is_only_one = possible.len() == 1;
    possible.retain(|hash| is_only_one || tokens.get(hash).is_none_or(|token| !token.revoked));
    // A `cluster.toml` alone may be older than an edit to a token that has since been revoked.
    possible.pop_first().filter(|it| possible.is_empty() && (is_only_one || witnessed.contains(it)))
}

fn listed(backup: &Backup) -> Result<Listed> {
    let hopwire_backup::Catalog { version, programs, quotas, eras, changes, .. } =
        backup.catalog().clone();
    let tokens = backup.catalog().all_tokens().cloned().collect();
    let modules = programs.iter().map(|program| Ok((program.hash, backup.module(program.hash)?)));
    Ok(Listed {
        version,
        modules: modules.collect::<Result<_>>()?,
        programs,
        tokens,
        quotas,
        eras,
        changes,
    })
}
