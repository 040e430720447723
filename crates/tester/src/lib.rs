//! What `hopwire test` does: it reads a [`Script`] of messages and expectations, and plays each
//! test in it against a program.
//!
//! The program runs on the machine that controllers use. Only the cluster is left out: objects
//! are in a map, and one transaction runs at a time. `docs/testing-programs.md` gives the language.

mod cost;
mod judge;
mod listing;
mod script;
mod stage;
mod words;

pub use cost::{Cost, Costs, LARGE_WRITE_BYTES};
pub use judge::{Failure, Mismatch, Tester};
pub use script::{Line, Script, SyntaxError, Test};
pub use stage::Travel;
pub use words::parse_value;
