//! The programs that this node has compiled. All threads share the code, and each has instances.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopwire_model::Digest;
use hopwire_vm::{Machine, Program};
use parking_lot::RwLock;

#[derive(Default)]
pub struct Programs(RwLock<BTreeMap<Digest, Arc<Program>>>);

impl Programs {
    pub fn add(&self, hash: Digest, program: Arc<Program>) {
        self.0.write().insert(hash, program);
    }

    /// Once true, it stays so.
    pub fn has(&self, hash: Digest) -> bool {
        self.0.read().contains_key(&hash)
    }

    /// Returns whether `machine` can now run it.
    pub fn install(&self, hash: Digest, machine: &mut Machine) -> bool {
        machine.has(hash) || self.0.read().get(&hash).map(|it| machine.install(it)).is_some()
    }
}
