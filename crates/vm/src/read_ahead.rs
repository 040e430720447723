//! Guessing what a program will read, when it works through a long list or counts through many ids,
//! and has not said so.
//!
//! Hop by hop, a list of 10,000 would take minutes. As with `prefetch`, a wrong guess changes no
//! verdict.

use std::ops::Range;

use hopwire_model::ObjectId;
use hopwire_model::value::{Reader, Token};

/// A shorter list is left to hops.
const LIST_LENGTH_MIN: usize = 256;
/// So many equal steps make a count. They are looked for among this many of the latest reads.
const STEPS: usize = 4;
const READS_SEARCHED: usize = 64;
/// For each that it has read. A count has no known end, so this bounds what is brought in vain.
const GUESSES_PER_READ: usize = 3;

/// The ids in the first long list among `values` that has `wanted`, from there to the list's end.
pub(crate) fn rest_of_list(values: &[u8], wanted: &ObjectId) -> Option<Vec<ObjectId>> {
    let mut reader = (values.len() >= LIST_LENGTH_MIN).then(|| Reader::new(values))?;
    loop {
        let Token::Array { length: length @ LIST_LENGTH_MIN.. } = reader.token()? else { continue };
        let elements = std::iter::from_fn(|| reader.token()).take(length);
        let rest = elements.skip_while(|element| *element != Token::String(wanted.as_str()));
        let ids = Vec::from_iter(rest.filter_map(|element| match element {
            Token::String(id) => id.parse().ok(),
            _ => None,
        }));
        if !ids.is_empty() {
            return Some(ids);
        }
    }
}

/// `wanted` and the ids that come next, if a number in it has been going up or down by equal steps
/// among those that were `read`.
pub(crate) fn rest_of_count<'a>(
    read: impl ExactSizeIterator<Item = &'a ObjectId> + DoubleEndedIterator + Clone,
    wanted: &ObjectId,
) -> Option<Vec<ObjectId>> {
    let count = (read.len() >= LIST_LENGTH_MIN).then(|| GUESSES_PER_READ * read.len())?;
    let id = wanted.as_str();
    numbers_in(id).find_map(|digits| {
        let (before, after) = (&id[..digits.start], &id[digits.end..]);
        let number_of = |other: &ObjectId| {
            other.as_str().strip_prefix(before)?.strip_suffix(after)?.parse::<u64>().ok()
        };
        let latest = read.clone().rev().take(READS_SEARCHED);
        let earlier = Vec::from_iter(latest.filter_map(number_of).take(STEPS));
        let first = i128::from(number_of(wanted)?);
        let step = first - i128::from(*earlier.first()?);
        let is_in_step = |(back, &number)| first - back * step == i128::from(number);
        let is_count = step != 0 && earlier.len() == STEPS && (1..).zip(&earlier).all(is_in_step);
        let width = if id[digits.clone()].starts_with('0') { digits.len() } else { 0 };
        let numbers = (0..).map_while(|place| u64::try_from(first + place * step).ok());
        let ids =
            numbers.map_while(|number| format!("{before}{number:0width$}{after}").parse().ok());
        is_count.then(|| ids.take(count).collect())
    })
}

fn numbers_in(id: &str) -> impl Iterator<Item = Range<usize>> {
    let runs = id.as_bytes().chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit());
    let ranges = runs.scan(0, |end, run| Some(std::mem::replace(end, *end + run.len())..*end));
    ranges.filter(|range| id.as_bytes()[range.start].is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first two and the last that are guessed, after 300 turns of a loop.
    fn guess(turn: impl Fn(usize) -> Vec<String>) -> Option<[String; 3]> {
        let ids = |number| turn(number).into_iter().map(|id| id.parse::<ObjectId>().unwrap());
        let read = Vec::from_iter((0..300).flat_map(ids));
        let rest = rest_of_count(read.iter(), &ids(300).next().unwrap())?;
        Some([&rest[0], &rest[1], rest.last().unwrap()].map(ObjectId::to_string))
    }

    #[test]
    fn a_count_is_continued_whatever_its_step_padding_and_company() {
        let plain = guess(|n| vec![format!("lot:7-{n}@firm9")]);
        assert_eq!(plain.unwrap(), ["lot:7-300@firm9", "lot:7-301@firm9", "lot:7-1199@firm9"]);
        let down = guess(|n| vec![format!("lot:{:05}", 1_000 - 2 * n), format!("bid:{n}")]);
        assert_eq!(down.unwrap(), ["lot:00400", "lot:00398", "lot:00000"]);
    }

    #[test]
    fn nothing_is_guessed_of_uneven_steps_or_of_a_short_loop() {
        assert_eq!(guess(|n| vec![format!("lot:{}", n * n)]), None);
        assert_eq!(guess(|n| Vec::from_iter((n >= 200).then(|| format!("lot:{n}")))), None);
    }
}
