//! Keys whose receipts have expired.

use std::ops::Range;

use hopwire_model::*;
use hopwire_storage::Options;

use crate::reference::*;
use crate::replica::*;

const KEYS_PER_SEGMENT: u64 = 320;

/// Every receipt has expired, and every filter that has room is built.
fn with_expired_keys(segments: u64, memory_bytes: usize) -> Replica {
    let options = Options { memory_bytes, segment_bytes: u64::MAX, ..tiny() };
    let mut replica = Replica::with(options, 0, 0);
    for number in 0..segments * KEYS_PER_SEGMENT {
        add_record(&mut replica.store, number, 16 * number).unwrap();
        if (number + 1) % KEYS_PER_SEGMENT == 0 {
            seal(&mut replica.store).unwrap();
            replica.settle().unwrap();
        }
    }
    replica.store.expire_receipts(id_at(1 << 40).time);
    replica.settle().unwrap();
    replica
}

fn count_recalled(replica: &mut Replica, numbers: Range<u64>) -> usize {
    let mut recalls = |number| replica.wait(|store| store.recalls_expired_receipt(key(number)));
    numbers.filter(|&number| recalls(number).unwrap()).count()
}

#[test]
fn an_expired_key_is_recalled_and_hardly_any_new_one_reads_the_disk() {
    let mut replica = with_expired_keys(7, 1 << 20);
    assert_eq!(count_recalled(&mut replica, 0..2_240), 2_240);
    let before = replica.storage.usage().cold_reads;
    assert_eq!(count_recalled(&mut replica, 10_000..20_000), 0);
    let reads = replica.storage.usage().cold_reads - before;
    assert!(reads < 100, "{reads} of 10,000 new keys were looked for in four runs");
}

#[test]
fn it_is_recalled_while_its_filter_is_being_built() {
    let mut replica = with_expired_keys(2, 1 << 20);
    replica.store.begin_checkpoint(checkpoint(1)).unwrap();
    replica.settle().unwrap();
    let mut replica = replica.restarted();
    replica.store.expire_receipts(id_at(1 << 40).time);
    assert!(matches!(replica.store.recalls_expired_receipt(key(0)), Err(StoreError::Pending)));
    assert_eq!(count_recalled(&mut replica, 0..640), 640);
}

/// The runs have 1,280, 320, 320 and 320 keys, and there is room for 1,024.
#[test]
fn a_node_that_is_short_of_memory_recalls_the_newest_and_reads_nothing_for_the_others() {
    let mut replica = with_expired_keys(7, 16 << 10);
    assert_eq!(count_recalled(&mut replica, 1_280..2_240), 960);
    let before = replica.storage.usage().cold_reads;
    assert_eq!(count_recalled(&mut replica, 0..1_280), 0);
    assert!(replica.storage.usage().cold_reads - before < 20);
    assert!(replica.wait(|store| store.has_ever_had_receipt(key(0))).unwrap());
}
