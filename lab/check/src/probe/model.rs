//! The probe program on one machine, one request at a time, with every past version kept.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{OPEN, Request, Step, creatable};

/// Bounded moves keep a balance within this of zero. Cells start at zero, so all sum to zero.
const BOUND: i64 = 100;
const DIGEST_MODULUS: i64 = 1_000_003;
/// Hopwire words these refusals itself, so only their codes are promised.
const SYSTEM_CODES: [&str; 9] = [
    "not_found",
    "already_exists",
    "destroyed",
    "created_and_destroyed",
    "id_too_old",
    "id_too_far_ahead",
    "overflow",
    "too_large",
    "trapped",
];
/// No script writes a text so close to this that the other fields would matter.
const OBJECT_BYTES_MAX: usize = 256 << 10;

/// An object of any kind. The fields that its kind lacks keep their defaults.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Cell {
    pub list: Vec<i64>,
    pub balance: i64,
    pub on: bool,
    pub a: i64,
    pub b: i64,
    pub c: i64,
    pub text: String,
    pub s: i64,
    pub t: i64,
}

/// Only the fields that are set, and only the beginning of a text.
impl fmt::Debug for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Cell { list, balance, on, a, b, c, text, s, t } = self;
        let mut fields = f.debug_map();
        let numbers = [
            ("balance", *balance),
            ("on", (*on).into()),
            ("a", *a),
            ("b", *b),
            ("c", *c),
            ("s", *s),
            ("t", *t),
        ];
        fields.entries(numbers.into_iter().filter(|&(_, number)| number != 0));
        fields.entries((!list.is_empty()).then_some(("list", list)));
        fields.entries(
            (!text.is_empty()).then(|| ("text", format!("{text:.8}… ({} bytes)", text.len()))),
        );
        fields.finish()
    }
}

impl Cell {
    fn check_size(&self) -> Result<(), Verdict> {
        match self.text.len() > OBJECT_BYTES_MAX {
            true => Err(Verdict::refused("too_large", "")),
            false => Ok(()),
        }
    }
}

/// What `now()` answers in the transaction that has this identifier.
pub fn millisecond_of(history_id: &str) -> i64 {
    nanosecond_of(history_id) / 1_000_000
}

/// An identifier's first 16 digits are its time.
pub fn nanosecond_of(history_id: &str) -> i64 {
    history_id.get(..16).and_then(|time| i64::from_str_radix(time, 16).ok()).unwrap_or(0)
}

#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    /// The request's tag, then one observation for each step.
    Returned(Vec<String>),
    Refused {
        code: String,
        message: String,
    },
}

