//! What programs a seed has. Each seed takes only a few of the patterns (swarm testing), so that
//! each pattern is sometimes nearly alone, and sometimes meets any other on the same objects.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::families::{Family, pick};
use super::patterns::{Author, Pattern};
use super::{Program, Programs};
use crate::probe::is_scripted;
use crate::workload::letters::DISTANT_MS;

/// Apart from the workload's own stream, which has the same seed.
const STREAM: u64 = 100;
const LIFETIME_CALLS: usize = 1_000;
/// Bounds a program's uses, since a record keeps several copies of each huge object.
const TEXT_BYTES_MAX: usize = 2 << 20;
/// So does this. No client waits for a letter, so they could pile up for as long as a run lasts.
const LETTERS_MAX: usize = 50;

impl Programs {
    pub fn draw(seed: u64) -> Programs {
        let mut random = stream(seed, STREAM + 1);
        let count = pick(&mut random, &[1, 2, 3, 5, 8]);
        let patterns: Vec<_> = Pattern::ALL.choose_multiple(&mut random, count).copied().collect();
        let share = pick(&mut random, &[0.5, 0.9, 1.0]);
        let affinity = pick(&mut random, &[0.0, 0.7, 0.98]);
        let repeats = pick(&mut random, &[0.0, 0.6, 0.9]);
        Programs {
            share,
            affinity,
            repeats,
            lifetime: Some(LIFETIME_CALLS),
            ..Programs::of(seed, &patterns)
        }
    }

    /// Programs made of these patterns alone. The seed draws their data and their details.
    pub fn of(seed: u64, patterns: &[Pattern]) -> Programs {
        let mut author = Author::new(stream(seed, STREAM));
        let mut programs = Vec::new();
        for &pattern in patterns {
            for _ in 0..author.random.random_range(1..=3) {
                programs.push(author.program(pattern, patterns));
            }
        }
        let Author { mut random, families, bits, .. } = author;
        let setup = families.iter().map(|family| family.setup(&mut random, bits)).collect();
        Programs { share: 1.0, affinity: 0.0, repeats: 0.0, lifetime: None, setup, programs }
    }
}

fn stream(seed: u64, stream: u64) -> ChaCha8Rng {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(stream);
    random
}

impl Author {
    fn new(mut random: ChaCha8Rng) -> Author {
        let sizes: &[u64] = pick(&mut random, &[&[1, 2][..], &[1, 3, 8], &[2, 8, 30]]);
        let bits = pick(&mut random, &[3, 5, 12, 63, 63]);
        let bystanders = Family { is_shared: false, ..Family::draw(&mut random, "by", &[], 12) };
        let mut families = vec![bystanders];
        for (fields, most) in [(&["on", "a"], 4), (&["s", "t"], 2)] {
            for _ in 0..random.random_range(1..=most) {
                let (name, size) = (format!("f{}", families.len()), pick(&mut random, sizes));
                families.push(Family::draw(&mut random, &name, fields, size));
            }
        }
        Author { random, bits, families, names: 0, touched: Vec::new(), text_bytes: 0 }
    }

    fn program(&mut self, pattern: Pattern, others: &[Pattern]) -> Program {
        (self.touched, self.text_bytes) = (Vec::new(), 0);
        let mut script = self.write(pattern);
        // Two huge texts might not fit in a program's memory, which the model does not count.
        let second = pick(&mut self.random, others);
        if self.random.random_bool(0.3) && self.text_bytes == 0 {
            script = format!("{script}; {}", self.write(second));
        }
        if self.random.random_bool(0.4) {
            script = format!("{}{script}", self.prefetches(&script));
        }
        let script = format!("do {script}{}", self.ending());
        let steps = match self.random.random_range(0..12) {
            0 => self.post(&script),
            1 if self.text_bytes == 0 => {
                let later = format!("do {}", self.write(second));
                format!("{script} | {}", self.post(&later))
            }
            2 => format!("{} | cancel {{letter}}", self.post(&script)),
            _ => script,
        };
        let head = match pattern {
            Pattern::Lifecycle if self.random.random_bool(0.3) => {
                format!("open {}", self.fleeting())
            }
            _ => format!("run {}", self.addressee()),
        };
        let letters = if steps.contains("post ") { LETTERS_MAX } else { usize::MAX };
        Program {
            text: format!("{head} | {steps}"),
            weight: pick(&mut self.random, &[1, 3, 10]),
            uses: TEXT_BYTES_MAX
                .checked_div(self.text_bytes)
                .map_or(letters, |uses| uses.min(letters)),
        }
    }

    /// Names most of what `script` may touch. Some of that it will not, and some names come out
    /// wrong, since no register has its value yet.
    fn prefetches(&mut self, script: &str) -> String {
        let mut prefetches = String::new();
        for instruction in script.split("; ") {
            let mut words = instruction.split(' ');
            let object = words.find(|word| is_scripted(word));
            if let Some(object) = object.filter(|_| self.random.random_bool(0.9)) {
                let cut = words.find(|&word| word == "{cut}").map_or("", |_| " {cut}");
                prefetches += &format!("fetch {object}{cut}; ");
            }
        }
        prefetches
    }

    /// After all its writes, a script may fail, by what it has read.
    fn ending(&mut self) -> String {
        let odds = pick(&mut self.random, &[2, 5]);
        let test = format!("; let w x + {{end<{odds}}}; let w w % {odds}");
        match self.random.random_range(0..10) {
            0 => format!("{test}; unless w refuse"),
            1 => format!("{test}; let w 1 / w"),
            _ => String::new(),
        }
    }

    fn post(&mut self, step: &str) -> String {
        let distant = DISTANT_MS.to_string();
        let delay = pick(&mut self.random, &["now", "now", "{delay<1500}", "{delay<50}", &distant]);
        format!("post {} {delay} {step}", self.addressee())
    }

    /// An object that the script touches, or one that makes it hop to its first.
    fn addressee(&mut self) -> String {
        match self.touched.choose(&mut self.random) {
            Some(touched) if self.random.random_bool(0.5) => touched.clone(),
            _ => self.families[0].member(&format!("{{by<{}}}", self.families[0].size)),
        }
    }
}
