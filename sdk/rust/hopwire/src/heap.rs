//! The objects that this transaction has in hand. At the end each is encoded again, and the host
//! keeps those that differ.
//!
//! Any two references may name the same object, and only at run time is that known. So each object
//! is in a `RefCell`.

use std::any::Any;
use std::cell::{self, Cell, RefCell};
use std::iter::successors;

use crate::host::{self, Handle};
use crate::object::{Fields, Object};
use crate::wire::Reader;

/// An object, borrowed to read its fields and to add to its tallies.
pub type Held<T> = cell::Ref<'static, T>;
/// An object, borrowed to change its fields.
pub type HeldMut<T> = cell::RefMut<'static, T>;

struct Entry {
    next: Option<&'static Entry>,
    handle: Handle,
    /// A `RefCell<T>`.
    object: &'static dyn Any,
    address: usize,
    encode: fn(&dyn Any) -> Vec<u8>,
    /// Stored fields that only a later version of the program knows. They are kept as they are.
    unknown_fields: Vec<u8>,
    /// If an earlier version stored fewer fields: its encoding when read, defaults included.
    as_read: Option<Vec<u8>>,
}

thread_local! {
    static NEWEST: Cell<Option<&'static Entry>> = const { Cell::new(None) };
}

fn entries() -> impl Iterator<Item = &'static Entry> {
    successors(NEWEST.get(), |entry| entry.next)
}

/// `None` if the object does not exist.
pub fn get<T: Object>(handle: Handle, created: bool) -> Option<&'static RefCell<T>> {
    if let Some(entry) = entries().find(|entry| entry.handle == handle) {
        return entry.object.downcast_ref().filter(|_| host::exists(handle));
    }
    let stored = host::fields(handle)?;
    let mut fields = Fields { handle, plain: Reader(&stored), tallies: 0, stopped_early: false };
    let object: &RefCell<T> = Box::leak(Box::new(RefCell::new(T::decode(&mut fields))));
    NEWEST.set(Some(Box::leak(Box::new(Entry {
        next: NEWEST.get(),
        handle,
        object,
        address: object.as_ptr().addr(),
        encode: encode::<T>,
        unknown_fields: fields.plain.0.to_vec(),
        as_read: (fields.stopped_early && !created).then(|| encode::<T>(object)),
    }))));
    Some(object)
}

fn encode<T: Object>(object: &dyn Any) -> Vec<u8> {
    let object = object.downcast_ref::<RefCell<T>>().and_then(|object| object.try_borrow().ok());
    let mut bytes = Vec::new();
    object.expect("an object is still borrowed when its transaction ends").encode(&mut bytes);
    bytes
}

pub fn is_held(handle: Handle) -> bool {
    entries().any(|entry| entry.handle == handle)
}

pub fn handle_of<T: Object>(object: &T) -> Option<Handle> {
    let address = std::ptr::from_ref(object).addr();
    let is_it = |entry: &&Entry| entry.address == address && entry.object.is::<RefCell<T>>();
    entries().find(is_it).map(|entry| entry.handle)
}

pub fn save_all() {
    for entry in entries().filter(|entry| host::exists(entry.handle)) {
        let mut bytes = (entry.encode)(entry.object);
        if entry.as_read.as_ref() != Some(&bytes) {
            bytes.extend_from_slice(&entry.unknown_fields);
            host::put(entry.handle, bytes.as_ptr(), bytes.len());
        }
    }
}
