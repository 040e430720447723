//! What commits is serial, whatever a lane ran it on: rewrites, creation, destruction and letters.
//!
//! Stands for the controller's `owner/{uses,holds,table,ledger,mailbag}.rs` and `judge` in
//! `owner/desk/mod.rs`, for `Claim::is_true_of`, and for all that a lane does before a vote.
//!
//! The lane is given more freedom than it has. A run may read any version that any run ever wrote,
//! committed or not, and any runs may then form a batch, in any order and any number of times. That
//! covers stale copies, lapsed reservations, a speculation that is reused, a batch that was run on
//! one that fell, a second lane, and an ordinary rival, which is a batch of one. Running changes
//! nothing, so all the runs are made first.
//!
//! A step is then a ruling in a log. That an attempt commits just when every participant has voted
//! Yes is taken from [`crate::commit`]. Tallies are in [`crate::adds`]. A batch may also follow another
//! that is undecided. That it then commits only if that one does is taken from [`crate::chains`].

mod owner;
mod programs;
mod promises;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use stateright::{Model, Property};

pub use self::programs::{Content, Program};
use self::programs::{OBJECTS, Object, Revision, Run, UNBORN, Version};
pub use self::promises::{MAILBAG, ONCE, SERIAL, TRUE_CUTS};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ARevisionNamesARun,
    OwnersOfReadsTakePart,
    LaterClaimsAreValidated,
    RefusalsAreValidated,
    AbsenceIsValidated,
    DestructionHasARevision,
    ReadsAreHeld,
    AnyWriteHoldsExclusively,
    AReadRaisesTheFloor,
    KeysDifferWithinABatch,
    EachTransactionAppends,
    TheMailbagSeesEveryWrite,
    AFollowerIsDatedAbove,
    AFollowerIsValidatedOnTop,
    AFollowerPassesOnlyThoseAhead,
    AFollowerIsAppliedAfter,
}

#[derive(Clone, Copy, Debug)]
pub struct Batches {
    /// The first object is always alive at the start.
    pub second_object: Content,
    pub requests: &'static [Program],
    pub runs: usize,
    pub batch_max: usize,
    pub has_chains: bool,
    pub without: Option<Rule>,
}

type Time = u8;
/// A time, the attempt's block of serials, and a place in that.
type Id = (Time, usize, usize);
/// The numbers of its runs. They also name the attempt.
type Batch = Vec<usize>;

/// Of attempts that have a Yes, and still lack another.
const UNDECIDED_MAX: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Share {
    #[default]
    Unvoted,
    Yes(Time),
    /// With the attempt's time.
    Applied(Time),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    runs: Vec<Run>,
    attempts: BTreeMap<Batch, [Share; 2]>,
    /// The batch that each was put to the vote behind.
    follows: BTreeMap<Batch, Batch>,
    floors: [Time; 2],
    histories: [Vec<(Id, Version)>; 2],
    is_in_mailbag: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// A request, and the versions that it is shown.
    Run(usize, [Option<Version>; 2]),
    /// The first is put to the vote behind the second.
    Follow(Batch, Batch),
    VoteYes(Batch, Object),
    Apply(Batch, Object),
    /// A hold that outlasted it could only cause a No, so all go at once.
    Fall(Batch),
}

impl State {
    fn runs_of(&self, batch: &Batch) -> impl Iterator<Item = &Run> {
        batch.iter().map(|&number| &self.runs[number])
    }

    /// Latest first.
    fn ahead_of(&self, batch: &Batch) -> impl Iterator<Item = &Batch> {
        std::iter::successors(self.follows.get(batch), |&ahead| self.follows.get(ahead))
    }

    fn identified(&self, batch: &Batch, time: Time) -> impl Iterator<Item = (Id, &Run)> {
        let block = batch[0];
        (0..).map(move |place| (time, block, place)).zip(self.runs_of(batch))
    }
}

impl Batches {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn opening(&self, object: Object) -> Version {
        let content = [Content::Alive(1), self.second_object][object];
        Version { revision: if content == Content::Unborn { UNBORN } else { 1 }, content }
    }