impl Verdict {
    pub fn refused(code: &str, message: &str) -> Verdict {
        let message = if SYSTEM_CODES.contains(&code) { "" } else { message };
        Verdict::Refused { code: code.to_owned(), message: message.to_owned() }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Version {
    pub history_id: String,
    pub key: String,
    /// None once destroyed.
    pub cell: Option<Cell>,
}

#[derive(Clone, Debug)]
pub struct Effect {
    pub verdict: Verdict,
    /// Only cells that end up different. None destroys.
    pub changes: BTreeMap<String, Option<Cell>>,
    pub cancelled: BTreeSet<String>,
}

#[derive(Clone, Debug, Default)]
pub struct Model {
    histories: BTreeMap<String, Vec<Version>>,
    waiting_letters: BTreeSet<String>,
}

impl Model {
    /// What the request would do next, if `now()` were `now_ms`.
    pub fn run(&self, object: &str, message: &str, request: &Request, now_ms: i64) -> Effect {
        self.run_asked_at(object, message, request, now_ms, now_ms * 1_000_000)
    }

    /// The same, if the request's own time were `asked_ns`. That decides which ids it can create.
    pub fn run_asked_at(
        &self,
        object: &str,
        message: &str,
        request: &Request,
        now_ms: i64,
        asked_ns: i64,
    ) -> Effect {
        let observations = vec![request.tag.to_string()];
        let (touched, cancelled) = (BTreeMap::new(), BTreeSet::new());
        let mut run = Run {
            model: self,
            request,
            touched,
            cancelled,
            observations,
            registers: [0; 4],
            now_ms,
            asked_ns,
        };
        if let Err(refusal) = run.perform_all(object, message) {
            return Effect {
                verdict: refusal,
                changes: BTreeMap::new(),
                cancelled: BTreeSet::new(),
            };
        }
        run.touched.retain(|id, cell| cell.as_ref() != self.latest(id));
        Effect {
            verdict: Verdict::Returned(run.observations),
            changes: run.touched,
            cancelled: run.cancelled,
        }
    }

    /// Effects must be applied in identifier order.
    pub fn apply(&mut self, history_id: &str, key: &str, effect: Effect) {
        for letter in &effect.cancelled {
            self.take_letter(letter);
        }
        for (id, cell) in effect.changes {
            let version = Version { history_id: history_id.to_owned(), key: key.to_owned(), cell };
            self.histories.entry(id).or_default().push(version);
        }
    }

    /// The cluster chooses a letter's id, so the model has to be told.
    pub fn add_letter(&mut self, letter: &str) {
        self.waiting_letters.insert(letter.to_owned());
    }

    /// Returns whether it was waiting.
    pub fn take_letter(&mut self, letter: &str) -> bool {
        self.waiting_letters.remove(letter)
    }

    pub fn is_waiting(&self, letter: &str) -> bool {
        self.waiting_letters.contains(letter)
    }

    pub fn histories(&self) -> impl Iterator<Item = (&str, &[Version])> {
        self.histories.iter().map(|(id, history)| (id.as_str(), history.as_slice()))
    }

    pub fn history(&self, id: &str) -> &[Version] {
        self.histories.get(id).map_or(&[], Vec::as_slice)
    }

    pub fn history_at(&self, id: &str, at: &str) -> &[Version] {
        let history = self.history(id);
        &history[..history.partition_point(|version| version.history_id.as_str() <= at)]
    }

    pub fn cell_at(&self, id: &str, at: &str) -> Option<&Cell> {
        self.history_at(id, at).last()?.cell.as_ref()
    }

    pub(super) fn latest(&self, id: &str) -> Option<&Cell> {
        self.history(id).last()?.cell.as_ref()
    }
}

pub(super) struct Run<'a> {
    pub model: &'a Model,
    request: &'a Request,
    touched: BTreeMap<String, Option<Cell>>,
    cancelled: BTreeSet<String>,
    pub observations: Vec<String>,
    pub registers: [i64; 4],
    pub now_ms: i64,
    asked_ns: i64,
}

impl Run<'_> {
    fn perform_all(&mut self, object: &str, message: &str) -> Result<(), Verdict> {
        if message == OPEN {
            self.create(object)?;
        }
        self.get(object)?;
        for (index, step) in self.request.steps.iter().enumerate() {
            let observation = self.perform(index, step)?;
            self.observations.push(observation);
        }
        self.touched.values().flatten().try_for_each(Cell::check_size)
    }

    fn perform(&mut self, index: usize, step: &Step) -> Result<String, Verdict> {
        Ok(match step {
            Step::Read(cell) => spell(&self.get(cell)?.list),
            Step::Append(cell) => self.append(cell, index, 0)?,
            Step::Copy { from, to } => {
                let digest = digest(self.get(from)?.list.iter().copied());
                self.append(to, index, digest)?
            }
            Step::Pay { from, to, amount } => match self.offer(from, to, *amount)? {
                true => true.to_string(),
                false => return Err(self.refusal("insufficient_funds")),
            },
            Step::Offer { from, to, amount } => self.offer(from, to, *amount)?.to_string(),
            Step::Fill { from, to, amount } => {
                let fits = self.get(to)?.balance.saturating_add(*amount) <= BOUND;
                self.move_if(fits, from, to, *amount)?.to_string()
            }
            Step::Force { from, to, amount } => self.move_if(true, from, to, *amount)?.to_string(),
            Step::Balance(cell) => self.get(cell)?.balance.to_string(),
            Step::Create(cell) => self.create(cell).map(|()| true.to_string())?,
            Step::Destroy { cell, heir } => self.destroy(cell, heir)?,
            Step::Exists(cell) => self.find(cell).is_some().to_string(),
            Step::Recall { cell, at } => match self.model.cell_at(cell, at) {
                Some(past) => format!("{};{}", spell(&past.list), past.balance),
                None => "absent".to_owned(),
            },
            Step::Post { .. } => "posted".to_owned(),
            Step::Cancel(letter) => {
                (self.model.is_waiting(letter) && self.cancelled.insert(letter.clone())).to_string()
            }
            Step::Refuse => return Err(self.refusal("asked_to")),
            Step::Script(script) => self.interpret(script)?,
        })
    }

