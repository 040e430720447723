//! The storm with two disks forgetting at once, among holes, restarts and moves.
//!
//! Nothing that was applied may ever change. The group must heal, or else stop for a reason that it
//! shows, and then heal once the true disks are back.

use hopwire_consensus::Carried;
use rand::Rng;

use crate::faults::{Storm, run_seeds, seeds, short_or_usual};
use crate::world::{CALM, Disk, FOUNDERS, NODES, Weather, World};

const ROUNDS: usize = 80;

/// These storms are long, so by default they take a third of the usual seeds.
fn some_seeds() -> impl Iterator<Item = u64> {
    seeds().take(if std::env::var_os("SEEDS").is_some() { usize::MAX } else { 100 })
}

fn is_serving(world: &World) -> bool {
    world.leader().is_some()
}

impl Storm {
    fn forgetful(mut world: World, seed: u64) -> Self {
        world.may_sleep = seed % 3 == 1;
        let mut storm = Self::in_world(world, seed, short_or_usual);
        storm.liars_max = 2;
        storm
    }

    fn run_forgetting(&mut self, moves: bool) {
        for _ in 0..ROUNDS {
            if moves {
                self.disturb_members();
            }
            if self.world.grantor.is_some() {
                self.disturb_directory();
            }
            self.await_something();
            self.forgive_liar();
            match self.world.random.random_range(0..8) {
                0..=1 => self.make_two_forget(),
                2 => self.cut_a_log_short(),
                _ => self.strike(),
            }
            if self.pick(&[true, false]) {
                self.world.confirm();
            }
        }
        self.bring_back_true_disks_if_stopped();
        self.heal_after_moves();
        NODES.into_iter().for_each(|node| self.count_paths(node));
    }

    fn disturb_directory(&mut self) {
        let (node, commit_ms) = (self.pick(&NODES), self.pick(&[0, 60, 700]));
        match self.world.random.random_range(0..16) {
            0 => self.world.stop_directory(),
            1..=2 => self.world.grantor().cut_off.push(node),
            3 => self.world.grantor().commit_ms = commit_ms,
            4..=9 => self.world.grantor().cut_off.clear(),
            _ => {}
        }
    }

    /// Often until the group is whole again, since a full group has the most to lose.
    fn await_something(&mut self) {
        if self.pick(&[true, false, false]) {
            self.world.open_links();
            self.start_all();
            let is_full = |world: &World| {
                world.leader().is_some_and(|it| world.grantor.is_none() || world.status(it).full)
            };
            self.world.run_until(6000, is_full);
        }
        let span_ms = self.pick(&[3, 30, 150, 600, 1500]);
        let span_ms = self.world.random.random_range(0..=span_ms);
        self.world.run(span_ms);
    }

    /// The others may restart too, so that no memory is left to tell the truth.
    fn make_two_forget(&mut self) {
        let hosts = self.world.hosts();
        for _ in 0..2 {
            let node = self.pick(&hosts);
            self.return_with_bad_disk(node);
        }
        if self.pick(&[true, false]) {
            hosts.into_iter().for_each(|node| self.restart(node));
        }
    }

    /// The disk knows that it has lost writes, at its end or in its middle.
    fn cut_a_log_short(&mut self) {
        let node = self.pick(&self.world.hosts());
        let node = self.crash_liar(node);
        let disk = self.world.disk(node);
        let logged = Vec::from_iter(
            disk.log.entries.iter().map(|it| it.position.index).chain([u32::MAX.into()]),
        );
        let (first, count) = (self.pick(&logged), self.pick(&[1, 3, 1000]));
        let disk = disk.with_hole(first..first + count);
        self.world.restart_with(node, disk);
    }

    /// Ends every fault but those of the disks, and says whether a leader then serves.
    fn heals(&mut self) -> bool {
        self.refresh_maps();
        self.start_all();
        let world = &mut self.world;
        world.open_links();
        world.release_held();
        world.weather = Weather { load: 0.01, ..CALM };
        world.grantor.iter_mut().for_each(|it| (it.cut_off, it.commit_ms) = (Vec::new(), 0));
        world.run(4000);
        world.run_until(30_000, is_serving).is_some()
    }

    fn bring_back_true_disks_if_stopped(&mut self) {
        if self.heals() {
            return;
        }
        self.count_path("stopped");
        let statuses =
            Vec::from_iter(self.world.hosts().into_iter().map(|it| self.world.status(it)));
        let has_hole = statuses.iter().any(|it| it.gap.is_some_and(|gap| gap.is_stuck));
        let is_short =
            self.world.grantor.as_ref().is_some_and(|it| !it.record.landmark.members.is_full());
        assert!(self.liars.len() == 2 && (has_hole || is_short), "it stopped: {statuses:#?}");
        // Any of them may be the one that had the last commit.
        for (node, disk) in std::mem::take(&mut self.true_disks).into_iter().rev() {
            if self.liars.contains(&node) && self.world.run_until(8000, is_serving).is_none() {
                self.crash(node);
                self.world.restart_with(node, disk);
            }
        }
    }
}

fn assert_ran(paths: &std::collections::BTreeMap<&str, u64>, wanted: &[&str]) {
    for path in wanted {
        assert!(paths.get(path) > Some(&0) || seeds().count() < 100, "{path} never ran");
    }
}

#[test]
fn a_controller_loses_nothing_to_two_forgetful_disks() {
    let paths = run_seeds(some_seeds(), |seed| {
        let mut storm = Storm::forgetful(World::founded_on(&FOUNDERS, seed).granted(), seed);
        storm.run_forgetting(seed % 2 == 1);
        assert_eq!(storm.world.record().carried(storm.world.map), Carried::Fully);
        storm
    });
    assert_ran(&paths, &["moves_begun", "promotions_begun", "gaps_given_up", "stopped"]);
}

/// Every disk may be emptied or damaged at once, as long as each can tell.
#[test]
fn known_losses_on_any_number_of_a_controllers_disks_are_made_good_or_said() {
    let paths = run_seeds(some_seeds(), |seed| {
        let mut storm = Storm::forgetful(World::new(seed).granted(), seed);
        storm.liars_max = FOUNDERS.len();
        for _ in 0..ROUNDS / 4 {
            storm.disturb_directory();
            storm.await_something();
            let node = storm.pick(&FOUNDERS);
            match storm.world.random.random_range(0..8) {
                0 => storm.world.restart_with(node, Disk::default()),
                1..=2 => storm.cut_a_log_short(),
                3 => FOUNDERS.into_iter().for_each(|node| storm.restart(node)),
                4 => storm.world.isolate(node),
                _ => {}
            }
        }
        if storm.heals() {
            storm.heal_after_moves();
        } else {
            storm.count_path("stopped");
            let statuses = FOUNDERS.map(|node| storm.world.status(node));
            assert!(statuses.iter().any(|it| it.lacks_commits()), "it is silent: {statuses:?}");
        }
        FOUNDERS.into_iter().for_each(|node| storm.count_paths(node));
        storm
    });
    assert_ran(&paths, &["stopped", "gaps_narrowed"]);
}

#[test]
fn a_directory_of_four_or_five_loses_nothing_to_two_forgetful_disks() {
    let paths = run_seeds(some_seeds(), |seed| {
        let founders = &NODES[..if seed % 4 < 2 { 4 } else { 5 }];
        let mut storm = Storm::forgetful(World::founded_on(founders, seed), seed);
        storm.run_forgetting(seed % 2 == 1);
        storm
    });
    assert_ran(&paths, &["moves_begun", "demotions_begun", "votes_withheld"]);
}
