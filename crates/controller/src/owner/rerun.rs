//! Finishing at the owner: a program runs once more, at the leader that has its hottest object.
//!
//! Every other participant has already voted on the first run. The second run sees the latest
//! versions here, and elsewhere only the versions that were voted on. If it asks no more of the
//! others than their holds guarantee, this leader can commit it on the spot, and the hot object is
//! never held across the network.

use hopwire_model::{
    Archive, Claim, ControllerId, ObjectId, Record, StoreError, StoreResult, TallyClaim, Time,
    Version, Write,
};
use hopwire_vm::{Finished, Invocation, Machine, Need, Step, World};

use super::hop::load_program;
use super::ledger::Books;
use super::table::Table;
use crate::context::Context;
use crate::message::{Amendment, Referral};

/// What the second run asks for.
pub struct Rerun {
    /// On this controller.
    pub claims: Vec<Claim>,
    pub amendment: Amendment,
}

/// `None` if the second run went beyond what was voted on. `now` is the time at which it would
/// commit. `borrowed` is an object of another controller that earlier runs have changed under the
/// same loan.
pub fn run(
    referral: &Referral,
    now: Time,
    borrowed: Option<(&ObjectId, &Version)>,
    machine: &mut Machine,
    table: &Table,
    books: &mut Books<impl Archive>,
    cx: &mut Context,
) -> StoreResult<Option<Rerun>> {
    let Record { call, program, time, .. } = &referral.record;
    if !load_program(machine, *program, cx) {
        return Ok(None);
    }
    let invocation = Invocation { call: call.clone(), program: *program, time: *time, now };
    let revision = cx.draw_revision(*time);
    let mut world = Replay { referral, borrowed, table, books, cx, error: None };
    match machine.start(&invocation, revision, &mut world) {
        Step::Finished(finished) => Ok(reconcile(referral, finished, cx)),
        Step::Suspended { .. } => world.error.map_or(Ok(None), Err),
    }
}

fn reconcile(referral: &Referral, finished: Finished, cx: &Context) -> Option<Rerun> {
    let mut record = Record {
        verdict: finished.verdict,
        appended: Claim::appended(&finished.claims),
        ..referral.record.clone()
    };
    let (claims, elsewhere): (Vec<_>, Vec<_>) =
        finished.claims.into_iter().partition(|claim| cx.owns(&claim.object));
    // A letter is sent without being read, so nothing has stopped the run from sending a new one.
    let was_voted_on = |claim: &Claim| referral.voted.iter().any(|v| v.object == claim.object);
    if elsewhere.iter().any(|claim| claim.appends() && !was_voted_on(claim)) {
        return None;
    }
    let mut changed = Vec::new();
    for voted in &referral.voted {
        let untouched = || Claim { tallies: Default::default(), write: None, ..voted.clone() };
        let wanted = elsewhere.iter().find(|claim| claim.object == voted.object);
        let wanted = wanted.cloned().unwrap_or_else(untouched);
        if !is_covered(&wanted, voted) {
            return None;
        }
        // The same fields may as well keep the revision that was voted on, and need no amendment.
        if wanted.write.as_ref().map(Write::plain) != voted.write.as_ref().map(Write::plain)
            || !adds(&wanted).eq(adds(voted))
        {
            changed.push(wanted);
        }
    }
    let mut amended: Vec<ControllerId> =
        changed.iter().map(|claim| cx.topology.owner(&claim.object)).collect();
    if !changed.is_empty() || record != referral.record {
        amended.push(cx.topology.owner(&record.call.object));
    }
    amended.retain(|&controller| Some(controller) != cx.me.controller());
    amended.sort_unstable();
    amended.dedup();
    record.amended = amended;
    Some(Rerun { claims, amendment: Amendment { claims: changed, record } })
}

/// Whether the hold taken for `voted` makes `wanted` safe too.
///
/// The hold vouches only for the voted ranges. An exclusive one allows any change. A shared one
/// allows the same adds, or none: everyone else already reckons with them being aborted.
fn is_covered(wanted: &Claim, voted: &Claim) -> bool {
    let is_exclusive = voted.write.is_some();
    let is_tally_covered = |tally: &TallyClaim| {
        let vouched = voted.tallies.iter().find(|other| other.index == tally.index);
        let (min, max, delta) =
            vouched.map_or((i64::MIN, i64::MAX, 0), |v| (v.min, v.max, v.delta));
        tally.min <= min && max <= tally.max && (is_exclusive || [0, delta].contains(&tally.delta))
    };
    (is_exclusive || wanted.write.is_none()) && wanted.tallies.iter().all(is_tally_covered)
}

fn adds(claim: &Claim) -> impl Iterator<Item = (u8, i64)> {
    claim.tallies.iter().filter(|tally| tally.delta != 0).map(|tally| (tally.index, tally.delta))
}

struct Replay<'a, 'b, A> {
    referral: &'a Referral,
    borrowed: Option<(&'a ObjectId, &'a Version)>,
    table: &'a Table,
    books: &'a mut Books<'b, A>,
    cx: &'a Context,
    error: Option<StoreError>,
}

impl<A: Archive> World for Replay<'_, '_, A> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        if need.at.is_none() && self.cx.owns(&need.object) {
            let latest = self.table.latest(&need.object, self.books);
            return latest.map_err(|error| self.error = Some(error)).ok();
        }
        let (_, voted) = self.referral.reads.iter().find(|(read, _)| read == need)?;
        let borrowed =
            self.borrowed.filter(|(object, _)| need.at.is_none() && **object == need.object);
        Some(borrowed.map_or(voted, |(_, version)| version).clone())
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::Revision;

    use super::*;

    fn claim(write: Option<Write>, (min, max, delta): (i64, i64, i64)) -> Claim {
        let tallies = [TallyClaim { index: 0, min, max, delta }].into();
        Claim { object: "cell:a".parse().unwrap(), revision: Revision::UNBORN, tallies, write }
    }

    #[test]
    fn a_shared_hold_covers_the_same_add_or_none() {
        let voted = claim(None, (5, 100, -5));
        assert!(is_covered(&claim(None, (5, 100, -5)), &voted));
        assert!(is_covered(&claim(None, (5, 100, 0)), &voted));
        assert!(!is_covered(&claim(None, (4, 100, -4)), &voted));
        assert!(!is_covered(&claim(Some(Write::Destroy(Revision::UNBORN)), (5, 100, -5)), &voted));
    }

    #[test]
    fn an_exclusive_hold_covers_any_change_but_no_narrower_range() {
        let voted = claim(Some(Write::Destroy(Revision::UNBORN)), (5, 100, -5));
        assert!(is_covered(&claim(None, (4, 100, -4)), &voted));
        assert!(!is_covered(&claim(None, (6, 100, -6)), &voted));
    }
}
