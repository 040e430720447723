//! Dated ids leave nothing on a replica, and their past can still be read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::*;
use hopwire_storage::Options;
use rand::Rng;

use crate::reference::{claim, close_index, id_at, seal};
use crate::replica::{MemoryBucket, Replica, archive_all};

const WINDOW: Duration = Duration::from_millis(30);
const TICKS_PER_STEP: u64 = 10;

/// Objects are born anywhere in their windows. Most die young, and a few after many periods.
struct Market {
    replica: Replica,
    histories: BTreeMap<ObjectId, Vec<Entry>>,
    living: Vec<ObjectId>,
    tick: u64,
}

impl Market {
    fn new(bucket: &Arc<MemoryBucket>, luck: u64) -> Self {
        let options = Options { dated_id_window: Some(WINDOW), ..bucket.options() };
        let (histories, living) = Default::default();
        Self { replica: Replica::with(options, 0, luck), histories, living, tick: 10_000 }
    }

    fn run(&mut self, steps: u32) {
        for step in 1..=steps {
            self.tick += TICKS_PER_STEP;
            self.append();
            if step % 20 == 0 {
                seal(&mut self.replica.store).unwrap();
            }
            if step % 100 == 0 {
                self.replica.store.expire_receipts(id_at(self.tick).time);
                close_index(&mut self.replica.store).unwrap();
                archive_all(&mut [&mut self.replica]).unwrap();
                self.replica.fill(0);
            }
        }
    }

    fn append(&mut self) {
        let luck = &mut self.replica.luck;
        // Some land late, so that periods overlap.
        let tick =
            self.tick - if luck.random_ratio(1, 30) { luck.random_range(0..3_000) } else { 0 };
        let (object, lives_on) = if self.living.len() < 30 {
            let date = id_at(tick).time.millisecond() + luck.random_range(0..59) - 29;
            (format!("order:~{date}-{}", self.tick).parse().unwrap(), true)
        } else {
            let oldest = if luck.random_ratio(1, 10) { 0 } else { 25 };
            (self.living.remove(luck.random_range(oldest..30)), luck.random_ratio(1, 3))
        };
        self.living.extend(lives_on.then(|| object.clone()));
        let history = self.histories.entry(object.clone()).or_default();
        let tick = history.last().map_or(tick, |head| tick.max(head.history_id.serial));
        let claim = claim(&object, lives_on.then(|| "fields".into()), tick);
        history.push(Entry::after(history.last(), &claim, id_at(tick), "key".into()));
        self.replica.store.append_claim(&claim, id_at(tick), "key".into()).unwrap();
    }

    /// How many of the destroyed ids a vote takes for unborn.
    fn forgotten(&mut self) -> usize {
        let now = id_at(self.tick).time;
        let is_forgotten = |(object, history): &(&ObjectId, &Vec<Entry>)| {
            let (found, last) =
                (self.replica.store.version(object).unwrap(), history.last().unwrap());
            let may_be =
                last.version.is_destroyed() && *object.creatable(WINDOW).unwrap().end() < now;
            assert!(found == last.version || (may_be && found == Version::default()), "{object}");
            found != last.version
        };
        self.histories.iter().filter(is_forgotten).count()
    }

    fn check_the_past(&mut self) {
        let Self { replica, histories, tick, .. } = self;
        for (object, history) in &*histories {
            assert_eq!(replica.wait(|it| it.entries(object, Seq(0), 100)).unwrap(), *history);
            let ids = history.iter().flat_map(|it| [it.history_id.previous(), it.history_id]);
            for cut in ids.chain([id_at(replica.luck.random_range(0..*tick)), id_at(*tick)]) {
                let expected = history.iter().rfind(|entry| entry.history_id <= cut);
                assert_eq!(replica.wait(|it| it.entry_at(object, cut)).unwrap().as_ref(), expected);
            }
            let twin = format!("{object}-unborn").parse().unwrap();
            assert_eq!(replica.wait(|it| it.head(&twin)).unwrap(), None);
        }
        for cut in (0..*tick).step_by(301).map(id_at) {
            let listed = replica.wait(|it| it.objects(KeyRange::ALL, "", usize::MAX, cut)).unwrap();
            for (object, history) in &*histories {
                let last = history.iter().rfind(|entry| entry.history_id <= cut);
                let lived = last.is_some_and(|entry| entry.version.state.is_some());
                assert!(!lived || listed.contains(object), "{object} is not listed at {cut}");
            }
        }
    }
}

#[test]
fn a_destroyed_dated_id_is_forgotten_after_its_window_and_its_past_stays_readable() {
    for luck in 0..4 {
        let mut market = Market::new(&Arc::default(), luck);
        for _ in 0..20 {
            market.run(100);
            market.forgotten();
        }
        market.replica = market.replica.restarted();
        assert!(market.forgotten() > 500, "only {} were forgotten", market.forgotten());
        market.check_the_past();
    }
}

#[test]
fn the_disk_stays_flat_while_dated_ids_come_and_go() {
    let mut market = Market::new(&Arc::default(), 1);
    let bytes_after = |market: &mut Market, steps| {
        market.run(steps);
        market.replica.contents().values().map(Vec::len).sum::<usize>()
    };
    let (early, late) = (bytes_after(&mut market, 1_000), bytes_after(&mut market, 9_000));
    assert!(late < early + early / 4, "{early} bytes became {late}");
}

#[test]
fn an_id_that_can_still_be_created_is_read_without_the_archive() {
    let bucket = Arc::default();
    let mut market = Market::new(&bucket, 1);
    market.run(1_000);
    *bucket.is_down.lock().unwrap() = true;
    let closing = (id_at(market.tick).time - WINDOW).millisecond() + 1;
    let fresh = format!("order:~{closing}-fresh").parse().unwrap();
    assert_eq!(market.replica.store.head(&fresh).unwrap(), None);
}
