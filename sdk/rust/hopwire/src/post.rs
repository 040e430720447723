//! Sending a message to another object, to be delivered as a transaction of its own.

use crate::wire::{Reader, Value};
use crate::{Object, Ref, host, refuse};

const AT_ONCE: i64 = -1;

/// An object that takes messages. [`#[messages]`](macro@crate::messages) implements it.
pub trait Messages: Object {
    /// Has a method for each message, with the same parameters, that sends it.
    type Post: From<Envelope>;
}

/// Where a letter is to go, and when.
pub struct Envelope {
    target: String,
    due: i64,
}

/// A letter that was sent. It may be a field or a result. The default is the null timer.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timer(Ref<()>);

impl<T: Messages> Ref<T> {
    /// `payee.send().notify(5)` is saved with this transaction, and then delivered exactly once.
    /// An object's letters to one target arrive in order.
    #[must_use = "name the message, as in `send().notify(5)`"]
    pub fn send(&self) -> T::Post {
        self.address(AT_ONCE)
    }

    /// Like [`send`](Self::send), but it arrives no earlier than `time`, as `now` tells it.
    #[must_use = "name the message, as in `send_at(time).expire()`"]
    pub fn send_at(&self, time: i64) -> T::Post {
        self.address(time.max(0))
    }

    fn address(&self, due: i64) -> T::Post {
        if self.is_null() {
            refuse!("not_found", "the reference is null");
        }
        Envelope { target: self.id().into(), due }.into()
    }
}

impl Envelope {
    pub fn post(self, message: &str, arguments: &[u8]) -> Timer {
        let letter = host::send(
            self.target.as_ptr(),
            self.target.len(),
            message.as_ptr(),
            message.len(),
            arguments.as_ptr(),
            arguments.len(),
            self.due,
        );
        Timer(Ref::with_id(host::id(letter)))
    }
}

impl Timer {
    /// The id of the letter, which its sender can read like any object. "" for the null timer.
    pub fn id(&self) -> &str {
        self.0.id()
    }

    /// True if it was still waiting, and so will now never be delivered.
    pub fn cancel(&self) -> bool {
        !self.0.is_null() && host::cancel(self.0.open("")) != 0
    }
}

impl Value for Timer {
    fn read(reader: &mut Reader) -> Self {
        Self(Ref::read(reader))
    }

    fn write(&self, bytes: &mut Vec<u8>) {
        self.0.write(bytes);
    }
}
