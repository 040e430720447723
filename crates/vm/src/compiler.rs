//! Compiles each program once, however many machines run it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use hopwire_model::Digest;

use crate::engine::{Interpreter, Native, obstacle_to_native_code};
use crate::{InvalidModule, Program};

type Compiled = Result<Arc<Program>, InvalidModule>;
type Programs = BTreeMap<Digest, Arc<OnceLock<Compiled>>>;

/// A cache of compiled programs, which any number of threads may share.
#[derive(Default)]
pub struct Compiler {
    programs: Mutex<Programs>,
}

impl Compiler {
    /// `program` is the digest of `module`. Callers that ask for the same program wait for the
    /// first, and those that ask for another do not.
    pub fn compile(&self, program: Digest, module: &[u8]) -> Compiled {
        let slot = self.programs().entry(program).or_default().clone();
        let compiled = slot.get_or_init(|| match obstacle_to_native_code() {
            None => Program::compile(&Native, program, module).map(Arc::new),
            Some(_) => Program::compile(&Interpreter, program, module).map(Arc::new),
        });
        if compiled.is_err() {
            // The engine may do better next time, and an invalid module is soon found so again.
            self.programs().remove(&program);
        }
        compiled.clone()
    }

    /// Its code goes once no machine has it either.
    pub fn forget(&self, program: Digest) {
        self.programs().remove(&program);
    }

    fn programs(&self) -> MutexGuard<'_, Programs> {
        self.programs.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
