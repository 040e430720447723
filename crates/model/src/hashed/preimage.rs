//! The bytes that are hashed, laid out by hand.

use crate::{
    Call, Caller, Change, Digest, Entry, HistoryId, ObjectId, Role, State, Time, Verdict, Version,
};

/// The first byte of a preimage, so that no two kinds of thing can share a hash. A new layout takes
/// a new number, and no number is used again.
#[derive(Clone, Copy)]
pub(super) enum Form {
    Entry = 1,
    Request = 2,
    Line = 3,
    Letters = 4,
    Record = 5,
    Transaction = 6,
    Link = 7,
    Cut = 8,
    RecordWithLeases = 9,
}

/// Most fit in three of BLAKE3's blocks, and none of those allocates.
pub(super) struct Preimage {
    /// What came before `latest`.
    spilled: Vec<u8>,
    latest: [u8; 256],
    filled: usize,
}

impl Preimage {
    pub fn new(form: Form) -> Self {
        Self { spilled: Vec::new(), latest: [form as u8; _], filled: 1 }
    }

    pub fn hash(&mut self) -> Digest {
        if self.spilled.is_empty() {
            return Digest::of(&self.latest[..self.filled]);
        }
        self.spill(&[]);
        Digest::of(&self.spilled)
    }

    #[inline]
    pub fn byte(&mut self, byte: u8) -> &mut Self {
        self.raw(&[byte])
    }

    #[inline]
    pub fn word(&mut self, word: u64) -> &mut Self {
        self.raw(&word.to_le_bytes())
    }

    /// One byte below 255. Otherwise that, and a word.
    pub fn count(&mut self, count: usize) -> &mut Self {
        match u8::try_from(count) {
            Ok(short) if short < u8::MAX => self.byte(short),
            _ => self.byte(u8::MAX).word(count as u64),
        }
    }

    pub fn bytes(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.count(bytes.as_ref().len()).raw(bytes.as_ref())
    }

    #[inline]
    pub fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        match self.latest.get_mut(self.filled..self.filled + bytes.len()) {
            Some(room) => {
                room.copy_from_slice(bytes);
                self.filled += bytes.len();
            }
            None => self.spill(bytes),
        }
        self
    }

    #[cold]
    fn spill(&mut self, more: &[u8]) {
        self.spilled.extend_from_slice(&self.latest[..std::mem::take(&mut self.filled)]);
        self.spilled.extend_from_slice(more);
    }

    pub fn object(&mut self, object: &ObjectId) -> &mut Self {
        self.bytes(object.as_str())
    }

    pub fn stamp(&mut self, Time(time): Time, serial: u64) -> &mut Self {
        self.word(time).word(serial)
    }

    pub fn id(&mut self, HistoryId { time, serial }: HistoryId) -> &mut Self {
        self.stamp(time, serial)
    }

    pub fn caller(&mut self, Caller { role, name }: &Caller) -> &mut Self {
        self.byte(match role {
            Role::Member => 0,
            Role::Operator => 1,
            Role::Auditor => 2,
            Role::Monitor => 3,
        })
        .bytes(name)
    }

    pub fn call(&mut self, Call { object, message, arguments, caller, key }: &Call) -> &mut Self {
        self.object(object).caller(caller).bytes(key).bytes(message).bytes(arguments)
    }

    pub fn verdict(&mut self, verdict: &Verdict) -> &mut Self {
        match verdict {
            Verdict::Returned(result) => self.byte(0).bytes(result),
            Verdict::Refused { code, message } => self.byte(1).bytes(code).bytes(message),
        }
    }

    /// All but its own hash.
    pub fn entry(&mut self, object: &ObjectId, entry: &Entry) -> &mut Self {
        let Entry { seq, history_id, request, change, version, hash: _ } = entry;
        let Version { revision, state } = version;
        let (time, serial) = revision.parts();
        self.word(seq.0).id(*history_id).stamp(time, serial).byte(match change {
            Change::Created => 0,
            Change::Rewritten => 1,
            Change::Added => 2,
            Change::Destroyed => 3,
        });
        self.object(object).bytes(request);
        let Some(State { plain, tallies }) = state else { return self.byte(0) };
        self.byte(1).bytes(&**plain).count(tallies.len());
        tallies.iter().fold(self, |preimage, tally| preimage.word(tally.cast_unsigned()))
    }
}
