//! Lets the host's functions reach a borrowed [`Run`] through a store, which can hold no borrow.
//!
//! The safe way is to leave the program for each read and come back, which takes a second stack.

#![expect(unsafe_code, reason = "a borrow is kept as a pointer while the program runs")]

use std::ptr::NonNull;

use crate::run::Run;

#[derive(Default)]
pub(super) struct Lent(Option<NonNull<Run<'static>>>);

// SAFETY: it holds a pointer only within `lend`, whose callers keep it on their thread.
unsafe impl Send for Lent {}

impl Lent {
    /// Lends `run` to the slot that `slot_of` finds in `store`, while `call` runs.
    ///
    /// # Safety
    /// `slot_of` must always find the same slot, and `call` must neither move it nor use it from
    /// another thread.
    pub unsafe fn lend<S, T>(
        store: &mut S,
        slot_of: fn(&mut S) -> &mut Self,
        run: &mut Run,
        call: impl FnOnce(&mut S) -> T,
    ) -> T {
        struct Loan<'a, S>(&'a mut S, fn(&mut S) -> &mut Lent);

        /// Also if the world panics.
        impl<S> Drop for Loan<'_, S> {
            fn drop(&mut self) {
                self.1(self.0).0 = None;
            }
        }

        slot_of(store).0 = Some(NonNull::from(run).cast());
        let loan = Loan(store, slot_of);
        call(loan.0)
    }

    /// # Panics
    /// If nothing is lent.
    pub fn with<T>(&mut self, work: impl FnOnce(&mut Run) -> T) -> T {
        let mut run = self.0.expect("a program runs only while a run is lent");
        // SAFETY: `lend` has the run borrowed for as long as the pointer is here, and `&mut self`
        // makes this its only use. `work` must accept any lifetime, so it can neither keep one of
        // the run's borrows nor give it another.
        work(unsafe { run.as_mut() })
    }
}
