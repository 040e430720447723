//! Real keepers over the directory's state. Three stand still with their clocks, and one of those is
//! revoked and loses its seat to a newcomer.

use hopwire_clock::{Census, Keeper, KeeperEvent};
use hopwire_model::{Digest, ReplicaId};

use super::*;
use crate::command::Change;
use crate::message::{Order, RequestId};
use crate::state::{Entry, Origin, State};
use crate::{Catalog, MachineChange};

const STEP: Duration = Duration::from_millis(10);

struct Stage {
    state: State,
    running: Vec<(ReplicaId, Keeper)>,
    census: Census,
    now: Moment,
}

impl Stage {
    fn start(&mut self, replica: ReplicaId) {
        self.running.push((replica, Keeper::new(replica, replica.as_u64(), false)));
    }

    fn run(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.now = self.now + STEP;
            (0..self.running.len()).for_each(|place| self.turn(place));
        }
    }

    fn turn(&mut self, place: usize) {
        let Self { state, running, census, now } = self;
        for node in census.members.nodes() {
            running[place].1.handle_wall(node, Time(now.0), *now);
        }
        running[place].1.advance(*now, Some((&state.roster, census)));
        while let Some(event) = running[place].1.poll_event() {
            match event {
                KeeperEvent::Propose(motion) => _ = state.apply(Entry::Motion(motion), None),
                KeeperEvent::Poll(poll) => {
                    let readings = running.iter().flat_map(|(_, it)| it.readings(*now));
                    let readings = Vec::from_iter(readings);
                    running[place].1.handle_readings(poll, &readings, *now);
                }
            }
        }
    }

    /// That of a node which hears just those that run, about a request numbered 0.
    fn register(&mut self) -> Register {
        let mut register = Register::default();
        register.keepers.extend(self.running.iter().map(|(it, _)| (it.node, Default::default())));
        register.want_date(0, self.now);
        register.ask(|| 1, &Clock::new(0), self.now, |_, _| {});
        for (replica, keeper) in &mut self.running {
            let word = Word { testimony: keeper.testify(self.now), ..Word::default() };
            register.hear(replica.node, 1, word, self.now);
        }
        register
    }
}

fn with_five_speaking() -> Stage {
    let state = State::new(Catalog::example());
    let members = state.catalog.placement().replicas(GroupId::Directory).serving;
    let census = Census { members, voters: SEATS, nodes: SEATS };
    let mut stage = Stage { state, running: Vec::new(), census, now: Moment(1 << 40) };
    members.into_iter().for_each(|replica| stage.start(replica));
    stage.run(5);
    stage
}

/// With the revoked node, and the date that the three will give when they wake.
fn with_three_paused() -> (Stage, NodeId, Time) {
    let mut stage = with_five_speaking();
    let (map, members) = (stage.state.catalog.placement().clone(), stage.census.members);
    let stale = stage.register().date(0).expect("all five speak").time;

    stage.running.drain(..3);
    let node = members[0].node;
    let command = Change::Machine(MachineChange::Revoke { node });
    let change = Some(Order { command, token: Digest::of(b"operator"), seen: CatalogVersion(0) });
    let origin = Origin { subscriber: node, taken_by: node };
    stage.state.apply(Entry::Request { origin, id: RequestId(1), change }, None);
    assert!(stage.state.catalog.is_revoked(node));
    let newcomer = ReplicaId::founding(map.nodes().find(|&it| members.on(it).is_none()).unwrap());
    stage.census.members = members.into_iter().skip(1).chain([newcomer]).collect();
    stage.start(newcomer);
    stage.run(60);
    assert!(stage.state.roster.keepers().contains(&newcomer));
    (stage, node, stale)
}

#[test]
fn a_revoked_keeper_that_was_only_paused_helps_to_give_no_stale_date() {
    let (mut stage, _, date_on_waking) = with_three_paused();
    assert!(stage.register().progress().said <= date_on_waking);
}

#[test]
fn the_operators_word_that_one_of_three_dead_keepers_is_gone_lets_time_go_on() {
    let (mut stage, revoked, last_date) = with_three_paused();
    stage.running[0].1.note_gone(revoked);
    stage.run(10);
    let register = stage.register();
    assert!(register.date(0).is_some_and(|date| date.is_final && date.time > last_date));
}

#[test]
fn a_seat_that_has_moved_still_needs_the_keeper_whose_word_it_waits_for() {
    let (stage, revoked, _) = with_three_paused();
    assert!(stage.state.roster.nodes_needed().contains(&revoked));
}

/// Open: see journal/dating-requests.md. The living cannot tell this from the pause in the first test.
#[test]
#[should_panic(expected = "time has stopped")]
fn time_goes_on_by_itself_when_three_keepers_are_dead() {
    let (mut stage, _, last_date) = with_three_paused();
    assert!(stage.register().progress().said > last_date, "time has stopped");
}

/// Open: see journal/bugs/demoted-node-wakes-ready.md.
#[test]
#[should_panic(expected = "it may have been demoted")]
fn a_keeper_that_wakes_after_five_seconds_does_not_count_until_it_has_heard_the_log() {
    let Stage { running, now, .. } = with_five_speaking();
    assert!(!running[0].1.is_dependable(now + Duration::from_secs(5)), "it may have been demoted");
}
