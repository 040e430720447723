//! Fetches what follows a place for some members, from every controller.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use hopwire_directory::Catalog;
use hopwire_indexer::{Audiences, Changed, MemberTag, Part, Wanted, merge_changes};
use hopwire_model::schema::EVERY_READER;
use hopwire_model::{HistoryId, KeyRange};
use hopwire_node::Request;
use hopwire_protocol::Answer;

use crate::api::Api;
use crate::api::objects::{feed, index};
use crate::api::operator::catalog;
use crate::api::problem::Problem;
use crate::indexing::audiences;

/// A stream ends after this long without any controller's part, so that its client tries another node.
const TIMEOUT: Duration = Duration::from_secs(10);

pub struct Round {
    /// In order. Some may be for other members.
    changes: Vec<Arc<Changed>>,
    pub through: HistoryId,
    /// It names every field of the changes, and watches exactly these kinds.
    pub catalog: Arc<Catalog>,
    pub audiences: Audiences,
}

impl Round {
    /// The changes that name each of `members`, or everybody, in order.
    pub fn by_member<'a, T>(
        &self,
        members: &'a HashMap<CompactString, T>,
    ) -> foldhash::HashMap<&'a str, Vec<Arc<Changed>>> {
        let mut by_member = foldhash::HashMap::<&str, Vec<Arc<Changed>>>::default();
        for changed in &self.changes {
            let mut file_under = |member| {
                let own = by_member.entry(CompactString::as_str(member)).or_default();
                // A member can be the owner, a reader, and one of everybody.
                if !own.last().is_some_and(|last| Arc::ptr_eq(last, changed)) {
                    own.push(changed.clone());
                }
            };
            for name in self.audiences.names_in(changed.object.kind(), &changed.state.plain) {
                if name == EVERY_READER {
                    members.keys().for_each(&mut file_under);
                } else if let Some((member, _)) = members.get_key_value(name) {
                    file_under(member);
                }
            }
        }
        by_member
    }
}

/// What the indexers file these members' changes under.
pub fn tags_of<'a>(members: impl IntoIterator<Item = &'a str>) -> Vec<MemberTag> {
    let mut tags = Vec::from_iter(members.into_iter().chain([EVERY_READER]).map(MemberTag::of));
    tags.sort_unstable();
    tags
}

/// About `bytes` of changes at most, unless a transaction is larger. It may not get past `after`.
pub async fn fetch(
    api: &Api,
    members: Vec<MemberTag>,
    (after, until): (HistoryId, Option<HistoryId>),
    bytes: usize,
) -> Result<Round, Problem> {
    let (indexers, before) = (index::indexers(api)?, api.node.catalog());
    let (asked_for, bytes) = (audiences(&before), bytes / before.placement().controllers().len());
    let wanted = Wanted::Changes { audiences: asked_for.clone(), members, after, bytes };
    // As for any read: nothing is shown before a majority of the witnesses has shown its time, and
    // this node has heard of the revocations up to then.
    let until = async {
        let Some(until) = until else {
            return match api.node.ask(Request::Now { timeout: TIMEOUT }).await {
                Answer::Now(now) => Ok(now),
                other => Err(Problem::instead_of(other)),
            };
        };
        Ok(until)
    };
    let (until, parts) = tokio::join!(until, indexers.ask(KeyRange::ALL, wanted, TIMEOUT));
    let until = until?.max(after);
    let stretches = Vec::from_iter(parts?.into_iter().map(|part| match part {
        Part::Changes(stretch) => stretch,
        Part::Rows(_) => unreachable!("changes were asked for"),
    }));
    let (changes, through) = merge_changes(&stretches, until).map_err(feed::unsound)?;
    let catalog = catalog_for(api, &changes).await?;
    let audiences = audiences(&catalog);
    // After a deployment meanwhile, the indexers may have passed over a kind or a new owner.
    let (changes, through) =
        if audiences == asked_for { (changes, through) } else { (vec![], after) };
    Ok(Round { changes: changes.into_iter().map(Arc::new).collect(), through, catalog, audiences })
}

async fn catalog_for(api: &Api, changes: &[Changed]) -> Result<Arc<Catalog>, Problem> {
    let cached = api.node.catalog();
    let is_named = |it: &Changed| {
        cached.kind(it.object.kind()).is_some_and(|kind| kind.names_all_of(&it.state))
    };
    if changes.iter().all(is_named) {
        return Ok(cached);
    }
    match api.node.ask(Request::Refresh).await {
        Answer::Directory(Ok(())) => Ok(api.node.catalog()),
        _ => Err(catalog::not_refreshed()),
    }
}
