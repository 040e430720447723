//! One replica's share of Tallyhall, as fast as the store will take it.
//!
//! A transaction reads twelve objects, looks twice for a receipt, adds to two accounts, makes one
//! order, destroys another, and leaves a record. That is the worst case for the indexes.

use std::hint::black_box;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hopwire_model::*;
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{FileStore, Options, Storage};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_128;

use crate::process::{cpu, files_by_kind, micros_each, resident_mb};

const PEER: ReplicaId = ReplicaId::founding(NodeId(1));

const ACCOUNTS: u64 = 340_000;
const ORDERS_OPEN: u64 = 10_000;
const BATCH: u64 = 16;
/// The store's jobs run, and it is ticked, after so many.
const ROUND: u64 = 64 * BATCH;
/// In cluster time: one controller of sixty, at 40,000 a second.
pub const NANOSECONDS_APART: u64 = 1_500_000;

pub fn id(number: u64) -> HistoryId {
    let jitter = xxh3_128(&number.to_le_bytes()) as u64 % NANOSECONDS_APART;
    let time = Time(1_750_000_000_000_000_000 + number * NANOSECONDS_APART + jitter);
    HistoryId { time, serial: 0x5eed_0000_0000_0000 + number * 7 }
}

pub fn object(text: &str) -> ObjectId {
    text.parse().expect("a valid id")
}

pub fn checkpoint(index: u64) -> Checkpoint {
    Checkpoint { position: LogPosition { term: 1, index }, ..Checkpoint::default() }
}

pub fn put(object: ObjectId, id: HistoryId, plain: &[u8]) -> Claim {
    let write = Some(Write::Put(Revision::new(id.time, id.serial), plain.into()));
    Claim { object, revision: Revision::UNBORN, tallies: Default::default(), write }
}

pub fn record(number: u64, key: RequestKey, appended: Vec<ObjectId>) -> Record {
    let caller = Caller { role: Role::Member, name: format!("firm-{}", number * 31 % 4000).into() };
    let names: Vec<_> = appended.iter().skip(1).map(ObjectId::as_str).collect();
    let arguments = format!("{}{}", names.concat(), number % 9973).into_bytes().into();
    let object = appended.first().cloned().unwrap_or_else(|| object("account:1"));
    let HistoryId { time, serial } = id(number);
    Record {
        call: Call { object, message: "settle".into(), arguments, caller, key },
        program: Digest::of(b"tallyhall"),
        time: time - Duration::from_millis(40),
        verdict: Verdict::Returned(vec![1; 4].into()),
        appended,
        leased: Vec::new(),
        attempt: AttemptId { time, serial },
        attempts: 1,
        hops: 3,
        send: Default::default(),
    }
}

pub struct Transaction {
    pub id: HistoryId,
    pub reads: Vec<ObjectId>,
    pub claims: Vec<Claim>,
    pub key: ReceiptKey,
    pub record: Record,
}

/// With `is_random`, keys and orders' names are 128 random bits, and not counters.
pub fn transaction(number: u64, is_random: bool, rng: &mut SmallRng) -> Transaction {
    let name = |salt: u64, number: u64| match is_random {
        true => format!("{:032x}", xxh3_128(&(2 * number + salt).to_le_bytes())),
        false => number.to_string(),
    };
    let order = |number| object(&format!("order:{}@firm-{}", name(0, number), number % 67));
    let id = id(number);
    let mut reads: Vec<_> = (0..10).map(|_| account(rng.random_range(0..ACCOUNTS))).collect();
    let add = |object: &ObjectId| {
        let delta = rng.random_range(-50_000..50_000);
        let tallies = [TallyClaim { index: 0, min: i64::MIN / 2, max: i64::MAX / 2, delta }].into();
        Claim { object: object.clone(), revision: Revision::UNBORN, tallies, write: None }
    };
    let mut claims: Vec<_> =
        reads[..1 + usize::from(reads[0] != reads[1])].iter().map(add).collect();
    claims.push(put(order(number), id, format!("{}{}", reads[2], number % 9973).as_bytes()));
    if let Some(old) = number.checked_sub(ORDERS_OPEN).filter(|&old| old > 0) {
        let write = Some(Write::Destroy(Revision::new(id.time, id.serial)));
        claims.push(Claim { write, ..put(order(old), id, b"") });
    }
    reads.extend(claims.iter().filter(|it| it.write.is_some()).map(|it| it.object.clone()));
    let appended = claims.iter().map(|claim| claim.object.clone()).collect();
    let record = record(number, name(1, number).into(), appended);
    Transaction { id, reads, claims, key: record.call.receipt_key(), record }
}

fn account(number: u64) -> ObjectId {
    object(&format!("account:{}@firm-{}", number / 67, number % 67))
}

