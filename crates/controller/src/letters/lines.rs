//! The immediate letters in an outbox, in the order in which they must arrive.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound::{Excluded, Unbounded};

use hopwire_directory::since;
use hopwire_model::letter::Line;
use hopwire_model::{HistoryId, ObjectId, Shares};
use hopwire_task::View;

use crate::state::outbox::{Poster, Waiting};

/// A program has one lane, while single deliveries use every core. So the more lines are waiting,
/// the longer one must be to go through the lane: by a letter for this many.
const LINES_PER_LETTER: usize = 256;
/// A line that is so many times as long does not wait to see how its first letter fares.
const UNTRIED_MULTIPLE: usize = 8;
/// A lane pauses after a long run, and returns those that have waited too long behind it. So after one,
/// only as many letters of its line go together as would burn this much.
const LONG_FUEL_TOGETHER: u64 = 64_000_000;
/// That holds until this many have left the line with no further long run.
const NARROWED_FOR: u8 = 20;

/// A line, the transaction that sent the letter, and the letter's number in that transaction.
pub type Place = (Line, HistoryId, u16);

#[derive(Default)]
pub struct Lines {
    letters: BTreeMap<Place, ObjectId>,
    /// Kept so that nothing need walk the letters.
    summaries: BTreeMap<Line, Summary>,
}

#[derive(Default)]
struct Summary {
    posters: Shares<Poster>,
    /// Whether the last letter to leave it, if any has, was delivered soon after its turn came.
    is_flowing: Option<bool>,
    /// Only `width` letters go together until so many more have left it.
    narrowed_for: u8,
    width: usize,
}

impl Lines {
    pub fn insert(&mut self, place: Place, letter: &ObjectId, poster: Poster) {
        if self.letters.insert(place, letter.clone()).is_none() {
            self.summaries.entry(place.0).or_default().posters.add(&poster, 1);
        }
    }

    pub fn remove(&mut self, place: Place, poster: Poster, was_prompt: bool) {
        if self.letters.remove(&place).is_some()
            && let Entry::Occupied(mut summary) = self.summaries.entry(place.0)
        {
            summary.get_mut().posters.remove(&poster, 1);
            summary.get_mut().is_flowing = Some(was_prompt);
            summary.get_mut().narrowed_for = summary.get().narrowed_for.saturating_sub(1);
            if summary.get().posters.total() == 0 {
                summary.remove();
            }
        }
    }

    pub fn first(&self, line: Line) -> Option<&ObjectId> {
        on(line, self.letters.range((line, HistoryId::default(), 0)..).next())
    }

    pub fn note_long_run(&mut self, line: Line, fuel: u64) {
        if let Some(summary) = self.summaries.get_mut(&line) {
            let width = (LONG_FUEL_TOGETHER / fuel).max(1) as usize;
            (summary.narrowed_for, summary.width) = (NARROWED_FOR, width);
        }
    }

    /// The first of its line, if the letter at `place` is near enough to go together with that.
    pub fn leader(&self, place: Place) -> Option<&ObjectId> {
        let Summary { narrowed_for, width, .. } = self.summaries.get(&place.0)?;
        let mut up_to_it = self.letters.range((place.0, HistoryId::default(), 0)..=place);
        let (_, first) = up_to_it.next()?;
        (*narrowed_for == 0 || up_to_it.nth(width - 1).is_none()).then_some(first)
    }

    pub fn before(&self, place: Place) -> Option<&ObjectId> {
        on(place.0, self.letters.range(..place).next_back())
    }

    pub fn after(&self, place: Place) -> Option<&ObjectId> {
        on(place.0, self.letters.range((Excluded(place), Unbounded)).next())
    }

    /// Its letters by their posters, if there are several of those.
    pub fn shared(&self, line: Line) -> Option<&Shares<Poster>> {
        Some(&self.summaries.get(&line)?.posters).filter(|posters| posters.holder_count() > 1)
    }

    /// Whether its letters had better go together. Behind one that is stuck they would go in vain.
    pub fn is_worth_a_lane(&self, line: Line, view: &View) -> bool {
        let long = view.limits.long_line + self.summaries.len() / LINES_PER_LETTER;
        let is_long = |Summary { posters, is_flowing, .. }: &Summary| match is_flowing {
            Some(is_flowing) => *is_flowing && posters.total() >= long,
            None => posters.total() >= UNTRIED_MULTIPLE * long,
        };
        self.summaries.get(&line).is_some_and(is_long) && view.catalog().may_use(since::FOLLOWERS)
    }

    /// For a letter that has been tried, so that few can be before it.
    pub fn count_behind(&self, place: Place) -> usize {
        let up_to_it = self.letters.range((place.0, HistoryId::default(), 0)..=place).count();
        self.summaries.get(&place.0).map_or(0, |it| it.posters.total() - up_to_it)
    }

    pub fn letter_count(&self) -> usize {
        self.letters.len()
    }

    pub fn count(&self) -> usize {
        self.summaries.len()
    }
}

/// `None` for a timer.
pub fn place(letter: &ObjectId, waiting: &Waiting) -> Option<Place> {
    let address = letter.letter_address().filter(|_| waiting.due.is_none())?;
    Some((waiting.adopted.map_or(address.line, |it| it.line), waiting.sent, address.number))
}

fn on<'a>(line: Line, found: Option<(&Place, &'a ObjectId)>) -> Option<&'a ObjectId> {
    found.filter(|(place, _)| place.0 == line).map(|(_, letter)| letter)
}
