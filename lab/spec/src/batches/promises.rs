//! What must hold in every state, and the rare states that the search must reach. The promises
//! look at contents alone, and so do not trust revisions.

use stateright::Property;

use super::programs::{Content, LETTER, OBJECTS, Run};
use super::{Batches, Id, Share, State};

pub const SERIAL: &str = "in identifier order, each transaction read what those before it left";
pub const ONCE: &str = "a key commits at most once";
pub const TRUE_CUTS: &str = "a history is right at every cut, even inside a batch";
pub const MAILBAG: &str = "the mailbag has a letter just while it is alive";

pub(super) fn all() -> Vec<Property<Batches>> {
    vec![
        Property::always(SERIAL, |model: &Batches, state: &State| {
            model.replay(state).iter().all(|Turn { run, before, .. }| {
                OBJECTS.iter().all(|&me| run.read[me].is_none_or(|read| read.content == before[me]))
            })
        }),
        Property::always(ONCE, |model: &Batches, state: &State| {
            let mut keys = Vec::from_iter(model.replay(state).iter().map(|turn| turn.run.request));
            keys.sort_unstable();
            keys.is_sorted_by(|one, next| one < next)
        }),
        Property::always(TRUE_CUTS, Batches::has_true_cuts),
        Property::always(MAILBAG, |model: &Batches, state: &State| {
            state.is_in_mailbag == matches!(model.latest(state, LETTER).content, Content::Alive(_))
        }),
        Property::sometimes(
            "three commit, and two of them write",
            |model: &Batches, state: &State| {
                let turns = model.replay(state);
                let writers = turns.iter().filter(|turn| !turn.run.is_refusal());
                turns.len() == 3 && writers.count() >= 2
            },
        ),
        Property::sometimes(
            "one batch writes an object twice",
            |model: &Batches, state: &State| {
                let Some([(one, _), (next, last)]) = state.histories[1].first_chunk() else {
                    return false;
                };
                let is_whole_life = last.content == Content::Destroyed;
                one.1 == next.1 && (is_whole_life || model.second_object != Content::Unborn)
            },
        ),
        Property::sometimes(
            "a run on a lost version is half agreed",
            |model: &Batches, state: &State| {
                let turns = model.replay(state);
                let is_lost = |run: &&Run| {
                    turns.iter().any(|turn| turn.run.request == run.request && turn.run != **run)
                };
                let lost = Vec::from_iter(state.runs.iter().filter(is_lost).map(|run| run.written));
                state.attempts.keys().flat_map(|batch| state.runs_of(batch)).any(|run| {
                    let read_it = |written: &[_; 2]| {
                        OBJECTS
                            .iter()
                            .any(|&me| run.read[me].is_some() && run.read[me] == written[me])
                    };
                    lost.iter().any(read_it)
                })
            },
        ),
    ]
}

/// A committed transaction, in a serial run of them all.
struct Turn {
    id: Id,
    run: Run,
    before: [Content; 2],
    after: [Content; 2],
}

impl Batches {
    fn replay(&self, state: &State) -> Vec<Turn> {
        let committed = state.attempts.keys().filter_map(|batch| {
            self.committed_at(state, batch).map(|time| state.identified(batch, time))
        });
        let mut committed = Vec::from_iter(committed.flatten());
        committed.sort_by_key(|(id, _)| *id);
        let mut after = OBJECTS.map(|object| self.opening(object).content);
        let turn = |(id, &run): (Id, &Run)| {
            let before = after;
            after = OBJECTS.map(|me| run.written[me].map_or(before[me], |new| new.content));
            Turn { id, run, before, after }
        };
        committed.into_iter().map(turn).collect()
    }

    /// A read at a cut waits for the floor, and for every Yes at or below it that would write.
    fn has_true_cuts(&self, state: &State) -> bool {
        self.replay(state).iter().all(|Turn { id: cut, after, .. }| {
            OBJECTS.into_iter().all(|me| {
                let must_wait = state.floors[me] < cut.0
                    || state.attempts.iter().any(|(batch, shares)| {
                        matches!(shares[me], Share::Yes(proposal) if proposal <= cut.0)
                            && state.runs_of(batch).any(|run| run.written[me].is_some())
                    });
                let entry = state.histories[me].iter().rfind(|(id, _)| id <= cut);
                must_wait
                    || entry.map_or(self.opening(me), |(_, found)| *found).content == after[me]
            })
        })
    }
}
