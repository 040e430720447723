//! Histories in memory, and a source of random changes to them and to a store alike.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::*;
use hopwire_storage::FileStore;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::replica::{Replica, is_damage};

const OBJECTS: u32 = 200;
const KEYS: u64 = 300;
/// The clock's step. Several fall in one millisecond, which is all that an index keeps of a time.
const TICK: u64 = 30_000;
pub const RETENTION: Duration = Duration::from_nanos(10_000 * TICK);

#[derive(Clone)]
pub struct Reference {
    pub histories: BTreeMap<ObjectId, Vec<Entry>>,
    records: BTreeMap<ReceiptKey, (HistoryId, Record)>,
    /// In the order added.
    items: Vec<Item>,
    /// What splits have left it.
    keys: KeyRange,
    newest_record: Time,
    clock: u64,
    log: ChaCha8Rng,
}

pub fn object(number: u32) -> ObjectId {
    format!("account:{number}").parse().unwrap()
}

pub fn id_at(tick: u64) -> HistoryId {
    HistoryId { time: Time(tick * TICK), serial: tick + 1 }
}

pub fn key(number: u64) -> ReceiptKey {
    record(number, 0).call.receipt_key()
}

pub fn add_record(store: &mut FileStore, number: u64, tick: u64) -> StoreResult<()> {
    store.record(key(number), id_at(tick), &record(number, tick))
}

fn record(number: u64, tick: u64) -> Record {
    let caller = Caller { role: Role::Member, name: "acme".into() };
    let (message, key) = ("pay".into(), number.to_string().into());
    Record {
        call: Call { object: object(0), message, arguments: vec![7; 20].into(), caller, key },
        program: Digest::default(),
        time: Time(tick),
        verdict: Verdict::Returned(vec![1].into()),
        appended: vec![object(1)],
        attempt: AttemptId::default(),
        attempts: 1,
        leased: Vec::new(),
        hops: 2,
        // Now and then a key is used with no date, and then never again.
        send: SendId { is_undated: tick % 16 == 7, serial: tick },
    }
}

/// Without `plain`, it destroys the object.
pub fn claim(object: &ObjectId, plain: Option<Plain>, tick: u64) -> Claim {
    let written = Revision::new(Time(tick), 1);
    let write = plain.map_or(Write::Destroy(written), |plain| Write::Put(written, plain));
    let (revision, tallies) = Default::default();
    Claim { object: object.clone(), revision, tallies, write: Some(write) }
}

pub fn put(store: &mut FileStore, object: &ObjectId, plain: &str, tick: u64) {
    store
        .append_claim(&claim(object, Some(plain.into()), tick), id_at(tick), "key".into())
        .unwrap();
}

pub fn seal(store: &mut FileStore) -> StoreResult<()> {
    store.upkeep(&Upkeep::Seal { segment: store.open_segment(), previous: None })
}

pub fn close_index(store: &mut FileStore) -> StoreResult<()> {
    store.upkeep(&Upkeep::CloseIndex { segments: store.open_segment() })
}

