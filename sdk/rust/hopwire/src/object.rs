//! What the macros' code is made of: decoding an object, and handling a message.

use std::cell::RefCell;

use crate::host::{self, Handle};
use crate::wire::{Reader, Value};
use crate::{Tally, heap, refusal};

const ADDRESSED: Handle = 0;

/// A kind of object. [`#[object]`](macro@crate::object) implements it.
pub trait Object: Sized + 'static {
    /// What its ids begin with, before the colon.
    const KIND: &'static str;

    #[doc(hidden)]
    fn decode(fields: &mut Fields) -> Self;
    #[doc(hidden)]
    fn encode(&self, bytes: &mut Vec<u8>);
    #[doc(hidden)]
    fn tallies(&self) -> impl Iterator<Item = &Tally>;
}

/// An object's stored fields, which stop early if an earlier version of the program wrote them.
pub struct Fields<'a> {
    pub(crate) handle: Handle,
    pub(crate) plain: Reader<'a>,
    pub(crate) tallies: u32,
    pub(crate) stopped_early: bool,
}

impl Fields<'_> {
    pub fn plain<T: Value>(&mut self, default: impl FnOnce() -> T) -> T {
        self.stopped_early = self.plain.0.is_empty();
        if self.stopped_early { default() } else { T::read(&mut self.plain) }
    }

    pub fn tally(&mut self) -> Tally {
        self.tallies += 1;
        Tally { handle: self.handle, index: self.tallies - 1 }
    }
}

/// One whole transaction.
pub fn handle<T: Object>(creates: bool, handler: impl FnOnce(&RefCell<T>, &mut Reader)) {
    std::panic::set_hook(Box::new(refusal::report_panic));
    let addressed = heap::get(ADDRESSED, creates).expect("the host has made sure that it exists");
    handler(addressed, &mut Reader(&host::arguments()));
    heap::save_all();
}

pub fn reply(result: impl Value) {
    let mut bytes = Vec::new();
    result.write(&mut bytes);
    host::reply(bytes.as_ptr(), bytes.len());
}
