//! What a member may see of objects and of the cluster.
//!
//! A state is shown to the member that its `@owner` field names. So a former owner can still read
//! its own time at a cut from then, and a new owner sees nothing from before. To a member, an
//! object that is another's is an object that was never created.

use hopwire_directory::Catalog;
use hopwire_model::{Caller, Entry, HistoryId, ObjectId, Role, Seq};
use hopwire_protocol::Failure;

use super::problem::{Code, Problem};
use super::queue::Admitted;
use super::read::{self, ENTRIES_MAX, catalog_for};
use super::{Api, catalog};

/// Whether `caller` may see the state after `entry`. After a destroy there is none to see.
pub fn may_see(caller: &Caller, catalog: &Catalog, object: &ObjectId, entry: &Entry) -> bool {
    let owned = || {
        let (kind, state) =
            (catalog::kind_of(catalog, object).ok()?, entry.version.state.as_ref()?);
        Some(kind.is_owned_by(&state.plain, &caller.name))
    };
    caller.role != Role::Member || owned() == Some(true)
}

pub fn not_found(object: &ObjectId) -> Problem {
    Code::NotFound.because("you have no such object").about(object)
}

/// The next entries that a member may see: none, unless it is the last owner at the cut.
pub async fn own_history(
    api: &Api,
    member: &Caller,
    object: &ObjectId,
    (mut after, limit): (Seq, u32),
    at: Option<HistoryId>,
    admitted: Admitted,
) -> Result<(HistoryId, Vec<Entry>), Problem> {
    let (at, is_owner) = is_last_owner(api, member, object, at, admitted).await?;
    if !is_owner {
        return Ok((at, Vec::new()));
    }
    let mut wanted = limit;
    loop {
        let (_, mut entries) =
            read::entries(api, object, (after, wanted), Some(at), admitted).await?;
        let Some(last) = entries.last().map(|entry| entry.seq) else { return Ok((at, entries)) };
        let catalog = catalog_for(api, object, &entries).await?;
        entries.retain(|entry| {
            entry.version.state.is_none() || may_see(member, &catalog, object, entry)
        });
        if !entries.is_empty() {
            entries.truncate(limit as usize);
            return Ok((at, entries));
        }
        // An empty page would say that the history ends here.
        (after, wanted) = (last, ENTRIES_MAX);
    }
}

/// The object that is fought over may be another's, whose id the member was never told.
pub fn discreet(catalog: &Catalog, failure: Failure) -> Problem {
    match failure {
        Failure::Contended(object) => Code::Contended
            .because("too many transactions want one of these objects at once; send again later")
            .at(Some(catalog.placement().owner(&object))),
        other => other.into(),
    }
}

async fn is_last_owner(
    api: &Api,
    member: &Caller,
    object: &ObjectId,
    at: Option<HistoryId>,
    admitted: Admitted,
) -> Result<(HistoryId, bool), Problem> {
    let (at, last) = read::last_entry(api, object, at, admitted).await?;
    let living = match last {
        Some(destroy) if destroy.version.state.is_none() => {
            let the_one_before = (Seq(destroy.seq.0.saturating_sub(2)), 1);
            read::entries(api, object, the_one_before, Some(at), admitted).await?.1
        }
        last => last.into_iter().collect(),
    };
    let catalog = catalog_for(api, object, &living).await?;
    Ok((at, living.iter().any(|entry| may_see(member, &catalog, object, entry))))
}
