//! A program's stay in one instance: from its beginning or its arrival, to its end or its next hop.
//!
//! The module has been through Binaryen's asyncify, so it can write its own call stack into
//! memory (unwind) and build it again from there (rewind). Neither may leave a trace, or a run
//! with hops could differ from one without. So memory, globals and fuel are recorded at the call
//! to `open`, *before* unwinding, and are put back at that same call, *after* rewinding. In
//! between, the start of memory is borrowed to hold the stack.

use hopwire_model::Version;

use crate::continuation::Frozen;
use crate::engine::{Exit, Instance, Trap};
use crate::footprint::Handle;
use crate::limits::FUEL_MAX;
use crate::memory::{Cell, Memory};
use crate::meter::Fault;
use crate::program::Entry;
use crate::refusal::Refusal;
use crate::transaction::Transaction;
use crate::{EngineFailure, Need, Program, World, script};

/// The values of asyncify's state. Its other global, the address of the header, is left at zero.
const UNWINDING: i32 = 1;
const REWINDING: i32 = 2;
/// The address of the top of the unwound stack, then the address of the end of its room.
const HEADER_BYTES: usize = 8;
/// Moving visits each frame once, so this stops only a module that does not really unwind.
const MOVE_FUEL: i32 = 2 * FUEL_MAX as i32;
/// Enough for most patches, and their stacks.
const USUAL_STATE_BYTES: usize = 2048;

pub(crate) struct Run<'a> {
    pub program: &'a Program,
    pub transaction: Transaction<'a>,
    pub world: &'a mut dyn World,
    pub phase: Phase,
    /// The [`Entry::number`] of its message.
    pub entry: usize,
    /// Unwinding and rewinding included.
    pub fuel_burnt: u64,
    /// What the instance was last given.
    fuel_given: i32,
    /// What the program has a right to beyond that, and its world does not allow it here.
    fuel_withheld: u32,
}

pub(crate) enum Phase {
    Running,
    Refused(Refusal),
    /// The state lacks only its stack.
    Unwinding {
        need: Need,
        fuel: u32,
        pages: u32,
        state: Vec<u8>,
    },
    /// `saved` is the globals, and then the memory that the stack borrowed.
    Rewinding {
        need: Need,
        version: Version,
        fuel: u32,
        saved: Vec<u8>,
    },
}

pub(crate) enum Ending {
    Finished(Result<(), Refusal>),
    Suspended(Need, Frozen),
    Interrupted,
    Failed(EngineFailure),
}

impl<'a> Run<'a> {
    pub fn new(
        program: &'a Program,
        transaction: Transaction<'a>,
        world: &'a mut dyn World,
    ) -> Self {
        let phase = Phase::Running;
        let (entry, fuel_burnt, fuel_given, fuel_withheld) = Default::default();
        Self { program, transaction, world, phase, entry, fuel_burnt, fuel_given, fuel_withheld }
    }

    /// Runs a message from its beginning, on an instance as good as new.
    pub fn begin(&mut self, instance: &mut dyn Instance, entry: Entry) -> Ending {
        let fuel = self.withhold_from(self.program.fuel_max().cast_unsigned());
        self.enter(instance, entry, fuel)
    }

    /// Returns how much of the program's `fuel` it may burn here.
    fn withhold_from(&mut self, fuel: u32) -> i32 {
        let allowed = self.world.fuel_allowed().map_or(fuel, |it| it.min(fuel.into()) as u32);
        self.fuel_withheld = fuel - allowed;
        allowed.cast_signed()
    }

    /// Brings the program back to its call to `open`, which finds `version`, and runs on. `None` if
    /// `frozen` cannot be this program's.
    pub fn resume(
        &mut self,
        instance: &mut dyn Instance,
        entry: Entry,
        frozen: &Frozen,
        (need, version): (Need, Version),
    ) -> Option<Ending> {
        let (program, fuel) = (self.program, frozen.fuel);
        let (patch, stack) = frozen.state.split_at_checked(frozen.patch_bytes as usize)?;
        let is_plausible = fuel <= program.fuel_max().cast_unsigned()
            && frozen.pages <= program.pages_max
            && HEADER_BYTES + stack.len() <= program.stack_bytes();
        let growth = frozen.pages.checked_sub(program.image.pages).filter(|_| is_plausible)?;
        if growth > 0
            && let Err(failure) = instance.grow(growth)
        {
            return Some(Ending::Failed(failure));
        }
        let mut memory = instance.memory();
        memory.apply_patch(patch)?;
        let borrowed = &memory.program()[..HEADER_BYTES + stack.len()];
        let saved = [memory.globals(&program.image), borrowed].concat();
        self.phase = Phase::Rewinding { need, version, fuel, saved };
        self.start_moving(&mut memory, REWINDING, stack);
        Some(self.enter(instance, entry, MOVE_FUEL))
    }

    /// For `open`, when the world lacks the object. The program then unwinds.
    pub fn depart(&mut self, memory: &mut Memory, need: Need) {
        let mut state = Vec::with_capacity(USUAL_STATE_BYTES);
        memory.write_patch(&self.program.image, &mut state);
        let fuel = memory.get(Cell::FUEL).cast_unsigned() + self.fuel_withheld;
        self.phase = Phase::Unwinding { need, fuel, pages: memory.pages(), state };
        self.start_moving(memory, UNWINDING, &[]);
        self.refuel(memory, MOVE_FUEL);
    }

