//! The storm again, while the group moves, grows, shrinks and demotes its voters.

use hopwire_consensus::Stage;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::faults::{Storm, run_seeds, seeds, short_or_usual};
use crate::world::{CALM, FOUNDERS, NODES, Weather, World};

const ROUNDS: usize = 80;

impl Storm {
    pub fn moving(seed: u64) -> Self {
        let founders = if seed % 4 == 3 { &NODES[..5] } else { &FOUNDERS };
        let mut world = World::founded_on(founders, seed);
        world.may_sleep = seed % 3 == 1;
        Self::in_world(world, seed, short_or_usual)
    }

    fn run_with_moves(&mut self) {
        for _ in 0..ROUNDS {
            self.disturb_members();
            self.await_a_change();
            self.forgive_liar();
            self.strike();
            if self.pick(&[true, false]) {
                self.world.confirm();
            }
        }
        self.heal_after_moves();
        NODES.into_iter().for_each(|node| self.count_paths(node));
    }

    pub fn disturb_members(&mut self) {
        let node = self.pick(&NODES);
        match self.world.random.random_range(0..16) {
            0..=2 => self.replace_one(),
            3 => {
                let count = match (&self.world.grantor, self.liars_max) {
                    (Some(_), _) => 3,
                    (None, 1) => self.pick(&[2, 3, 3, 4, 5, 5]),
                    (None, _) => self.pick(&[4, 5]),
                };
                let nodes = NODES.choose_multiple(&mut self.world.random, count);
                self.world.order(&Vec::from_iter(nodes.copied()));
            }
            4 => self.world.machine(node).stale_map = Some(self.world.map_at(node)),
            5..=6 => self.refresh_maps(),
            7 => self.world.set_eligible(node, false),
            8..=11 => {
                self.refresh_maps();
                self.world.open_links();
                self.start_all();
            }
            // The disk of a replica that was deleted comes back, with the map of its time.
            12 if self.liars.len() < self.liars_max => {
                let (disk, map) = self.backups[usize::from(node)].last().unwrap().clone();
                self.crash_liar(node);
                self.world.machine(node).stale_map = Some(map);
                self.world.restart_with(node, disk);
            }
            _ => {}
        }
    }

    fn replace_one(&mut self) {
        let mut nodes = Vec::from_iter(self.world.map.wanted.nodes().map(|node| node.0 as u8));
        let free = Vec::from_iter(NODES.into_iter().filter(|node| !nodes.contains(node)));
        let place = self.world.random.random_range(0..nodes.len());
        nodes[place] = self.pick(&free);
        self.world.order(&nodes);
    }

    pub fn refresh_maps(&mut self) {
        NODES.into_iter().for_each(|node| self.world.machine(node).stale_map = None);
        self.world.obey_map();
        NODES.into_iter().for_each(|node| self.world.set_eligible(node, true));
    }

    /// A change takes a few round trips, so faults at random times would seldom fall within one.
    pub fn await_a_change(&mut self) {
        let is_changing = |world: &World| {
            let mut processes = NODES.into_iter().filter_map(|node| world.process(node));
            processes.any(|it| it.is_leading && it.group.configuration().stage != Stage::Settled)
        };
        let limit_ms = self.pick(&[3, 30, 600, 2000]);
        self.world.run_until(limit_ms, is_changing);
        let span_ms = self.world.random.random_range(0..=4 * self.world.weather.delay_ms);
        self.world.run(span_ms);
    }

    pub fn heal_after_moves(&mut self) {
        self.refresh_maps();
        self.start_all();
        let world = &mut self.world;
        world.open_links();
        world.release_held();
        world.weather = Weather { load: 0.01, ..CALM };
        let applied_before = world.history.count();
        let statuses =
            |world: &World| Vec::from_iter(world.hosts().into_iter().map(|it| world.status(it)));
        let is_reached = world.run_until(40_000, World::is_reached).is_some();
        assert!(is_reached, "it did not reach {:?}: {:#?}", world.map, statuses(world));
        world.confirm();

        let is_whole = |world: &World| {
            let is_sound = |node| {
                let status = world.status(node);
                status.ready && !status.awaits_promotion && world.applied(node) > applied_before
            };
            world.leader() == Some(world.preferred_leader)
                && world.hosts().into_iter().all(is_sound)
        };
        world.run(3000);
        let has_healed = world.run_until(30_000, is_whole).is_some();
        assert!(has_healed, "it did not heal: {:#?}", statuses(world));
        world.weather = CALM;
        world.run(1000);
        if world.may_sleep {
            let is_dormant = world.run_until(15_000, World::is_dormant).is_some();
            assert!(is_dormant, "it did not come to rest: {:#?}", statuses(world));
        }
        for node in world.hosts() {
            assert_eq!(world.status(node).configuration.voters, world.map.wanted);
            assert_eq!(world.applied(node), world.history.count(), "something applied was lost");
            assert!(
                !world.process(node).unwrap().store.is_exporting(),
                "{node} {:?}",
                statuses(world)
            );
        }
    }
}

#[test]
fn nothing_applied_is_lost_while_members_change_and_the_last_order_is_carried_out() {
    let paths = run_seeds(seeds(), |seed| {
        let mut storm = Storm::moving(seed);
        storm.run_with_moves();
        storm
    });
    for path in ["moves_begun", "demotions_begun", "promotions_begun", "snapshots_installed"] {
        assert!(paths[path] > 0 || seeds().count() < 100, "{path} never ran");
    }
}
