//! Drives a program from one read to the next, until it ends or the world has nothing to give.

use std::collections::BTreeMap;

use bytes::Bytes;
use hopwire_model::schema::{Kind, Message, Senders, Type};
use hopwire_model::value::Reader;
use hopwire_model::{Call, Digest, Revision, Role, Schema, Verdict, Version};

use crate::continuation::{Frozen, program_prefix};
use crate::footprint::{ADDRESSED, Footprint};
use crate::guest::{Entry, Guest, Paused, Stop};
use crate::host::Transaction;
use crate::program::Program;
use crate::refusal::Refusal;
use crate::{
    Continuation, Finished, InvalidContinuation, InvalidModule, Invocation, Need, Step, World, post,
};

/// The programs that one thread can run. It keeps nothing of any transaction between calls.
#[derive(Default)]
pub struct Machine {
    programs: BTreeMap<Digest, Loaded>,
    /// Of the programs that may be dropped. Work that was accepted before that may yet start one.
    modules: BTreeMap<Digest, Bytes>,
    fuel_burnt: u64,
}

/// A program, and the one instance that all its transactions take turns in.
struct Loaded {
    program: Program,
    guest: Guest,
}

impl Machine {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn load(&mut self, program: Digest, module: &[u8]) -> Result<(), InvalidModule> {
        if !self.has(program) {
            let compiled = Program::compile(module)?;
            let guest = Guest::instantiate(&compiled)?;
            self.programs.insert(program, Loaded { program: compiled, guest });
        }
        Ok(())
    }

    /// For a machine that outlives deployments. Loading a version that is `in_force` drops the code and
    /// memory of those that are not. They can still be run, and are then compiled again.
    pub fn load_version(
        &mut self,
        program: Digest,
        module: &Bytes,
        in_force: impl Fn(Digest) -> bool,
    ) -> Result<(), InvalidModule> {
        self.load(program, module)?;
        self.modules.insert(program, module.clone());
        if in_force(program) {
            self.programs.retain(|&it, _| in_force(it) || !self.modules.contains_key(&it));
        }
        Ok(())
    }

    fn restore_if_dropped(&mut self, program: Digest) {
        if !self.has(program)
            && let Some(module) = self.modules.get(&program).cloned()
        {
            self.load(program, &module).expect("it was loaded before");
        }
    }

    pub fn has(&self, program: Digest) -> bool {
        self.programs.contains_key(&program)
    }

    /// The work that this machine has done since the last call. Unlike a program's own fuel it
    /// depends on where the program was suspended, so it may decide no verdict.
    pub fn take_fuel_burnt(&mut self) -> u64 {
        std::mem::take(&mut self.fuel_burnt)
    }

    /// If the program ends here, its writes bear `revision`. The program never sees it. Whoever
    /// may commit them must draw a new one for each call, of this or of [`Self::resume`].
    ///
    /// # Panics
    /// If the invocation's program was never loaded.
    pub fn start(
        &mut self,
        invocation: &Invocation,
        revision: Revision,
        world: &mut impl World,
    ) -> Step {
        self.restore_if_dropped(invocation.program);
        let loaded = self.programs.get_mut(&invocation.program).expect("the program is loaded");
        let need = Need { object: invocation.call.object.clone(), at: None };
        let transaction = Transaction::new(invocation, revision);
        let Some(version) = world.read(&need) else {
            return suspended(transaction, need, None);
        };
        let step = loaded.begin(transaction, need, version, world);
        self.fuel_burnt += loaded.guest.take_fuel_burnt();
        loaded.renew();
        step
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
        self.restore_if_dropped(invocation.program);
        let loaded = (self.programs.get_mut(&invocation.program))
            .ok_or(InvalidContinuation::ProgramNotLoaded(invocation.program))?;
        if !continuation.could_come_from(invocation) {
            return Err(InvalidContinuation::Damaged);
        }
        let Some(version) = world.read(&continuation.need) else {
            return Ok(Step::Suspended { need: continuation.need.clone(), continuation });
        };
        let step =
            loaded.carry_on(Transaction::new(invocation, revision), continuation, version, world);
        self.fuel_burnt += loaded.guest.take_fuel_burnt();
        loaded.renew();
        step.ok_or(InvalidContinuation::Damaged)
    }
}

