//! Whether a program's read can be made under a lease.
//!
//! Nothing here bears on safety but what it notes in the journey, and its tests of a cut and a version: the voters
//! check the least end. The margins only spare a run that would miss it.

use hopwire_directory::Switch;
use hopwire_model::Time;
use hopwire_protocol::{Journey, LeaseUse, Standing};
use hopwire_task::{HeldLease, Leased, View};
use hopwire_vm::{Invocation, Need};

pub enum Source<'a> {
    /// With its end, which must be read only once, since it may rise.
    Lease(&'a HeldLease, Time),
    /// The lease is at its end, and another is expected. If all its readers went to
    /// the owner meanwhile, they would swamp it and be in the writer's way.
    NextLease,
    Owner,
}

pub fn source<'a>(
    need: &Need,
    (invocation, journey): (&Invocation, &Journey),
    leased: &'a Leased,
    view: &View,
) -> Source<'a> {
    let lease_use = journey.leasing.lease_use;
    let Some(held) = leased.get(&need.object).filter(|_| lease_use != LeaseUse::Never) else {
        return Source::Owner;
    };
    // The addressed object's owner votes in any case, on the receipt. And only an owner's vote would
    // keep a replaced program from what its successor has written.
    let is_ruled_out = need.at.is_some()
        || journey.deployment < held.lease.deployment
        || need.object == invocation.call.object
        || !view.catalog().is_on(Switch::Leases);
    let Some(fresh) = view.fresh_time().filter(|_| !is_ruled_out) else { return Source::Owner };
    let (end, timing) = (held.end(), view.timing.lease);
    let is_usable = match journey.cut {
        Some(cut) => held.lease.since < cut.time && cut.time <= end,
        None if fresh + timing.margin > end => {
            let is_expected = fresh < end + timing.reader_patience;
            if is_expected && !journey.leasing.has_waited && !journey.is_for_a_lane() {
                return Source::NextLease;
            }
            false
        }
        None => {
            let is_counted = lease_use != LeaseUse::Wherever;
            invocation.now + timing.margin <= end
                && !(is_counted && held.lease.standing == Standing::Renewed)
        }
    };
    if is_usable { Source::Lease(held, end) } else { Source::Owner }
}
