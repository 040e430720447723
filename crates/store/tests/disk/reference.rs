//! An archive in memory, and a source of random changes to it and to a store alike.

use std::collections::BTreeMap;

use hopwire_model::*;
use hopwire_store::FileStore;
use rand::Rng;

use crate::files::RETENTION;

const OBJECTS: u32 = 300;

#[derive(Clone, Default)]
pub struct Reference {
    histories: BTreeMap<ObjectId, Vec<Entry>>,
    records: BTreeMap<ReceiptKey, (HistoryId, Record)>,
    /// In the order added.
    items: Vec<Item>,
    newest_record: Time,
    clock: u64,
}

pub fn object(number: u32) -> ObjectId {
    format!("account:{number}").parse().unwrap()
}

pub fn id_at(time: u64) -> HistoryId {
    HistoryId { time: Time(time), serial: time + 1 }
}

pub fn key(number: u64) -> ReceiptKey {
    record(number, 0).call.receipt_key()
}

pub fn add_record(store: &mut FileStore, number: u64, time: u64) {
    store.record(key(number), id_at(time), &record(number, time)).unwrap();
}

fn record(number: u64, time: u64) -> Record {
    let caller = Caller { role: Role::Member, name: "acme".into() };
    let (message, key) = ("pay".into(), number.to_string().into());
    Record {
        call: Call { object: object(0), message, arguments: vec![7; 20].into(), caller, key },
        program: Digest::default(),
        time: Time(time),
        verdict: Verdict::Returned(vec![1].into()),
        appended: vec![object(1)],
        attempt: AttemptId::default(),
        attempts: 1,
        hops: 2,
    }
}

/// Without `plain`, it destroys the object.
pub fn entry_after(
    head: Option<&Entry>,
    object: &ObjectId,
    plain: Option<Plain>,
    time: u64,
) -> Entry {
    let written = Revision::new(Time(time), 1);
    let write = plain.map_or(Write::Destroy(written), |plain| Write::Put(written, plain));
    let (revision, tallies) = Default::default();
    let claim = Claim { object: object.clone(), revision, tallies, write: Some(write) };
    Entry::after(head, &claim, id_at(time), "key".into())
}

pub fn checkpoint(index: u64) -> Checkpoint {
    let memory = vec![index as u8; (index as usize * 700) % 5000].into();
    Checkpoint { position: LogPosition { term: 1, index }, memory, lineage: "terms".into() }
}

pub fn wait_for_checkpoint(store: &mut FileStore, index: u64) -> StoreResult<()> {
    while store.checkpointed()?.index < index {
        std::thread::sleep(std::time::Duration::from_micros(200));
    }
    Ok(())
}

pub fn save(store: &mut FileStore, index: u64) -> StoreResult<()> {
    store.begin_checkpoint(checkpoint(index))?;
    wait_for_checkpoint(store, index)
}

/// Every chunk of the checkpoint that is kept for peer 1.
pub fn chunks(store: &mut FileStore) -> StoreResult<Vec<Chunk>> {
    (0..).map_while(|number| store.export(1, number).transpose()).collect()
}

pub fn import(store: &mut FileStore, chunks: &[Chunk]) -> StoreResult<Checkpoint> {
    (0..).zip(chunks).try_for_each(|(number, chunk)| store.import(number, chunk))?;
    store.finish_import()
}

impl Reference {
    pub fn change(&mut self, store: &mut FileStore, rng: &mut impl Rng, times: u32) {
        for _ in 0..times {
            self.clock += 10;
            if rng.random_ratio(1, 4) {
                self.add_record(store, rng);
            } else {
                self.add_entry(store, rng);
            }
        }
    }

    fn add_entry(&mut self, store: &mut FileStore, rng: &mut impl Rng) {
        let is_hot = rng.random_ratio(1, 3);
        let object = object(if is_hot { 0 } else { rng.random_range(1..OBJECTS) });
        let history = self.histories.entry(object.clone()).or_default();
        let write = match history.last() {
            Some(head) if head.version.is_destroyed() => return,
            Some(_) if !is_hot && rng.random_ratio(1, 10) => None,
            _ if rng.random_ratio(1, 50) => Some(vec![rng.random(); 3000].into()),
            _ => Some(vec![rng.random(); rng.random_range(0..40)].into()),
        };
        history.push(entry_after(history.last(), &object, write, self.clock));
        store.append(&object, history.last().unwrap().clone()).unwrap();
        self.items.push(Item::Entry(object, history.last().unwrap().clone()));
    }

