//! The `traceparent` header of W3C Trace Context.

use hex::FromHex;
use http::HeaderMap;

/// The caller's own span, under which a transaction's trace is hung.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parent {
    pub trace_id: [u8; 16],
    pub span_id: [u8; 8],
    pub is_sampled: bool,
}

impl Parent {
    /// A header that is malformed is ignored, as the standard asks.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        Self::parse(headers.get("traceparent")?.to_str().ok()?)
    }

    pub(super) fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split('-');
        let [version] = bytes(parts.next())?;
        let (trace_id, span_id) = (bytes(parts.next())?, bytes(parts.next())?);
        let [flags] = bytes(parts.next())?;
        // Only a later version may add parts.
        let is_known_form = version != 0xff && (version > 0 || parts.next().is_none());
        let is_valid = is_known_form && trace_id != [0; 16] && span_id != [0; 8];
        is_valid.then_some(Self { trace_id, span_id, is_sampled: flags & 1 == 1 })
    }
}

fn bytes<T: FromHex>(part: Option<&str>) -> Option<T> {
    T::from_hex(part.filter(|part| !part.bytes().any(|byte| byte.is_ascii_uppercase()))?).ok()
}
