//! The storms again, with a promise demanded in their midst: whatever the group was doing when a
//! minority died, it mends itself, and then any other may restart unaided.

use crate::faults::{STRAGGLERS_MS, Storm, run_seeds, seeds};
use crate::world::{CALM, Disk, NODES, World};

const ROUNDS: usize = 60;
/// What the promises allow for a demotion.
const MENDED_WITHIN_MS: u64 = 10_000;
/// Nothing is demanded without a quorum, so that must not become the rule. The mean is about four.
const DEMANDS_PER_SEED_MIN: u64 = 3;

fn running(world: &World) -> Vec<u8> {
    NODES.into_iter().filter(|&node| world.process(node).is_some()).collect()
}

impl Storm {
    fn outlive(&mut self, dead: &[u8]) {
        self.refresh_maps();
        let others = Vec::from_iter(self.world.hosts().into_iter().filter(|it| !dead.contains(it)));
        let is_sound = |&node: &u8| self.world.is_sound(node);
        if others.is_empty()
            || !others.iter().all(is_sound)
            || self.liars.iter().any(|it| !dead.contains(it))
        {
            return;
        }
        dead.iter().for_each(|&node| self.crash(node));
        self.world.open_links();
        self.world.release_held();
        let weather = std::mem::replace(&mut self.world.weather, CALM);
        self.world.run(STRAGGLERS_MS + MENDED_WITHIN_MS);
        let statuses =
            |world: &World| (world.map, Vec::from_iter(others.iter().map(|&it| world.status(it))));
        if others.iter().any(|&node| self.world.needs(dead, node)) {
            self.count_path("demands_waived");
        } else {
            self.count_path("demands_made");
            let is_served = |world: &World| {
                world.leader().is_some()
                    && running(world).into_iter().all(|node| {
                        world.status(node).ready && world.applied(node) == world.history.count()
                    })
            };
            assert!(is_served(&self.world), "without {dead:?}: {:#?}", statuses(&self.world));

            let node = self.pick(&others);
            let is_emptied = self.liars.is_empty() && self.pick(&[true, false]);
            self.crash(node);
            if is_emptied {
                self.world.machine(node).disk = Disk::default();
            }
            self.world.start(node);
            let is_back = self.world.run_until(MENDED_WITHIN_MS, is_served).is_some();
            assert!(is_back, "{node} restarted without {dead:?}: {:#?}", statuses(&self.world));
        }
        self.world.weather = weather;
    }
}

#[test]
fn whatever_was_under_way_when_a_minority_died_the_others_serve_and_any_can_restart() {
    let paths = run_seeds(seeds(), |seed| {
        let mut storm = Storm::moving(seed);
        for _ in 0..ROUNDS {
            storm.disturb_members();
            storm.await_a_change();
            storm.forgive_liar();
            if storm.pick(&[true, false, false]) {
                let dead = Vec::from_iter(
                    (0..storm.pick(&[1, 2])).map(|_| storm.pick(&storm.world.hosts())),
                );
                storm.outlive(&dead);
                storm.start_all();
            } else {
                storm.strike();
            }
            if storm.pick(&[true, false]) {
                storm.world.confirm();
            }
        }
        storm.heal_after_moves();
        storm.world.hosts().into_iter().for_each(|node| storm.count_paths(node));
        storm
    });
    let count = seeds().count() as u64;
    if count >= 100 {
        let (made, waived) = (paths["demands_made"], paths.get("demands_waived").unwrap_or(&0));
        assert!(made >= DEMANDS_PER_SEED_MIN * count, "{made} demands made, {waived} waived");
    }
}
