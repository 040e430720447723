//! A transaction's read and write sets, and the rules of an object's life.

use foldhash::HashSet;
use hopwire_model::schema::Kind;
use hopwire_model::value::Reader;
use hopwire_model::{
    Charge, Claim, ObjectId, Plain, Revision, Schema, TallyClaim, Time, Verdict, Version, Write,
};
use serde::{Deserialize, Deserializer, Serialize};
use smallvec::SmallVec;

use crate::index::Index;
use crate::limits::{FOOTPRINT_BYTES_MAX, OBJECT_BYTES_MAX, OBJECTS_MAX};
use crate::read_ahead::{rest_of_count, rest_of_list};
use crate::refusal::Refusal;
use crate::tally::{self, Overflow, Tally};
use crate::{Finished, Invocation, Need};

/// A program's name for an object that it has read: its place in the footprint.
pub(crate) type Handle = u32;

pub(crate) const ADDRESSED: Handle = 0;

/// A footprint grows by at least this much, since each move copies a few hundred bytes an object.
const OBJECTS_USUALLY: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Footprint {
    #[serde(deserialize_with = "with_room")]
    objects: Vec<Touched>,
    #[serde(skip)]
    index: Index,
    /// How many of the objects are letters.
    letters: usize,
    /// What the program has said that it is about to read. Nothing that it sees depends on this.
    prefetched: Vec<Need>,
    /// Plain fields read and written so far.
    bytes: usize,
    /// The time is read like anything else, and must be validated.
    pub called_now: bool,
    /// When the first window closes, of the dated ids that were [`Touched::checked_unused`].
    not_after: Option<Time>,
}

/// One object as it was read, and what the program has done to it since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Touched {
    need: Need,
    version: Version,
    tallies: SmallVec<[TallyClaim; 1]>,
    /// New plain fields. Always present if this transaction created the object.
    written: Option<Plain>,
    destroyed: bool,
    /// The program asked whether its id was ever used, which only creating it does.
    checked_unused: bool,
    // Each of these takes a walk through the fields as read, for which no fuel is charged. So it is
    // worked out once, when it is first needed.
    /// [`Kind::is_anothers`], for the member that called.
    is_anothers: Option<bool>,
    /// It has passed [`Self::check_is_understood`].
    is_understood: bool,
}

impl Footprint {
    pub fn len(&self) -> usize {
        self.objects.len()
    }

    pub fn draw_into_cache(&self) {
        self.objects.iter().take(OBJECTS_USUALLY).for_each(hopwire_slots::prefetch);
    }

    pub fn sizes(&self) -> impl ExactSizeIterator<Item = usize> {
        self.objects.iter().map(|touched| {
            let read = touched.version.state.as_ref().map_or(0, |state| state.plain.len());
            read + touched.written.as_ref().map_or(0, |plain| plain.len())
        })
    }

    pub fn find(&mut self, need: &Need) -> Option<Handle> {
        self.index.find(need, &self.objects)
    }

    pub fn prefetch(&mut self, need: Need) {
        if self.prefetched.len() < OBJECTS_MAX {
            self.prefetched.push(need);
        }
    }

    /// Prefetches the rest of a long list that has `need`, in `arguments` or in an object read. Or else
    /// the next ids, if it has been counting through them.
    pub fn read_ahead(&mut self, need: &Need, arguments: &[u8]) {
        let fields = self.objects.iter().filter_map(Touched::plain_as_read);
        let mut values = std::iter::once(arguments).chain(fields);
        let listed = values.find_map(|values| rest_of_list(values, &need.object));
        let counted = || rest_of_count(self.objects.iter().map(Touched::id), &need.object);
        if let Some(rest) = listed.or_else(counted) {
            let needs = rest.into_iter().map(|object| Need { object, at: need.at });
            self.prefetched = needs.take(OBJECTS_MAX).collect();
            self.prune_prefetched();
        }
    }

    pub fn prefetched(&self) -> &[Need] {
        &self.prefetched
    }

