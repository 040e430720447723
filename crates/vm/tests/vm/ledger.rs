//! Objects in a map, and the fixture program run against them with hops and without.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use hopwire_model::encoding::{decode, encode};
use hopwire_model::{
    Call, Caller, Claim, Digest, ObjectId, Revision, Role, Schema, Time, Verdict, Version, value,
};
use hopwire_vm::{Continuation, Finished, Invocation, Machine, Need, Step, World, inspect};
use serde_json::{Value, json};

pub const FIXTURE: &[u8] = include_bytes!("../fixture/fixture.wasm");
static SCHEMA: LazyLock<Schema> = LazyLock::new(|| inspect(FIXTURE).unwrap());
pub const NOW: Time = Time(5_000_000_000);
pub const WINDOW: std::time::Duration = std::time::Duration::from_secs(2);
/// For a run that is not committed.
pub const REVISION: Revision = Revision::new(NOW, u64::MAX);

thread_local! {
    /// Kept between runs, as a node keeps its own, so that anything left behind in one shows.
    static MACHINES: RefCell<[Machine; 2]> = RefCell::new([machine(), machine()]);
}

pub fn machine() -> Machine {
    let mut machine = Machine::new();
    machine.load(Digest::of(FIXTURE), FIXTURE).unwrap();
    machine
}

pub fn invocation(object: &str, message: &str, arguments: Value) -> Invocation {
    let object: ObjectId = object.parse().unwrap();
    let declared = SCHEMA.kind(object.kind()).unwrap().message(message).unwrap();
    let call = Call {
        object,
        message: message.into(),
        arguments: declared.encode_arguments(&arguments).unwrap(),
        caller: Caller { role: Role::Operator, name: "olga".into() },
        key: "key".into(),
    };
    Invocation {
        call,
        program: Digest::of(FIXTURE),
        time: NOW,
        now: NOW,
        dated_id_window: WINDOW,
        eras: Default::default(),
    }
}

/// The result as JSON, or the refusal's code.
pub fn outcome(finished: &Finished) -> Result<Value, &str> {
    match &finished.verdict {
        Verdict::Returned(result) => Ok(value::render(result)),
        Verdict::Refused { code, .. } => Err(code),
    }
}

pub fn continuation(step: Step) -> Continuation {
    match step {
        Step::Suspended { continuation, .. } => continuation,
        other => panic!("it did not suspend: {other:?}"),
    }
}

#[derive(Default)]
pub struct Ledger {
    pub objects: BTreeMap<ObjectId, Version>,
    commits: u64,
}

/// A world that meets so many needs, and no more.
pub struct Visit<'a> {
    pub ledger: &'a Ledger,
    pub reads: usize,
}

impl World for Visit<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        self.reads = self.reads.checked_sub(1)?;
        Some(self.ledger.objects.get(&need.object).cloned().unwrap_or_default())
    }
}

struct Impatient<'a> {
    visit: Visit<'a>,
    fuel: u64,
    met: BTreeSet<Need>,
}

impl World for Impatient<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        self.visit.read(need).inspect(|_| assert!(self.met.insert(need.clone()), "{need:?} again"))
    }

    fn fuel_allowed(&self) -> Option<u64> {
        Some(self.fuel)
    }
}

impl Ledger {
    /// `account:a`, `account:b` and `account:c`, with 100 each.
    pub fn with_accounts() -> Self {
        let mut ledger = Self::default();
        for account in ["account:a", "account:b", "account:c"] {
            ledger.send(account, "open", json!({"balance": 100}));
        }
        ledger
    }

    pub fn visit(&self, reads: usize) -> Visit<'_> {
        Visit { ledger: self, reads }
    }

    /// Runs a message in one place, and again with a hop before every read, and commits it.
    /// So every test is also a test that hops and interruptions make no difference.
    pub fn send(&mut self, object: &str, message: &str, arguments: Value) -> Finished {
        let invocation = invocation(object, message, arguments);
        let finished = self.run(&invocation, [usize::MAX]);
        assert_eq!(self.run(&invocation, [0]), finished, "hops made a difference");
        for (fuel, reads) in [(1, usize::MAX), (500, 1), (3_000, usize::MAX), (3_000, 1)] {
            let interrupted = self.run_interrupted(&invocation, fuel, reads);
            assert_eq!(interrupted, finished, "an interruption made a difference");
        }
        self.commit(&finished.claims);
        finished
    }

    /// Meets as many needs at each stop as `stops` says, and then one at a time. Each stop is on
    /// the other machine, and only bytes pass between them.
    pub fn run(&self, invocation: &Invocation, stops: impl IntoIterator<Item = usize>) -> Finished {
        let mut stops = stops.into_iter();
        let mut next_visit = || self.visit(stops.next().unwrap_or(1));
        let revision = Revision::new(NOW, self.commits + 1);
        MACHINES.with_borrow_mut(|[here, there]| {
            let mut step = here.start(invocation, revision, &mut next_visit());
            loop {
                let bytes = match step {
                    Step::Finished(finished) => return finished,
                    Step::Suspended { continuation, .. } => encode(&continuation),
                    Step::Interrupted(_) => unreachable!("its world allows any fuel"),
                    Step::Failed(failure) => panic!("{failure}"),
                };
                std::mem::swap(here, there);
                step = here
                    .resume(invocation, decode(&bytes).unwrap(), revision, &mut next_visit())
                    .unwrap();
            }
        })
    }

    /// Each stop allows so much `fuel`, and meets so many needs. None may be met twice.
    pub fn run_interrupted(&self, invocation: &Invocation, fuel: u64, reads: usize) -> Finished {
        let revision = Revision::new(NOW, self.commits + 1);
        let world = &mut Impatient { visit: self.visit(reads), fuel, met: BTreeSet::new() };
        MACHINES.with_borrow_mut(|[here, there]| {
            let mut step = here.start(invocation, revision, world);
            loop {
                std::mem::swap(here, there);
                world.visit.reads = reads;
                step = match step {
                    Step::Finished(finished) => return finished,
                    Step::Suspended { continuation, .. } => {
                        here.resume(invocation, continuation, revision, world).unwrap()
                    }
                    Step::Interrupted(it) => here.restart(invocation, it, revision, world),
                    Step::Failed(failure) => panic!("{failure}"),
                };
            }
        })
    }

    pub fn commit(&mut self, claims: &[Claim]) {
        self.commits += 1;
        for claim in claims.iter().filter(|claim| claim.appends()) {
            let version = self.objects.entry(claim.object.clone()).or_default();
            *version = claim.applied_to(version);
        }
    }

    pub fn version(&mut self, object: &str) -> &mut Version {
        self.objects.entry(object.parse().unwrap()).or_default()
    }

    pub fn fields(&self, object: &str) -> Value {
        let object: ObjectId = object.parse().unwrap();
        let state = self.objects[&object].state.as_ref().unwrap();
        SCHEMA.kind(object.kind()).unwrap().render_fields(state)
    }
}
