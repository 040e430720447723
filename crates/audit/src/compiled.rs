//! The compiled code of the versions that have lately been run. All threads share it.
//!
//! A record is read in order, so a version that several others have followed is seldom wanted again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;

use hopwire_model::Digest;
use hopwire_vm::{Compiler, InvalidModule, Machine};

/// Of each program. One that was dropped is compiled again if it is wanted.
const VERSIONS_KEPT: usize = 4;

#[derive(Default)]
pub(crate) struct Compiled {
    compiler: Compiler,
    /// By the program's name, oldest first.
    kept: Mutex<BTreeMap<String, VecDeque<Digest>>>,
}

impl Compiled {
    /// Makes `machine` ready to run a version of the program `name`. When it takes a new one, it lets go
    /// of those that have been dropped.
    pub fn install(
        &self,
        name: &str,
        hash: Digest,
        module: &[u8],
        machine: &mut Machine,
    ) -> Result<(), InvalidModule> {
        if machine.has(hash) {
            return Ok(());
        }
        let program = self.compiler.compile(hash, module)?;
        let mut kept = self.kept.lock().expect("a panic ends the audit");
        let versions = kept.entry(name.into()).or_default();
        versions.retain(|&other| other != hash);
        versions.push_back(hash);
        if versions.len() > VERSIONS_KEPT {
            versions.pop_front().into_iter().for_each(|oldest| self.compiler.forget(oldest));
        }
        machine.retain(|held| kept.values().any(|versions| versions.contains(&held)));
        machine.install(&program);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    const MODULE: &[u8] = include_bytes!("../../vm/tests/fixture/fixture.wasm");

    #[test]
    fn a_version_that_others_of_its_program_have_followed_is_freed_and_can_be_brought_back() {
        let (compiled, mut machine) = (Compiled::default(), Machine::new());
        let [other, first] = ["other", "first"].map(|it| Digest::of(it.as_bytes()));
        compiled.install("shop", other, MODULE, &mut machine).unwrap();
        compiled.install("bank", first, MODULE, &mut machine).unwrap();
        let code = Arc::downgrade(&compiled.compiler.compile(first, MODULE).unwrap());
        for later in 0..VERSIONS_KEPT as u8 {
            assert!(machine.has(first));
            compiled.install("bank", Digest::of(&[later]), MODULE, &mut machine).unwrap();
        }
        assert!(code.upgrade().is_none() && machine.has(other));
        compiled.install("bank", first, MODULE, &mut machine).unwrap();
        assert!(machine.has(first));
    }
}