impl Loaded {
    fn begin(
        &mut self,
        mut transaction: Transaction,
        need: Need,
        version: Version,
        world: &mut impl World,
    ) -> Step {
        let inserted = transaction.footprint.insert(need, version).map(drop);
        if !transaction.invocation.call.object.is_letter() {
            return self.enter(transaction, inserted, world);
        }
        match inserted.and_then(|()| post::unseal(&mut transaction)) {
            Ok(target) => match world.read(&target) {
                Some(version) => self.enter_target(transaction, target, version, world),
                None => suspended(transaction, target, None),
            },
            Err(refusal) => finished(transaction, Err(refusal)),
        }
    }

    fn enter_target(
        &mut self,
        mut transaction: Transaction,
        target: Need,
        version: Version,
        world: &mut impl World,
    ) -> Step {
        let handed = post::hand_over(&mut transaction, target, version, &self.program.schema);
        self.enter(transaction, handed, world)
    }

    fn enter(
        &mut self,
        mut transaction: Transaction,
        so_far: Result<(), Refusal>,
        world: &mut impl World,
    ) -> Step {
        match so_far.and_then(|()| admit(&mut transaction, &self.program.schema)) {
            Ok(entry) => {
                *self.guest.transaction() = Some(transaction);
                let stop = self.guest.begin(entry);
                self.drive(entry, stop, world)
            }
            Err(refusal) => {
                let ignored_arguments = !matches!(refusal, Refusal::BadArguments);
                Step::Finished(Finished { ignored_arguments, ..finish(transaction, Err(refusal)) })
            }
        }
    }

    fn carry_on(
        &mut self,
        fresh: Transaction,
        continuation: Continuation,
        version: Version,
        world: &mut impl World,
    ) -> Option<Step> {
        let Continuation { need, footprint, result, frozen, program: _ } = continuation;
        let mut transaction = Transaction { footprint, result, ..fresh };
        let Some(frozen) = frozen else {
            return Some(match transaction.footprint.len() {
                0 => self.begin(transaction, need, version, world),
                _ => self.enter_target(transaction, need, version, world),
            });
        };
        let schema = &self.program.schema;
        if transaction.is_delivery() {
            transaction.enclosed = Some(post::enclosed_call(&mut transaction, schema).ok()?);
        }
        let entry = find_entry(transaction.call(), schema)?;
        let paused = match self.guest.thaw(entry, &frozen)? {
            Ok(paused) => paused,
            Err(refusal) => return Some(finished(transaction, Err(refusal))),
        };
        *self.guest.transaction() = Some(transaction);
        let stop = self.deliver(paused, need, version);
        Some(self.drive(entry, stop, world))
    }

    fn drive(&mut self, entry: Entry, mut stop: Stop, world: &mut impl World) -> Step {
        let ending = loop {
            match stop {
                Stop::Wants(need, paused) => match world.read(&need) {
                    Some(version) => stop = self.deliver(paused, need, version),
                    None => return self.suspend(paused, need),
                },
                Stop::Returned => break Ok(()),
                Stop::Refused(refusal) => break Err(refusal),
                Stop::Rewound(_) => unreachable!("only a guest without a transaction rewinds"),
            }
        };
        let transaction = self.guest.transaction().take().expect("a transaction is running");
        let message = message_at(entry, &self.program.schema);
        let ending = ending.and_then(|()| check_result(message, &transaction.result));
        finished(transaction, ending)
    }

    fn deliver(&mut self, paused: Paused, need: Need, version: Version) -> Stop {
        let transaction = self.guest.transaction().as_mut().expect("a transaction is running");
        match transaction.footprint.insert(need, version) {
            Ok(handle) => self.guest.answer(paused, handle),
            Err(refusal) => Stop::Refused(refusal),
        }
    }

    fn suspend(&mut self, paused: Paused, need: Need) -> Step {
        let transaction = self.guest.transaction().take().expect("a transaction is running");
        match self.guest.freeze(paused) {
            Some(frozen) => suspended(transaction, need, Some(frozen)),
            None => finished(transaction, Err(Refusal::misuse("it did not unwind when asked"))),
        }
    }

    fn renew(&mut self) {
        if !self.guest.is_reusable() {
            self.guest = Guest::instantiate(&self.program).expect("it was instantiated before");
        }
    }
}

