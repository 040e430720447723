//! The programs that this node has compiled. All threads share the code, and each has instances.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopwire_model::Digest;
use hopwire_vm::{Machine, Program};
use parking_lot::RwLock;

/// Work may still be under way for a version that has just been replaced. An older one is compiled
/// again if it is wanted.
const REPLACED_KEPT: usize = 4;

/// Each with a number that says in which order they came.
#[derive(Default)]
pub struct Programs(RwLock<BTreeMap<Digest, (u64, Arc<Program>)>>);

impl Programs {
    pub fn add(&self, hash: Digest, program: Arc<Program>) {
        let mut all = self.0.write();
        let number = all.values().map(|(number, _)| number + 1).max().unwrap_or(0);
        all.insert(hash, (number, program));
    }

    /// Returns those that it has dropped.
    pub fn drop_replaced(&self, is_in_force: impl Fn(Digest) -> bool) -> Vec<Digest> {
        let mut all = self.0.write();
        let mut replaced = Vec::from_iter(all.keys().copied().filter(|&it| !is_in_force(it)));
        replaced.sort_by_key(|hash| all[hash].0);
        replaced.truncate(replaced.len().saturating_sub(REPLACED_KEPT));
        all.retain(|hash, _| !replaced.contains(hash));
        replaced
    }

    pub fn has(&self, hash: Digest) -> bool {
        self.0.read().contains_key(&hash)
    }

    /// Returns whether `machine` can now run it. When it takes a new one, it lets go of those that
    /// have been dropped.
    pub fn install(&self, hash: Digest, machine: &mut Machine) -> bool {
        machine.has(hash) || {
            let all = self.0.read();
            machine.retain(|hash| all.contains_key(&hash));
            all.get(&hash).map(|(_, program)| machine.install(program)).is_some()
        }
    }
}

#[cfg(test)]
mod tests {
    use hopwire_vm::Compiler;

    use super::*;

    const MODULE: &[u8] = include_bytes!("../../vm/tests/fixture/fixture.wasm");

    #[test]
    fn a_replaced_version_is_dropped_and_can_be_brought_back() {
        let (programs, compiler, mut machine) =
            (Programs::default(), Compiler::default(), Machine::new());
        let versions = Vec::from_iter((0..REPLACED_KEPT as u8 + 3).map(|it| Digest::of(&[it])));
        let (other, first) = (versions[0], versions[1]);
        let mut add = |hash, current| {
            programs.add(hash, compiler.compile(hash, MODULE).unwrap());
            let dropped = programs.drop_replaced(|it| it == other || it == current);
            assert!(programs.install(hash, &mut machine));
            assert!(machine.has(other) && dropped.iter().all(|&it| !machine.has(it)));
            dropped
        };
        assert_eq!(Vec::from_iter(versions.iter().flat_map(|&it| add(it, it))), [first]);
        assert_eq!(add(first, versions[versions.len() - 1]), [versions[2]]);
    }
}
