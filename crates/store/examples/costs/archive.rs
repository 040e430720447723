//! One replica's share of Tallyhall's peak, as fast as the store will take it.

use std::hint::black_box;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use hopwire_model::*;
use hopwire_store::{FileStore, Options};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::process;

const ACCOUNTS: u64 = 340_000;
const ORDERS_OPEN: u64 = 10_000;
const TRANSACTIONS_PER_CHECKPOINT: u64 = 20_000;
/// In cluster time, for 3,300 transactions a second.
const NANOSECONDS_APART: u64 = 300_000;

fn id(transaction: u64) -> HistoryId {
    let time = Time(1_800_000_000_000_000_000 + transaction * NANOSECONDS_APART);
    HistoryId { time, serial: transaction + 1 }
}

fn object(kind: &str, number: u64) -> ObjectId {
    format!("{kind}:{number}").parse().expect("a valid id")
}

fn entry(seq: u64, transaction: u64, change: Change) -> Entry {
    let state = State { plain: [7; 24][..].into(), tallies: [1_000_000][..].into() };
    let revision = Revision::new(id(transaction).time, transaction);
    let version = Version { revision, state: (change != Change::Destroyed).then_some(state) };
    let (request, hash) = ("0123456789abcdef".into(), Digest([9; 32]));
    Entry { seq: Seq(seq), history_id: id(transaction), request, change, version, hash }
}

fn record() -> Record {
    let caller = Caller { role: Role::Member, name: "firm-1234".into() };
    let (message, key, arguments) =
        ("settle".into(), "0123456789abcdef".into(), vec![7; 60].into());
    Record {
        call: Call { object: object("account", 123_456), message, arguments, caller, key },
        program: Digest([9; 32]),
        time: Time(0),
        verdict: Verdict::Returned(vec![1; 4].into()),
        appended: vec![object("account", 123_456); 4],
        attempt: AttemptId::default(),
        attempts: 1,
        hops: 3,
    }
}

fn save(store: &mut FileStore, index: u64) -> Result<()> {
    begin_saving(store, index)?;
    wait_until_saved(store, index)
}

fn begin_saving(store: &mut FileStore, index: u64) -> Result<()> {
    let position = LogPosition { term: 1, index };
    Ok(store.begin_checkpoint(Checkpoint { position, ..Checkpoint::default() })?)
}

