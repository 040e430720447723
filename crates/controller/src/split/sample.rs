//! Where to split: the median of recent transactions' keys, from a small sample.

use hopwire_model::{Key, KeyRange, ObjectId};

const KEPT: usize = 1024;
/// A prime, so that it does not fall in step with transactions of one shape.
const ONE_IN: usize = 13;

#[derive(Default)]
pub struct Sample {
    keys: Vec<Key>,
    seen: usize,
}

impl Sample {
    /// A transaction counts once, by each of its objects in turn. The busiest firms' transactions have the
    /// fewest here, since what they all read is leased.
    pub fn note_one_of<'a>(&mut self, mut objects: impl Iterator<Item = &'a ObjectId> + Clone) {
        let place = self.seen / ONE_IN % objects.clone().count().max(1);
        if let Some(object) = objects.nth(place) {
            self.note(object.key());
        }
    }

    /// Until it is full it takes every key, so that a quiet controller has a sample too.
    fn note(&mut self, key: Key) {
        self.seen = self.seen.wrapping_add(1);
        if self.keys.len() < KEPT {
            self.keys.push(key);
        } else if self.seen.is_multiple_of(ONE_IN) {
            self.keys[self.seen / ONE_IN % KEPT] = key;
        }
    }

    /// A home stays together, unless it alone is most of the load. `None` for a range of one key.
    pub fn median(&self, range: KeyRange) -> Option<Key> {
        let mut keys = Vec::from_iter(self.keys.iter().copied().filter(|&key| range.contains(key)));
        keys.sort_unstable();
        let homes = keys.chunk_by(|a, b| a.home() == b.home());
        let large =
            homes.into_iter().find(|home| 2 * home.len() > keys.len()).map(|it| it[0].home());
        let may_part = |a: Key, b: Key| a != b && (a.home() != b.home() || Some(a.home()) == large);
        let gaps = (1..keys.len()).filter(|&below| may_part(keys[below - 1], keys[below]));
        let evenest = gaps.min_by_key(|&below| below.abs_diff(keys.len() - below));
        let (low, high) = evenest.map_or((range.first, range.last), |it| (keys[it - 1], keys[it]));
        (low < high).then(|| between(low, high))
    }
}

/// Above `low`, at most `high`, and between two homes if they are of two.
fn between(low: Key, high: Key) -> Key {
    let middle = Key(low.0 + (high.0 - low.0).div_ceil(2));
    [middle.home(), high.home()].into_iter().find(|&at| at > low).unwrap_or(middle)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Splits a load in which each firm has so many claims. Returns each one's share of the child.
    fn shares(claims: &[usize]) -> Vec<f64> {
        let key =
            |firm, n: usize| format!("account:{n}@firm{firm}").parse::<ObjectId>().unwrap().key();
        let mut sample = Sample::default();
        for round in 0..200 {
            for (firm, &count) in claims.iter().enumerate() {
                (0..count).for_each(|n| sample.note(key(firm, round * count + n)));
            }
        }
        let at = sample.median(KeyRange::ALL).unwrap();
        let share = |firm| (0..1000).filter(|&n| key(firm, n) >= at).count() as f64 / 1000.0;
        (0..claims.len()).map(share).collect()
    }

    #[test]
    fn firms_stay_whole_and_the_load_is_halved() {
        let claims = [[40].as_slice(), &[2; 30]].concat();
        let shares = shares(&claims);
        assert!(shares.iter().all(|&share| share == 0.0 || share == 1.0), "{shares:?}");
        let load: f64 =
            shares.iter().zip(claims).map(|(share, claims)| share * claims as f64).sum();
        assert!((30.0..=70.0).contains(&load), "{load}");
    }

    #[test]
    fn a_firm_that_is_most_of_the_load_is_divided() {
        assert!((0.35..0.65).contains(&shares(&[90, 5, 5])[0]));
    }

    #[test]
    fn a_firm_that_is_in_most_transactions_is_divided_though_they_have_few_objects() {
        let account = |firm: usize, n: usize| format!("account:{n}@firm{firm}").parse::<ObjectId>();
        let mut sample = Sample::default();
        for n in 0..40_000 {
            let (firm, count) = if n % 4 == 0 { (1 + n / 4 % 100, 5) } else { (0, 1) };
            let objects = Vec::from_iter((0..count).map(|it| account(firm, n + it).unwrap()));
            sample.note_one_of(objects.iter());
        }
        let at = sample.median(KeyRange::ALL).unwrap();
        let upper = (0..1000).filter(|&n| account(0, n).unwrap().key() >= at).count();
        assert!((200..800).contains(&upper), "{upper}");
    }

    #[test]
    fn old_load_is_forgotten() {
        let mut sample = Sample::default();
        (0..100_000).for_each(|n| sample.note(Key((n % 100) << 32)));
        (0..20_000).for_each(|n| sample.note(Key((1000 + n % 100) << 32)));
        assert!((1040..1060).contains(&(sample.median(KeyRange::ALL).unwrap().0 >> 32)));
    }

    #[test]
    fn without_a_choice_it_takes_the_middle_of_the_range() {
        let mut sample = Sample::default();
        sample.note(Key(4));
        let median = |first, last| sample.median(KeyRange { first: Key(first), last: Key(last) });
        assert_eq!(median(0, u64::MAX), Some(Key(1 << 63)));
        assert_eq!([median(4, 5), median(4, 4)], [Some(Key(5)), None]);
    }
}
