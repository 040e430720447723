//! What a controller makes of a batch. These are put together by hand, since a lane sends few that
//! are wrong, and keeps rivals away from those that are right.

use hopwire_check::probe;
use hopwire_model::{Claim, Revision, TallyClaim, Time, Write};
use hopwire_sim::world::World;

use crate::stage::*;
use crate::unfit_claims::{forge_attempt, read, writing};

/// One cell on controller 0, with a claim that only reads it.
struct Bench {
    world: World,
    cell: String,
    reading: Claim,
    votes: usize,
}

impl Bench {
    fn new() -> Self {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        Self { reading: read(&mut world, &cell), world, cell, votes: 0 }
    }

    /// Adds `delta` to its balance, which begins at zero, if that is at least `min`.
    fn adding(&self, min: i64, delta: i64) -> Claim {
        let tallies = [TallyClaim { index: 0, min, max: 1_000, delta }].into();
        Claim { tallies, ..self.reading.clone() }
    }

    fn destroying(&self) -> Claim {
        writing(&self.reading, Write::Destroy(Revision::new(Time(1), 1)))
    }

    /// Each claim is a transaction. If they get a Yes, they are left pending.
    fn vote(&mut self, claims: &[Claim], share_a_key: bool) {
        self.votes += 1;
        let decoy = cells(&self.world, 0).nth(self.votes).unwrap();
        let transactions = claims.iter().map(|claim| vec![claim.clone()]).collect();
        forge_attempt(&mut self.world, &decoy, transactions, share_a_key);
    }

    /// The keys of the cell's entries since it was opened, once every vote has ended.
    fn appended(mut self) -> Vec<String> {
        self.world.run_for(ms(2_000));
        history(&mut self.world, &self.cell).split_off(1)
    }
}

#[test]
fn each_claim_must_be_true_of_what_the_last_one_left() {
    let mut bench = Bench::new();
    bench.vote(&[bench.adding(0, -1), bench.adding(0, -1)], false);
    bench.vote(&[bench.destroying(), bench.adding(0, 1)], false);
    bench.vote(&[bench.adding(0, 1), bench.adding(1, -1)], false);
    assert_eq!(bench.appended().len(), 2);
}

#[test]
fn a_batch_that_has_one_key_twice_gets_no() {
    let mut bench = Bench::new();
    bench.vote(&[bench.adding(0, 1), bench.adding(0, 1)], true);
    assert_eq!(bench.appended().len(), 0);
}

#[test]
fn a_batch_holds_an_object_for_itself_if_any_of_its_transactions_writes_it() {
    let mut bench = Bench::new();
    bench.vote(&[bench.reading.clone(), bench.destroying()], false);
    bench.vote(&[bench.adding(0, 1)], false);
    assert_eq!(bench.appended().len(), 1);
}

#[test]
fn a_rival_may_not_take_what_a_later_transaction_of_a_pending_batch_needs() {
    let mut bench = Bench::new();
    bench.vote(&[bench.adding(-100, -1), bench.adding(-3, -1)], false);
    bench.vote(&[bench.adding(-100, -3)], false);
    assert_eq!(bench.appended().len(), 2);
}

#[test]
fn a_rival_reckons_with_all_that_a_pending_batch_takes() {
    let mut bench = Bench::new();
    bench.vote(&[bench.adding(-100, -1), bench.adding(-100, -5)], false);
    bench.vote(&[bench.adding(-3, -1)], false);
    assert_eq!(bench.appended().len(), 2);
}

#[test]
fn an_add_that_waited_behind_a_batch_comes_after_all_of_it() {
    let mut bench = Bench::new();
    bench.vote(&[bench.adding(-100, 1), bench.adding(-100, 1)], false);
    let (cell, payee) = (&bench.cell, cells(&bench.world, 1).next().unwrap());
    let pay = send(cell, probe::RUN, &[format!("force {cell} {payee} 1")], "rival");
    assert!(is_committed(&bench.world.ask(OTHER_GATEWAY, pay)));
    assert!(pending(&bench.world, 0) > 0);
    assert_eq!(bench.appended(), ["decoy", "decoy", "rival"]);
}