    /// Keeps of the prefetched only what is still to be read, and each once.
    pub fn prune_prefetched(&mut self) {
        let Self { prefetched, index, objects, .. } = self;
        let mut seen = HashSet::default();
        prefetched.retain(|need| index.find(need, objects).is_none() && seen.insert(need.clone()));
    }

    pub fn get(&mut self, handle: Handle) -> Result<&mut Touched, Refusal> {
        self.objects.get_mut(handle as usize).ok_or_else(|| Refusal::misuse("no such handle"))
    }

    /// An object that proves too much is kept all the same, because the refusal depends on it.
    pub fn insert(&mut self, need: Need, version: Version) -> Result<Handle, Refusal> {
        let bytes = version.state.as_ref().map_or(0, |state| state.plain.len());
        let tallies = SmallVec::new();
        self.letters = self.letters.saturating_add(need.object.is_letter().into());
        if self.objects.len() == self.objects.capacity() {
            self.objects.reserve(OBJECTS_USUALLY);
        }
        self.objects.push(Touched {
            need,
            version,
            tallies,
            written: None,
            destroyed: false,
            checked_unused: false,
            is_anothers: None,
            is_understood: false,
        });
        self.count(bytes)?;
        Ok((self.objects.len() - 1) as Handle)
    }

    pub fn create(&mut self, handle: Handle, invocation: &Invocation) -> Result<(), Refusal> {
        self.get(handle)?.check_is_the_programs()?;
        self.create_as(handle, Plain::default(), invocation)
    }

    /// Outside its window a dated id gets the same answer whatever was found, since what was found
    /// may not tell whether it was ever used.
    fn create_as(
        &mut self,
        handle: Handle,
        plain: Plain,
        invocation: &Invocation,
    ) -> Result<(), Refusal> {
        let id = self.get(handle)?.id();
        if let Some(creatable) = id.creatable(invocation.dated_id_window) {
            if !creatable.contains(&invocation.time) {
                return Err(Refusal::outside_window(id, invocation));
            }
            self.not_after = self.not_after.into_iter().chain([*creatable.end()]).min();
        }
        let touched = self.get(handle)?;
        touched.checked_unused = true;
        if touched.destroyed || touched.version.is_destroyed() {
            return Err(Refusal::Destroyed(touched.id().clone()));
        }
        if touched.plain().is_some() {
            return Err(Refusal::AlreadyExists(touched.id().clone()));
        }
        touched.written = Some(plain);
        Ok(())
    }

    /// Creates an object whose id is new by construction, without the hop that reading it might
    /// take. The vote still makes sure that it did not exist.
    pub fn insert_new(
        &mut self,
        object: ObjectId,
        plain: Plain,
        invocation: &Invocation,
    ) -> Result<Handle, Refusal> {
        let need = Need { object, at: None };
        if self.find(&need).is_some() {
            return Err(Refusal::AlreadyExists(need.object));
        }
        if self.len() >= OBJECTS_MAX {
            return Err(Refusal::TooManyObjects);
        }
        if plain.len() > OBJECT_BYTES_MAX {
            let what = need.object.to_string();
            return Err(Refusal::TooLarge { what, limit: OBJECT_BYTES_MAX });
        }
        self.count(plain.len())?;
        let handle = self.insert(need, Version::default())?;
        self.create_as(handle, plain, invocation).map(|()| handle)
    }

    pub fn letters(&self) -> usize {
        self.letters
    }

    pub fn swap(&mut self, one: Handle, other: Handle) {
        self.objects.swap(one as usize, other as usize);
        self.index = Index::default();
    }

