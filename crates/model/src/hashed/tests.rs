//! Each preimage, spelt out from `docs/hashes.md`. Histories on disks and digests in auditors' hands
//! depend on these bytes, so a change that fails here needs a new form, and not a new expectation.

use super::*;
use crate::{AttemptId, Call, Change, Revision, Role, Seq, State, Verdict, Version};

const ID: HistoryId = HistoryId { time: Time(0x11), serial: 0x12 };
const ID_BYTES: &str = "1100000000000000 1200000000000000";
const ENTRY_BYTES: &str = "0200000000000000 1100000000000000 1200000000000000 \
    2100000000000000 2200000000000000 01 03 'k:a 03 'key \
    01 02 'pl 02 0500000000000000 ffffffffffffffff";

/// The hash of words of hexadecimal, or of text after a `'`.
fn hash_of(words: &str) -> Digest {
    let bytes =
        |word: &str| word.strip_prefix('\'').map_or_else(|| hex::decode(word).unwrap(), Vec::from);
    Digest::of(&Vec::from_iter(words.split_whitespace().flat_map(bytes)))
}

fn object(id: &str) -> ObjectId {
    id.parse().unwrap()
}

fn ann(role: Role) -> Caller {
    Caller { role, name: "ann".into() }
}

fn an_entry() -> Entry {
    let state = Some(State { plain: b"pl".into(), tallies: [5, -1].into() });
    let version = Version { revision: Revision::new(Time(0x21), 0x22), state };
    let (request, hash) = ("key".into(), Digest([0xee; 32]));
    Entry { seq: Seq(2), history_id: ID, request, change: Change::Rewritten, version, hash }
}

fn a_record(verdict: Verdict) -> Record {
    let (message, arguments, key) = ("pay".into(), "args".into(), "key".into());
    Record {
        call: Call { object: object("k:a"), message, arguments, caller: ann(Role::Member), key },
        program: Digest([0xaa; 32]),
        time: Time(0x10),
        verdict,
        appended: vec![object("k:a"), object("k:b")],
        leased: Vec::new(),
        attempt: AttemptId { time: Time(0x31), serial: 0x32 },
        attempts: 3,
        hops: 4,
        send: Default::default(),
    }
}

#[test]
fn an_entry_is_hashed_as_it_always_was() {
    let (a, previous) = (object("k:a"), Digest([0xdd; 32]));
    let hash = an_entry().chained_hash(&a, Some(previous));
    assert_eq!(hash, hash_of(&format!("01 {previous} {ENTRY_BYTES}")));
    assert_eq!(
        hash.to_string(),
        "c7a5895622334dca0b438585347b2ba5df2e3bd7d5bb1c75eabe4344da90d228"
    );
    let changes = [(Change::Created, 0), (Change::Added, 2), (Change::Destroyed, 3)];
    for (change, number) in changes {
        let blank = Entry { change, version: Version::default(), ..an_entry() };
        let (first, unborn) = ("00".repeat(32), "00".repeat(16));
        let bytes =
            format!("01 {first} 0200000000000000 {ID_BYTES} {unborn} 0{number} 03 'k:a 03 'key 00");
        assert_eq!(blank.chained_hash(&a, None), hash_of(&bytes));
    }
}

#[test]
fn a_receipt_has_the_key_that_it_always_had() {
    for (role, number) in [(Role::Member, 0), (Role::Operator, 1), (Role::Auditor, 2)] {
        for (length, count) in [(254, "fe"), (255, "ff ff00000000000000")] {
            let key = "k".repeat(length);
            let Digest(hash) = hash_of(&format!("02 03 'k:a 0{number} 03 'ann {count} '{key}"));
            assert_eq!(ReceiptKey::new(&object("k:a"), &ann(role), &key).0, hash[..16]);
        }
    }
}

#[test]
fn letters_are_named_as_they_always_were() {
    assert_eq!(line(&object("k:a"), &object("k:b")), hash_of("03 03 'k:a 03 'k:b"));
    let bytes = format!("04 {} 1000000000000000", "cc".repeat(16));
    assert_eq!(letters(ReceiptKey([0xcc; 16]), Time(0x10)), hash_of(&bytes));
}

#[test]
fn a_record_is_hashed_as_it_always_was() {
    let refused = Verdict::Refused { code: "no".into(), message: "why".into() };
    for (verdict, spelt) in
        [(Verdict::Returned("ok".into()), "00 02 'ok"), (refused, "01 02 'no 03 'why")]
    {
        let bytes = format!(
            "05 {ID_BYTES} {} 1000000000000000 3100000000000000 3200000000000000 0300 0400 \
             03 'k:a 00 03 'ann 03 'key 03 'pay 04 'args {spelt} 02 03 'k:a 03 'k:b",
            "aa".repeat(32),
        );
        assert_eq!(record(ID, &a_record(verdict)), hash_of(&bytes));
    }
}

#[test]
fn a_record_with_leased_reads_has_a_layout_of_its_own() {
    let leased = vec![LeasedRead { object: object("k:c"), seq: Seq(5) }];
    let bytes = format!(
        "09 {ID_BYTES} {} 1000000000000000 3100000000000000 3200000000000000 0300 0400 \
         03 'k:a 00 03 'ann 03 'key 03 'pay 04 'args 00 02 'ok 02 03 'k:a 03 'k:b \
         01 03 'k:c 0500000000000000",
        "aa".repeat(32),
    );
    let with_leases = Record { leased, ..a_record(Verdict::Returned("ok".into())) };
    assert_eq!(record(ID, &with_leases), hash_of(&bytes));
}

#[test]
fn a_clusters_digest_is_made_as_it_always_was() {
    let only = a_record(Verdict::Returned("ok".into()));
    let (of_record, of_entry) = (record(ID, &only), an_entry().hash);
    let entries = vec![(object("k:a"), an_entry())];
    let hash = transaction(&Transaction { id: ID, records: vec![only], entries });
    assert_eq!(hash, hash_of(&format!("06 {ID_BYTES} 01 {of_record} 01 {ENTRY_BYTES} {of_entry}")));
    let chain = link(Digest::default(), hash);
    assert_eq!(chain, hash_of(&format!("07 {} {hash}", Digest::default())));
    assert_eq!(
        cut(ID, 1, chain, &Eras::default()),
        hash_of(&format!("08 {ID_BYTES} 0100000000000000 {chain}"))
    );
    assert_eq!(
        cut(ID, 1, chain, &Eras::default()).to_string(),
        "62648001216e16c4aa4aaf6ce698deba9d18f13d366a102d2fc48fe5ead113ab"
    );
}
