//! The data that one seed's programs share.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::probe::KINDS;

/// Objects of one kind, numbered from 0, which the setup creates. A small family is a hot one.
#[derive(Clone)]
pub struct Family {
    /// With `#` where the number goes.
    pub stem: String,
    pub size: u64,
    /// Whether any script may use it.
    pub is_shared: bool,
    pub numbers: Vec<&'static str>,
    pub tallies: Vec<&'static str>,
    /// What its tallies begin with. Programs keep them near it.
    pub level: i64,
}

pub fn pick<T: Clone>(random: &mut ChaCha8Rng, choices: &[T]) -> T {
    choices.choose(random).expect("there is a choice").clone()
}

/// Of up to so many bits and either sign, and often close to where its encoded length changes.
pub fn number(random: &mut ChaCha8Rng, bits: u32) -> i64 {
    let edge = (i64::MAX >> (7 * random.random_range(0..9) + 1)).min(i64::MAX >> (63 - bits));
    match random.random_range(0..8) {
        0..3 => 0,
        3 => pick(random, &[edge, -edge, i64::MAX >> (63 - bits)]) - random.random_range(0..8),
        _ => random.random::<i64>() >> random.random_range(63 - bits..64),
    }
}

impl Family {
    /// Of any kind that has one of `fields`.
    pub fn draw(random: &mut ChaCha8Rng, name: &str, fields: &[&str], size: u64) -> Family {
        let suits = |has: &[&str]| fields.is_empty() || has.iter().any(|f| fields.contains(f));
        let kinds: Vec<_> = KINDS.into_iter().filter(|(_, has)| suits(has)).collect();
        let (kind, has) = pick(random, &kinds);
        let home = if random.random_bool(0.15) { format!("@{name}") } else { String::new() };
        let among = |sort: &[&str]| has.iter().copied().filter(|f| sort.contains(f)).collect();
        Family {
            stem: format!("{kind}:{{run}}-{name}-#{home}"),
            size,
            is_shared: true,
            numbers: among(&["on", "a", "b", "c"]),
            tallies: among(&["s", "t"]),
            level: pick(random, &[0, 0, 1 << 40, i64::MAX - 40, i64::MIN + 40]),
        }
    }

    /// `number` may be a hole, or a register such as `$x`.
    pub fn member(&self, number: &str) -> String {
        self.stem.replace('#', number)
    }

    /// The one request that creates them all.
    pub fn setup(&self, random: &mut ChaCha8Rng, bits: u32) -> String {
        let starts: Vec<_> =
            self.numbers.iter().map(|field| (field, number(random, bits))).collect();
        let mut script = Vec::new();
        for index in 0..self.size {
            let member = self.member(&index.to_string());
            script.extend((index > 0).then(|| format!("make {member}")));
            script.extend(starts.iter().map(|(field, to)| format!("store {member} {field} {to}")));
            script.extend(self.tallies.iter().map(|t| format!("add {member} {t} {}", self.level)));
        }
        let steps = if script.is_empty() { "" } else { " | do " };
        format!("open {}{steps}{}", self.member("0"), script.join("; "))
    }
}
