//! A controller's group, whose terms and members the directory logs, beside two forgetful disks.
//!
//! Stands for the consensus crate's `record.rs` and `group/granted`. The directory forgets nothing
//! here, which is what `quorum` shows of it.
//!
//! Any append, acknowledgement or landmark may arrive at any later time, whoever has restarted since.
//! An entry counts as answered as soon as anybody could know that it is committed, which covers what
//! followers work out for themselves. A disk that forgets may come back with any log that anybody
//! has had. Trials, timers, snapshots and gaps are left out: a replica with a gap takes no part.

mod healing;
mod steps;
#[cfg(test)]
mod tests;

use stateright::{Model, Property};

use crate::logs::{EMPTY, EntryId, FOUNDING, Replica, Set, Term, Tree, bit, has};

pub const DURABLE: &str = "no answered entry is lost";
pub const ONE_LEADER: &str = "a term has one leader";
pub const A_COPY: &str = "some disk has each entry that three had";
pub const HEALS: &str = "the group can go on after the faults that it promises to bear";

/// The last is a spare, for a lone survivor to feed.
const REPLICAS_MAX: usize = 6;
const FOUNDERS: Set = 0b111;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ATermIsGrantedOnce,
    ALandmarkIsOfTheLoggedTerm,
    AClaimReachesTheLandmark,
    AnUnnamedClaimNeedsVotes,
    AllMembersVote,
    AVoterAdoptsTheTerm,
    OneVoterIsIntact,
    OnlyNamedIncarnationsCount,
    NewMembersNeedALandmark,
    ThatLandmarkIsOfTheSameTerm,
    AFullLandmarkNeedsAllThree,
    DropOnlyUnderAFullLandmark,
    ADroppedReplicaIsNotListed,
    ANamedClaimNeedsNoVotes,
    AShortLandmarkNeedsNoVotes,
}

#[derive(Clone, Copy, Debug)]
pub struct Granted {
    pub replicas: u8,
    pub terms: Term,
    pub writes: u8,
    /// Members entries, besides those that open terms.
    pub changes: u8,
    /// Restarts, with a sound disk or not, and revocations.
    pub faults: u8,
    /// How many disks may have forgotten, or be revoked, at one time.
    pub forgetful: u32,
    /// Whether a disk can tell that it has forgotten.
    pub are_losses_known: bool,
    pub checks_healing: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    /// The members entry that governs it, which may be this one.
    listing: EntryId,
    members: Set,
    is_full: bool,
    /// In a full members entry: the replicas whose named incarnation still runs.
    named: Set,
    /// Whether a landmark of its own term covers it.
    is_marked: bool,
    /// Who has acknowledged it in its own term, and counts.
    acked: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    term: Term,
    log: EntryId,
    is_incomplete: bool,
    /// The rest is in memory.
    leads: bool,
    /// Not empty while it stands.
    votes: Set,
    /// Those of them that were intact, and had the landmark.
    intact: Set,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    tree: Tree<Entry>,
    nodes: [Node; REPLICAS_MAX],
    /// The directory's record.
    term: Term,
    landmark: EntryId,
    dropped: Set,
    revoked: Set,

    forgot: Set,
    /// The latest answered entry that was on three disks.
    on_three: EntryId,
    writes: u8,
    changes: u8,
    faults: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Stand(Replica),
    Vote {
        by: Replica,
        to: Replica,
    },
    Claim(Replica),
    /// The directory logs the claim, and its answer is lost.
    LostClaim(Replica),
    Write(Replica),
    List {
        by: Replica,
        members: Set,
        is_full: bool,
    },
    Sync {
        by: Replica,
        entry: EntryId,
    },
    Landmark(EntryId),
    Drop(Replica),
    Revoke(Replica),
    Restart(Replica),
    Forget {
        by: Replica,
        to: EntryId,
    },
}

impl Granted {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn leaders_steps(&self, state: &State, by: Replica, steps: &mut Vec<Step>) {
        steps.extend((state.writes < self.writes).then_some(Step::Write(by)));
        let last = state.tree[state.node(by).log];
        let lists = (0..bit(self.replicas)).filter(|&it| it.count_ones() == 3 && has(it, by));
        for (members, is_full) in lists.flat_map(|it| [(it, true), (it, false)]) {
            let is_new = (members, is_full) != (last.members, last.is_full)
                || (is_full && state.tree[last.listing].named != members);
            if is_new && state.changes < self.changes {
                steps.push(Step::List { by, members, is_full });
            }
        }
    }
}

impl Model for Granted {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let founding = Entry { listing: FOUNDING, members: FOUNDERS, ..Entry::default() };
        let mut nodes = [Node::default(); REPLICAS_MAX];
        nodes[..3].iter_mut().for_each(|node| node.log = FOUNDING);
        let (term, dropped, revoked, forgot, writes, changes, faults) = Default::default();
        let (tree, landmark, on_three) = (Tree::founded(term, founding), FOUNDING, EMPTY);
        let mut state = State {
            tree,
            nodes,
            term,
            landmark,
            dropped,
            revoked,
            forgot,
            on_three,
            writes,
            changes,
            faults,
        };
        // The founders are alike, so the first may as well lead first.
        for step in [Step::Stand(0), Step::Claim(0)] {
            self.take(&mut state, step).expect("a founder may claim");
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let unfounded = || state.tree.ids().skip(1);
        for by in 0..self.replicas {
            let node = state.node(by);
            steps.push(Step::Stand(by));
            if node.votes != 0 {
                steps.extend([Step::Claim(by), Step::LostClaim(by)]);
                steps.extend((0..self.replicas).map(|voter| Step::Vote { by: voter, to: by }));
            }
            if node.leads {
                self.leaders_steps(state, by, steps);
            }
            steps.extend(unfounded().map(|entry| Step::Sync { by, entry }));
            if state.faults < self.faults {
                steps.extend([Step::Restart(by), Step::Revoke(by)]);
                steps.extend((EMPTY..state.tree.next_id()).map(|to| Step::Forget { by, to }));
            }
            steps.extend((self.replicas > 3).then_some(Step::Drop(by)));
        }
        steps.extend(unfounded().map(Step::Landmark));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step)?;
        let is_past_faults = next.faults == self.faults && !self.checks_healing;
        // What can no longer matter depends on the rules.
        if self.without.is_none() {
            next.tidy(is_past_faults);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABLE, |_, state: &State| state.tree.keeps_what_was_answered()),
            Property::always(ONE_LEADER, |_, state: &State| state.tree.has_one_leader_a_term()),
            Property::always(A_COPY, |model: &Self, state: &State| {
                let has_it = |node: &Node| state.tree.contains(node.log, state.on_three);
                model.forgetful > 2 || state.nodes.iter().any(has_it)
            }),
            Property::always(HEALS, |model: &Self, state| {
                !model.checks_healing || model.heals(state)
            }),
            Property::sometimes("the last term commits", |model: &Self, state: &State| {
                state.tree.term(state.tree.answered) == model.terms && state.faults == model.faults
            }),
        ]
    }
}
