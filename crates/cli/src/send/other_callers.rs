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

/// A line that has committed for another operator or for its object's firm and not for this caller,
/// and who sent it.
pub async fn find_earlier_send<'a>(
    client: &Client,
    sends: &'a [Listed<'a>],
) -> Option<(&'a Listed<'a>, String)> {
    let client = &client.clone().with_patience(PATIENCE);
    let tokens = client.tokens().await.ok()?;
    let operators = tokens.iter().filter(|it| it.role == "operator").map(|it| it.name.as_str());
    let operators = &BTreeSet::from_iter(operators);
    if operators.is_empty() {
        return None;
    }
    let sample = sends.iter().step_by(sends.len().div_ceil(LINES_MAX).max(1));
    let lookups = sample.flat_map(|send| {
        let firm = send.object.rsplit_once('@').map(|(_, firm)| ("member", firm));
        let callers = operators.iter().map(|&name| ("operator", name)).chain(firm);
        callers.map(move |caller| (send, caller))
    });
    let found = stream::iter(lookups).map(async |(send, (role, name))| {
        let Listed { object, key, .. } = send;
        let theirs = client.receipt_of(role, name, object, key).await.ok()??;
        let is_only_theirs = matches!(theirs, Outcome::Committed(_))
            && client.receipt(object, key).await.is_ok_and(|own| own.is_none());
        is_only_theirs.then(|| (send, format!("the {role} {name:?}")))
    });
    let mut found = found.buffered(LOOKUPS_AT_ONCE);
    while let Some(lookup) = found.next().await {
        if lookup.is_some() {
            return lookup;
        }
    }
    None
}