    /// Replaces an object's plain fields. Putting back what is there is not a change.
    pub fn put(&mut self, handle: Handle, plain: &[u8], schema: &Schema) -> Result<(), Refusal> {
        let touched = self.get(handle)?;
        if touched.last_plain() == Some(plain) {
            return Ok(());
        }
        touched.check_changeable()?;
        if plain.len() > OBJECT_BYTES_MAX {
            let what = touched.id().to_string();
            return Err(Refusal::TooLarge { what, limit: OBJECT_BYTES_MAX });
        }
        if !are_fields_of(touched.kind(schema)?, plain) {
            return Err(Refusal::misuse("the fields do not match the schema"));
        }
        touched.written = Some(plain.into());
        self.count(plain.len())
    }

    fn count(&mut self, bytes: usize) -> Result<(), Refusal> {
        self.bytes = self.bytes.saturating_add(bytes);
        if self.bytes > FOOTPRINT_BYTES_MAX {
            let what = "all that the transaction reads and writes".into();
            return Err(Refusal::TooLarge { what, limit: FOOTPRINT_BYTES_MAX });
        }
        Ok(())
    }

    /// Whether a run could have made this. One that arrives in a continuation is not trusted.
    pub fn is_consistent(&mut self) -> bool {
        let Self { objects, index, prefetched, .. } = self;
        let mut is_first = |place, need| index.find(need, objects) == Some(place);
        objects.len() < OBJECTS_MAX
            && prefetched.len() <= OBJECTS_MAX
            && (0..).zip(&*objects).all(|(i, t)| t.is_consistent() && is_first(i, &t.need))
    }

    pub fn reads(&self) -> impl Iterator<Item = (&Need, &Version)> {
        self.objects.iter().map(|touched| (&touched.need, &touched.version))
    }

    /// As a refusal's: they change nothing, and so give no revision.
    pub fn relied_on(&self) -> impl Iterator<Item = Claim> {
        let unpinned = self.objects.iter().filter(|touched| touched.need.at.is_none());
        unpinned.map(|touched| touched.claim(false, Revision::UNBORN))
    }

    /// One that a commit would append to.
    pub fn first_changed(&self) -> Option<ObjectId> {
        let mut claims = self.objects.iter().map(|touched| touched.claim(true, Revision::UNBORN));
        claims.find(Claim::appends).map(|claim| claim.object)
    }

    /// Those that the program has written, destroyed or added to.
    pub fn changed(&self) -> impl Iterator<Item = &Touched> {
        let is_added_to = |touched: &Touched| touched.tallies.iter().any(|it| it.delta != 0);
        self.objects
            .iter()
            .filter(move |it| it.written.is_some() || it.destroyed || is_added_to(it))
    }

    pub fn destroyed(&mut self) -> impl Iterator<Item = &mut Touched> {
        self.objects.iter_mut().filter(|touched| touched.destroyed)
    }

    /// For a transaction that would otherwise commit: whether all that it [added unseen](Tally::add_unseen) fits.
    pub fn check_sums_fit(&mut self) -> Result<(), Refusal> {
        let is_due = |it: &&mut Touched| it.is_anothers == Some(true) && !it.destroyed;
        for Touched { need, version, tallies, .. } in self.objects.iter_mut().filter(is_due) {
            for claim in tallies {
                let mut tally = Tally { start: version.tally(claim.index), claim };
                tally.check_fits().map_err(|Overflow| Refusal::Overflow(need.object.clone()))?;
            }
        }
        Ok(())
    }

    pub fn finish(self, verdict: Verdict, revision: Revision) -> Finished {
        let commits = matches!(verdict, Verdict::Returned(_));
        let mut claims = Vec::with_capacity(self.len());
        let unpinned = self.objects.iter().filter(|touched| touched.need.at.is_none());
        claims.extend(unpinned.clone().map(|touched| touched.claim(commits, revision)));
        let appended = unpinned.zip(&claims).filter(|(_, claim)| claim.appends());
        let entry_bytes = appended.map(|(touched, _)| touched.entry_bytes()).sum();
        let is_unmade = |touched: &&Touched| {
            !commits && touched.written.is_some() && touched.version.state.is_none()
        };
        let unmade =
            self.objects.iter().filter(is_unmade).map(|touched| touched.id().clone()).collect();
        let pinned = self.objects.iter().filter(|touched| touched.need.at.is_some());
        let saw_tallies = pinned.map(|touched| !touched.tallies.is_empty()).collect();
        // Collecting would use the same allocation again, and shrinking that costs more than a new one.
        let mut reads = Vec::with_capacity(self.len());
        reads.extend(self.objects.into_iter().map(|touched| (touched.need, touched.version)));
        Finished {
            unmade,
            verdict,
            claims,
            reads,
            saw_tallies,
            called_now: self.called_now,
            not_after: self.not_after,
            refused_cut: None,
            entry_bytes,
            ignored_arguments: false,
        }
    }
}