    pub fn find(&mut self, id: &str) -> &mut Option<Cell> {
        self.touched.entry(id.to_owned()).or_insert_with(|| self.model.latest(id).cloned())
    }

    pub fn get(&mut self, id: &str) -> Result<&mut Cell, Verdict> {
        let code = if self.model.latest(id).is_some() { "destroyed" } else { "not_found" };
        self.find(id).as_mut().ok_or_else(|| Verdict::refused(code, ""))
    }

    pub fn create(&mut self, id: &str) -> Result<(), Verdict> {
        match creatable(id) {
            Some(times) if self.asked_ns > *times.end() => {
                return Err(Verdict::refused("id_too_old", ""));
            }
            Some(times) if self.asked_ns < *times.start() => {
                return Err(Verdict::refused("id_too_far_ahead", ""));
            }
            _ => {}
        }
        let has_lived = !self.model.history(id).is_empty();
        match self.find(id) {
            Some(_) => Err(Verdict::refused("already_exists", "")),
            None if has_lived => Err(Verdict::refused("destroyed", "")),
            absent => {
                *absent = Some(Cell::default());
                Ok(())
            }
        }
    }

    fn destroy(&mut self, id: &str, heir: &str) -> Result<String, Verdict> {
        let Cell { list, balance, .. } = self.get(id)?.clone();
        self.move_if(balance != 0, id, heir, balance)?;
        self.end(id)?;
        Ok(spell(&list))
    }

    pub fn end(&mut self, id: &str) -> Result<(), Verdict> {
        self.get(id)?.check_size()?;
        if self.model.latest(id).is_none() {
            return Err(Verdict::refused("created_and_destroyed", ""));
        }
        *self.find(id) = None;
        Ok(())
    }

    fn append(&mut self, id: &str, index: usize, digest: i64) -> Result<String, Verdict> {
        let value = self.request.value(index, digest);
        self.get(id)?.list.push(value);
        Ok(value.to_string())
    }

    fn offer(&mut self, from: &str, to: &str, amount: i64) -> Result<bool, Verdict> {
        let fits = self.get(from)?.balance.saturating_sub(amount) >= -BOUND;
        self.move_if(fits, from, to, amount)
    }

    fn move_if(&mut self, fits: bool, from: &str, to: &str, amount: i64) -> Result<bool, Verdict> {
        if fits {
            let payer = self.get(from)?;
            payer.balance = payer.balance.wrapping_sub(amount);
            let payee = self.get(to)?;
            payee.balance = payee.balance.wrapping_add(amount);
        }
        Ok(fits)
    }

    /// The message digests all that was observed, so a refusal made on a torn state shows.
    pub fn refusal(&self, code: &str) -> Verdict {
        let seen = digest(self.observations.join(" ").bytes().map(i64::from));
        Verdict::refused(code, &format!("request {} saw {seen}", self.request.tag))
    }
}

fn spell(list: &[i64]) -> String {
    list.iter().map(i64::to_string).collect::<Vec<_>>().join(",")
}

fn digest(values: impl Iterator<Item = i64>) -> i64 {
    values.fold(0, |digest, value| (digest * 31 + value % DIGEST_MODULUS) % DIGEST_MODULUS)
}
