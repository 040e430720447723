//! The ranges of keys that the check reads side by side: those that controllers own today. A range
//! that has been split has the same record, but its owners are asked for it in turn.

use anyhow::{Context, Result, ensure};
use hopwire_client::Group;
use hopwire_model::{KeyRange, ObjectId};

use crate::job::{Object, Population, RunName};

pub struct Range {
    pub controller: u16,
    pub keys: KeyRange,
    pub replicas: Vec<String>,
    /// The controller that had these keys when the cluster began.
    founder: u16,
}

impl Range {
    /// In the order of their keys. Fails unless every key is in exactly one.
    pub fn all(controllers: &[Group], population: &Population) -> Result<Vec<Self>> {
        let each = controllers.iter().map(|group| Self::of(group, population.controllers));
        let mut ranges = each.collect::<Result<Vec<_>>>()?;
        ranges.sort_unstable_by_key(|range| range.keys.first);
        let end = ranges.iter().try_fold(0, |next, Self { keys, .. }| {
            (u128::from(keys.first.0) == next).then_some(u128::from(keys.last.0) + 1)
        });
        ensure!(end == Some(1 << u64::BITS), "the controllers do not own every key exactly once");
        Ok(ranges)
    }

    fn of(group: &Group, founders: u16) -> Result<Self> {
        let (controller, keys) =
            group.id.zip(group.range.as_ref()).context("a controller has no keys")?;
        let keys = KeyRange { first: keys.first.parse()?, last: keys.last.parse()? };
        let founder = (0..founders).find(|&it| KeyRange::part(it, founders).includes(keys));
        let founder = founder.context("a controller has the keys of two that were founded")?;
        Ok(Self { controller, keys, replicas: group.replicas.clone(), founder })
    }

    /// The objects that must exist here.
    pub fn loaded(&self, population: &Population, run: &RunName) -> impl Iterator<Item = Object> {
        let is_whole = self.keys == KeyRange::part(self.founder, population.controllers);
        let key = |object: &Object| {
            object.id(population, run).parse::<ObjectId>().expect("names are checked").key()
        };
        Object::loaded_on(self.founder, population)
            .filter(move |object| is_whole || self.keys.contains(key(object)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::FirmNo;

    fn group(id: u16, KeyRange { first, last }: KeyRange) -> Group {
        let range = hopwire_client::KeyRange { first: first.to_string(), last: last.to_string() };
        let (leader, preferred_leader, replicas, parent) = Default::default();
        Group { id: Some(id), range: Some(range), leader, preferred_leader, replicas, parent }
    }

    #[test]
    fn each_object_of_a_divided_firm_is_expected_once_and_no_key_may_go_unread() {
        let population = Population::new("bench", 0.001, 2);
        let run = RunName { text: "run".into(), has_random_keys: false };
        let at = population.sole("account", FirmNo(0)).parse::<ObjectId>().unwrap().key();
        let (lower, upper) = KeyRange::part(0, 2).split_at(at).unwrap();
        let groups = [group(0, lower), group(1, KeyRange::part(1, 2)), group(2, upper)];
        let ranges = Range::all(&groups, &population).unwrap();
        let mut expected =
            Vec::from_iter(ranges.iter().flat_map(|it| it.loaded(&population, &run)));
        let mut loaded = Vec::from_iter((0..2).flat_map(|it| Object::loaded_on(it, &population)));
        expected.sort_unstable();
        loaded.sort_unstable();
        assert!(expected == loaded);
        assert!(Range::all(&groups[..2], &population).is_err());
    }
}
