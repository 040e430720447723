//! What a member may see of objects and of the cluster.
//!
//! A state is shown to the member that its `@owner` field names, and to those among its readers, who
//! count as owners below. So a former owner can still read
//! its own time at a cut from then, and a new owner sees nothing from before. To a member, an
//! object that is another's is an object that was never created.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use parking_lot::Mutex;

use hopwire_directory::Catalog;
use hopwire_model::{Caller, Entry, HistoryId, ObjectId, Role, Seq};
use hopwire_protocol::{Failure, Query};

use super::limits::reading::Reading;
use super::objects::read::{self, ENTRIES_MAX, catalog_for};
use super::operator::catalog;
use super::problem::{Code, Problem};

const SEARCHES_PER_MEMBER: usize = 8;

/// How far the latest searches through earlier owners' entries came, so that one which ran out of
/// time goes on from there when it is asked for again. Entries stay: there are no more than tokens.
#[derive(Default)]
pub struct Searches(Mutex<HashMap<Caller, VecDeque<Search>>>);

struct Search {
    of: Searched,
    /// From after the first up to and including the last, no entry is the member's.
    passed: Range<Seq>,
}

/// An object, and the field that said whose it was.
type Searched = (ObjectId, Option<String>);

impl Searches {
    fn resume(&self, member: &Caller, of: &Searched, after: Seq) -> Seq {
        let searches = self.0.lock();
        let own = searches.get(member).into_iter().flatten();
        let known = own.filter(|search| search.of == *of && search.passed.contains(&after));
        known.map(|search| search.passed.end).max().unwrap_or(after)
    }

    fn note(&self, member: &Caller, of: &Searched, passed: Range<Seq>) {
        let mut searches = self.0.lock();
        let own = searches.entry(member.clone()).or_default();
        own.retain(|search| search.of != *of || search.passed.start != passed.start);
        own.truncate(SEARCHES_PER_MEMBER - 1);
        own.push_front(Search { of: of.clone(), passed });
    }
}

/// Whether `caller` may see the state after `entry`. After a destroy there is none to see.
pub fn may_see(caller: &Caller, catalog: &Catalog, object: &ObjectId, entry: &Entry) -> bool {
    let owned = || {
        let (kind, state) =
            (catalog::kind_of(catalog, object).ok()?, entry.version.state.as_ref()?);
        Some(kind.is_readable_by(&state.plain, &caller.name))
    };
    caller.role != Role::Member || owned() == Some(true)
}

pub fn not_found(object: &ObjectId) -> Problem {
    Code::NotFound.because("you have no such object").about(object)
}

/// A failing archive fails the read of another's object before its owner is known. So it must fail
/// that of an unused id too. No read of the present needs the archive.
pub async fn probe_archive(
    reading: &Reading,
    object: &ObjectId,
    at: Option<HistoryId>,
) -> Result<(), Problem> {
    if at.is_some() {
        reading.peek(Query::Archive { object: object.clone(), is_of_history: false }, at).await?;
    }
    Ok(())
}

pub async fn not_found_at(reading: &Reading, object: &ObjectId, at: Option<HistoryId>) -> Problem {
    probe_archive(reading, object, at).await.err().unwrap_or_else(|| not_found(object))
}

/// The next entries that a member may see: none, unless it is the last owner at `at`, where they end,
/// or else at `latest`. It gives that cut too, at which to ask for more.
pub async fn own_history(
    reading: &mut Reading,
    object: &ObjectId,
    (first, limit): (Seq, u32),
    at: Option<HistoryId>,
    latest: Option<HistoryId>,
) -> Result<(HistoryId, Vec<Entry>), Problem> {
    let (at, was_owner) = is_last_owner(reading, object, at).await?;
    let (cut, is_owner) = match !was_owner && latest > Some(at) {
        true => is_last_owner(reading, object, latest).await?,
        false => (at, was_owner),
    };
    if !is_owner {
        // See `probe_archive`.
        reading
            .peek(Query::Archive { object: object.clone(), is_of_history: true }, Some(at))
            .await?;
        return Ok((at, Vec::new()));
    }
    let (api, member) = (reading.api.clone(), reading.caller.clone());
    let catalog = api.node.catalog();
    let owner_field =
        catalog::kind_of(&catalog, object).ok().and_then(|kind| kind.owner.as_deref());
    let searched = (object.clone(), owner_field.map(String::from));
    let (mut after, mut wanted) = (api.searches.resume(&member, &searched, first), limit);
    loop {
        let (last, mut entries) = match own_entries(reading, object, (after, wanted), at).await {
            Err(_) if after > first && reading.time_left().is_zero() => {
                return Err(out_of_time(after));
            }
            page => page?,
        };
        // An empty page would say that the history ends here.
        let Some(last) = last.filter(|_| entries.is_empty()) else {
            entries.truncate(limit as usize);
            return Ok((cut, entries));
        };
        api.searches.note(&member, &searched, first..last);
        if reading.time_left().is_zero() {
            return Err(out_of_time(last));
        }
        (after, wanted) = (last, ENTRIES_MAX);
    }
}

fn out_of_time(Seq(after): Seq) -> Problem {
    Code::NotReady.because(format_args!(
        "time ran out among an earlier owner's entries; ask again, best with after={after}"
    ))
}

/// The number of a page's last entry, and those of its entries that the member may see.
pub async fn own_entries(
    reading: &mut Reading,
    object: &ObjectId,
    page: (Seq, u32),
    at: HistoryId,
) -> Result<(Option<Seq>, Vec<Entry>), Problem> {
    let (_, entries) = read::entries(reading, object, page, Some(at)).await?;
    let (catalog, mut entries) = catalog_for(reading, object, entries).await?;
    let (member, object, bytes) =
        (reading.caller.clone(), object.clone(), read::bytes_of(&entries));
    let sift = move || {
        let last = entries.last().map(|entry| entry.seq);
        entries.retain(|entry| {
            entry.version.state.is_none() || may_see(&member, &catalog, &object, entry)
        });
        Ok((last, entries))
    };
    reading.render(bytes, sift).await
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

/// It makes no room, since failing to would tell of another's object.
async fn is_last_owner(
    reading: &Reading,
    object: &ObjectId,
    at: Option<HistoryId>,
) -> Result<(HistoryId, bool), Problem> {
    let (at, last) = reading.peek(Query::Object(object.clone()), at).await?;
    let living = match read::first_entry(last) {
        Some(destroy) if destroy.version.state.is_none() => {
            let after = Seq(destroy.seq.0.saturating_sub(2));
            let the_one_before = Query::History { object: object.clone(), after, limit: 1 };
            read::first_entry(reading.peek(the_one_before, Some(at)).await?.1)
        }
        last => last,
    };
    let (catalog, living) = catalog_for(reading, object, Vec::from_iter(living)).await?;
    Ok((at, living.iter().any(|entry| may_see(&reading.caller, &catalog, object, entry))))
}
