//! The archive that all the nodes share, and what can be wrong with it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use hopwire_storage::Bucket;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    Down,
    /// It takes seconds to answer.
    Slow,
    /// It stores an object, and reports an error.
    LosesAnswers,
    /// It reports success, and stores nothing.
    LosesObjects,
    StoresWrongBytes,
    ReturnsWrongBytes,
}

impl Ailment {
    pub const ALL: [Self; 6] = [
        Self::Down,
        Self::Slow,
        Self::LosesAnswers,
        Self::LosesObjects,
        Self::StoresWrongBytes,
        Self::ReturnsWrongBytes,
    ];
}

#[derive(Default)]
pub struct MemoryBucket(Mutex<State>);

#[derive(Default)]
struct State {
    objects: BTreeMap<String, Bytes>,
    /// The names whose objects are not what was put.
    spoiled: BTreeSet<String>,
    /// It strikes one request in so many.
    ailment: Option<(Ailment, usize)>,
    requests: usize,
}

impl MemoryBucket {
    pub fn set_ailment(&self, ailment: Option<(Ailment, usize)>) {
        self.state().ailment = ailment;
    }

    pub fn is_slow(&self) -> bool {
        matches!(self.state().ailment, Some((Ailment::Slow, _)))
    }

    pub fn has_sound_copy(&self, name: &str) -> bool {
        let state = self.state();
        state.objects.contains_key(name) && !state.spoiled.contains(name)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("one thread")
    }
}

impl State {
    fn begin_request(&mut self) -> io::Result<Option<Ailment>> {
        self.requests += 1;
        match self.ailment.filter(|&(_, one_in)| self.requests.is_multiple_of(one_in)) {
            Some((Ailment::Down, _)) => Err(ErrorKind::ConnectionRefused.into()),
            ailment => Ok(ailment.map(|(ailment, _)| ailment)),
        }
    }

    /// With different masks, one change never undoes another.
    fn changed(&self, bytes: &[u8], mask: u8) -> Bytes {
        let (mut bytes, place) = (bytes.to_vec(), self.requests * 7919 % bytes.len().max(1));
        bytes.get_mut(place).into_iter().for_each(|byte| *byte ^= mask);
        bytes.into()
    }
}

impl Bucket for MemoryBucket {
    fn put(
        &self,
        name: &str,
        parts: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        let mut bytes = Bytes::from(parts.collect::<io::Result<Vec<_>>>()?.concat());
        let state = &mut *self.state();
        let ailment = state.begin_request()?;
        let earlier = state.objects.get(name).filter(|_| !state.spoiled.remove(name));
        assert!(earlier.is_none_or(|it| *it == bytes), "{name} was overwritten in the archive");
        match ailment {
            Some(Ailment::LosesObjects) => return Ok(()),
            Some(Ailment::StoresWrongBytes) => {
                bytes = state.changed(&bytes, 0x5a);
                state.spoiled.insert(name.into());
            }
            _ => {}
        }
        state.objects.insert(name.into(), bytes);
        if ailment == Some(Ailment::LosesAnswers) {
            Err(ErrorKind::TimedOut.into())
        } else {
            Ok(())
        }
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let mut state = self.state();
        let ailment = state.begin_request()?;
        let object = state.objects.get(name).ok_or(ErrorKind::NotFound)?;
        let bytes = object.get(range.start as usize..range.end as usize);
        let bytes = object.slice_ref(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        let is_wrong = ailment == Some(Ailment::ReturnsWrongBytes);
        Ok(if is_wrong { state.changed(&bytes, 0x81) } else { bytes })
    }
}
