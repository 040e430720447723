//! What a leader makes of a read at a cut that had not closed when it was made. The attempts are put
//! together by hand, since only a script can read so, and a lane seldom guesses wrongly.

use hopwire_check::probe;
use hopwire_model::{Claim, RecentRead, Revision, TallyClaim, Time, Version, Write};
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
    saw_tallies: bool,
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
        Self { world, cell, payee, as_opened: entry.version, honest, saw_tallies: true }
    }

    fn for_plain_fields() -> Self {
        Self { saw_tallies: false, ..Self::new() }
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
        let read =
            RecentRead::new(self.cell.parse().unwrap(), cut, &self.as_opened, self.saw_tallies);
        let is_yes = self.vote(now, |prepare| {
            (prepare.now_ms, prepare.parts[0].recent_reads) = (Some(now.millisecond()), vec![read]);
        });
        (is_yes, cut)
    }

    /// Puts a claim on the cell to the vote, dated now.
    fn vote_on(&mut self, change: impl FnOnce(Claim) -> Claim) -> bool {
        let claim = change(read(&mut self.world, &self.cell));
        self.vote(self.world.cluster_time(), |prepare| prepare.parts[0].claims = vec![claim])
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
    assert!(bench.vote_on(add));
    assert!(!bench.vote_on_read(None).0);
}

fn add(read: Claim) -> Claim {
    Claim { tallies: [TallyClaim { index: 0, min: 0, max: 9, delta: 1 }].into(), ..read }
}

fn destroy(read: Claim) -> Claim {
    Claim { write: Some(Write::Destroy(Revision::new(Time(1), 1))), ..read }
}

#[test]
fn a_read_of_plain_fields_gets_a_yes_whatever_is_added() {
    let mut bench = Bench::for_plain_fields();
    assert!(bench.vote_on(add) && bench.vote_on_read(None).0, "beside an undecided add");
    assert!(bench.vote_on(add), "an add below its cut");
    bench.take(-1);
    assert!(bench.vote_on_read(None).0, "beside an add that waits behind those");
}

#[test]
fn but_it_and_a_write_below_its_cut_exclude_each_other() {
    let mut bench = Bench::for_plain_fields();
    assert!(bench.vote_on(destroy) && !bench.vote_on_read(None).0);
    let mut bench = Bench::for_plain_fields();
    assert!(bench.vote_on_read(None).0 && !bench.vote_on(destroy));
}

/// An open bug: journal/bugs/past-time-called-future.md#what-is-left.
#[test]
#[should_panic(expected = "the other tally shows")]
fn a_read_of_one_tally_gets_a_yes_whatever_is_added_to_another() {
    let mut bench = Bench::new();
    let tallies = [TallyClaim { index: 1, min: 0, max: 9, delta: 1 }].into();
    assert!(bench.vote_on(|read| Claim { tallies, ..read }));
    assert!(bench.vote_on_read(None).0, "the other tally shows");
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
