//! Reading the log in the background, to find damage while its groups still have it all in memory.

use hopwire_model::StoreResult;

use super::findings::Findings;
use super::format::{Frame, HEAD_BYTES, claimed_size};
use super::segments::{Segment, Segments};
use crate::fault::{At, damaged};

const WINDOW_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct Scrubber {
    segment: u64,
    offset: u64,
    /// Fixed when a pass begins, or a log that grows faster than it is read would never end one.
    last_segment: Option<u64>,
}

impl Scrubber {
    /// Reads about `bytes`, or to the end of the pass.
    pub fn advance(
        &mut self,
        mut bytes: u64,
        segments: &Segments,
        findings: &mut Findings,
    ) -> StoreResult<()> {
        self.last_segment = self.last_segment.or(segments.needed.keys().next_back().copied());
        while bytes > 0 {
            let next = segments.needed.range(self.segment..).next();
            let Some((&number, segment)) = next.filter(|(it, _)| Some(**it) <= self.last_segment)
            else {
                *self = Self::default();
                findings.scrubs += 1;
                break;
            };
            let from = if number == self.segment { self.offset } else { 0 };
            let checked = check(segments, segment, from, from.saturating_add(bytes));
            let reached = findings.unless_damaged(number, checked)?.unwrap_or(segment.end);
            bytes = bytes.saturating_sub(reached - from);
            (self.segment, self.offset) =
                if reached < segment.end { (number, reached) } else { (number + 1, 0) };
        }
        Ok(())
    }
}

/// Returns the offset of the first frame that it left. Unlike a start, it knows where the batches
/// end, and so does not take a damaged last one for a torn one.
fn check(segments: &Segments, segment: &Segment, mut offset: u64, until: u64) -> StoreResult<u64> {
    let reader = segments.reader(segment.number)?;
    let until = until.min(segment.end);
    let (mut start, mut window) = (offset, Vec::new());
    while offset < until {
        // Most frames are small, so it reads many at once, and again for one that is cut off.
        let rest = window.get((offset - start) as usize..).unwrap_or_default();
        let size = rest.first_chunk().map_or(HEAD_BYTES as u64, claimed_size);
        let frame_end = segment.end.min(offset + size);
        if offset + (rest.len() as u64) < frame_end {
            let end = until.min(offset + WINDOW_BYTES).max(frame_end);
            (start, window) = (offset, vec![0; (end - offset) as usize]);
            reader.file.read_from_device(&mut window, start).read_from(&reader.path)?;
            continue;
        }
        match Frame::parse(rest, offset, reader.salt).filter(|frame| frame.is_intact) {
            Some(frame) => offset = frame.next_offset(),
            None => return Err(damaged(&reader.path, format_args!("bad frame at byte {offset}"))),
        }
    }
    Ok(offset)
}
