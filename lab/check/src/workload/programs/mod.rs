//! Programs for the interpreter: drawn from a seed, or written by hand.
//!
//! A program is one line of text, so that a trace shows it and a test can quote it:
//!
//! ```text
//! run gen_mark:{run}-m{i<8} | do load gen_count:{run}-next a x; make gen_mark:{run}-invoice$x
//! ```
//!
//! That is a message, the object it is sent to, and the steps. Each request fills the holes anew:
//!
//! | Hole | Becomes |
//! |---|---|
//! | `{i<8}` | A number below 8. The same hole is the same number throughout a request |
//! | `{m<8}` | The same, but a request that repeats the last keeps the holes that begin with `m` |
//! | `{tag}` | A number that no other request has |
//! | `{era}` | A number that a few requests in a row share, for names to fight over |
//! | `{cut}` | A history identifier that some client was given |
//! | `{letter}` | The id of a letter that some client heard of |
//! | `{run}` | A label that only these programs, in this run, have |

mod draw;
mod families;
mod patterns;

use std::collections::BTreeMap;
use std::fmt;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

pub use self::patterns::Pattern;
use super::mix::{Plan, mostly_recent};
use crate::probe::{OPEN, RUN, Step};

const REQUESTS_PER_ERA: usize = 4;
/// Below every transaction, for a request that is made before any identifier is known.
const FIRST_CUT: &str = "00000000000000000000000000000000";
/// Well formed, and never sent.
const NO_LETTER: &str = "letter:~0-gen_mark.0.0.0.0";

#[derive(Clone)]
pub struct Programs {
    /// Of all new requests and reads. The rest are the probe's.
    pub share: f64,
    /// The share of all calls that go to one node, as most of a real client's do.
    pub affinity: f64,
    /// The share of requests that take the last one's program and objects, so that cold objects
    /// turn hot for a moment.
    pub repeats: f64,
    /// After so many calls, others are drawn in their place, on new objects. A long run would
    /// otherwise try one mix, and only on objects that have long left their first state.
    pub lifetime: Option<usize>,
    /// Each is sent first, and until it is answered.
    pub setup: Vec<String>,
    pub programs: Vec<Program>,
}

#[derive(Clone)]
pub struct Program {
    pub text: String,
    /// How often it is sent, against the others.
    pub weight: u32,
    /// The most times it is sent.
    pub uses: usize,
}

impl Programs {
    /// These programs alone, each with its weight.
    pub fn written(setup: &[&str], programs: &[(u32, &str)]) -> Programs {
        let program = |&(weight, text): &(u32, &str)| Program {
            text: text.to_owned(),
            weight,
            uses: usize::MAX,
        };
        Programs {
            share: 1.0,
            affinity: 0.0,
            repeats: 0.0,
            lifetime: None,
            setup: setup.iter().map(|&text| text.to_owned()).collect(),
            programs: programs.iter().map(program).collect(),
        }
    }
}

impl fmt::Debug for Programs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Programs { share, affinity, repeats, programs, .. } = self;
        write!(
            f,
            "{} programs, share {share}, affinity {affinity}, repeats {repeats}",
            programs.len()
        )
    }
}

impl fmt::Display for Programs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.setup.iter().try_for_each(|text| writeln!(f, "setup: {text}"))?;
        for (place, Program { text, weight, .. }) in self.programs.iter().enumerate() {
            writeln!(f, "program {place}, weight {weight}: {text}")?;
        }
        Ok(())
    }
}

/// Programs in use.
pub struct Repertoire {
    programs: Programs,
    label: String,
    requests: usize,
    calls: usize,
    /// The last request's program, and the numbers that chose its objects.
    last: Option<usize>,
    members: BTreeMap<String, String>,
    /// What requests have named, as often as they did, so that reads go where the writes go.
    named: Vec<String>,
}

/// What clients have been told so far.
#[derive(Clone, Copy, Default)]
pub struct Heard<'a> {
    pub identifiers: &'a [String],
    pub letters: &'a [String],
}

impl Repertoire {
    pub fn new(programs: Programs, label: &str) -> Repertoire {
        Repertoire {
            programs,
            label: label.to_owned(),
            requests: 0,
            calls: 0,
            last: None,
            members: BTreeMap::new(),
            named: Vec::new(),
        }
    }

