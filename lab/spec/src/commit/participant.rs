//! One controller's part in one attempt: a state machine, and a leader's commands beyond it.

pub type Time = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Status {
    Yes(Time),
    /// A state machine keeps its proposal here, and a report bears the identifier.
    Sealed(Time),
    Doubting(Time),
    Committed(Time),
    Aborted,
    Forgotten,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Outcome {
    Committed(Time),
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Command {
    Yes(Time),
    /// With the identifier.
    Seal(Time),
    Doubt,
    Abort,
    Commit(Time),
    /// A commit that brings the record of a snapshot transaction's run at its cut.
    CommitSnapshot,
    Close,
    /// The attempt's objects go to a child, and if `forgets` so does its outcome.
    Split {
        forgets: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct StateMachine {
    pub remembered: Option<Status>,
    /// What a pending Yes would have the directory decide, once it is sealed or doubted.
    pub stance: Option<Outcome>,
    pub is_closed: bool,
    pub has_split: bool,
}

impl StateMachine {
    /// `None` if the attempt may still get a vote.
    pub fn status(self) -> Option<Status> {
        self.remembered.or(self.is_closed.then_some(Status::Forgotten))
    }

    /// The proposal of a Yes whose outcome is not known here.
    pub fn pending(self) -> Option<Time> {
        match self.remembered? {
            Status::Yes(time) | Status::Sealed(time) | Status::Doubting(time) => Some(time),
            _ => None,
        }
    }

    pub fn referral(self) -> Option<Outcome> {
        self.pending().and(self.stance)
    }

    /// `None` for a command that makes no sense here.
    pub fn after(self, command: Command) -> Option<Self> {
        let status = match command {
            Command::Close => return Some(Self { is_closed: true, ..self }),
            Command::Split { forgets } => {
                let remembered = self.remembered.filter(|_| !forgets);
                return Some(Self { has_split: true, remembered, ..self });
            }
            Command::Yes(proposal) => self.remembered.is_none().then_some(Status::Yes(proposal)),
            Command::Seal(_) => self.pending().map(Status::Sealed),
            Command::Doubt => self.pending().map(Status::Doubting),
            Command::Commit(id) => self.pending().map(|_| Status::Committed(id)),
            Command::CommitSnapshot => self.pending().map(Status::Committed),
            Command::Abort => Some(Status::Aborted),
        };
        let stance = match command {
            Command::Seal(id) => Some(Outcome::Committed(id)),
            Command::Doubt => Some(Outcome::Aborted),
            _ => None,
        };
        Some(Self { remembered: Some(status?), stance, ..self })
    }
}

/// The votes that someone has counted so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Count {
    voters: u8,
    highest: Time,
}

impl Count {
    /// The highest proposal, once all have been counted.
    pub fn add(&mut self, voter: usize, proposal: Time, participants: usize) -> Option<Time> {
        self.voters |= 1 << voter;
        self.highest = self.highest.max(proposal);
        (self.voters.count_ones() as usize == participants).then_some(self.highest)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Participant {
    pub committed: StateMachine,
    /// Lost if the leader is.
    pub uncommitted: Vec<Command>,
    /// All that it has ever reported, in order of value.
    pub reports: Vec<Status>,
    /// What it did to its objects. Unlike the state machine's note of that, it cannot be forgotten.
    pub applied: Option<Outcome>,
    pub has_pinned_record: bool,
    /// It applied a commit to objects that it no longer owned.
    pub has_lost_a_write: bool,
    /// It reports a seal with its own proposal.
    pub hides_seals_time: bool,
}

impl Participant {
    /// The state machine as it would be, were the whole log committed.
    pub fn whole_log(&self) -> StateMachine {
        let after = |log: StateMachine, &command| log.after(command).unwrap_or(log);
        self.uncommitted.iter().fold(self.committed, after)
    }

    pub fn report(&mut self, status: Option<Status>) {
        if let Some(status) = status
            && let Err(place) = self.reports.binary_search(&status)
        {
            self.reports.insert(place, status);
        }
    }

    pub fn rule(&mut self, command: Command) {
        if !self.uncommitted.contains(&command) {
            self.uncommitted.push(command);
        }
    }

    /// Commits the oldest command. Returns whether it fitted what had gone before.
    pub fn commit_command(&mut self) -> bool {
        let command = self.uncommitted.remove(0);
        let Some(committed) = self.committed.after(command) else { return false };
        self.committed = committed;
        self.report(match committed.referral() {
            Some(Outcome::Committed(id)) if !self.hides_seals_time => Some(Status::Sealed(id)),
            _ => committed.status(),
        });
        self.has_pinned_record |= command == Command::CommitSnapshot;
        self.has_lost_a_write |= committed.has_split && matches!(command, Command::Commit(_));
        let outcome = match (command, committed.remembered) {
            (Command::Seal(_) | Command::Doubt | Command::Close | Command::Split { .. }, _) => {
                return true;
            }
            (Command::Yes(_), _) => return self.applied.is_none(),
            (_, Some(Status::Committed(id))) => Outcome::Committed(id),
            _ => Outcome::Aborted,
        };
        *self.applied.get_or_insert(outcome) == outcome
    }

    pub fn commit_log(&mut self) {
        while !self.uncommitted.is_empty() {
            self.commit_command();
        }
    }

    pub fn lose_leader(&mut self) {
        self.uncommitted.clear();
    }
}
