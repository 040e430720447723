//! Bounds the JSON of a page. Its stored size does not, since every entry is shown with the names of
//! its fields, and with the defaults of those that were added later.

use std::io::{self, Write};

use serde::Serialize;

const PAGE_BYTES_MAX: usize = 8 << 20;

struct Bounded(Vec<u8>);

/// The JSON of `page(count)`, or of a page with fewer items if that is too long. `None` if even one
/// item is.
pub fn render_longest<T: Serialize>(
    mut count: usize,
    page: impl Fn(usize) -> T,
) -> Option<Vec<u8>> {
    let mut json = Bounded(Vec::with_capacity(256));
    while serde_json::to_writer(&mut json, &page(count)).is_err() {
        if count <= 1 {
            return None;
        }
        count /= 2;
        json.0.clear();
    }
    // Only its length is counted.
    json.0.shrink_to_fit();
    Some(json.0)
}

/// The same for items that are single entries, which the limits on objects and modules bound.
pub fn render_entries<T: Serialize>(count: usize, page: impl Fn(usize) -> T) -> Vec<u8> {
    render_longest(count, &page).unwrap_or_else(|| crate::api::render(&page(1)))
}

impl Write for Bounded {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    /// JSON comes a few bytes at a time, and the usual loop around `write` took a sixth of a page's time.
    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.0.len() + bytes.len() > PAGE_BYTES_MAX {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
