//! The catalog is never cut back, or a revoked token would return.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hopwire_backup::{Backup, Hash, Program, Role, Token};
use hopwire_format12::Listed;

use crate::Result;
use crate::disks::Disks;

/// The newest catalog, with every revocation and module that any source has. It also says whether
/// the token of the old configuration is known.
pub fn merge(backup: Option<&Backup>, disks: Option<&Disks>) -> Result<(Listed, bool)> {
    let copied = backup.map(listed).transpose()?;
    let mut all = Vec::from_iter(disks.iter().flat_map(|disks| &disks.catalogs).chain(&copied));
    all.sort_by_key(|catalog| Reverse(catalog.version));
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
    let named = disks.and_then(|disks| disks.founding_token);
    let founding = named.or(backup.map(|backup| backup.catalog().settings.founding_token));
    let founding = founding.or_else(|| only_founding_token(&tokens));
    if let Some(hash) = founding {
        let (role, name) = (Role::Operator, "operator".into());
        let unlisted = Token { hash, role, name, issued: 0, expires: u64::MAX, revoked: false };
        let token = tokens.entry(hash).or_insert(unlisted);
        // The new configuration names another, so this one becomes a token like any other.
        token.issued = token.issued.max(1);
    }
    newest.tokens = tokens.into_values().collect();
    Ok((newest, founding.is_some()))
}

/// Such a token has power only where `cluster.toml` names it.
fn is_founding(token: &Token) -> bool {
    token.issued == 0 && token.role == Role::Operator
}

/// Every node lists the token of its configuration. Of several, some may have been replaced there.
fn only_founding_token(tokens: &BTreeMap<Hash, Token>) -> Option<Hash> {
    let mut founding = tokens.values().filter(|token| is_founding(token));
    founding.next().filter(|_| founding.next().is_none()).map(|token| token.hash)
}

fn listed(backup: &Backup) -> Result<Listed> {
    let hopwire_backup::Catalog { version, programs, tokens, quotas, eras, .. } =
        backup.catalog().clone();
    let modules = programs.iter().map(|program| Ok((program.hash, backup.module(program.hash)?)));
    Ok(Listed { version, modules: modules.collect::<Result<_>>()?, programs, tokens, quotas, eras })
}
