//! The one instance of a program in which all its transactions on a machine take turns.

use crate::engine::Instance;
use crate::{EngineFailure, Program};

// What the host does for a turn takes none of the program's fuel, but is work all the same.
const FUEL_PER_TURN: u64 = 4_000;
const FUEL_PER_INSTANCE: u64 = 50_000;
const MARKED_BYTES_PER_FUEL: usize = 4;

/// The instance is made when it is first needed.
#[derive(Default)]
pub(crate) struct Guest(Option<Box<dyn Instance>>);

impl Guest {
    /// Gives `turn` an instance as good as new, and adds the cost of keeping it so to `fuel_burnt`.
    pub fn take_turn<T>(
        &mut self,
        program: &Program,
        fuel_burnt: &mut u64,
        turn: impl FnOnce(&mut dyn Instance) -> T,
    ) -> Result<T, EngineFailure> {
        // It is put back only when it is clean, so a turn that panics takes it along.
        let mut instance = match self.0.take() {
            Some(instance) => instance,
            None => program.instantiate()?,
        };
        let answer = turn(&mut *instance);
        let mut memory = instance.memory();
        *fuel_burnt +=
            FUEL_PER_TURN + (memory.reset(&program.image) / MARKED_BYTES_PER_FUEL) as u64;
        if memory.pages() == program.image.pages {
            self.0 = Some(instance);
        } else {
            // Memory cannot shrink. Whoever made it grow pays for the next instance.
            *fuel_burnt +=
                FUEL_PER_INSTANCE + (program.image.bytes() / MARKED_BYTES_PER_FUEL) as u64;
        }
        Ok(answer)
    }
}
