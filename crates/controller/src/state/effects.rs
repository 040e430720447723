//! What a transaction does at one controller, read in place from its vote's bytes.
//!
//! A vote's body is a count, the [`Effects`] of so many transactions, and then each claim that appends
//! nothing, after its transaction's place. A claim that appends is decoded only at its commit, and a
//! record is copied into the segment as it is.

use bytes::{Bytes, BytesMut};
use hopwire_model::encoding::{decode_prefix, encode_into};
use hopwire_model::{Claim, EncodedRecord, ObjectId, ReceiptKey, Role, StoreError, StoreResult};
use hopwire_protocol::{NewReceipt, Part};
use serde::{Deserialize, Serialize, Serializer};

/// A leader's votes share allocations of this size.
const CHUNK_BYTES: usize = 16 << 10;

#[derive(Serialize, Deserialize)]
pub struct Effects<'a> {
    /// Of the transaction in its attempt.
    pub place: u16,
    pub request: &'a str,
    /// The member that pays for the room that it takes here.
    pub member: Option<&'a str>,
    /// One [`Append`] after the other.
    #[serde(serialize_with = "at_once")]
    appends: &'a [u8],
    /// Only at the owner of the addressed object.
    pub receipt: Option<LoggedReceipt<'a>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Append<'a> {
    pub is_write: bool,
    /// A [`Claim`], which begins with its object.
    #[serde(serialize_with = "at_once")]
    claim: &'a [u8],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LoggedReceipt<'a> {
    pub key: ReceiptKey,
    /// It begins with the addressed object.
    #[serde(serialize_with = "at_once")]
    record: &'a [u8],
    is_undated: bool,
    pub bill: Option<Bill<'a>>,
}

/// A [`hopwire_model::Charge`], with what the leader has reckoned for the record.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Bill<'a> {
    pub member: &'a str,
    pub entry_bytes: u64,
    pub record_bytes: u64,
}

/// Makes the bodies of a leader's votes.
#[derive(Default)]
pub struct BodyWriter {
    chunk: BytesMut,
    body: Vec<u8>,
    appends: Vec<u8>,
    /// A claim or a record, whose length must go before it.
    item: Vec<u8>,
}

impl<'a> Effects<'a> {
    #[inline]
    pub fn appends(&self) -> impl Iterator<Item = Append<'a>> + use<'a> {
        let mut rest = self.appends;
        std::iter::from_fn(move || (!rest.is_empty()).then(|| take_checked(&mut rest)))
    }
}

impl<'a> Append<'a> {
    #[inline]
    pub fn object(mut self) -> ObjectId {
        take_checked(&mut self.claim)
    }

    /// The same, without a copy.
    #[inline]
    pub fn object_text(mut self) -> &'a str {
        take_checked(&mut self.claim)
    }

    #[inline]
    pub fn claim(mut self) -> StoreResult<Claim> {
        take(&mut self.claim).ok_or_else(undecodable)
    }
}

impl<'a> LoggedReceipt<'a> {
    pub fn addressed(mut self) -> ObjectId {
        take_checked(&mut self.record)
    }

    pub fn record(self) -> EncodedRecord<'a> {
        EncodedRecord { bytes: self.record, is_undated: self.is_undated }
    }
}

impl BodyWriter {
    pub(super) fn write(&mut self, parts: &[Part]) -> Bytes {
        encode_into(&parts.len(), &mut self.body);
        parts.iter().for_each(|part| self.write_effects(part));
        for Part { place, claims, .. } in parts {
            let reads = claims.iter().filter(|claim| !claim.appends());
            reads.for_each(|read| encode_into(&(place, read), &mut self.body));
        }
        if self.chunk.capacity() < self.body.len() {
            self.chunk = BytesMut::with_capacity(CHUNK_BYTES.max(self.body.len()));
        }
        self.chunk.extend_from_slice(&self.body);
        for scratch in [&mut self.body, &mut self.appends, &mut self.item] {
            scratch.clear();
            scratch.shrink_to(CHUNK_BYTES);
        }
        self.chunk.split().freeze()
    }

    fn write_effects(&mut self, Part { place, request, payer, claims, receipt, .. }: &Part) {
        let Self { body, appends, item, .. } = self;
        appends.clear();
        for claim in claims.iter().filter(|claim| claim.appends()) {
            let is_write = claim.write.is_some();
            encode_into(&Append { is_write, claim: encoded(claim, item) }, appends);
        }
        let receipt = receipt.as_deref().map(|NewReceipt { key, record, charge, .. }| {
            let bill = charge.as_ref().map(|charge| Bill {
                member: &charge.member,
                entry_bytes: charge.entry_bytes,
                record_bytes: charge.with_record(record) - charge.entry_bytes,
            });
            let is_undated = record.send.is_undated;
            LoggedReceipt { key: *key, record: encoded(record, item), is_undated, bill }
        });
        let member = (payer.caller.role == Role::Member).then_some(payer.caller.name.as_str());
        encode_into(&Effects { place: *place, request, member, appends, receipt }, body);
    }
}

/// In order. `body` has been written here, or has passed [`check`].
#[inline]
pub(super) fn parts(mut body: &[u8]) -> impl Iterator<Item = Effects<'_>> {
    (0..take_checked::<usize>(&mut body)).map(move |_| take_checked(&mut body))
}

/// Reads all that is later read with no way to fail. Returns the rest: the claims that append nothing.
pub(super) fn check(mut body: &[u8]) -> Option<&[u8]> {
    for _ in 0..take::<usize>(&mut body)? {
        let Effects { mut appends, receipt, .. } = take(&mut body)?;
        while !appends.is_empty() {
            take::<&str>(&mut take::<Append>(&mut appends)?.claim)?;
        }
        if let Some(mut receipt) = receipt {
            take::<&str>(&mut receipt.record)?;
        }
    }
    Some(body)
}

#[inline]
pub(super) fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = decode_prefix(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

#[inline]
fn take_checked<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    take(bytes).expect("a vote is checked when it is read")
}

#[cold]
pub(super) fn undecodable() -> StoreError {
    StoreError::OtherVersion("a command of the log is intact, but does not decode".into())
}

fn encoded<'a>(value: &impl Serialize, scratch: &'a mut Vec<u8>) -> &'a [u8] {
    scratch.clear();
    encode_into(value, scratch);
    scratch
}

/// Serde would take a slice a byte at a time.
fn at_once<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}
