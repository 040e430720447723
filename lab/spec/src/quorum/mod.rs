//! The directory's group: joint changes of voters, quorums of three, and a start that asks everybody.
//!
//! Stands for the consensus crate's `configuration.rs` and `group/quorum`. `rejoin` has the finer
//! steps of a group of three, which bears only one forgetful disk.
//!
//! An append and its acknowledgement are one step, but a leader or a candidate goes on counting what
//! a dead incarnation said until it admits the next. A disk that forgets comes back with a beginning
//! of its own log. `losses` adds the disks that know that they have lost something.

mod losses;
mod steps;
#[cfg(test)]
mod tests;

use stateright::{Model, Property};

use self::losses::Loss;
use crate::logs::{EMPTY, EntryId, FOUNDING, Replica, Set, Term, Tree, bit, each, has};

pub const DURABLE: &str = "no answered entry is lost";
pub const ONE_LEADER: &str = "a term has one leader";

const REPLICAS_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ACommitNeedsThree,
    AnElectionNeedsThree,
    AStartHearsEveryVoter,
    ReportsComeInASecondRound,
    TheBarCoversAQuorumsReach,
    AnEmptyDiskMayHaveReachedAnything,
    AReachTellsItsTerm,
    AnEmptyDiskNeverLearnsItsReach,
    AnEmptyQuorumElectsNobody,
    PendingVotersMayHaveBeenAQuorum,
    OutgoingVotersMayHaveBeenAQuorum,
    /// No rule, but the limit of the promise. Only what the nodes remember notices it.
    NoDeposedLeaderOutlastsAnEmptyQuorum,
}

#[derive(Clone, Copy, Debug)]
pub struct Quorum {
    /// All that exist. With four or five, a quorum has three voters.
    pub members: u8,
    pub voters: Set,
    /// The voters that a leader may change to.
    pub next_voters: Option<Set>,
    /// The one whose machine may die for good, and be said to be gone.
    pub may_go: Option<Replica>,
    /// Who may forget, and who may stand. They narrow the search, as symmetry allows.
    pub faulty: Set,
    pub candidates: Set,
    pub terms: Term,
    pub writes: u8,
    pub faults: u8,
    /// If so, any number of disks may be cut short or emptied, and none comes back old.
    pub are_losses_known: bool,
    /// Whether followers commit on each other's word, as they do in the code. It widens the search.
    pub followers_count: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    /// The latest configuration, which may be this entry.
    configuration: EntryId,
    voters: Set,
    /// Empty once the change is settled.
    previous: Set,
    is_joint: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    term: Term,
    has_voted: bool,
    log: EntryId,
    in_force: EntryId,
    loss: Loss,
    /// The rest is in memory.
    is_asking: bool,
    admitted_by: Set,
    heard: Set,
    /// The newest committed configuration that it has heard of,
    newest: EntryId,
    /// and a bit for each that a report has named as pending.
    pending: u16,
    /// It elects no log below this.
    bar: EntryId,
    /// As reported, by those that could tell.
    reaches: [Option<EntryId>; REPLICAS_MAX],
    /// It elects nobody until a leader has filled it.
    is_bereft: bool,
    votes: Set,
    leads: bool,
    matched: [EntryId; REPLICAS_MAX],
    committed: EntryId,
    /// What the others' admitted incarnations have said that they have synced.
    words: [EntryId; REPLICAS_MAX],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    tree: Tree<Entry>,
    nodes: [Node; REPLICAS_MAX],
    forgot: Set,
    gone: Set,
    writes: u8,
    has_changed: bool,
    faults: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Stand(Replica),
    Vote {
        by: Replica,
        to: Replica,
    },
    Write(Replica),
    /// The next of a change's three entries.
    Change(Replica),
    Append {
        by: Replica,
        to: Replica,
    },
    Admit {
        by: Replica,
        asker: Replica,
    },
    /// The first round, all at once and as late as can be, which is the worst case.
    AdmitAll(Replica),
    Report {
        by: Replica,
        asker: Replica,
    },
    Finish(Replica),
    /// For a lower bar.
    AskAgain(Replica),
    Forget {
        by: Replica,
        to: EntryId,
    },
    CutShort {
        by: Replica,
        to: EntryId,
    },
    Empty(Replica),
    Go(Replica),
}

impl Quorum {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn askers_steps(&self, state: &State, asker: Replica, steps: &mut Vec<Step>) {
        let node = state.node(asker);
        let is_at_once =
            self.keeps(Rule::ReportsComeInASecondRound) && self.keeps(Rule::AStartHearsEveryVoter);
        steps.push(Step::Finish(asker));
        steps.extend(is_at_once.then_some(Step::AdmitAll(asker)));
        for by in each(state.must_hear(asker) & !node.heard) {
            match has(node.admitted_by, by) {
                true => steps.push(Step::Report { by, asker }),
                false => steps.extend((!is_at_once).then_some(Step::Admit { by, asker })),
            }
        }
    }
}

impl Model for Quorum {
    type State = State;
    type Action = Step;

    /// The first replica leads term 1, and everybody has its first entry.
    fn init_states(&self) -> Vec<State> {
        let founding = Entry { configuration: FOUNDING, voters: self.voters, ..Entry::default() };
        let (log, in_force) = (FOUNDING, FOUNDING);
        let follower = Node { term: 1, has_voted: true, log, in_force, ..Node::default() };
        let mut nodes = [follower; REPLICAS_MAX];
        nodes[0] = Node { leads: true, committed: FOUNDING, ..follower };
        let (forgot, gone, writes, has_changed, faults) = Default::default();
        vec![State {
            tree: Tree::founded(1, founding),
            nodes,
            forgot,
            gone,
            writes,
            has_changed,
            faults,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let living = each((bit(self.members) - 1) & !state.gone);
        for by in living.clone() {
            let node = state.node(by);
            if node.is_asking {
                self.askers_steps(state, by, steps);
            } else if node.bar != EMPTY {
                steps.push(Step::AskAgain(by));
            } else if has(self.candidates, by) {
                steps.push(Step::Stand(by));
            }
            if node.votes != 0 {
                steps.extend(living.clone().map(|voter| Step::Vote { by: voter, to: by }));
            }
            if node.leads {
                steps.extend((state.writes < self.writes).then_some(Step::Write(by)));
                steps.push(Step::Change(by));
                steps.extend(living.clone().map(|to| Step::Append { by, to }));
            }
            if state.faults < self.faults {
                let pasts = state.tree.ids().filter(|&it| state.tree.contains(node.log, it));
                if has(self.faulty, by) && self.are_losses_known {
                    steps.extend(pasts.map(|to| Step::CutShort { by, to }));
                    steps.push(Step::Empty(by));
                } else if has(self.faulty, by) {
                    steps.extend(pasts.map(|to| Step::Forget { by, to }));
                }
                steps.extend((self.may_go == Some(by)).then_some(Step::Go(by)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABLE, |model: &Self, state: &State| match model.are_losses_known {
                // A term whose every trace is lost may be used again, or be passed by an earlier one.
                true => !state.tree.is_forked,
                false => state.tree.keeps_what_was_answered(),
            }),
            Property::always(ONE_LEADER, |model: &Self, state: &State| {
                model.are_losses_known || state.tree.has_one_leader_a_term()
            }),
            Property::sometimes("the last term commits", |model: &Self, state: &State| {
                let answered = state.tree.answered;
                state.tree.term(answered) == model.terms
                    && state.faults == model.faults
                    && state.tree[answered].voters == model.next_voters.unwrap_or(model.voters)
                    && model.may_go.is_none_or(|it| has(state.gone, it))
            }),
        ]
    }
}
