//! The little that is asked of a WebAssembly engine.
//!
//! It runs [metered](crate::meter) modules, so it counts nothing and limits nothing, and none of its
//! words reach a verdict. It must make NaNs canonical. So an interpreter can stand in where native
//! code cannot run, and the tests move running programs between the two.

mod cache;
mod interpreter;
mod lent;
mod native;
#[cfg(test)]
mod tests;

use std::sync::Arc;

pub use self::cache::keep_compiled_code_in;
pub(crate) use self::interpreter::Interpreter;
pub use self::native::obstacle_to_native_code;
pub(crate) use self::native::{Native, OUT_OF_STACK};
use crate::EngineFailure;
use crate::memory::Memory;
use crate::run::Run;

pub(crate) trait Engine {
    fn compile(&self, metered: &[u8]) -> Result<Arc<dyn Code>, EngineFailure>;

    /// For a JavaScript engine, which is large, and which many programs share.
    fn compile_once(&self, metered: &[u8]) -> Result<Arc<dyn Code>, EngineFailure> {
        self.compile(metered)
    }
}

pub(crate) trait Code: Send + Sync {
    /// Its memory is all zeros.
    fn instantiate(&self) -> Result<Box<dyn Instance>, EngineFailure>;
}

pub(crate) trait Instance: Send {
    fn memory(&mut self) -> Memory<'_>;

    fn grow(&mut self, pages: u32) -> Result<(), EngineFailure>;

    /// Calls the message of that number, whose calls to the host act on `run`.
    fn call(&mut self, number: usize, run: &mut Run) -> Result<Exit, EngineFailure>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exit {
    Returned,
    /// By a call to the host, which has left the reason in the run.
    Stopped,
    Trapped(Trap),
}

/// Traps are told apart only as far as every engine agrees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Trap {
    #[error("unreachable code was reached")]
    Unreachable,
    #[error("memory access out of bounds")]
    OutOfBounds,
    #[error("integer divide by zero")]
    DivisionByZero,
    #[error("integer overflow")]
    Overflow,
    #[error("indirect call to no function of that type")]
    BadIndirectCall,
}
