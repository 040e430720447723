use std::io;
use std::ops::Range;

use bytes::Bytes;

/// The archive: named objects that are written once. Calls may block, and are made only by jobs of
/// [`crate::Pool::Archive`]. Nothing that it returns is trusted.
pub trait Bucket: Send + Sync {
    /// Stores `parts` end to end. All but the last are of 8 MB. If one is an error, nothing may
    /// appear under `name`.
    fn put(&self, name: &str, parts: &mut dyn Iterator<Item = io::Result<Bytes>>)
    -> io::Result<()>;

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;

    /// One answer for each request, in order. Make them all at once if that is quicker: a page of
    /// an old history needs a block from each of dozens of segments.
    fn get_all(&self, requests: &[(&str, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        requests.iter().map(|(name, range)| self.get(name, range.clone())).collect()
    }
}

pub const PART_BYTES: u64 = 8 << 20;
