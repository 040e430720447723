//! A transaction's read and write sets, and the rules of an object's life.

use foldhash::HashMap;
use hopwire_model::schema::Kind;
use hopwire_model::value::Reader;
use hopwire_model::{
    Claim, ObjectId, Plain, Revision, Schema, TallyClaim, Verdict, Version, Write,
};

use crate::limits::{FOOTPRINT_BYTES_MAX, OBJECT_BYTES_MAX, OBJECTS_MAX};
use crate::refusal::Refusal;
use crate::{Finished, Need, ids};

/// A program's name for an object that it has read: its place in the footprint.
pub(crate) type Handle = u32;

pub(crate) const ADDRESSED: Handle = 0;

#[derive(Default)]
pub(crate) struct Footprint {
    objects: Vec<Touched>,
    handles: HashMap<Need, Handle>,
    /// How many of the objects are letters.
    letters: usize,
    /// Plain fields read and written so far.
    bytes: usize,
}

/// One object as it was read, and what the program has done to it since.
pub(crate) struct Touched {
    need: Need,
    version: Version,
    tallies: Vec<TallyClaim>,
    /// New plain fields. Always present if this transaction created the object.
    written: Option<Plain>,
    destroyed: bool,
}

impl Footprint {
    pub fn len(&self) -> usize {
        self.objects.len()
    }

    pub fn find(&self, need: &Need) -> Option<Handle> {
        self.handles.get(need).copied()
    }

    pub fn get(&mut self, handle: Handle) -> Result<&mut Touched, Refusal> {
        self.objects.get_mut(handle as usize).ok_or_else(|| Refusal::misuse("no such handle"))
    }

    /// An object that proves too much is kept all the same, because the refusal depends on it.
    pub fn insert(&mut self, need: Need, version: Version) -> Result<Handle, Refusal> {
        let bytes = version.state.as_ref().map_or(0, |state| state.plain.len());
        let tallies = Vec::new();
        self.letters = self.letters.saturating_add(need.object.is_letter().into());
        self.handles.entry(need.clone()).or_insert(self.objects.len() as Handle);
        self.objects.push(Touched { need, version, tallies, written: None, destroyed: false });
        self.count(bytes)?;
        Ok((self.objects.len() - 1) as Handle)
    }

    /// Creates an object whose id is new by construction, without the hop that reading it might
    /// take. The vote still makes sure that it did not exist.
    pub fn insert_new(&mut self, object: ObjectId, plain: Plain) -> Result<Handle, Refusal> {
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
        self.get(handle)?.written = Some(plain);
        Ok(handle)
    }

    pub fn letters(&self) -> usize {
        self.letters
    }

    pub fn swap(&mut self, one: Handle, other: Handle) {
        self.objects.swap(one as usize, other as usize);
        // The first of two that are alike is the one that is found.
        let places = self.objects.iter().zip(0..self.objects.len() as Handle).rev();
        self.handles = places.map(|(touched, handle)| (touched.need.clone(), handle)).collect();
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

    pub fn finish(self, verdict: Verdict) -> Finished {
        let commits = matches!(verdict, Verdict::Returned(_));
        let unpinned = self.objects.iter().filter(|touched| touched.need.at.is_none());
        Finished { verdict, claims: unpinned.map(|touched| touched.claim(commits)).collect() }
    }
}

/// Fields may stop early, or run on past those declared, since other versions of the program
/// write the same objects.
fn are_fields_of(kind: &Kind, plain: &[u8]) -> bool {
    let mut reader = Reader::new(plain);
    kind.plain_fields().all(|field| reader.is_empty() || ids::admits(&field.r#type, &mut reader))
}

impl Touched {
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

    pub fn create(&mut self) -> Result<(), Refusal> {
        self.check_is_the_programs()?;
        if self.destroyed || self.version.is_destroyed() {
            return Err(Refusal::Destroyed(self.id().clone()));
        }
        if self.plain().is_some() {
            return Err(Refusal::AlreadyExists(self.id().clone()));
        }
        self.written = Some(Plain::default());
        Ok(())
    }

    pub fn destroy(&mut self) -> Result<(), Refusal> {
        self.check_changeable()?;
        if self.version.state.is_none() {
            return Err(Refusal::CreatedAndDestroyed(self.id().clone()));
        }
        self.destroyed = true;
        Ok(())
    }

    /// Destroys a living letter, or unsends one that this transaction sent.
    pub fn discard(&mut self) {
        self.written = None;
        self.destroyed = self.version.state.is_some();
    }

    /// The value that it was read with, and what has been added since.
    pub fn tally(&mut self, index: u32, schema: &Schema) -> Result<(i64, &mut i64), Refusal> {
        self.check_exists()?;
        if index as usize >= self.kind(schema)?.tally_count() {
            return Err(Refusal::misuse("no such tally"));
        }
        let index = index as u8;
        let place = self.tallies.partition_point(|claim| claim.index < index);
        if self.tallies.get(place).is_none_or(|claim| claim.index != index) {
            self.tallies
                .insert(place, TallyClaim { index, min: i64::MIN, max: i64::MAX, delta: 0 });
        }
        Ok((self.version.tally(index), &mut self.tallies[place].delta))
    }

    /// Adds `delta` if the sum is within the bounds, and says whether it was.
    pub fn try_add(
        &mut self,
        index: u32,
        delta: i64,
        (min, max): (i64, i64),
        schema: &Schema,
    ) -> Result<bool, Refusal> {
        self.check_unpinned()?;
        let (start, added) = self.tally(index, schema)?;
        let total = i128::from(*added) + i128::from(delta);
        if !(min.into()..=max.into()).contains(&(i128::from(start) + total)) {
            return Ok(false);
        }
        let Ok(total) = total.try_into() else { return Err(Refusal::Overflow(self.id().clone())) };
        *added = total;
        Ok(true)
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

    fn claim(&self, commits: bool) -> Claim {
        let (mut tallies, revision) = (self.tallies.clone(), Revision::UNBORN);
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
        Claim {
            object: self.id().clone(),
            revision: self.version.revision,
            tallies: tallies.into(),
            write,
        }
    }
}