/// A program travels in order to read more.
fn with_room<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Touched>, D::Error> {
    let mut objects = Vec::with_capacity(OBJECTS_USUALLY);
    Vec::deserialize_in_place(deserializer, &mut objects).map(|()| objects)
}

/// Fields may stop early, or run on past those declared, since other versions of the program
/// write the same objects.
fn are_fields_of(kind: &Kind, plain: &[u8]) -> bool {
    let mut reader = Reader::new(plain);
    kind.plain_fields().all(|field| reader.is_empty() || field.r#type.admits(&mut reader))
}

impl Touched {
    pub fn need(&self) -> &Need {
        &self.need
    }

    pub fn id(&self) -> &ObjectId {
        &self.need.object
    }

    pub fn kind<'a>(&self, schema: &'a Schema) -> Result<&'a Kind, Refusal> {
        schema.kind(self.id().kind()).ok_or_else(|| Refusal::ForeignKind(self.id().clone()))
    }

    /// The plain fields as the program has left them, or `None` if the object does not exist.
    pub fn plain(&self) -> Option<&[u8]> {
        self.last_plain().filter(|_| !self.destroyed)
    }

    fn last_plain(&self) -> Option<&[u8]> {
        self.written.as_deref().or(self.plain_as_read())
    }

    pub fn plain_as_read(&self) -> Option<&[u8]> {
        self.version.state.as_ref().map(|state| &state.plain[..])
    }

    pub fn plain_as_written(&self) -> Option<&[u8]> {
        self.written.as_deref()
    }

    fn entry_bytes(&self) -> u64 {
        let stored = self.version.state.as_ref().map_or(0, |state| state.tallies.len());
        let tally_bytes = size_of::<i64>() * stored.max(self.tallies.len());
        Charge::for_entry(self.id(), self.plain().map_or(0, |plain| plain.len() + tally_bytes))
    }

    pub fn destroy(&mut self) -> Result<(), Refusal> {
        self.check_changeable()?;
        if self.version.state.is_none() {
            return Err(Refusal::CreatedAndDestroyed(self.id().clone()));
        }
        self.destroyed = true;
        Ok(())
    }

    /// For a living letter.
    pub fn rewrite(&mut self, plain: Plain) {
        self.written = Some(plain);
    }

    /// Destroys a living letter, or unsends one that this transaction sent.
    pub fn discard(&mut self) {
        self.written = None;
        self.destroyed = self.version.state.is_some();
    }

    pub fn tally(&mut self, index: u32, schema: &Schema) -> Result<Tally<'_>, Refusal> {
        self.check_exists()?;
        if index as usize >= self.kind(schema)?.tally_count() {
            return Err(Refusal::misuse("no such tally"));
        }
        Ok(self.claimed_tally(index as u8))
    }

    /// What the program has added to a tally.
    pub fn delta(&self, index: u8) -> i64 {
        self.tallies.iter().find(|claim| claim.index == index).map_or(0, |claim| claim.delta)
    }

    /// Whether the program has left a tally at zero. The transaction then depends on that answer.
    pub fn ends_at_zero(&mut self, index: u8) -> bool {
        matches!(self.claimed_tally(index).try_add(0, 0..=0), Ok(true))
    }

    fn claimed_tally(&mut self, index: u8) -> Tally<'_> {
        let place = self.tallies.partition_point(|claim| claim.index < index);
        if self.tallies.get(place).is_none_or(|claim| claim.index != index) {
            self.tallies.insert(place, tally::unused(index));
        }
        Tally { claim: &mut self.tallies[place], start: self.version.tally(index) }
    }

    /// Whether `member` must learn nothing of this tally. Invariant: this does not look at the tally,
    /// and comes before it is claimed. So nothing that follows from the answer, such as a refusal's
    /// holds or its time, depends on its value.
    pub fn keeps_tally_from(
        &mut self,
        index: u32,
        member: &str,
        schema: &Schema,
    ) -> Result<bool, Refusal> {
        let Some(state) = &self.version.state else { return Ok(false) };
        let kind = self.kind(schema)?;
        Ok(kind.is_private_tally(index as usize)
            && *self.is_anothers.get_or_insert_with(|| kind.is_anothers(&state.plain, member)))
    }

    /// No vote covers a pinned read. So a version that is just being replaced can find there what its
    /// successor has stored in a widened field, and would cut that short.
    pub fn check_is_understood(&mut self, schema: &Schema) -> Result<(), Refusal> {
        let is_due = self.need.at.is_some() && !self.is_understood && !self.id().is_letter();
        if let Some(plain) = self.plain_as_read().filter(|_| is_due)
            && !are_fields_of(self.kind(schema)?, plain)
        {
            return Err(Refusal::Trapped(format!(
                "a later version has stored in {} what this one cannot hold",
                self.id()
            )));
        }
        self.is_understood = true;
        Ok(())
    }

    pub fn check_exists(&self) -> Result<(), Refusal> {
        match self.plain() {
            Some(_) => Ok(()),
            None if self.destroyed => Err(Refusal::Destroyed(self.id().clone())),
            None => Err(Refusal::NotFound(self.id().clone())),
        }
    }

    pub fn check_unpinned(&self) -> Result<(), Refusal> {
        self.need.at.map_or(Ok(()), |_| Err(Refusal::ReadOnly(self.id().clone())))
    }

    fn check_is_the_programs(&self) -> Result<(), Refusal> {
        if self.id().is_letter() {
            return Err(Refusal::misuse("a letter can only be sent or cancelled"));
        }
        self.check_unpinned()
    }

    fn check_changeable(&self) -> Result<(), Refusal> {
        self.check_is_the_programs()?;
        self.check_exists()
    }

    fn is_consistent(&self) -> bool {
        let could_live = match self.version.state {
            Some(_) => true,
            None if self.written.is_some() => !self.version.is_destroyed() && !self.destroyed,
            None => self.tallies.is_empty() && !self.destroyed,
        };
        could_live
            && self.tallies.is_sorted_by(|a, b| a.index < b.index)
            && self.tallies.iter().all(|&claim| {
                // What is added to another's is not judged until the end.
                let delta = if self.is_anothers == Some(true) { 0 } else { claim.delta };
                tally::is_consistent(
                    &TallyClaim { delta, ..claim },
                    self.version.tally(claim.index),
                )
            })
    }

    fn claim(&self, commits: bool, revision: Revision) -> Claim {
        let mut tallies = self.tallies.clone();
        if !commits || self.destroyed {
            tallies.iter_mut().for_each(|tally| tally.delta = 0);
        }
        let write = match &self.written {
            _ if !commits => None,
            _ if self.destroyed => Some(Write::Destroy(revision)),
            Some(new) if self.plain_as_read() != Some(&new[..]) => {
                Some(Write::Put(revision, new.clone()))
            }
            _ => None,
        };
        // Replicas forget a dated id at different times, and must not disagree about a mere absence.
        let is_merely_absent =
            self.version.state.is_none() && !self.checked_unused && self.id().date().is_some();
        let revision = if is_merely_absent { Revision::ABSENT } else { self.version.revision };
        Claim { object: self.id().clone(), revision, tallies, write }
    }
}