    /// For `open`, when the program has rewound to it. `None` if it was not rewinding.
    pub fn arrive(&mut self, memory: &mut Memory) -> Option<Result<Handle, Refusal>> {
        let phase = std::mem::replace(&mut self.phase, Phase::Running);
        let Phase::Rewinding { need, version, fuel, saved } = phase else {
            self.phase = phase;
            return None;
        };
        let borrowed = memory.restore_globals(&self.program.image, &saved);
        memory.write(0, borrowed);
        let fuel = self.withhold_from(fuel);
        self.refuel(memory, fuel);
        Some(self.transaction.footprint.insert(need, version))
    }

    fn start_moving(&self, memory: &mut Memory, state: i32, stack: &[u8]) {
        let header = [HEADER_BYTES + stack.len(), self.program.stack_bytes()];
        memory.write(0, header.map(|address| (address as u32).to_le_bytes()).as_flattened());
        memory.write(HEADER_BYTES, stack);
        memory.set(self.program.asyncify_state, state);
    }

    fn refuel(&mut self, memory: &mut Memory, fuel: i32) {
        let left = memory.get(Cell::FUEL).clamp(0, self.fuel_given);
        self.fuel_burnt += (self.fuel_given - left) as u64;
        self.fuel_given = fuel;
        memory.set(Cell::FUEL, fuel);
    }

    fn enter(&mut self, instance: &mut dyn Instance, entry: Entry, fuel: i32) -> Ending {
        self.entry = entry.number;
        match self.program.is_script {
            true => self.call_script(instance, script::RUN, fuel),
            false => self.call(instance, entry.number, fuel),
        }
    }

    /// After a crash the JavaScript frames are still in memory, so the engine is asked where it was.
    pub fn call_script(&mut self, instance: &mut dyn Instance, export: usize, fuel: i32) -> Ending {
        let crash = match self.call(instance, export, fuel) {
            Ending::Finished(Err(refusal)) if refusal.is_crash() => refusal,
            ending => return ending,
        };
        // That has fuel of its own, and running out of it only leaves the place unknown.
        self.fuel_withheld = 0;
        let place = match self.call(instance, script::LOCATE, script::LOCATE_FUEL) {
            Ending::Finished(Ok(())) => str::from_utf8(&self.transaction.result).ok(),
            Ending::Failed(failure) => return Ending::Failed(failure),
            _ => None,
        };
        Ending::Finished(Err(crash.at(place.filter(|place| !place.is_empty()).map(Into::into))))
    }

    fn call(&mut self, instance: &mut dyn Instance, export: usize, fuel: i32) -> Ending {
        let mut memory = instance.memory();
        memory.set(Cell::STACK, self.program.stack_bytes() as i32);
        memory.set(Cell::FAULT, 0);
        self.refuel(&mut memory, fuel);
        let exit = instance.call(export, self);
        let mut memory = instance.memory();
        self.refuel(&mut memory, 0);
        if exit == Ok(Exit::Trapped(Trap::OutOfBounds)) {
            memory.mark_the_end();
        }
        exit.and_then(|exit| self.ending(exit, &memory)).unwrap_or_else(Ending::Failed)
    }

    fn ending(&mut self, exit: Exit, memory: &Memory) -> Result<Ending, EngineFailure> {
        let crash = match (Fault::from_code(memory.get(Cell::FAULT)), exit) {
            (Some(Fault::MemoryDenied), _) => return Err(EngineFailure("out of memory".into())),
            (Some(Fault::OutOfFuel), _) => Some(Refusal::OutOfFuel),
            (Some(Fault::StackOverflow), _) => Some(Refusal::StackOverflow),
            (Some(Fault::OutOfMemory), _) => {
                Some(Refusal::OutOfMemory(self.program.memory_bytes_max()))
            }
            (None, Exit::Trapped(trap)) => Some(Refusal::Trapped(trap.to_string())),
            (None, Exit::Returned | Exit::Stopped) => None,
        };
        let refusal = match (std::mem::replace(&mut self.phase, Phase::Running), crash) {
            (Phase::Running, None) => return Ok(Ending::Finished(Ok(()))),
            (Phase::Running, Some(Refusal::OutOfFuel))
            | (Phase::Refused(Refusal::OutOfFuel), _)
                if self.fuel_withheld > 0 =>
            {
                return Ok(Ending::Interrupted);
            }
            (Phase::Running, Some(refusal)) | (Phase::Refused(refusal), _) => {
                self.locate(refusal, memory)
            }
            (Phase::Rewinding { .. }, _) => Refusal::misuse("it did not rewind when asked"),
            (Phase::Unwinding { need, fuel, pages, mut state }, _) => {
                match self.unwound_stack(memory).filter(|_| exit == Exit::Returned) {
                    Some(stack) => {
                        let patch_bytes = state.len() as u32;
                        state.extend_from_slice(stack);
                        let frozen = Frozen { fuel, pages, patch_bytes, state: state.into() };
                        return Ok(Ending::Suspended(need, frozen));
                    }
                    None => Refusal::misuse("it did not unwind when asked"),
                }
            }
        };
        Ok(Ending::Finished(Err(refusal)))
    }

    fn unwound_stack<'m>(&self, memory: &'m Memory) -> Option<&'m [u8]> {
        let room = &memory.program()[..self.program.stack_bytes()];
        room.get(HEADER_BYTES..u32::from_le_bytes(*room.first_chunk()?) as usize)
    }

    fn locate(&self, refusal: Refusal, memory: &Memory) -> Refusal {
        let places = self.program.places.as_ref().filter(|_| refusal.is_crash());
        refusal.at(places.and_then(|places| places.spell(memory)))
    }
}