fn wait_until_saved(store: &mut FileStore, index: u64) -> Result<()> {
    while store.checkpointed()?.index < index {
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

/// Twelve heads, three receipt misses, four appends and a record. One order is created and one
/// destroyed, which is the worst case for the index.
fn transact(store: &mut FileStore, number: u64, record: &Record, rng: &mut SmallRng) -> Result<()> {
    for read in 0..10 {
        let account = object("account", rng.random_range(0..ACCOUNTS));
        let seq = store.head(&account)?.map_or(0, |head| head.seq.0);
        if read < 2 {
            store.append(&account, entry(seq + 1, number, Change::Added))?;
        }
    }
    let opened = Some((number, 1, Change::Created));
    let closed = number.checked_sub(ORDERS_OPEN).map(|order| (order, 2, Change::Destroyed));
    for (order, seq, change) in opened.into_iter().chain(closed) {
        let order = object("order", order);
        store.head(&order)?;
        store.append(&order, entry(seq, number, change))?;
    }
    let key = ReceiptKey(rng.random());
    for _ in 0..3 {
        store.receipt(key)?;
    }
    Ok(store.record(key, id(number), record)?)
}

pub fn transactions(dir: &Path, count: u64) -> Result<()> {
    let mut store = hopwire_store::open(dir, Options::default())?.store;
    let (record, rng) = (record(), &mut SmallRng::seed_from_u64(0));
    let checkpoints = count.div_ceil(TRANSACTIONS_PER_CHECKPOINT);
    let mut meter = Meter::start(0);
    for checkpoint in 1..=checkpoints {
        let end = checkpoint * TRANSACTIONS_PER_CHECKPOINT;
        for number in end - TRANSACTIONS_PER_CHECKPOINT..end {
            meter.watch(|| transact(&mut store, number, &record, rng))?;
        }
        wait_until_saved(&mut store, checkpoint - 1)?;
        meter.watch(|| begin_saving(&mut store, checkpoint))?;
        if checkpoint.is_multiple_of(checkpoints.div_ceil(4)) {
            std::mem::replace(&mut meter, Meter::start(end)).print(end);
        }
    }
    wait_until_saved(&mut store, checkpoints)?;
    calls(&mut store, count, rng)?;
    drop(store);
    let start = Instant::now();
    let mut store = hopwire_store::open(dir, Options::default())?.store;
    println!("restart: {:.1?}", start.elapsed());
    time("head, not cached", |n| store.head(&object("account", n * 7919 % ACCOUNTS)))
}

fn calls(store: &mut FileStore, next: u64, rng: &mut SmallRng) -> Result<()> {
    let mut ids = |kind| -> Vec<_> {
        (0..CALLS).map(|_| object(kind, rng.random_range(0..ACCOUNTS))).collect()
    };
    let (live, unborn, fresh) = (ids("account"), ids("orders"), (0..CALLS).map(|n| object("x", n)));
    let (fresh, record): (Vec<_>, _) = (fresh.collect(), record());
    time("head, cached", |n| store.head(&live[n as usize]))?;
    time("head, never created", |n| store.head(&unborn[n as usize]))?;
    time("receipt, missing", |_| store.receipt(ReceiptKey(rng.random())))?;
    time("append", |n| store.append(&fresh[n as usize], entry(1, next, Change::Created)))?;
    time("record", |_| store.record(ReceiptKey(rng.random()), id(next), &record))
}

pub fn long_histories(dir: &Path) -> Result<()> {
    let mut store = hopwire_store::open(dir, Options::default())?.store;
    let rng = &mut SmallRng::seed_from_u64(0);
    for length in [10, 1000, 1_000_000] {
        let object = object("account", length);
        for seq in 1..=length {
            store.append(&object, entry(seq, seq, Change::Added))?;
        }
        save(&mut store, length)?;
        let mut any = || rng.random_range(0..length);
        time(&format!("entry_at in {length}"), |_| store.entry_at(&object, id(any())))?;
        time(&format!("5 entries of {length}"), |_| store.entries(&object, Seq(any()), 5))?;
    }
    Ok(())
}

const CALLS: u64 = 100_000;

fn time<T>(what: &str, mut call: impl FnMut(u64) -> StoreResult<T>) -> Result<()> {
    let start = Instant::now();
    for number in 0..CALLS {
        black_box(call(number)?);
    }
    println!("{what}: {:.1?}", start.elapsed() / CALLS as u32);
    Ok(())
}

/// What a stretch of transactions used.
struct Meter {
    first: u64,
    caller_cpu: Duration,
    all_cpu: Duration,
    bytes_written: u64,
    longest: Duration,
}

impl Meter {
    fn start(first: u64) -> Self {
        let (caller_cpu, all_cpu) = (process::thread_cpu(), process::cpu());
        let bytes_written = process::bytes_written();
        Self { first, caller_cpu, all_cpu, bytes_written, longest: Duration::ZERO }
    }

    fn watch(&mut self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let start = Instant::now();
        let result = work();
        self.longest = self.longest.max(start.elapsed());
        result
    }

    fn print(self, end: u64) {
        let count = (end - self.first) as u32;
        let caller = (process::thread_cpu() - self.caller_cpu) / count;
        let saver = ((process::cpu() - self.all_cpu) / count).saturating_sub(caller);
        let bytes = (process::bytes_written() - self.bytes_written) / u64::from(count);
        println!(
            "up to transaction {end}: each {caller:.1?} caller + {saver:.1?} saver, {bytes} bytes \
             written; longest {:.1?}; {} MB resident",
            self.longest,
            process::resident_mb()
        );
    }
}
