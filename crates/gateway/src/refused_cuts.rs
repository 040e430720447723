//! Telling a cut that a request is merely too old for from one that it can never reach.
//!
//! A program reads at no cut above its request's time. If the cut has passed by the vote, that refusal is
//! not committed, and the request runs again with a later time. But `now()` is always ahead of the
//! request's time, so a program that reads at `now()` would be run again for ever.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Time, Version};
use hopwire_vm::{Finished, Invocation, Machine, Need, Step, World};

/// How far `now()` is ahead varies, so a cut that lies a little before it gets so many tries.
const LAUNCHES_OF_A_CHASE: u16 = 3;

/// Lets the refusal of a run stand at any identifier, if its cut moves with `now()`. No run of this
/// `launch` could have read beyond `reachable`.
pub fn judge_refused_cut(
    (invocation, step): (&Invocation, &mut Step),
    (launch, reachable): (u16, Option<Time>),
    machine: &mut Machine,
) {
    let Step::Finished(run) = step else { return };
    let Some(cut) = run.refused_cut.filter(|&it| run.called_now && it <= invocation.now) else {
        return;
    };
    let is_its_now = cut.next().millisecond() >= invocation.now.millisecond();
    let is_out_of_reach = launch >= LAUNCHES_OF_A_CHASE && reachable.is_some_and(|it| cut > it);
    if !is_its_now && !is_out_of_reach {
        return;
    }
    // A time that an object holds may be the very same. Only a run that differs in nothing else can tell.
    let now = invocation.now + cut.since(invocation.time) + Duration::from_millis(1);
    let mut same = Same(run.reads.iter().map(|(need, version)| (need, version)).collect());
    let again =
        machine.start(&Invocation { now, ..invocation.clone() }, Default::default(), &mut same);
    if matches!(again, Step::Finished(Finished { refused_cut: Some(later), .. }) if later > cut) {
        run.refused_cut = None;
    }
}

/// What an earlier run read.
struct Same<'a>(BTreeMap<&'a Need, &'a Version>);

impl World for Same<'_> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        self.0.get(need).copied().cloned()
    }
}
