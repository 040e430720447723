//! Write Hopwire programs in Rust.
//!
//! Mark a struct [`#[object]`](macro@object) and one `impl` block of it
//! [`#[messages]`](macro@messages). Each message is one transaction: all that it changes, on any
//! controller, is saved together or not at all. A [`Ref`] leads to another object, wherever it
//! lives, and a [`Tally`] holds a balance. `hopwire build` makes the module.

#[cfg(target_arch = "wasm32")]
mod allocator;
mod context;
mod heap;
mod host;
mod object;
mod post;
mod reference;
mod refusal;
mod tally;
mod wire;

pub use context::{Caller, caller, now};
pub use heap::{Held, HeldMut};
pub use hopwire_sdk_macros::{messages, object};
pub use object::Object;
pub use post::{Messages, Timer};
pub use reference::Ref;
pub use tally::Tally;

/// For the code that the macros write.
#[doc(hidden)]
pub mod __private {
    pub use crate::object::{Fields, handle, reply};
    pub use crate::post::Envelope;
    pub use crate::refusal::refuse;
    pub use crate::wire::{Reader, Value};
}
