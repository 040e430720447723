//! Counts the messages that cuts and pauses hold, which pile up for minutes though nothing multiplies.

use std::collections::BTreeMap;
use std::time::Duration;

/// A ping is answered by its receiver's own way, and by the way that it came.
const ANSWERS_TO_EACH: usize = 2;
/// From when messages are let go until they and their answers have arrived, by the longest detour.
const FLOOD_LASTS: Duration = Duration::from_secs(2);

/// By when they are let go.
#[derive(Default)]
pub(super) struct Held(BTreeMap<Duration, Pile>);

#[derive(Default)]
struct Pile {
    /// Each of these is a waiting event.
    on_cut_links: usize,
    /// These have arrived, so only their answers will be events.
    at_paused_nodes: usize,
}

impl Held {
    pub fn add_on_a_cut_link(&mut self, until: Duration, now: Duration) {
        self.pile(until, now).on_cut_links += 1;
    }

    pub fn add_at_a_paused_node(&mut self, until: Duration, now: Duration) {
        self.pile(until, now).at_paused_nodes += 1;
    }

    /// How many of the waiting events they account for: themselves, and then briefly their answers.
    pub fn events(&self, now: Duration) -> usize {
        let floods = self.0.iter().filter(|&(&until, _)| now < until + FLOOD_LASTS);
        floods
            .map(|(&until, pile)| match now < until {
                true => pile.on_cut_links,
                false => ANSWERS_TO_EACH * (pile.on_cut_links + pile.at_paused_nodes),
            })
            .sum()
    }

    fn pile(&mut self, until: Duration, now: Duration) -> &mut Pile {
        self.0.retain(|&until, _| now < until + FLOOD_LASTS);
        self.0.entry(until).or_default()
    }
}
