//! Before the audit's cut: finds the letters that were sent, and waits for those that are due.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::answer::Answer;
use crate::probe::{Request, Step};
use crate::record::{Call, Record};

/// A timer this far off outlasts any run. It can only be cancelled, or fire too early.
pub const DISTANT_MS: i64 = 1_000_000_000;
/// After this the cut is taken all the same, and the checker names what still waits.
const PATIENCE_US: u64 = 20_000_000;

type Name = (String, String);

#[derive(Default)]
pub struct Letters {
    /// Requests whose fate is not known yet, and whether each of their letters is distant.
    senders: BTreeMap<Name, Vec<bool>>,
    awaited: BTreeSet<String>,
    give_up_us: Option<u64>,
}

impl Letters {
    /// With the calls that find the letters of requests whose answers were lost.
    pub fn new(record: &Record) -> (Letters, Vec<Call>) {
        let mut letters = Letters::default();
        for exchange in &record.exchanges {
            let Call::Send { object, arguments, key, .. } = &exchange.call else { continue };
            let Ok(request) = Request::deserialize(arguments) else { continue };
            let is_distant =
                |step: &Step| matches!(step, Step::Post { delay_ms: Some(DISTANT_MS), .. });
            let posts: Vec<_> = request.posts().map(|(step, _)| is_distant(step)).collect();
            if !posts.is_empty() {
                letters.senders.insert((object.clone(), key.clone()), posts);
            }
        }
        for exchange in &record.exchanges {
            letters.handle_answer(&exchange.call, &Answer::of(&exchange.call, &exchange.reply));
        }
        let unheard = letters.senders.keys().cloned();
        let calls = unheard.map(|(object, key)| Call::Receipt { object, key }).collect();
        (letters, calls)
    }

    pub fn handle_answer(&mut self, call: &Call, answer: &Answer) {
        match (call, answer) {
            (
                Call::Send { object, key, .. } | Call::Receipt { object, key },
                Answer::Decided(decision),
            ) => {
                let posts = self.senders.remove(&(object.clone(), key.clone())).unwrap_or_default();
                let due = decision.letters.iter().zip(posts).filter(|(_, is_distant)| !is_distant);
                self.awaited.extend(due.map(|(letter, _)| letter.clone()));
            }
            (Call::History { object, .. }, Answer::Trail(stamps)) if stamps.len() > 1 => {
                self.awaited.remove(object);
            }
            _ => {}
        }
    }

    /// One more look at each letter that still waits. Empty when it is time for the cut.
    pub fn next_round(&mut self, now_us: u64) -> Vec<Call> {
        let is_patient = now_us < *self.give_up_us.get_or_insert(now_us + PATIENCE_US);
        self.awaited.iter().filter(|_| is_patient).map(|letter| trail(letter, None)).collect()
    }
}

pub fn trail(letter: &str, at: Option<String>) -> Call {
    Call::History { object: letter.to_owned(), after: 0, limit: 10, at }
}
