//! Measures what a typical transaction costs the VM: 12 reads, 4 appends, with 3 hops and with none.
//!
//!     cargo run --release -p hopwire-vm --example cost

use std::collections::BTreeMap;
use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use hopwire_model::encoding::{decode, encode};
use hopwire_model::{Call, Caller, Digest, ObjectId, Revision, Role, Schema, Time, Version};
use hopwire_vm::{Finished, Invocation, Machine, Need, Step, World, inspect};
use serde_json::{Value, json};

const FIXTURE: &[u8] = include_bytes!("../tests/fixture/fixture.wasm");
const REVISION: Revision = Revision::new(Time(1), 1);
const READS: usize = 12;
const BATCHES: usize = 41;
const RUNS_PER_BATCH: u32 = 500;

type Fallible<T> = Result<T, Box<dyn Error>>;

struct Bench {
    machine: Machine,
    schema: Schema,
    objects: BTreeMap<ObjectId, Version>,
}

/// A controller that owns the next few objects that the program wants.
struct Stop<'a> {
    objects: &'a BTreeMap<ObjectId, Version>,
    reads: usize,
}

impl World for Stop<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        self.reads = self.reads.checked_sub(1)?;
        Some(self.objects.get(&need.object).cloned().unwrap_or_default())
    }
}

fn account(number: usize) -> String {
    format!("account:{}@f{}", 1000 + number, 100 + number / 3)
}

impl Bench {
    /// Account 0 pays the ends of three chains, which the other eleven make up.
    fn new() -> Fallible<(Self, Invocation)> {
        let mut machine = Machine::new();
        machine.load(Digest::of(FIXTURE), FIXTURE)?;
        let mut bench = Self { machine, schema: inspect(FIXTURE)?, objects: BTreeMap::new() };
        for number in 0..READS {
            let next = (![0, 4, 8, 11].contains(&number)).then(|| account(number + 1));
            let open = bench.invocation(number, "open", json!({"balance": 9000, "next": next}))?;
            let claim = bench.run(&open, READS, &mut Vec::new())?.claims.remove(0);
            let created = claim.applied_to(&Version::default());
            bench.objects.insert(claim.object, created);
        }
        let arguments = json!({"chains": ([1, 5, 9].map(account)), "amount": 250});
        let settle = bench.invocation(0, "settle", arguments)?;
        Ok((bench, settle))
    }

    fn invocation(&self, number: usize, message: &str, arguments: Value) -> Fallible<Invocation> {
        let declared = self.schema.kind("account").and_then(|kind| kind.message(message));
        let call = Call {
            object: account(number).parse()?,
            message: message.into(),
            arguments: declared.ok_or("no such message")?.encode_arguments(&arguments)?,
            caller: Caller { role: Role::Operator, name: "operator".into() },
            key: "key".into(),
        };
        Ok(Invocation {
            call,
            program: Digest::of(FIXTURE),
            time: Time(1),
            now: Time(1),
            eras: Default::default(),
        })
    }

    /// Hops after every `reads` reads, through the wire's encoding, and notes each hop's size.
    fn run(
        &mut self,
        call: &Invocation,
        reads: usize,
        sizes: &mut Vec<usize>,
    ) -> Fallible<Finished> {
        let stop = || Stop { objects: &self.objects, reads };
        let mut step = self.machine.start(call, REVISION, &mut stop());
        sizes.clear();
        loop {
            let bytes = match step {
                Step::Finished(finished) => return Ok(finished),
                Step::Suspended { continuation, .. } => encode(&continuation),
            };
            sizes.push(bytes.len());
            step = self.machine.resume(call, decode(&bytes)?, REVISION, &mut stop())?;
        }
    }

    fn time_batch(&mut self, call: &Invocation, reads: usize) -> Fallible<Duration> {
        let (began, mut sizes) = (Instant::now(), Vec::new());
        for _ in 0..RUNS_PER_BATCH {
            black_box(self.run(call, reads, &mut sizes)?);
        }
        Ok(began.elapsed() / RUNS_PER_BATCH)
    }
}

fn main() -> Fallible<()> {
    let (mut bench, settle) = Bench::new()?;
    for reads_per_stop in [READS, READS / 4] {
        let mut sizes = Vec::new();
        let claims = bench.run(&settle, reads_per_stop, &mut sizes)?.claims;
        let appends = claims.iter().filter(|claim| claim.appends()).count();
        let times = (0..BATCHES).map(|_| bench.time_batch(&settle, reads_per_stop));
        let mut times = times.collect::<Fallible<Vec<_>>>()?;
        times.sort();
        println!(
            "{} reads, {appends} appends, {} hops: median {:.1?}, best {:.1?}; bytes {sizes:?}",
            claims.len(),
            sizes.len(),
            times[BATCHES / 2],
            times[0],
        );
    }
    Ok(())
}
