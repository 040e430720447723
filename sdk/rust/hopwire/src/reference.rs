//! Ids, and the ways to follow them.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;

use crate::heap::{self, Held, HeldMut};
use crate::host::{self, Handle};
use crate::wire::{NULL, Reader, Value};
use crate::{Object, refuse};

/// The id of an object of kind `T`, which may live anywhere or nowhere. Following it moves the
/// running program to the object's controller. The default is the null reference.
///
/// Objects are borrowed as from a `RefCell`. Borrowing one that is borrowed for change, as the
/// addressed object is in a message that takes `&mut self`, refuses with `same_object`.
pub struct Ref<T> {
    id: String,
    kind: PhantomData<fn() -> T>,
}

impl<T: Object> Ref<T> {
    /// `Ref::<Account>::named("acme")` is `account:acme`.
    pub fn named(name: &str) -> Self {
        Self::with_id([T::KIND, ":", name].concat())
    }

    /// `Ref::<Order>::dated("7@acme")` is `order:~MILLISECONDS-7@acme`, dated by this request. Use it
    /// for what will be destroyed: the cluster need not remember such an id for ever. It is not
    /// `now()`, and costs nothing. Other requests may share the millisecond, so the name must tell
    /// them apart.
    pub fn dated(name: &str) -> Self {
        Self::named(&format!("~{}-{name}", host::request_time()))
    }

    /// The reference to an object in hand, such as `self`.
    #[track_caller]
    pub fn to(object: &T) -> Self {
        let handle = heap::handle_of(object).expect("only an object from a `Ref` has an id");
        Self::with_id(host::id(handle))
    }

    /// The object, to read and to add to its tallies. Refuses with `not_found` if there is none.
    pub fn get(&self) -> Held<T> {
        self.find().unwrap_or_else(|| self.refuse_absent())
    }

    /// As [`Self::get`] on each, but their controllers are asked all at once, and the program
    /// stays where it is.
    pub fn get_all(refs: &[Self]) -> Vec<Held<T>> {
        refs.iter().for_each(Self::prefetch);
        refs.iter().map(Self::get).collect()
    }

    /// Says that the object is about to be read. The first read of any that were named so brings
    /// them all. It changes no answer.
    pub fn prefetch(&self) {
        self.prefetch_at("");
    }

    /// The same, ahead of [`Self::at`].
    pub fn prefetch_at(&self, history_id: &str) {
        host::prefetch(self.id.as_ptr(), self.id.len(), history_id.as_ptr(), history_id.len());
    }

    /// The object, to change its plain fields.
    pub fn get_mut(&self) -> HeldMut<T> {
        let object = self.cell("").unwrap_or_else(|| self.refuse_absent());
        object.try_borrow_mut().unwrap_or_else(|_| self.refuse_borrowed())
    }

    pub fn find(&self) -> Option<Held<T>> {
        Some(self.cell("")?.try_borrow().unwrap_or_else(|_| self.refuse_borrowed()))
    }

    pub fn exists(&self) -> bool {
        !self.is_null() && host::exists(self.open(""))
    }

    /// Makes the object, with default fields. Refuses if its id was ever used, or is out of date.
    pub fn create(&self) -> HeldMut<T> {
        let handle = self.open("");
        host::create(handle);
        heap::get(handle, true).expect("it has just been created").borrow_mut()
    }

    /// Ends the object. Its history stays, and its id is never used again.
    pub fn destroy(&self) {
        if self.is_null() {
            self.refuse_absent();
        }
        host::destroy(self.open(""));
    }

    /// The object as it was at a history identifier. Its tallies cannot be added to.
    pub fn at(&self, history_id: &str) -> Option<Held<T>> {
        if history_id.is_empty() {
            refuse!("invalid_identifier", "the history identifier is empty");
        }
        self.cell(history_id).map(RefCell::borrow)
    }

    fn cell(&self, at: &str) -> Option<&'static RefCell<T>> {
        if self.is_null() { None } else { heap::get(self.open(at), false) }
    }

    fn refuse_absent(&self) -> ! {
        if self.is_null() {
            refuse!("not_found", "the reference is null");
        }
        if heap::is_held(self.open("")) {
            refuse!("destroyed", "{self} was destroyed by this transaction");
        }
        refuse!("not_found", "{self} does not exist")
    }

    fn refuse_borrowed(&self) -> ! {
        refuse!("same_object", "{self} is being changed, and cannot play a second part as well")
    }
}

impl<T> Ref<T> {
    pub(crate) fn open(&self, at: &str) -> Handle {
        host::open(self.id.as_ptr(), self.id.len(), at.as_ptr(), at.len())
    }

    pub(crate) fn with_id(id: String) -> Self {
        Self { id, kind: PhantomData }
    }

    /// `kind:name`, or "" for the null reference.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// What follows the first `@`, or "".
    pub fn home(&self) -> &str {
        self.id.split_once('@').map_or("", |(_, home)| home)
    }

    pub fn is_null(&self) -> bool {
        self.id.is_empty()
    }
}

impl<T> Value for Ref<T> {
    fn read(reader: &mut Reader) -> Self {
        if reader.null() { Self::default() } else { Self::with_id(String::read(reader)) }
    }

    fn write(&self, bytes: &mut Vec<u8>) {
        if self.is_null() { bytes.push(NULL) } else { self.id.write(bytes) }
    }
}

// Deriving these would ask the same of `T`.

impl<T> Default for Ref<T> {
    fn default() -> Self {
        Self::with_id(String::new())
    }
}

impl<T> Clone for Ref<T> {
    fn clone(&self) -> Self {
        Self::with_id(self.id.clone())
    }
}

impl<T> PartialEq for Ref<T> {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl<T> Eq for Ref<T> {}

impl<T> Ord for Ref<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.id.cmp(&other.id)
    }
}

impl<T> PartialOrd for Ref<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> Hash for Ref<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

impl<T> fmt::Display for Ref<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.id)
    }
}

impl<T> fmt::Debug for Ref<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.id)
    }
}
