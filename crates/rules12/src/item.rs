//! Records as they were encoded, which is what old hashes cover and old exports hold. Entries are as today.

use std::borrow::Cow;

use hopwire_model::{
    AttemptId, Call, Digest, Entry, HistoryId, Item, ObjectId, Record, Time, Verdict, encoding,
};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum StoredItem<'a> {
    Entry(Cow<'a, ObjectId>, Cow<'a, Entry>),
    Record(HistoryId, Stored<'a>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Stored<'a> {
    call: Cow<'a, Call>,
    program: Digest,
    time: Time,
    verdict: Cow<'a, Verdict>,
    appended: Cow<'a, [ObjectId]>,
    attempt: AttemptId,
    attempts: u16,
    hops: u16,
}

impl<'a> Stored<'a> {
    /// There were no leases. The audit reports a record that claims one.
    pub fn of(record: &'a Record) -> Self {
        let &Record { program, time, attempt, attempts, hops, send: _, leased: _, .. } = record;
        let (call, verdict) = (Cow::Borrowed(&record.call), Cow::Borrowed(&record.verdict));
        let appended = Cow::Borrowed(&record.appended[..]);
        Self { call, program, time, verdict, appended, attempt, attempts, hops }
    }
}

pub fn encode(item: &Item) -> Vec<u8> {
    encoding::encode(&match item {
        Item::Entry(object, entry) => {
            StoredItem::Entry(Cow::Borrowed(object), Cow::Borrowed(entry))
        }
        Item::Record(id, record) => StoredItem::Record(*id, Stored::of(record)),
    })
}

pub fn decode(bytes: &[u8]) -> Option<Item> {
    Some(match encoding::decode(bytes).ok()? {
        StoredItem::Entry(object, entry) => Item::Entry(object.into_owned(), entry.into_owned()),
        StoredItem::Record(id, stored) => {
            let Stored { call, program, time, verdict, appended, attempt, attempts, hops } = stored;
            let record = Record {
                call: call.into_owned(),
                send: Default::default(),
                program,
                time,
                verdict: verdict.into_owned(),
                appended: appended.into_owned(),
                leased: Vec::new(),
                attempt,
                attempts,
                hops,
            };
            Item::Record(id, record)
        }
    })
}

/// The transaction of an encoded record, which both encodings spell alike. `None` for an entry.
pub fn id_of_record(bytes: &[u8]) -> Option<HistoryId> {
    let ((variant, id), _) = encoding::decode_prefix::<(u8, HistoryId)>(bytes).ok()?;
    (variant == 1).then_some(id)
}