impl Transaction {
    fn new(invocation: &Invocation, revision: Revision) -> Self {
        Self {
            invocation: invocation.clone(),
            revision,
            footprint: Footprint::default(),
            result: Bytes::new(),
            enclosed: None,
        }
    }

    /// Whether it is addressed to a letter, and has got as far as the letter's target.
    fn is_delivery(&self) -> bool {
        self.invocation.call.object.is_letter() && self.footprint.len() > 1
    }
}

fn find_entry(call: &Call, schema: &Schema) -> Option<Entry> {
    let kind = schema.kinds.iter().position(|kind| kind.name == call.object.kind())?;
    let message = schema.kinds[kind].messages.iter().position(|m| m.name == call.message)?;
    Some((kind, message))
}

fn message_at((kind, message): Entry, schema: &Schema) -> &Message {
    &schema.kinds[kind].messages[message]
}

/// What every message has in common, so that no program can get it wrong: its arguments are of
/// the declared types, its caller may send it, and its object exists or has just been created.
fn admit(transaction: &mut Transaction, schema: &Schema) -> Result<Entry, Refusal> {
    let call = transaction.call();
    let entry = find_entry(call, schema).ok_or_else(|| Refusal::UnknownMessage {
        object: call.object.clone(),
        message: call.message.clone(),
    })?;
    let message = message_at(entry, schema);
    let fits = are_values_of(message.parameters.iter().map(|p| &p.r#type), &call.arguments);
    let is_delivery = transaction.is_delivery();
    let addressed = transaction.footprint.get(ADDRESSED)?;
    // The program itself sent a letter, as it might have called a method.
    if !is_delivery {
        check_sender(
            &transaction.invocation.call,
            &schema.kinds[entry.0],
            message,
            addressed.plain(),
        )?;
    }
    if message.creates {
        addressed.create()?;
    }
    addressed.check_exists()?;
    // Last, so that the other refusals can be replayed without the arguments.
    fits.then_some(entry).ok_or(Refusal::BadArguments)
}

/// A message for the owner tells nobody else whether its object exists.
fn check_sender(
    Call { caller, object, .. }: &Call,
    kind: &Kind,
    message: &Message,
    plain: Option<&[u8]>,
) -> Result<(), Refusal> {
    match (caller.role, message.senders) {
        (Role::Operator, _) | (Role::Member, Senders::Members) => Ok(()),
        (Role::Member, Senders::Owner) if message.creates => {
            (object.home() == Some(&caller.name)).then_some(()).ok_or(Refusal::ForeignHome)
        }
        (Role::Member, Senders::Owner) => {
            let is_own = plain.is_some_and(|plain| kind.is_owned_by(plain, &caller.name));
            is_own.then_some(()).ok_or_else(|| Refusal::NotFound(object.clone()))
        }
        (Role::Member, Senders::Operators) | (Role::Auditor, _) => Err(Refusal::NotExposed),
    }
}

fn check_result(message: &Message, result: &[u8]) -> Result<(), Refusal> {
    if are_values_of(&message.result, result) {
        return Ok(());
    }
    Err(Refusal::misuse("the result does not match the schema"))
}

pub(crate) fn are_values_of<'a>(types: impl IntoIterator<Item = &'a Type>, bytes: &[u8]) -> bool {
    let mut reader = Reader::new(bytes);
    types.into_iter().all(|r#type| r#type.admits(&mut reader)) && reader.is_empty()
}

fn suspended(transaction: Transaction, need: Need, frozen: Option<Frozen>) -> Step {
    let Transaction { invocation, mut footprint, result, .. } = transaction;
    footprint.prune_prefetched();
    let (program, frozen) = (program_prefix(&invocation), frozen.map(Box::new));
    let continuation = Continuation { program, need: need.clone(), footprint, result, frozen };
    Step::Suspended { need, continuation }
}

fn finished(transaction: Transaction, ending: Result<(), Refusal>) -> Step {
    Step::Finished(finish(transaction, ending))
}

fn finish(transaction: Transaction, ending: Result<(), Refusal>) -> Finished {
    let finish = if transaction.is_delivery() { post::finish } else { Footprint::finish };
    let verdict = ending.map_or_else(Verdict::from, |()| Verdict::Returned(transaction.result));
    finish(transaction.footprint, verdict, transaction.revision)
}
