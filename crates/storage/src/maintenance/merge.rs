//! Merges sorted files into one, a step at a time. Closing the index is such a merge.

use std::sync::Arc;

use hopwire_model::{FileId, FileKind, KeyRange, StoreResult};

use crate::files::stored::Stored;
use crate::files::table::{Cursor, Writer};
use crate::format::contents::Description;
use crate::format::index::{Head, HeadRow, Place};
use crate::format::row;

pub struct Merge {
    kind: FileKind,
    /// Oldest first.
    inputs: Vec<Cursor>,
    /// If the first input is the closed index before this one: the earliest millisecond of this.
    carries_from: Option<u64>,
    keys: KeyRange,
    writer: Writer,
    step_bytes: u64,
    /// The inputs that are at the least key, oldest first.
    least: Vec<usize>,
    /// The others that have rows left, in falling order of key and then of number.
    waiting: Vec<usize>,
    places: Vec<Place>,
    value: Vec<u8>,
}

impl Merge {
    /// `runs` cover the segments of `id`, oldest first.
    pub fn new(
        id: FileId,
        before: Option<Arc<Stored>>,
        runs: Vec<Arc<Stored>>,
        listed: Vec<Description>,
    ) -> StoreResult<Self> {
        let spans = runs.iter().map(|run| run.description.span);
        let span = spans.reduce(|a, b| a.join(b)).expect("a file covers at least one segment");
        let folder = runs[0].folder.clone();
        let mut writer = Writer::new(Description::new(id, span), &folder)?;
        writer.list(listed);
        let carries_from = before.is_some().then(|| span.lowest.time.millisecond());
        let inputs = before.into_iter().chain(runs).map(|it| Cursor::new(it, b""));
        let inputs = inputs.collect::<StoreResult<Vec<_>>>()?;
        Ok(Self {
            kind: id.kind,
            carries_from,
            least: (0..inputs.len()).collect(),
            waiting: Vec::new(),
            inputs,
            keys: KeyRange::ALL,
            writer,
            step_bytes: folder.node.options.step_bytes,
            places: Vec::new(),
            value: Vec::new(),
        })
    }

    /// For an index: leaves out the objects that have other keys.
    pub fn within(self, keys: KeyRange) -> Self {
        Self { keys, ..self }
    }

    /// True once every row has been written.
    pub fn step(&mut self) -> StoreResult<bool> {
        let mut bytes = 0;
        while bytes < self.step_bytes {
            self.find_least();
            if self.least.is_empty() {
                return Ok(true);
            }
            self.write_least()?;
            for &input in &self.least {
                let cursor = &mut self.inputs[input];
                bytes += (cursor.key().map_or(0, <[u8]>::len) + cursor.value().len()) as u64;
                cursor.advance()?;
            }
        }
        Ok(false)
    }

    pub fn finish(self) -> StoreResult<Stored> {
        self.writer.finish()
    }

    /// Those that were at the least key have moved on since.
    fn find_least(&mut self) {
        let Self { inputs, least, waiting, .. } = self;
        let key = |input: usize| inputs[input].key();
        for input in least.drain(..).filter(|&it| key(it).is_some()) {
            let place = waiting.partition_point(|&other| (key(other), other) > (key(input), input));
            waiting.insert(place, input);
        }
        least.extend(waiting.pop());
        while let Some(same) = waiting.pop_if(|&mut other| key(other) == key(least[0])) {
            least.push(same);
        }
    }

    /// A row keeps its newest value. A row of heads also keeps all its places.
    fn write_least(&mut self) -> StoreResult<()> {
        let newest = &self.inputs[*self.least.last().expect("some input is left")];
        let key = newest.key().expect("it is at the least key");
        if self.keys != KeyRange::ALL && !self.keys.contains(row::object_id(key)?.key()) {
            return Ok(());
        }
        let carries_from = self.carries_from.filter(|_| self.least[0] == 0);
        let has_places = matches!(self.kind, FileKind::Heads | FileKind::Index);
        if !has_places || (self.least.len() == 1 && carries_from.is_none()) {
            return self.writer.push(key, newest.value());
        }
        let head = HeadRow::decode(newest.value())?.head;
        if let (Head::Destroyed { millisecond }, Some(from), [_]) =
            (head, carries_from, &self.least[..])
            && millisecond < from
        {
            return Ok(());
        }
        self.places.clear();
        for &input in &self.least {
            HeadRow::decode(self.inputs[input].value())?.read_places(&mut self.places)?;
            // Periods overlap, since entries land late. With the places that a cut in this period
            // could need, one index answers for it alone.
            if let (0, Some(from)) = (input, carries_from) {
                let earlier = self.places.partition_point(|place| place.millisecond < from);
                self.places.drain(..earlier.saturating_sub(1));
            }
        }
        self.value.clear();
        HeadRow::encode(head, &self.places, &mut self.value);
        self.writer.push(key, &self.value)
    }
}
