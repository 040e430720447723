//! Takes a transaction as far as it can go here: to its end, or to a read that the world lacks.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use hopwire_model::{Digest, HistoryId, Revision, Version};

use crate::engine::{Instance, OUT_OF_STACK};
use crate::guest::Guest;
use crate::program::Entry;
use crate::refusal::Refusal;
use crate::run::{Ending, Phase, Run};
use crate::transaction::{Transaction, admit, check_ending};
use crate::{
    Compiler, Continuation, Finished, InvalidContinuation, InvalidModule, Invocation, Need,
    Program, Step, World, post,
};

/// The programs that one thread can run. It keeps nothing of any transaction between calls.
///
/// Programs run on the caller's stack, and need a little over 1 MiB of it.
#[derive(Default)]
pub struct Machine {
    programs: BTreeMap<Digest, (Arc<Program>, Guest)>,
    fuel_burnt: u64,
    fuel_of_last_turn: u64,
}

/// One call of [`Machine::start`] or [`Machine::resume`].
struct Turn<'a> {
    program: &'a Program,
    guest: &'a mut Guest,
    fuel_burnt: &'a mut u64,
    own_fuel: &'a mut u64,
    world: &'a mut dyn World,
}

/// What is kept of a program that was stopped in the middle of its code, to [start it again](Machine::restart).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interruption {
    reads: BTreeMap<Need, Version>,
    called_now: bool,
    /// It has outgrown the native stack, and will be interpreted.
    is_out_of_stack: bool,
}

impl Interruption {
    pub fn versions(&self) -> impl Iterator<Item = &Version> {
        self.reads.values()
    }

    /// If so, it must be told the same time again.
    pub fn called_now(&self) -> bool {
        self.called_now
    }
}

/// The world of a second start, which asks for all that the first did. A world notes its reads, as
/// of leases, so it must see only one run.
struct Replay<'a> {
    reads: BTreeMap<Need, Version>,
    world: &'a mut dyn World,
}

impl World for Replay<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        self.reads.remove(need).or_else(|| self.world.read(need))
    }

    fn cut(&self) -> Option<HistoryId> {
        self.world.cut()
    }

    fn log(&mut self, line: &[u8]) {
        self.world.log(line);
    }
}

impl Machine {
    pub fn new() -> Self {
        Self::default()
    }

    /// Compiles and installs, for tools and tests. What it compiles is kept until the process ends.
    pub fn load(&mut self, program: Digest, module: &[u8]) -> Result<(), InvalidModule> {
        static COMPILER: LazyLock<Compiler> = LazyLock::new(Compiler::default);
        if !self.has(program) {
            self.install(&COMPILER.compile(program, module)?);
        }
        Ok(())
    }

    /// Makes a compiled program ready to run. It is cheap, and does nothing the second time.
    pub fn install(&mut self, program: &Arc<Program>) {
        self.programs.entry(program.digest).or_insert_with(|| (program.clone(), Guest::default()));
    }

    pub fn retain(&mut self, keeps: impl Fn(Digest) -> bool) {
        self.programs.retain(|&program, _| keeps(program));
    }

    pub fn has(&self, program: Digest) -> bool {
        self.programs.contains_key(&program)
    }

    /// The work that this machine has done since the last call. Unlike a program's own fuel it
    /// depends on where the program was suspended, so it may decide no verdict.
    pub fn take_fuel_burnt(&mut self) -> u64 {
        std::mem::take(&mut self.fuel_burnt)
    }

    /// What the program itself burnt when it was last started or resumed. For a run that was never
    /// suspended, that is what its limit counts.
    pub fn fuel_of_last_turn(&self) -> u64 {
        self.fuel_of_last_turn
    }

    /// If the program ends here, its writes bear `revision`. The program never sees it. Whoever
    /// may commit them must draw a new one for each call, of this or of [`Self::resume`].
    ///
    /// # Panics
    /// If the invocation's program is not installed.
    pub fn start(
        &mut self,
        invocation: &Invocation,
        revision: Revision,
        world: &mut impl World,
    ) -> Step {
        let step = self.start_once(invocation, revision, world);
        self.outgrow_stack(step, invocation, revision, world)
    }

    /// Runs an interrupted program from its beginning, whatever fuel `world` allows. That is asked only
    /// for what the program had not yet read.
    ///
    /// # Panics
    /// If the invocation's program is not installed.
    pub fn restart(
        &mut self,
        invocation: &Invocation,
        Interruption { reads, .. }: Interruption,
        revision: Revision,
        world: &mut dyn World,
    ) -> Step {
        let world = &mut Replay { reads, world };
        let step = self.start_once(invocation, revision, world);
        self.outgrow_stack(step, invocation, revision, world)
    }

    fn start_once(
        &mut self,
        invocation: &Invocation,
        revision: Revision,
        world: &mut dyn World,
    ) -> Step {
        let turn = self.turn(invocation, world).expect("the program is installed");
        turn.start(Transaction::new(invocation, revision))
    }

    fn outgrow_stack(
        &mut self,
        step: Step,
        invocation: &Invocation,
        revision: Revision,
        world: &mut dyn World,
    ) -> Step {
        match step {
            Step::Interrupted(it) if it.is_out_of_stack && world.fuel_allowed().is_none() => {
                self.restart(invocation, it, revision, world)
            }
            step => step,
        }
    }

