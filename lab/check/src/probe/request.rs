//! The arguments of the probe's messages. Steps travel as words, so that evidence reads plainly.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// Unique in a run. It makes appended values unique, and comes back first in the result.
    pub tag: i64,
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Step {
    /// Observes the list.
    Read(String),
    /// Appends a unique value.
    Append(String),
    /// Appends a unique value that ends in a digest of another cell's list.
    Copy {
        from: String,
        to: String,
    },
    /// Moves money if the payer stays within bounds, and refuses if not.
    Pay {
        from: String,
        to: String,
        amount: i64,
    },
    /// Moves money if the payer stays within bounds, and observes whether it did.
    Offer {
        from: String,
        to: String,
        amount: i64,
    },
    /// Moves money if the payee stays within bounds, and observes whether it did.
    Fill {
        from: String,
        to: String,
        amount: i64,
    },
    /// Moves money without bounds.
    Force {
        from: String,
        to: String,
        amount: i64,
    },
    /// Observes the exact balance.
    Balance(String),
    Create(String),
    /// Observes the list, leaves the balance to the heir, and destroys the cell.
    Destroy {
        cell: String,
        heir: String,
    },
    Exists(String),
    /// Observes the list and the balance as of a history identifier.
    Recall {
        cell: String,
        at: String,
    },
    /// Sends a letter that has its target perform one step: at once, or after a delay.
    Post {
        to: String,
        delay_ms: Option<i64>,
        step: Box<Step>,
    },
    /// Observes whether the letter was still waiting.
    Cancel(String),
    Refuse,
    /// For the interpreter, whose other steps are `Post` and `Cancel`.
    Script(String),
}

#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not a step of the probe program; check the record with the version that made it")]
pub struct BadStep(String);

/// A letter's tag is above every request's.
const LETTER_TAGS: i64 = 1_000_000_000_000;

impl Request {
    /// Each step that sends a letter, with what the letter asks of its target.
    pub fn posts(&self) -> impl Iterator<Item = (&Step, Request)> {
        (0..).zip(&self.steps).filter_map(|(index, post)| {
            let Step::Post { step, .. } = post else { return None };
            let tag = self.tag.wrapping_mul(100).wrapping_add(LETTER_TAGS + index);
            Some((post, Request { tag, steps: vec![Step::clone(step)] }))
        })
    }

    /// The value that step number `index` appends. Its last three digits carry `digest`.
    pub fn value(&self, index: usize, digest: i64) -> i64 {
        let position = self.tag.wrapping_mul(100).wrapping_add(index as i64);
        position.wrapping_mul(1000).wrapping_add(digest % 1000)
    }
}

impl Step {
    /// The objects that this step could change, but for those whose names a script computes.
    pub fn targets(&self) -> Vec<&str> {
        match self {
            Step::Append(cell) | Step::Copy { to: cell, .. } | Step::Create(cell) => vec![cell],
            Step::Pay { from, to, .. }
            | Step::Offer { from, to, .. }
            | Step::Fill { from, to, .. }
            | Step::Force { from, to, .. }
            | Step::Destroy { cell: from, heir: to } => vec![from, to],
            Step::Read(_) | Step::Balance(_) | Step::Exists(_) => Vec::new(),
            Step::Recall { .. } | Step::Cancel(_) | Step::Refuse => Vec::new(),
            Step::Post { step, .. } => step.targets(),
            Step::Script(script) => {
                let is_literal = |word: &&str| word.contains(':') && !word.contains('$');
                script.split([' ', ';']).filter(is_literal).collect()
            }
        }
    }

    fn parse(text: &str) -> Option<Step> {
        let mut words = text.split(' ');
        let verb = words.next()?;
        let mut word = || words.next().map(str::to_owned);
        Some(match verb {
            "read" => Step::Read(word()?),
            "append" => Step::Append(word()?),
            "copy" => Step::Copy { from: word()?, to: word()? },
            "pay" => Step::Pay { from: word()?, to: word()?, amount: word()?.parse().ok()? },
            "offer" => Step::Offer { from: word()?, to: word()?, amount: word()?.parse().ok()? },
            "fill" => Step::Fill { from: word()?, to: word()?, amount: word()?.parse().ok()? },
            "force" => Step::Force { from: word()?, to: word()?, amount: word()?.parse().ok()? },
            "balance" => Step::Balance(word()?),
            "create" => Step::Create(word()?),
            "destroy" => Step::Destroy { cell: word()?, heir: word()? },
            "exists" => Step::Exists(word()?),
            "recall" => Step::Recall { cell: word()?, at: word()? },
            "post" => Step::Post {
                to: word()?,
                delay_ms: word()?.parse().ok(),
                step: Box::new(Step::parse(text.splitn(4, ' ').nth(3)?)?),
            },
            "cancel" => Step::Cancel(word()?),
            "refuse" => Step::Refuse,
            "do" => Step::Script(text.strip_prefix("do ")?.to_owned()),
            _ => return None,
        })
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Step::Read(cell) => write!(f, "read {cell}"),
            Step::Append(cell) => write!(f, "append {cell}"),
            Step::Copy { from, to } => write!(f, "copy {from} {to}"),
            Step::Pay { from, to, amount } => write!(f, "pay {from} {to} {amount}"),
            Step::Offer { from, to, amount } => write!(f, "offer {from} {to} {amount}"),
            Step::Fill { from, to, amount } => write!(f, "fill {from} {to} {amount}"),
            Step::Force { from, to, amount } => write!(f, "force {from} {to} {amount}"),
            Step::Balance(cell) => write!(f, "balance {cell}"),
            Step::Create(cell) => write!(f, "create {cell}"),
            Step::Destroy { cell, heir } => write!(f, "destroy {cell} {heir}"),
            Step::Exists(cell) => write!(f, "exists {cell}"),
            Step::Recall { cell, at } => write!(f, "recall {cell} {at}"),
            Step::Post { to, delay_ms: None, step } => write!(f, "post {to} now {step}"),
            Step::Post { to, delay_ms: Some(delay), step } => write!(f, "post {to} {delay} {step}"),
            Step::Cancel(letter) => write!(f, "cancel {letter}"),
            Step::Refuse => f.write_str("refuse"),
            Step::Script(script) => write!(f, "do {script}"),
        }
    }
}

impl From<Step> for String {
    fn from(step: Step) -> String {
        step.to_string()
    }
}

impl TryFrom<String> for Step {
    type Error = BadStep;

    fn try_from(text: String) -> Result<Step, BadStep> {
        Step::parse(&text).ok_or(BadStep(text))
    }
}