    fn possible_runs(&self, state: &State, steps: &mut Vec<Step>) {
        for (request, program) in self.requests.iter().enumerate() {
            let [firsts, seconds] = OBJECTS.map(|object| match program.reads().contains(&object) {
                true => {
                    let written = state.runs.iter().filter_map(|run| run.written[object]);
                    written.chain([self.opening(object)]).map(Some).collect()
                }
                false => vec![None],
            });
            let reads = firsts.iter().flat_map(|&one| seconds.iter().map(move |&two| [one, two]));
            steps.extend(reads.map(|read| Step::Run(request, read)));
        }
    }

    fn run(&self, state: &State, request: usize, read: [Option<Version>; 2]) -> Run {
        let name = if self.keeps(Rule::ARevisionNamesARun) { state.runs.len() } else { request };
        let revision = 2 + name as Revision;
        let written = self.requests[request].run(read.map(|read| Some(read?.content)));
        let written = written.map(|content| Some(Version { revision, content: content? }));
        Run { request, read, written }
    }

    fn possible_batches(&self) -> Vec<Batch> {
        let mut batches = Vec::from_iter((0..self.runs).map(|run| vec![run]));
        let mut next = 0;
        while let Some(batch) = batches.get(next).filter(|b| b.len() < self.batch_max).cloned() {
            let others = (0..self.runs).filter(|run| !batch.contains(run));
            batches.extend(others.map(|run| [&batch[..], &[run]].concat()));
            next += 1;
        }
        batches
    }

    /// The highest proposal, if every participant has voted Yes.
    fn committed_at(&self, state: &State, batch: &Batch) -> Option<Time> {
        let shares = state.attempts.get(batch)?;
        let ahead = state.follows.get(batch).map_or(Some(0), |it| self.committed_at(state, it))?;
        let least = if self.keeps(Rule::AFollowerIsDatedAbove) { ahead + 1 } else { 0 };
        OBJECTS.into_iter().try_fold(least, |highest, me| match shares[me] {
            Share::Yes(time) | Share::Applied(time) => Some(time.max(highest)),
            Share::Unvoted => (!self.takes_part(state, batch, me)).then_some(highest),
        })
    }
}

impl Model for Batches {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let is_in_mailbag = matches!(self.second_object, Content::Alive(_));
        vec![State { is_in_mailbag, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.runs.len() < self.runs {
            return self.possible_runs(state, steps);
        }
        let undecided = state.attempts.keys().filter(|b| self.committed_at(state, b).is_none());
        let undecided = Vec::from_iter(undecided);
        steps.extend(undecided.iter().map(|&batch| Step::Fall(batch.clone())));
        for batch in self.possible_batches() {
            let fresh = (undecided.len() < UNDECIDED_MAX).then_some([Share::Unvoted; 2]);
            let Some(shares) = state.attempts.get(&batch).copied().or(fresh) else { continue };
            if self.has_chains && !state.attempts.contains_key(&batch) {
                let is_last = |it: &&&Batch| !state.follows.values().any(|ahead| ahead == **it);
                let lasts = undecided.iter().filter(is_last);
                steps.extend(lasts.map(|&ahead| Step::Follow(batch.clone(), ahead.clone())));
            }
            for me in OBJECTS.into_iter().filter(|&me| self.takes_part(state, &batch, me)) {
                match shares[me] {
                    Share::Unvoted if self.admits(state, &batch, me) => {
                        steps.push(Step::VoteYes(batch.clone(), me));
                    }
                    Share::Yes(_)
                        if !undecided.contains(&&batch) && self.is_next(state, &batch, me) =>
                    {
                        steps.push(Step::Apply(batch.clone(), me));
                    }
                    _ => {}
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Run(request, read) => next.runs.push(self.run(state, request, read)),
            Step::Follow(batch, ahead) => {
                next.attempts.insert(batch.clone(), Default::default());
                next.follows.insert(batch, ahead);
            }
            // As if the coordinator's clock had stopped, so that only the floors give any order.
            Step::VoteYes(batch, me) => {
                next.attempts.entry(batch).or_default()[me] = Share::Yes(state.floors[me] + 1);
            }
            Step::Apply(batch, me) => {
                let time = self.committed_at(state, &batch)?;
                self.apply(&mut next, &batch, me, time);
                next.attempts.get_mut(&batch)?[me] = Share::Applied(time);
            }
            Step::Fall(batch) => {
                let stands = |it: &Batch| *it != batch && state.ahead_of(it).all(|it| *it != batch);
                next.attempts.retain(|it, _| stands(it));
                next.follows.retain(|it, _| stands(it));
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::all()
    }
}
