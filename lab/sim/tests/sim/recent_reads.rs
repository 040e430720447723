//! What a leader makes of a read at a cut that had not closed when it was made. The attempts are put
//! together by hand, since only a script can read so, and a lane seldom guesses wrongly.

use hopwire_check::probe;
use hopwire_model::{Claim, RecentRead, TallyClaim, Time, Version};
use hopwire_protocol::{Answer, Counter, Found, LeaderRequest, Prepare};
use hopwire_sim::world::{Death, Sign, World};
use hopwire_sim::{Plan, await_drained};

use crate::stage::*;
use crate::unfit_claims::read;

/// One cell on controller 0, on links so short that much can happen before a cut passes.
struct Bench {
    world: World,
    cell: String,
    payee: String,
    as_opened: Version,
    honest: Box<Prepare>,
}

impl Bench {
    fn new() -> Self {
        let mut world = stage_planned(Plan { link_delay: ms(1), ..Plan::ordinary(1, 3) });
        let [cell, payee, _] = open_cells(&mut world);
        let Answer::Found { found: Found::Object(Some(entry)), .. } =
            world.ask(GATEWAY, get(&cell))
        else {
            panic!("{cell} was not read");
        };
        world.request(GATEWAY, send(&cells(&world, 0).nth(1).unwrap(), probe::OPEN, &[], "decoy"));
        run_until_shown(&mut world, Sign::Prepare, 1);
        let (_, mut honest) = prepare_in_flight(&world, Sign::Prepare);
        (honest.parts[0].claims, honest.parts[0].receipt) = Default::default();
        world.run_for(ms(100));
        Self { world, cell, payee, as_opened: entry.version, honest }
    }

    /// Whether it got a Yes, which stays pending for most of a second.
    fn vote(&mut self, time: Time, fill_in: impl FnOnce(&mut Prepare)) -> bool {
        self.honest.attempt.serial += 1 << 20;
        let yeses = |world: &World| world.coverage().times(Counter::VotedYes);
        let (mut prepare, before) = (self.honest.clone(), yeses(&self.world));
        prepare.attempt.time = time;
        fill_in(&mut prepare);
        let request = LeaderRequest::Prepare(prepare.into());
        forge_request(&mut self.world, gateway_on(GATEWAY), 0, request);
        self.world.run_for(ms(30));
        yeses(&self.world) > before
    }

    /// Claims that the cell was as it was opened at `cut`, or else at a `now()` that is far ahead.
    fn vote_on_read(&mut self, cut: Option<Time>) -> (bool, Time) {
        let now = Time::from_millisecond((self.world.cluster_time() + ms(250)).millisecond());
        let cut = cut.unwrap_or(Time(now.0 - 1));
        let read = RecentRead::new(self.cell.parse().unwrap(), cut, &self.as_opened);
        let is_yes = self.vote(now, |prepare| {
            (prepare.now_ms, prepare.parts[0].recent_reads) = (Some(now.millisecond()), vec![read]);
        });
        (is_yes, cut)
    }

    fn take(&mut self, amount: i64) -> Time {
        let step = format!("force {} {} {amount}", self.cell, self.payee);
        let request = send(&self.cell, probe::RUN, &[step], &format!("take{amount}"));
        settled(self.world.ask(OTHER_GATEWAY, request)).time
    }
}

#[test]
fn a_version_gets_a_yes_only_at_a_cut_where_the_object_had_it() {
    let mut bench = Bench::new();
    // These leave its revision and its tallies as they were.
    let (taken, given_back) = (bench.take(1), bench.take(-1));
    await_drained(&mut bench.world);
    let cuts = [Time(taken.0 - 1), taken, Time(given_back.0 - 1), given_back];
    assert_eq!(cuts.map(|cut| bench.vote_on_read(Some(cut)).0), [true, false, false, true]);
}

#[test]
fn a_read_gets_no_while_an_add_may_yet_commit_below_its_cut() {
    let mut bench = Bench::new();
    let tallies = [TallyClaim { index: 0, min: 0, max: 9, delta: 1 }].into();
    let add = Claim { tallies, ..read(&mut bench.world, &bench.cell) };
    assert!(bench.vote(bench.world.cluster_time(), |prepare| prepare.parts[0].claims = vec![add]));
    assert!(!bench.vote_on_read(None).0);
}

#[test]
fn nothing_is_appended_below_the_cut_of_a_read_that_has_a_yes() {
    let mut bench = Bench::new();
    let (is_yes, cut) = bench.vote_on_read(None);
    assert!(is_yes && bench.take(1) > cut);
}

#[test]
fn nor_is_anything_by_the_next_leader() {
    let mut bench = Bench::new();
    let preferred = leader(&bench.world, 0);
    bench.world.crash(preferred, Death::Killed, ms(1_500));
    bench.world.run_for(ms(2_000));
    let mut last_cut = Time(0);
    while leader(&bench.world, 0) != preferred {
        let (is_yes, cut) = bench.vote_on_read(None);
        last_cut = if is_yes { cut } else { last_cut };
    }
    assert!(bench.world.cluster_time() + ms(100) < last_cut, "the lead moved too slowly");
    assert!(bench.take(1) > last_cut);
}