impl Reference {
    pub fn new(seed: u64) -> Self {
        let (histories, records, items, keys, newest_record, clock) = Default::default();
        Self {
            histories,
            records,
            items,
            keys,
            newest_record,
            clock,
            log: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// One half of a split.
    pub fn within(&self, keys: KeyRange) -> Self {
        let mut half = Self { keys, ..self.clone() };
        half.histories.retain(|object, _| keys.contains(object.key()));
        half.items.retain(|item| keys.contains(item.object().key()));
        half
    }

    fn objects(&self) -> impl Iterator<Item = ObjectId> {
        (0..OBJECTS).map(object).filter(|object| self.keys.contains(object.key()))
    }

    pub fn change(&mut self, store: &mut FileStore) -> StoreResult<()> {
        self.clock += 10;
        match self.log.random_range(0..400) {
            0..2 => close_index(store),
            2..18 => seal(store),
            18..110 => self.add_record(store),
            _ => self.add_entry(store),
        }
    }

    /// Some land late, and a few later than whole periods of the index.
    fn late_tick(&mut self) -> u64 {
        let most = if self.log.random_ratio(1, 40) { 5000 } else { 200 };
        self.clock.saturating_sub(self.log.random_range(0..most))
    }

    fn add_entry(&mut self, store: &mut FileStore) -> StoreResult<()> {
        let (tick, rng) = (self.late_tick(), &mut self.log);
        let is_hot = rng.random_ratio(1, 3);
        // Objects are born all along.
        let newest = (self.clock / 50 + 2).min(OBJECTS.into()) as u32;
        let object = object(if is_hot { 0 } else { rng.random_range(1..newest) });
        if !self.keys.contains(object.key()) {
            return Ok(());
        }
        let history = self.histories.entry(object.clone()).or_default();
        let plain = match history.last() {
            Some(head) if head.version.is_destroyed() => return Ok(()),
            Some(_) if !is_hot && rng.random_ratio(1, 10) => None,
            _ if rng.random_ratio(1, 100) => {
                Some(Vec::from_iter((0..3000).map(|_| rng.random::<u8>())).into())
            }
            _ => Some(vec![rng.random(); rng.random_range(0..40)].into()),
        };
        let tick = history.last().map_or(tick, |head| tick.max(head.history_id.serial));
        let claim = claim(&object, plain, tick);
        let entry = Entry::after(history.last(), &claim, id_at(tick), "key".into());
        history.push(entry.clone());
        self.items.push(Item::Entry(object.clone(), entry.clone()));
        match rng.random() {
            true => store.append(&object, entry),
            false => store.append_claim(&claim, entry.history_id, entry.request).map(drop),
        }
    }

    /// Sometimes with the key of a receipt that has expired.
    fn add_record(&mut self, store: &mut FileStore) -> StoreResult<()> {
        let (number, tick) = (self.log.random_range(0..KEYS), self.late_tick());
        if self.receipt(key(number)).is_none() && self.keys.contains(object(0).key()) {
            self.records.insert(key(number), (id_at(tick), record(number, tick)));
            self.items.push(Item::Record(id_at(tick), record(number, tick)));
            self.newest_record = self.newest_record.max(id_at(tick).time);
            store.expire_receipts(self.newest_record - RETENTION);
            add_record(store, number, tick)?;
        }
        Ok(())
    }

    fn receipt(&self, key: ReceiptKey) -> Option<(HistoryId, Record)> {
        let kept = |(id, record): &&(HistoryId, Record)| {
            record.send.is_undated || id.time + RETENTION >= self.newest_record
        };
        self.records.get(&key).filter(kept).cloned()
    }
}

/// Each panics at a wrong answer. An error is no answer, and is returned.
impl Replica {
    pub fn try_check(&mut self) -> StoreResult<()> {
        let reference = self.reference.clone();
        self.check_votes()?;
        self.check_histories(&reference)?;
        for key in (0..KEYS).map(key) {
            assert_eq!(self.wait(|store| store.receipt(key))?, reference.receipt(key));
            let is_used = self.wait(|store| store.has_ever_had_receipt(key))?;
            assert_eq!(is_used, reference.records.contains_key(&key));
        }
        self.check_stretches(&reference)?;
        self.check_objects(&reference)
    }

    pub fn check(&mut self) {
        self.try_check().unwrap();
    }

    /// Goes on after damage, and returns which histories and receipts it kept from being read.
    pub fn check_what_is_left(&mut self) -> Vec<bool> {
        let (reference, mut are_lost) = (self.reference.clone(), Vec::new());
        is_damage(self.check_votes());
        for object in reference.objects() {
            let history = reference.histories.get(&object).map_or(&[][..], Vec::as_slice);
            let head = self.wait(|store| store.head(&object));
            are_lost.push(is_damage(head.map(|it| assert_eq!(it.as_ref(), history.last()))));
            let entries = self.wait(|store| store.entries(&object, Seq(0), usize::MAX));
            are_lost.push(is_damage(entries.map(|it| assert_eq!(it, history))));
        }
        for key in (0..KEYS).map(key) {
            let receipt = self.wait(|store| store.receipt(key));
            are_lost.push(is_damage(receipt.map(|it| assert_eq!(it, reference.receipt(key)))));
        }
        is_damage(self.check_stretches(&reference));
        are_lost
    }

    /// No job runs, so none of these may be pending.
    pub fn check_votes(&mut self) -> StoreResult<()> {
        let Self { store, reference, .. } = self;
        store.expire_receipts(reference.newest_record - RETENTION);
        let objects = Vec::from_iter(reference.objects());
        store.anticipate(&Vec::from_iter(&objects));
        for object in &objects {
            let head = reference.histories.get(object).and_then(|history| history.last());
            assert_eq!(
                store.version(object)?,
                head.map(|it| it.version.clone()).unwrap_or_default()
            );
        }
        for key in (0..KEYS).map(key) {
            assert_eq!(store.has_receipt(key)?, reference.receipt(key).is_some());
        }
        Ok(())
    }

    fn check_histories(&mut self, reference: &Reference) -> StoreResult<()> {
        for object in reference.objects() {
            let history = reference.histories.get(&object).map_or(&[][..], Vec::as_slice);
            assert_eq!(self.wait(|store| store.head(&object))?.as_ref(), history.last());
            assert_eq!(self.wait(|store| store.entries(&object, Seq(0), usize::MAX))?, history);
            for _ in 0..history.len().min(12) {
                let near = history[self.luck.random_range(0..history.len())].history_id;
                let cuts =
                    [near, near.previous(), id_at(self.luck.random_range(0..=reference.clock))];
                let cut = cuts[self.luck.random_range(0..cuts.len())];
                let expected = history.iter().rfind(|entry| entry.history_id <= cut);
                assert_eq!(
                    self.wait(|store| store.entry_at(&object, cut))?.as_ref(),
                    expected,
                    "{object} at {cut}"
                );

                let (after, limit) =
                    (self.luck.random_range(0..history.len() + 2), self.luck.random_range(0..5));
                let expected: Vec<_> = history.iter().skip(after).take(limit).cloned().collect();
                assert_eq!(
                    self.wait(|store| store.entries(&object, Seq(after as u64), limit))?,
                    expected
                );
            }
        }
        Ok(())
    }

    fn check_stretches(&mut self, reference: &Reference) -> StoreResult<()> {
        let mut after = id_at(self.luck.random_range(0..=reference.clock / 2));
        let cut = id_at(self.luck.random_range(reference.clock / 2..reference.clock + 200));
        let mut expected = reference.items.clone();
        expected.retain(|item| after < item.history_id() && item.history_id() <= cut);
        expected.sort_by_key(Item::history_id);
        let mut found = Vec::<Item>::new();
        while after < cut {
            let bytes = self.luck.random_range(0..20_000);
            let ticket =
                self.store.begin_stretch(Gathering::new(after, cut, bytes).within(reference.keys));
            let stretch = self.wait(|store| store.take_stretch(ticket))?;
            let rows = stretch.rows().unwrap();
            let before_last = rows.iter().filter(|(id, _)| *id < stretch.through);
            assert!(before_last.map(|(_, item)| item.len()).sum::<usize>() <= bytes);
            found.extend(rows.iter().map(|(_, item)| encoding::decode::<Item>(item).unwrap()));
            after = stretch.through;
        }
        assert_eq!(found, expected);
        Ok(())
    }

    fn check_objects(&mut self, reference: &Reference) -> StoreResult<()> {
        for _ in 0..10 {
            let (after, limit) =
                (object(self.luck.random_range(0..OBJECTS)), self.luck.random_range(0..80));
            let above = reference.histories.keys().filter(|&id| *id > after);
            let expected: Vec<_> = above.take(limit).cloned().collect();
            assert_eq!(
                self.wait(|store| store.objects(reference.keys, after.as_str(), limit, id_at(0)))?,
                expected
            );
        }
        Ok(())
    }
}
