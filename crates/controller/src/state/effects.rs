//! What a transaction does at one controller, read in place from its vote's bytes.
//!
//! A vote's body is a count, the [`Effects`] of so many transactions, and then each claim that appends
//! nothing, after its transaction's place. A claim that appends is decoded only at its commit, and a
//! record is copied into the segment as it is.

use bytes::{Bytes, BytesMut};
use hopwire_model::encoding::{decode_prefix, encode_into};
use hopwire_model::{Claim, EncodedRecord, ObjectId, ReceiptKey, Role, StoreError, StoreResult};
use hopwire_protocol::{NewReceipt, Part};
use hopwire_slots::prefetch;
use serde::{Deserialize, Serialize, Serializer};

use super::fields::{Fields, Text};

/// A leader's votes share allocations of this size.
const CHUNK_BYTES: usize = 16 << 10;
const CHECKED: &str = "a vote is checked when it is read";

#[derive(Serialize)]
pub struct Effects<'a> {
    /// Of the transaction in its attempt.
    pub place: u16,
    pub request: Text<'a>,
    /// The member that pays for the room that it takes here.
    pub member: Option<Text<'a>>,
    /// One [`Append`] after the other.
    #[serde(serialize_with = "at_once")]
    appends: &'a [u8],
    /// Only at the owner of the addressed object.
    pub receipt: Option<LoggedReceipt<'a>>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Append<'a> {
    pub is_write: bool,
    /// A [`Claim`], which begins with its object.
    #[serde(serialize_with = "at_once")]
    claim: &'a [u8],
}

#[derive(Clone, Copy, Serialize)]
pub struct LoggedReceipt<'a> {
    pub key: ReceiptKey,
    /// It begins with the addressed object.
    #[serde(serialize_with = "at_once")]
    record: &'a [u8],
    is_undated: bool,
    pub bill: Option<Bill<'a>>,
}

/// A [`hopwire_model::Charge`], with what the leader has reckoned for the record.
#[derive(Clone, Copy, Serialize)]
pub struct Bill<'a> {
    pub member: Text<'a>,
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
    #[inline(always)]
    fn read(fields: &mut Fields<'a>) -> Option<Self> {
        Some(Self {
            place: fields.number()?,
            request: fields.text()?,
            member: fields.optional(Fields::text)?,
            appends: fields.bytes()?,
            receipt: fields.optional(LoggedReceipt::read)?,
        })
    }

    #[inline]
    pub fn appends(&self) -> impl Iterator<Item = Append<'a>> + use<'a> {
        let mut rest = Fields(self.appends);
        std::iter::from_fn(move || Append::read(&mut rest))
    }
}

impl<'a> Append<'a> {
    #[inline(always)]
    fn read(fields: &mut Fields<'a>) -> Option<Self> {
        Some(Self { is_write: fields.flag()?, claim: fields.bytes()? })
    }

    #[inline]
    pub fn object(mut self) -> ObjectId {
        take(&mut self.claim).expect(CHECKED)
    }

    /// The same, without a copy.
    #[inline]
    pub fn object_text(self) -> Text<'a> {
        Fields(self.claim).text().expect(CHECKED)
    }

    #[inline]
    pub fn claim(mut self) -> StoreResult<Claim> {
        take(&mut self.claim).ok_or_else(undecodable)
    }

    /// The same, for whoever has its object already.
    #[inline]
    pub(crate) fn claim_on(self, object: &ObjectId) -> StoreResult<Claim> {
        let mut rest = Fields(self.claim);
        let (revision, tallies, write) =
            rest.text().and_then(|_| take(&mut rest.0)).ok_or_else(undecodable)?;
        Ok(Claim { object: object.clone(), revision, tallies, write })
    }
}

impl<'a> Bill<'a> {
    #[inline(always)]
    fn read(fields: &mut Fields<'a>) -> Option<Self> {
        Some(Self {
            member: fields.text()?,
            entry_bytes: fields.number()?,
            record_bytes: fields.number()?,
        })
    }
}

impl<'a> LoggedReceipt<'a> {
    #[inline(always)]
    fn read(fields: &mut Fields<'a>) -> Option<Self> {
        Some(Self {
            key: ReceiptKey(fields.array()?),
            record: fields.bytes()?,
            is_undated: fields.flag()?,
            bill: fields.optional(Bill::read)?,
        })
    }

    pub fn addressed(mut self) -> ObjectId {
        take(&mut self.record).expect(CHECKED)
    }

    pub fn record(self) -> EncodedRecord<'a> {
        EncodedRecord { bytes: self.record, is_undated: self.is_undated }
    }
}

impl BodyWriter {
    pub(super) fn write(&mut self, parts: &[Part]) -> Bytes {
        prefetch(self.chunk.spare_capacity_mut());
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
                member: Text::new(&charge.member),
                entry_bytes: charge.entry_bytes,
                record_bytes: charge.with_record(record) - charge.entry_bytes,
            });
            let is_undated = record.send.is_undated;
            LoggedReceipt { key: *key, record: encoded(record, item), is_undated, bill }
        });
        let member = (payer.caller.role == Role::Member).then(|| Text::new(&payer.caller.name));
        let request = Text::new(request);
        encode_into(&Effects { place: *place, request, member, appends, receipt }, body);
    }
}

/// In order. `body` has been written here, or has passed [`check`].
#[inline]
pub(super) fn parts(body: &[u8]) -> impl Iterator<Item = Effects<'_>> {
    let mut body = Fields(body);
    (0..body.number::<usize>().expect(CHECKED))
        .map(move |_| Effects::read(&mut body).expect(CHECKED))
}

/// Reads all that is later read with no way to fail. Returns the rest: the claims that append nothing.
pub(super) fn check(body: &[u8]) -> Option<&[u8]> {
    let mut body = Fields(body);
    for _ in 0..body.number::<usize>()? {
        let Effects { request, member, appends, receipt, .. } = Effects::read(&mut body)?;
        member.into_iter().chain([request]).try_for_each(Text::check)?;
        let mut appends = Fields(appends);
        while !appends.0.is_empty() {
            Fields(Append::read(&mut appends)?.claim).text()?.check()?;
        }
        if let Some(LoggedReceipt { record, bill, .. }) = receipt {
            Fields(record).text()?.check()?;
            bill.iter().try_for_each(|bill| bill.member.check())?;
        }
    }
    Some(body.0)
}

#[inline]
pub(super) fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = decode_prefix(bytes).ok()?;
    *bytes = rest;
    Some(value)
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
