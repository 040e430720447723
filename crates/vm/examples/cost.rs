//! Measures what Tallyhall's two trades cost the VM, in one place and with a hop to each firm. Each
//! continuation is encoded and decoded. It takes another Tallyhall's module, such as the TypeScript one.
//!
//!     cargo run --release -p hopwire-vm --example cost [MODULE]

use std::collections::HashMap;
use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use hopwire_model::encoding::{decode, encode_into};
use hopwire_model::{
    Call, Caller, Digest, ObjectId, Revision, Role, Schema, Time, Verdict, Version,
};
use hopwire_vm::{Compiler, Finished, Invocation, Machine, Need, Step, World, inspect};
use serde_json::{Value, json};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TALLYHALL: &[u8] = include_bytes!("../../../programs/tallyhall/tallyhall.wasm");
const BATCHES: usize = 41;
const RUNS_PER_BATCH: u32 = 500;

type Fallible<T> = Result<T, Box<dyn Error>>;
type Objects = HashMap<ObjectId, Version, foldhash::fast::FixedState>;

struct Bench {
    machine: Machine,
    program: Digest,
    schema: Schema,
    objects: Objects,
    serial: u64,
    wire: Vec<u8>,
}

/// A node that has every object, or only those of one firm.
struct Stop<'a> {
    objects: &'a Objects,
    firm: Option<&'a str>,
}

impl World for Stop<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        let is_here = self.firm.is_none() || self.firm == need.object.home();
        is_here.then(|| self.objects.get(&need.object).cloned().unwrap_or_default())
    }
}

impl Bench {
    fn invocation(&self, object: &str, message: &str, arguments: Value) -> Fallible<Invocation> {
        let object: ObjectId = object.parse()?;
        let declared = self.schema.kind(object.kind()).and_then(|kind| kind.message(message));
        let arguments = declared.ok_or("no such message")?.encode_arguments(&arguments)?;
        let caller = Caller { role: Role::Operator, name: "operator".into() };
        let call = Call { object, message: message.into(), arguments, caller, key: "key".into() };
        Ok(Invocation {
            call,
            program: self.program,
            time: Time(1),
            now: Time(1),
            dated_id_window: hopwire_model::DATED_ID_WINDOW_DEFAULT,
            eras: Default::default(),
        })
    }

    fn commit(&mut self, invocation: &Invocation) -> Fallible<()> {
        let finished = self.run(invocation, false, &mut Vec::new())?;
        if let Verdict::Refused { message, .. } = finished.verdict {
            return Err(message.into());
        }
        for claim in finished.claims.iter().filter(|claim| claim.appends()) {
            let version = self.objects.entry(claim.object.clone()).or_default();
            *version = claim.applied_to(version);
        }
        Ok(())
    }

    fn open_firm(&mut self, firm: &str) -> Fallible<()> {
        let rulebook = format!("rulebook:main@{firm}");
        let account =
            json!({"balance": 900_000, "firm": firm, "instrument": "ACME", "position": 900});
        for (object, arguments) in [
            (rulebook.clone(), json!({"commissionBasisPoints": 10, "levyBasisPoints": 5})),
            (format!("firm:{firm}@{firm}"), json!({"name": firm, "rulebook": rulebook})),
            (format!("account:1000@{firm}"), account),
            (format!("custodian:0@{firm}"), json!({})),
            (format!("custodian:1@{firm}"), json!({"parent": format!("0@{firm}")})),
            (format!("escrow:1@{firm}"), json!({"cap": 900_000, "firm": firm})),
        ] {
            self.commit(&self.invocation(&object, "open", arguments)?)?;
        }
        Ok(())
    }

    /// Notes the size of each hop.
    fn run(&mut self, call: &Invocation, hops: bool, sizes: &mut Vec<usize>) -> Fallible<Finished> {
        self.serial += 1;
        let (objects, revision) = (&self.objects, Revision::new(Time(1), self.serial));
        let firm = call.call.object.home().filter(|_| hops);
        let mut step = self.machine.start(call, revision, &mut Stop { objects, firm });
        sizes.clear();
        loop {
            let (need, continuation) = match step {
                Step::Finished(finished) => return Ok(finished),
                Step::Suspended { need, continuation } => (need, continuation),
                Step::Interrupted(_) => unreachable!("its world allows any fuel"),
                Step::Failed(failure) => return Err(failure.into()),
            };
            self.wire.clear();
            encode_into(&continuation, &mut self.wire);
            sizes.push(self.wire.len());
            let mut stop = Stop { objects, firm: need.object.home() };
            step = self.machine.resume(call, decode(&self.wire)?, revision, &mut stop)?;
        }
    }

    fn time_batch(&mut self, call: &Invocation, hops: bool) -> Fallible<Duration> {
        let (began, mut sizes) = (Instant::now(), Vec::new());
        for _ in 0..RUNS_PER_BATCH {
            black_box(self.run(call, hops, &mut sizes)?);
        }
        Ok(began.elapsed() / RUNS_PER_BATCH)
    }

    fn report(&mut self, call: &Invocation) -> Fallible<()> {
        for hops in [false, true] {
            let mut sizes = Vec::new();
            self.machine.take_fuel_burnt();
            let reads = self.run(call, hops, &mut sizes)?.claims.len();
            let fuel = self.machine.take_fuel_burnt();
            let times = (0..BATCHES).map(|_| self.time_batch(call, hops));
            let mut times = times.collect::<Fallible<Vec<_>>>()?;
            times.sort();
            let (message, median, best) = (&call.call.message, times[BATCHES / 2], times[0]);
            println!(
                "{message}: {reads} reads, {} hops: median {median:.1?}, best {best:.1?}; \
                 fuel {fuel}; bytes {sizes:?}",
                sizes.len(),
            );
        }
        self.commit(call)
    }
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let answer = work();
    println!("{what}: {:.1?}", began.elapsed());
    answer
}

fn main() -> Fallible<()> {
    let module = std::env::args().nth(1).map_or(Ok(TALLYHALL.into()), std::fs::read)?;
    let (digest, schema) = (Digest::of(&module), timed("inspect", || inspect(&module))?);
    let compiler = Compiler::default();
    let program = timed("compile", || compiler.compile(digest, &module))?;
    let (machine, objects, wire) = Default::default();
    let mut bench = Bench { machine, program: digest, schema, objects, serial: 0, wire };
    bench.machine.install(&program);
    ["f100", "f101", "f102", "f103", "f104"].iter().try_for_each(|firm| bench.open_firm(firm))?;

    let trade = |mut arguments: Value| {
        arguments["order"] = json!("order:123456@f100");
        arguments["custodians"] = json!(["custodian:1@f102"]);
        arguments["escrows"] = json!(["escrow:1@f103"]);
        arguments
    };
    let offer = trade(json!({"quantity": 10, "price": 250, "broker": "account:1000@f101"}));
    bench.report(&bench.invocation("account:1000@f100", "offer", offer)?)?;
    bench.report(&bench.invocation("account:1000@f104", "buy", trade(json!({})))?)?;

    let statement = bench.invocation("account:1000@f100", "statement", json!({}))?;
    timed("1,000 machines, each with one run", || {
        (0..1000).try_for_each(|_| {
            bench.machine = Machine::new();
            bench.machine.install(&program);
            bench.commit(&statement)
        })
    })
}
