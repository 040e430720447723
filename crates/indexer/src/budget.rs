//! Chooses what to drop when a node's indexes are over their budget.

use std::collections::BTreeMap;

use hopwire_model::Digest;

use crate::row::Prefix;
use crate::{Plan, Shard};

/// Programs may let members make names up. An index that would lose more shares is dropped whole.
pub(crate) const DROPPED_SHARES_MAX: usize = 1024;
/// This fraction of the budget is freed besides, since choosing reads every row.
const SLACK_DIVISOR: usize = 8;

/// The rows of an index that are listed under one member's name, or else all its rows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Share {
    pub index: Digest,
    pub(crate) prefix: Prefix,
}

impl Share {
    pub fn whole(index: Digest) -> Self {
        Self { index, prefix: Prefix::default() }
    }

    pub fn member(&self) -> Option<String> {
        self.prefix.text()
    }
}

/// The largest shares of `plan`, each with its bytes, until the rest fit well within `bytes_max`.
/// An index that does not begin with the owner or the readers is one share.
pub fn shares_to_drop(plan: &Plan, shards: &[&Shard], bytes_max: usize) -> Vec<(Share, usize)> {
    let mut sizes = BTreeMap::<(Digest, &[u8]), usize>::new();
    for index in &plan.indexes {
        for (row, bytes) in shards.iter().flat_map(|shard| shard.rows_of(index.id)) {
            let prefix = if index.is_by_member { row.first_string() } else { &[] };
            *sizes.entry((index.id, prefix)).or_default() += bytes;
        }
    }
    let mut total: usize = sizes.values().sum();
    let mut kept = Vec::from_iter(sizes);
    kept.sort_by_key(|&(_, bytes)| bytes);

    let mut chosen = Vec::<(Share, usize)>::new();
    while total > bytes_max - bytes_max / SLACK_DIVISOR
        && let Some(((index, prefix), mut bytes)) = kept.pop()
    {
        let dropped = plan.dropped.iter().chain(chosen.iter().map(|(share, _)| share));
        let share = if dropped.filter(|share| share.index == index).count() < DROPPED_SHARES_MAX {
            Share { index, prefix: Prefix(prefix.into()) }
        } else {
            let rest = kept.extract_if(.., |((other, _), _)| *other == index);
            bytes += rest.map(|(_, bytes)| bytes).sum::<usize>();
            Share::whole(index)
        };
        total -= bytes;
        chosen.push((share, bytes));
    }
    chosen
}
