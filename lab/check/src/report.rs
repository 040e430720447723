//! The checker's verdict.

use std::fmt;

use serde::Serialize;

/// One wrong answer can make thousands of later ones look wrong. The first few tell the story.
const VIOLATIONS_KEPT_PER_PROMISE: usize = 5;
/// Evidence may quote a huge object.
const LINE_BYTES_MAX: usize = 4_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Interface,
    Settles,
    Serializable,
    RealTimeOrder,
    NoDependencyCycle,
    Atomic,
    Durable,
    Gapless,
    CreatedOnce,
    ConsistentCuts,
    FreshReads,
    LeasedReadsAreLatest,
    FaithfulFeed,
    ExactlyOnce,
    NoTraceOfFailures,
    RightfulRefusals,
    MoneyConserved,
    DeliveredOnce,
    DeliveredInOrder,
    NeverEarly,
    CancelledIsNeverDelivered,
    EventuallyDelivered,
    OneVersion,
    AddedFieldsAreKept,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Promise::Interface => "every answer is one that the interface allows",
            Promise::Settles => "a healed cluster answers for every object and request",
            Promise::Serializable => "transactions act one at a time, in identifier order",
            Promise::RealTimeOrder => "identifiers follow real time",
            Promise::NoDependencyCycle => "some serial order explains all reads and real time",
            Promise::Atomic => "every append of a transaction appears, or none does",
            Promise::Durable => "what was acknowledged is never lost",
            Promise::Gapless => "a history is one gapless sequence",
            Promise::CreatedOnce => "an object is created once and destroyed at most once",
            Promise::ConsistentCuts => "a read at an identifier returns that cut",
            Promise::FreshReads => "an unpinned read sees all that was acknowledged before it",
            Promise::LeasedReadsAreLatest => "a version read under a lease was the latest",
            Promise::FaithfulFeed => "the feed shows only what happened, once, whole and in order",
            Promise::ExactlyOnce => "a key takes effect once, and always gets the same answer",
            Promise::NoTraceOfFailures => "aborted and refused requests apply nothing",
            Promise::RightfulRefusals => "a refusal is what the program says at that point",
            Promise::MoneyConserved => "money is neither created nor destroyed",
            Promise::DeliveredOnce => "a letter is sent with its transaction, and arrives once",
            Promise::DeliveredInOrder => "immediate letters from one object to another keep order",
            Promise::NeverEarly => "a timer does not fire early",
            Promise::CancelledIsNeverDelivered => "a cancelled letter never arrives",
            Promise::EventuallyDelivered => "a healed cluster delivers every letter that is due",
            Promise::OneVersion => "a transaction runs one version of its program throughout",
            Promise::AddedFieldsAreKept => "an added field has its default, and survives old code",
        })
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

/// How much there was to judge. A clean report on an empty record means nothing.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Counts {
    pub exchanges: usize,
    pub committed: usize,
    pub refused: usize,
    /// Of those two, how many were the interpreter's.
    pub scripted: usize,
    /// Transactions in the feed that read under a lease.
    pub under_leases: usize,
    /// Keys that never took effect.
    pub abandoned: usize,
    /// Keys that took effect although no send heard so.
    pub decided_unheard: usize,
    pub aborted_sends: usize,
    pub unknown_sends: usize,
    /// By a version of the program that does not take them.
    pub rejected_sends: usize,
    /// Answered reads, without those of the audit.
    pub reads: usize,
    pub entries: usize,
    pub delivered: usize,
    pub deliveries_refused: usize,
    pub cancelled: usize,
    /// Transactions that appended to a list under the probe's second version.
    pub by_second_version: usize,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub counts: Counts,
    /// The first few for each promise.
    pub violations: Vec<Violation>,
    pub violations_found: usize,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violations_found == 0
    }

    pub fn breaks(&self, promise: Promise) -> bool {
        self.violations.iter().any(|violation| violation.promise == promise)
    }

    pub fn violate(&mut self, promise: Promise, evidence: impl fmt::Display) {
        self.violations_found += 1;
        let kept = self.violations.iter().filter(|violation| violation.promise == promise).count();
        if kept < VIOLATIONS_KEPT_PER_PROMISE {
            let evidence = evidence.to_string();
            let lines =
                evidence.lines().map(|line| &line[..line.floor_char_boundary(LINE_BYTES_MAX)]);
            self.violations
                .push(Violation { promise, evidence: lines.collect::<Vec<_>>().join("\n") });
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Violation { promise, evidence } in &self.violations {
            writeln!(f, "BROKEN: {promise}\n    {}", evidence.replace('\n', "\n    "))?;
        }
        let counts = &self.counts;
        writeln!(
            f,
            "{} committed and {} refused ({} of them generated, {} unheard), {} abandoned",
            counts.committed,
            counts.refused,
            counts.scripted,
            counts.decided_unheard,
            counts.abandoned
        )?;
        writeln!(
            f,
            "{} aborted and {} unknown sends, {} reads, {} history entries",
            counts.aborted_sends, counts.unknown_sends, counts.reads, counts.entries
        )?;
        writeln!(
            f,
            "{} letters delivered, {} refused and {} cancelled",
            counts.delivered, counts.deliveries_refused, counts.cancelled
        )?;
        writeln!(f, "{} transactions read under a lease", counts.under_leases)?;
        match self.violations_found {
            0 => write!(f, "no violation in {} exchanges", counts.exchanges),
            found => write!(f, "{found} violations in {} exchanges", counts.exchanges),
        }
    }
}
