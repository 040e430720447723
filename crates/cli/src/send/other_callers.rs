//! Whether another caller has sent a file already.
//!
//! Keys belong to their caller, so the same file would pay a second time under another name. Only an
//! operator can act in another's place, as with the new token after a restore, and an operator may also
//! read the others' receipts.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hopwire_client::{Client, Outcome};

use super::file::Listed;

/// A longer file is sampled evenly, from its first line on, which is the first to be sent.
const LINES_MAX: usize = 256;
const LOOKUPS_AT_ONCE: usize = 256;
/// A controller that cannot be read would otherwise hold back the sends to all the others.
const PATIENCE: Duration = Duration::from_secs(5);

/// A line that has committed for another operator or for a firm that its object names and not for this caller,
/// and who sent it.
pub async fn find_earlier_send<'a>(
    client: &Client,
    sends: &'a [Listed<'a>],
) -> Option<(&'a Listed<'a>, String)> {
    let client = &client.clone().with_patience(PATIENCE);
    let tokens = client.tokens().await.ok()?;
    let named = |role: &str| {
        BTreeSet::from_iter(tokens.iter().filter(|it| it.role == role).map(|it| it.name.as_str()))
    };
    let (operators, members) = (&named("operator"), &named("member"));
    if operators.is_empty() {
        return None;
    }
    let sample = sends.iter().step_by(sends.len().div_ceil(LINES_MAX).max(1));
    let found = stream::iter(sample).map(async |send| {
        let Listed { object, key, .. } = send;
        let firms = firms_of(client, object, members).await.into_iter().map(|it| ("member", it));
        for (role, name) in operators.iter().map(|&it| ("operator", it)).chain(firms) {
            let theirs = client.receipt_of(role, name, object, key).await.ok()?;
            if matches!(theirs, Some(Outcome::Committed(_))) {
                let own = client.receipt(object, key).await.ok()?;
                return own.is_none().then(|| (send, format!("the {role} {name:?}")));
            }
        }
        None
    });
    let mut found = found.buffered(LOOKUPS_AT_ONCE);
    while let Some(lookup) = found.next().await {
        if lookup.is_some() {
            return lookup;
        }
    }
    None
}

/// Those of `members` that the object's id or one of its fields names, as its owner's does.
async fn firms_of<'a>(client: &Client, object: &str, members: &BTreeSet<&'a str>) -> Vec<&'a str> {
    let read =
        if members.is_empty() { None } else { client.get(object, None).await.ok().flatten() };
    let fields = read.iter().filter_map(|it| it.fields.as_object()).flat_map(|it| it.values());
    let names = fields.filter_map(|it| it.as_str()).chain(object.split('@').skip(1));
    Vec::from_iter(names.filter_map(|name| members.get(name).copied()))
}