    /// Out of order, and sometimes with the key of a receipt that has been forgotten.
    fn add_record(&mut self, store: &mut FileStore, rng: &mut impl Rng) {
        let (number, time) = (rng.random_range(0..500), self.clock + rng.random_range(0..100));
        if self.receipt(key(number)).is_none() {
            add_record(store, number, time);
            self.records.insert(key(number), (id_at(time), record(number, time)));
            self.items.push(Item::Record(id_at(time), record(number, time)));
            self.newest_record = self.newest_record.max(Time(time));
            store.expire_receipts(self.newest_record - RETENTION);
        }
    }

    fn receipt(&self, key: ReceiptKey) -> Option<(HistoryId, Record)> {
        let kept = |(id, _): &&(HistoryId, Record)| id.time + RETENTION >= self.newest_record;
        self.records.get(&key).filter(kept).cloned()
    }

    /// Panics at a wrong answer. An error is no answer, and is returned.
    pub fn check(&self, store: &mut FileStore, rng: &mut impl Rng) -> StoreResult<()> {
        self.check_histories(store, rng)?;
        store.expire_receipts(self.newest_record - RETENTION);
        for key in (0..500).map(key) {
            assert_eq!(store.receipt(key)?, self.receipt(key));
        }
        self.check_stretches(store, rng)?;
        self.check_objects(store, rng)
    }

    /// For a store that has lost history: each answer is right, or an error. Returns the errors.
    pub fn check_latest(&self, store: &mut FileStore) -> usize {
        store.expire_receipts(self.newest_record - RETENTION);
        let mut errors = 0;
        for object in (0..OBJECTS).map(object) {
            let expected = self.histories.get(&object).and_then(|history| history.last());
            let checked = store.head(&object).map(|head| assert_eq!(head.as_ref(), expected));
            errors += usize::from(checked.is_err());
        }
        for key in (0..500).map(key) {
            let checked = store.receipt(key).map(|found| assert_eq!(found, self.receipt(key)));
            errors += usize::from(checked.is_err());
        }
        errors
    }

    pub fn check_histories(&self, store: &mut FileStore, rng: &mut impl Rng) -> StoreResult<()> {
        for object in (0..OBJECTS).map(object) {
            let history = self.histories.get(&object).map_or(&[][..], Vec::as_slice);
            assert_eq!(store.head(&object)?.as_ref(), history.last());
            let version = history.last().map(|head| head.version.clone());
            assert_eq!(store.version(&object)?, version.unwrap_or_default());
            assert_eq!(store.entries(&object, Seq(0), usize::MAX)?, history);
            for _ in 0..history.len().min(20) {
                let cut = id_at(rng.random_range(0..=self.clock / 10) * 10);
                let expected = history.iter().rfind(|entry| entry.history_id <= cut);
                assert_eq!(store.entry_at(&object, cut)?.as_ref(), expected);

                let (after, limit) =
                    (rng.random_range(0..history.len() + 2), rng.random_range(0..5));
                let expected: Vec<_> = history.iter().skip(after).take(limit).cloned().collect();
                assert_eq!(store.entries(&object, Seq(after as u64), limit)?, expected);
            }
        }
        Ok(())
    }

    fn check_stretches(&self, store: &mut FileStore, rng: &mut impl Rng) -> StoreResult<()> {
        let mut after = id_at(rng.random_range(0..=self.clock / 2));
        let cut = id_at(rng.random_range(self.clock / 2..self.clock + 200));
        let mut expected = self.items.clone();
        expected.retain(|item| after < item.history_id() && item.history_id() <= cut);
        expected.sort_by_key(Item::history_id);
        let mut found = Vec::<Item>::new();
        while after < cut {
            let bytes = rng.random_range(0..20_000);
            store.begin_stretch(Gathering::new(after, cut, bytes))?;
            let stretch = loop {
                match store.poll_stretch()? {
                    Some(stretch) => break stretch,
                    None => std::thread::yield_now(),
                }
            };
            let rows = stretch.rows().unwrap();
            let before_last = rows.iter().filter(|(id, _)| *id < stretch.through);
            assert!(before_last.map(|(_, item)| item.len()).sum::<usize>() <= bytes);
            found.extend(rows.iter().map(|(_, item)| encoding::decode::<Item>(item).unwrap()));
            after = stretch.through;
        }
        assert_eq!(found, expected);
        Ok(())
    }

    fn check_objects(&self, store: &mut FileStore, rng: &mut impl Rng) -> StoreResult<()> {
        for _ in 0..10 {
            let (after, limit) = (object(rng.random_range(0..OBJECTS)), rng.random_range(0..80));
            let above = self.histories.keys().filter(|&id| *id > after);
            let expected: Vec<_> = above.take(limit).cloned().collect();
            assert_eq!(store.objects(after.as_str(), limit)?, expected);
        }
        Ok(())
    }
}
