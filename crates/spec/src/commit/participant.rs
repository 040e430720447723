//! One controller's part in one attempt: a committed ledger, and a leader's rulings beyond it.

pub type Time = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Commitment {
    pub id: Time,
    /// A decider's second run changed what the others append.
    pub is_amended: bool,
}

impl Commitment {
    pub fn as_voted(id: Time) -> Self {
        Self { id, is_amended: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Standing {
    Yes(Time),
    Sealed(Time),
    Committed(Commitment),
    Aborted,
    Forgotten,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    Committed(Commitment),
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ruling {
    Yes(Time),
    Seal,
    Abort,
    Commit(Commitment),
    Decide(Commitment),
    Close,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ledger {
    pub remembered: Option<Standing>,
    pub is_closed: bool,
}

impl Ledger {
    /// `None` if the attempt may still get a vote.
    pub fn standing(self) -> Option<Standing> {
        self.remembered.or(self.is_closed.then_some(Standing::Forgotten))
    }

    /// The proposal of a Yes whose outcome is not known here.
    pub fn pending(self) -> Option<Time> {
        match self.remembered? {
            Standing::Yes(proposal) | Standing::Sealed(proposal) => Some(proposal),
            _ => None,
        }
    }

    /// `None` for a ruling that makes no sense here.
    pub fn after(self, ruling: Ruling) -> Option<Self> {
        let standing = match ruling {
            Ruling::Close => return Some(Self { is_closed: true, ..self }),
            Ruling::Yes(proposal) => self.remembered.is_none().then_some(Standing::Yes(proposal)),
            Ruling::Seal => self.pending().map(Standing::Sealed),
            Ruling::Commit(what) => self.pending().map(|_| Standing::Committed(what)),
            Ruling::Decide(what) => self.remembered.is_none().then_some(Standing::Committed(what)),
            Ruling::Abort => Some(Standing::Aborted),
        };
        Some(Self { remembered: Some(standing?), ..self })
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
    pub ledger: Ledger,
    /// Lost, with `inquiry`, if the leader is.
    pub uncommitted: Vec<Ruling>,
    pub inquiry: Count,
    /// All that it has ever reported, in order of value.
    pub reports: Vec<Standing>,
    /// What it did to its objects. Unlike the ledger's note of that, it cannot be forgotten.
    pub applied: Option<Outcome>,
}

impl Participant {
    /// The ledger as it would be, were the whole log committed.
    pub fn desk(&self) -> Ledger {
        let after = |desk: Ledger, &ruling| desk.after(ruling).unwrap_or(desk);
        self.uncommitted.iter().fold(self.ledger, after)
    }

    pub fn report(&mut self, standing: Option<Standing>) {
        if let Some(standing) = standing
            && let Err(place) = self.reports.binary_search(&standing)
        {
            self.reports.insert(place, standing);
        }
    }

    pub fn rule(&mut self, ruling: Ruling) {
        if !self.uncommitted.contains(&ruling) {
            self.uncommitted.push(ruling);
        }
    }

    /// Commits the oldest ruling. Returns whether it fitted what had gone before.
    pub fn commit_ruling(&mut self) -> bool {
        let ruling = self.uncommitted.remove(0);
        let Some(ledger) = self.ledger.after(ruling) else { return false };
        self.ledger = ledger;
        self.report(ledger.standing());
        let outcome = match ruling {
            Ruling::Abort => Outcome::Aborted,
            Ruling::Commit(what) | Ruling::Decide(what) => Outcome::Committed(what),
            Ruling::Yes(_) => return self.applied.is_none(),
            Ruling::Seal | Ruling::Close => return true,
        };
        self.inquiry = Count::default();
        *self.applied.get_or_insert(outcome) == outcome
    }

    pub fn lose_leader(&mut self) {
        self.uncommitted.clear();
        self.inquiry = Count::default();
    }
}
