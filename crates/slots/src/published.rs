//! A value that one thread owns, and that others may read between any two of its changes.
//!
//! The owner reads it with no lock, since nobody else writes. It locks only for the moment of a change.

use std::hint::spin_loop;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use parking_lot::{RwLock, RwLockWriteGuard};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A few microseconds, in which any read or change ends unless its thread has lost its core.
const SPINS: usize = 256;

pub struct Published<T>(Arc<RwLock<Apart<T>>>);

/// Another thread's way to a [`Published`] value.
pub struct Viewer<T>(Arc<RwLock<Apart<T>>>);

/// Readers write to the lock, so the value lies in other cache lines. It goes with its owner.
#[repr(align(64))]
struct Apart<T>(Option<T>);

impl<T> Published<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new(RwLock::new(Apart(Some(value)))))
    }

    pub fn viewer(&self) -> Viewer<T> {
        Viewer(self.0.clone())
    }

    /// Viewers see nothing for as long as the result is kept.
    #[inline]
    pub fn change(&mut self) -> impl DerefMut<Target = T> {
        let guard = spin(|| self.0.try_write()).unwrap_or_else(|| self.0.write());
        RwLockWriteGuard::map(guard, |it| it.0.as_mut().expect("its owner is here"))
    }
}

impl<T> Deref for Published<T> {
    type Target = T;

    #[inline]
    #[allow(unsafe_code, reason = "a lock for each read would take its line from the viewers")]
    fn deref(&self) -> &T {
        // SAFETY: only `change` and `drop` write, and both borrow the one owner exclusively. So neither can
        // run while this reference lives, and viewers only read.
        let Apart(value) = unsafe { &*self.0.data_ptr() };
        value.as_ref().expect("its owner is here")
    }
}

impl<T> Drop for Published<T> {
    fn drop(&mut self) {
        let value = self.0.write().0.take();
        drop(value);
    }
}

impl<T> Viewer<T> {
    /// It never blocks. `None` if a change takes long, or the owner has gone.
    #[inline]
    pub fn read<R>(&self, read: impl FnOnce(&T) -> R) -> Option<R> {
        spin(|| self.0.try_read())?.0.as_ref().map(read)
    }

    pub fn is_of(&self, owner: &Published<T>) -> bool {
        Arc::ptr_eq(&self.0, &owner.0)
    }
}

#[inline]
fn spin<G>(lock: impl Fn() -> Option<G>) -> Option<G> {
    lock().or_else(|| (0..SPINS).inspect(|_| spin_loop()).find_map(|_| lock()))
}

impl<T: Default> Default for Published<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T: Serialize> Serialize for Published<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        T::serialize(self, serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Published<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_viewer_sees_whole_changes_and_nothing_once_the_owner_has_gone() {
        let mut owner = Published::new(vec![0_u32]);
        let viewer = owner.viewer();
        let changing = owner.change();
        assert_eq!(viewer.read(Vec::len), None);
        drop(changing);
        std::thread::scope(|threads| {
            let reader = threads.spawn(|| {
                let look = |it: &Vec<u32>| (it[0], it.iter().all(|&other| other == it[0]));
                let looks = std::iter::repeat_with(|| viewer.read(look)).flatten();
                looks.take_while(|&(round, _)| round < 20_000).all(|(_, is_whole)| is_whole)
            });
            for round in 1..=20_000 {
                let mut value = owner.change();
                value.resize(1 + round as usize % 100, 0);
                value.fill(round);
            }
            assert!(reader.join().unwrap());
        });
        drop(owner);
        assert_eq!(viewer.read(Vec::len), None);
    }
}
