//! The objects that this transaction has in hand. At the end each is encoded again, and the host
//! keeps those that differ.
//!
//! Any two references may name the same object, and only at run time is that known. So each object
//! is in a `RefCell`.

use std::any::Any;
use std::cell::{self, RefCell};

use crate::host::{self, Handle};
use crate::object::{Fields, Object};
use crate::wire::Reader;

/// An object, borrowed to read its fields and to add to its tallies.
pub type Held<T> = cell::Ref<'static, T>;
/// An object, borrowed to change its fields.
pub type HeldMut<T> = cell::RefMut<'static, T>;

struct Entry {
    handle: Handle,
    /// A `RefCell<T>`.
    object: &'static dyn Any,
    address: usize,
    encode: fn(&dyn Any, Handle) -> Vec<u8>,
    /// Stored fields that only a later version of the program knows. They are kept as they are.
    unknown_fields: Vec<u8>,
    /// If an earlier version stored fewer fields: its encoding when read, defaults included.
    as_read: Option<Vec<u8>>,
}

thread_local! {
    static BY_HANDLE: RefCell<Vec<Option<&'static Entry>>> = const { RefCell::new(Vec::new()) };
    static BY_ADDRESS: RefCell<Vec<&'static Entry>> = const { RefCell::new(Vec::new()) };
}

fn by_handle(handle: Handle) -> Option<&'static Entry> {
    BY_HANDLE.with_borrow(|entries| *entries.get(handle as usize)?)
}

fn enter(entry: &'static Entry) {
    BY_HANDLE.with_borrow_mut(|entries| {
        entries.resize(entries.len().max(entry.handle as usize + 1), None);
        entries[entry.handle as usize] = Some(entry);
    });
    BY_ADDRESS.with_borrow_mut(|entries| {
        entries.insert(entries.partition_point(|other| other.address < entry.address), entry);
    });
}

/// `None` if the object does not exist.
pub fn get<T: Object>(handle: Handle, created: bool) -> Option<&'static RefCell<T>> {
    if let Some(entry) = by_handle(handle) {
        return entry.object.downcast_ref().filter(|_| host::exists(handle));
    }
    let stored = host::fields(handle)?;
    let mut fields = Fields { handle, plain: Reader(&stored), tallies: 0, stopped_early: false };
    let object: &RefCell<T> = Box::leak(Box::new(RefCell::new(T::decode(&mut fields))));
    enter(Box::leak(Box::new(Entry {
        handle,
        object,
        address: object.as_ptr().addr(),
        encode: encode::<T>,
        unknown_fields: fields.plain.0.to_vec(),
        as_read: (fields.stopped_early && !created).then(|| encode::<T>(object, handle)),
    })));
    Some(object)
}

fn encode<T: Object>(object: &dyn Any, handle: Handle) -> Vec<u8> {
    let object = object.downcast_ref::<RefCell<T>>().and_then(|object| object.try_borrow().ok());
    let object = object.expect("an object is still borrowed when its transaction ends");
    // A tally's value stays with the host, so moving the field moves no value. Types cannot forbid
    // it, since any two `&mut` can be swapped.
    assert!(
        object
            .tallies()
            .zip(0..)
            .all(|(tally, index)| (tally.handle, tally.index) == (handle, index)),
        "a tally cannot be moved or swapped, nor can an object that has one; use `add`"
    );
    let mut bytes = Vec::new();
    object.encode(&mut bytes);
    bytes
}

pub fn is_held(handle: Handle) -> bool {
    by_handle(handle).is_some()
}

pub fn handle_of<T: Object>(object: &T) -> Option<Handle> {
    let address = std::ptr::from_ref(object).addr();
    let entry = BY_ADDRESS.with_borrow(|entries| {
        Some(entries[entries.binary_search_by_key(&address, |entry| entry.address).ok()?])
    });
    entry.filter(|entry| entry.object.is::<RefCell<T>>()).map(|entry| entry.handle)
}

pub fn save_all() {
    for entry in BY_ADDRESS.take().into_iter().filter(|entry| host::exists(entry.handle)) {
        let mut bytes = (entry.encode)(entry.object, entry.handle);
        if entry.as_read.as_ref() != Some(&bytes) {
            bytes.extend_from_slice(&entry.unknown_fields);
            host::put(entry.handle, bytes.as_ptr(), bytes.len());
        }
    }
}