pub fn open_accounts(store: &mut FileStore, storage: &Storage) -> StoreResult<()> {
    for number in 0..ACCOUNTS {
        store.append_claim(
            &put(account(number), id(0), b"firm-1234 EUR open"),
            id(0),
            "open".into(),
        )?;
        store.keep_itself_up()?;
        storage.run_jobs();
    }
    Ok(())
}

fn run(store: &mut FileStore, batch: &[Transaction]) -> StoreResult<()> {
    store.anticipate(&Vec::from_iter(batch.iter().flat_map(|it| &it.reads)));
    for Transaction { id, reads, claims, key, record } in batch {
        reads.iter().try_for_each(|object| store.version(object).map(|it| drop(black_box(it))))?;
        (0..2).try_for_each(|_| store.has_receipt(*key).map(drop))?;
        for claim in claims {
            store.append_claim(claim, *id, record.call.key.clone())?;
        }
        store.record(*key, *id, record)?;
    }
    Ok(())
}

/// Returns the bytes that were sent.
fn transfer(store: &mut FileStore, storage: &Storage, dir: &Path) -> Result<usize> {
    let (mut peer, mut next, mut sent) = (storage.open(dir, || {})?.0, 0, 0);
    store.begin_export(PEER)?;
    loop {
        storage.run_jobs();
        let Some(chunk) = store.export(PEER, next)? else { continue };
        (next, sent) = (peer.import(next, &chunk)?, sent + chunk.data.len());
        if chunk.is_last {
            peer.finish_import()?;
            drop(peer);
            return Ok(std::fs::remove_dir_all(dir).map(|()| sent)?);
        }
    }
}

pub fn measure(dir: &Path, transactions: u64, memory_mb: usize, is_random: bool) -> Result<()> {
    let storage = Storage::new(
        Arc::new(OsFileSystem),
        Options { memory_bytes: memory_mb << 20, ..Options::default() },
    );
    let (mut store, mut rng) = (storage.open(dir, || {})?.0, SmallRng::seed_from_u64(1));
    open_accounts(&mut store, &storage)?;
    let (before, written_before) = (files_by_kind(dir)?, storage.usage().written_bytes);
    let (mut replica, mut jobs, mut longest) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    let rounds = transactions / ROUND / 4 * 4;
    println!(
        "transactions  replica µs  jobs µs  longest batch µs  resident MB  heads  filters  unsealed  cache"
    );
    for round in 1..=rounds {
        let numbers = (round - 1) * ROUND + 1..=round * ROUND;
        let all: Vec<_> = numbers.map(|it| transaction(it, is_random, &mut rng)).collect();
        for batch in all.chunks(BATCH as usize) {
            let (result, time) = cpu(|| run(&mut store, batch).and_then(|()| store.poll_repairs()));
            (replica, longest) = (replica + time, longest.max(time));
            result?;
        }
        let now = Moment(round * ROUND * NANOSECONDS_APART);
        store.upkeep_due(now).map_or(Ok(()), |command| store.upkeep(&command))?;
        if round % 16 == 0 || round == rounds {
            store.begin_checkpoint(checkpoint(round))?;
        }
        storage.tick(now);
        jobs += cpu(|| storage.run_jobs()).1;
        if round % (rounds / 4) == 0 {
            let [replica_us, jobs_us] =
                [replica, jobs].map(|it| micros_each(it, rounds / 4 * ROUND));
            let it = storage.usage();
            let [heads, filters, unsealed, cache] =
                [it.heads_bytes, it.filters_bytes, it.unsealed_bytes, it.cache_bytes]
                    .map(|it| it >> 20);
            println!(
                "{:12}  {replica_us:10.1}  {jobs_us:7.1}  {:16}  {:11}  {heads:5}  {filters:7}  {unsealed:8}  {cache:5}",
                round * ROUND,
                longest.as_micros(),
                resident_mb()?
            );
            (replica, jobs, longest) = Default::default();
        }
    }
    let transactions = rounds * ROUND;
    let written = (storage.usage().written_bytes - written_before) / transactions;
    let (sent, time) = cpu(|| transfer(&mut store, &storage, &dir.with_extension("peer")));
    println!(
        "an empty peer is sent {} MB, in {} ms of CPU for both",
        sent? >> 20,
        time.as_millis()
    );
    drop(store);
    let (reopened, restart) = cpu(|| storage.open(dir, || {}));
    drop(reopened?);
    for (kind, (count, bytes)) in files_by_kind(dir)? {
        let added = bytes
            .saturating_sub(before.get(&kind).filter(|_| kind == "segment").map_or(0, |it| it.1));
        println!(
            "{kind:10} {count:4} files, {:5} MB, {:4} bytes a transaction",
            bytes >> 20,
            added / transactions
        );
    }
    println!("{written} bytes written for each; a restart takes {} ms", restart.as_millis());
    Ok(())
}