    pub fn affinity(&self) -> f64 {
        self.programs.affinity
    }

    /// Counts a call. Returns whether that brought new programs, which need their setup.
    pub fn redraw_if_due(&mut self, label: &str, random: &mut ChaCha8Rng) -> bool {
        self.calls += 1;
        let is_due = self.programs.lifetime.is_some_and(|calls| self.calls.is_multiple_of(calls));
        if is_due {
            self.programs =
                Programs { share: self.programs.share, ..Programs::draw(random.random()) };
            (self.label, self.last) = (format!("{label}-{}", self.calls), None);
        }
        is_due
    }

    pub fn setup(&mut self, random: &mut ChaCha8Rng) -> Vec<Plan> {
        let setup = self.programs.setup.clone();
        setup.iter().map(|text| self.plan(text, Heard::default(), random)).collect()
    }

    /// With its program's place. `None` if it is the probe's turn.
    pub fn request(&mut self, heard: Heard, random: &mut ChaCha8Rng) -> Option<(usize, Plan)> {
        let Programs { share, repeats, programs, .. } = &mut self.programs;
        if !random.random_bool(*share) {
            return None;
        }
        let again =
            self.last.filter(|&last| programs[last].uses > 0 && random.random_bool(*repeats));
        let place = again.or_else(|| {
            self.members.clear();
            let weights = programs.iter().map(|it| if it.uses > 0 { it.weight } else { 0 });
            Some(random.sample(WeightedIndex::new(weights).ok()?))
        })?;
        self.last = Some(place);
        programs[place].uses -= 1;
        let text = programs[place].text.clone();
        Some((place, self.plan(&text, heard, random)))
    }

    /// An object to read, or `None` if it is the probe's turn.
    pub fn object(&self, random: &mut ChaCha8Rng) -> Option<String> {
        random
            .random_bool(self.programs.share)
            .then(|| mostly_recent(random, &self.named))?
            .cloned()
    }

    /// # Panics
    /// If the program is malformed.
    fn plan(&mut self, text: &str, heard: Heard, random: &mut ChaCha8Rng) -> Plan {
        self.requests += 1;
        let filled = self.fill(text, heard, random);
        let mut parts = filled.split(" | ");
        let (message, object) = match parts.next().and_then(|head| head.split_once(' ')) {
            Some((OPEN, object)) => (OPEN, object.to_owned()),
            Some((RUN, object)) => (RUN, object.to_owned()),
            _ => panic!("a program begins with `open OBJECT` or `run OBJECT`: {text}"),
        };
        let step = |step: &str| Step::try_from(step.to_owned()).unwrap_or_else(|e| panic!("{e}"));
        let steps: Vec<Step> = parts.map(step).collect();
        let targets = steps.iter().flat_map(Step::targets).chain([object.as_str()]);
        self.named.extend(targets.collect::<Vec<_>>().choose(random).map(|&id| id.to_owned()));
        Plan { object, message, steps }
    }

    fn fill(&mut self, text: &str, heard: Heard, random: &mut ChaCha8Rng) -> String {
        let mut values = std::mem::take(&mut self.members);
        let mut pieces = text.split(['{', '}']);
        let mut filled = pieces.next().unwrap_or_default().to_owned();
        while let (Some(hole), Some(after)) = (pieces.next(), pieces.next()) {
            filled +=
                values.entry(hole.to_owned()).or_insert_with(|| self.value(hole, heard, random));
            filled += after;
        }
        values.retain(|hole, _| hole.starts_with('m'));
        self.members = values;
        filled
    }

    fn value(&self, hole: &str, heard: Heard, random: &mut ChaCha8Rng) -> String {
        let mut recent = |all, or: &str| mostly_recent(random, all).cloned().unwrap_or(or.into());
        match hole {
            "run" => self.label.clone(),
            "tag" => self.requests.to_string(),
            "cut" => recent(heard.identifiers, FIRST_CUT),
            "letter" => recent(heard.letters, NO_LETTER),
            "era" => (self.requests / REQUESTS_PER_ERA + random.random_range(0..2)).to_string(),
            _ => {
                let bound = hole.split_once('<').and_then(|(_, bound)| bound.parse::<u64>().ok());
                random
                    .random_range(0..bound.unwrap_or_else(|| panic!("no hole is {hole}")))
                    .to_string()
            }
        }
    }
}