    /// Asks `world` for the same need again. If it is still not met, the continuation comes back
    /// as it was, and no code has run.
    pub fn resume(
        &mut self,
        invocation: &Invocation,
        mut continuation: Continuation,
        revision: Revision,
        world: &mut impl World,
    ) -> Result<Step, InvalidContinuation> {
        let turn = (self.turn(invocation, world))
            .ok_or(InvalidContinuation::ProgramNotLoaded(invocation.program))?;
        if !continuation.could_come_from(invocation) {
            return Err(InvalidContinuation::Damaged);
        }
        let Some(version) = turn.world.read(&continuation.need) else {
            return Ok(Step::Suspended { need: continuation.need.clone(), continuation });
        };
        let step = turn.carry_on(Transaction::new(invocation, revision), continuation, version);
        let step = step.ok_or(InvalidContinuation::Damaged)?;
        Ok(self.outgrow_stack(step, invocation, revision, world))
    }

    fn turn<'a>(
        &'a mut self,
        invocation: &Invocation,
        world: &'a mut dyn World,
    ) -> Option<Turn<'a>> {
        let (program, guest) = self.programs.get_mut(&invocation.program)?;
        self.fuel_of_last_turn = 0;
        let (fuel_burnt, own_fuel) = (&mut self.fuel_burnt, &mut self.fuel_of_last_turn);
        Some(Turn { program, guest, fuel_burnt, own_fuel, world })
    }
}

impl<'a> Turn<'a> {
    fn start(self, transaction: Transaction<'a>) -> Step {
        let need = Need { object: transaction.invocation.call.object.clone(), at: None };
        match self.world.read(&need) {
            Some(version) => self.begin(transaction, need, version),
            None => transaction.suspend(need, None),
        }
    }

    fn begin(self, mut transaction: Transaction<'a>, need: Need, version: Version) -> Step {
        let inserted = transaction.footprint.insert(need, version).map(drop);
        if !transaction.invocation.call.object.is_letter() {
            return self.enter(transaction, inserted);
        }
        if post::is_decision(&transaction.invocation.call) {
            let ending = inserted.and_then(|()| post::decide(&mut transaction));
            return Step::Finished(transaction.finish(ending));
        }
        match inserted.and_then(|()| post::unseal(&mut transaction)) {
            Ok(target) => match self.world.read(&target) {
                Some(version) => self.enter_target(transaction, target, version),
                None => transaction.suspend(target, None),
            },
            Err(refusal) => Step::Finished(transaction.finish(Err(refusal))),
        }
    }

    fn enter_target(
        self,
        mut transaction: Transaction<'a>,
        target: Need,
        version: Version,
    ) -> Step {
        let handed = post::hand_over(&mut transaction, target, version, &self.program.schema);
        self.enter(transaction, handed)
    }

    fn enter(self, mut transaction: Transaction<'a>, so_far: Result<(), Refusal>) -> Step {
        match so_far.and_then(|()| admit(&mut transaction, self.program)) {
            Ok(entry) => {
                let step =
                    self.run(transaction, entry, |run, instance| Some(run.begin(instance, entry)));
                step.expect("only a continuation can be damaged")
            }
            Err(refusal) => {
                let ignored_arguments = !matches!(refusal, Refusal::BadArguments);
                Step::Finished(Finished { ignored_arguments, ..transaction.finish(Err(refusal)) })
            }
        }
    }

    fn carry_on(
        self,
        fresh: Transaction<'a>,
        continuation: Continuation,
        version: Version,
    ) -> Option<Step> {
        let Continuation { need, footprint, result, frozen, program: _ } = continuation;
        let mut transaction = Transaction { footprint, result, ..fresh };
        let Some(frozen) = frozen else {
            return Some(match transaction.footprint.len() {
                0 => self.begin(transaction, need, version),
                _ => self.enter_target(transaction, need, version),
            });
        };
        if transaction.is_delivery() {
            let enclosed = post::enclosed_call(&mut transaction, &self.program.schema).ok()?;
            transaction.enclosed = Some(enclosed.into());
        }
        let entry = self.program.entry(transaction.call())?;
        self.run(transaction, entry, |run, instance| {
            run.resume(instance, entry, &frozen, (need, version))
        })
    }

    fn run(
        self,
        transaction: Transaction<'a>,
        entry: Entry,
        go: impl FnOnce(&mut Run, &mut dyn Instance) -> Option<Ending>,
    ) -> Option<Step> {
        let Self { program, guest, fuel_burnt, own_fuel, world } = self;
        let mut run = Run::new(program, transaction, world);
        let ending = guest.take_turn(program, fuel_burnt, |instance| go(&mut run, instance));
        *fuel_burnt += run.fuel_burnt;
        *own_fuel = run.fuel_burnt;
        let Run { mut transaction, phase, .. } = run;
        Some(match ending.unwrap_or_else(|failure| Some(Ending::Failed(failure)))? {
            Ending::Finished(ending) => {
                let ending = ending.and_then(|()| check_ending(entry, &mut transaction));
                Step::Finished(transaction.finish(ending))
            }
            Ending::Suspended(need, frozen) => transaction.suspend(need, Some(frozen)),
            Ending::Interrupted => interrupt(&transaction, phase, false),
            Ending::Failed(failure) if failure.0 == OUT_OF_STACK => {
                program.interpret_from_now_on();
                *guest = Guest::default();
                interrupt(&transaction, phase, true)
            }
            Ending::Failed(failure) => Step::Failed(failure),
        })
    }
}

fn interrupt(
    Transaction { footprint, .. }: &Transaction,
    phase: Phase,
    is_out_of_stack: bool,
) -> Step {
    let reads = footprint.reads().map(|(need, version)| (need.clone(), version.clone()));
    let mut reads = BTreeMap::from_iter(reads);
    if let Phase::Rewinding { need, version, .. } = phase {
        reads.insert(need, version);
    }
    Step::Interrupted(Interruption { reads, called_now: footprint.called_now, is_out_of_stack })
}
