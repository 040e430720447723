//! How to put a finished program to the vote, given what it is likely to meet there.

use hopwire_model::{Claim, ControllerId, ObjectId};

use crate::context::Context;
use crate::message::{Contest, Loan, Mode};
use crate::owner::Warmth;

pub enum Tactic {
    Vote,
    /// Run it again at a cut, where it meets nobody.
    Bookmark,
    /// Finish at this owner.
    Refer(ControllerId),
    /// Run it again, waiting its turn at each of these objects, perhaps for a loan.
    Queue(Vec<Contest>, Option<Loan>),
}

impl Tactic {
    /// `lost` is what stood in the way of the first attempt, if this is the second.
    pub fn choose(
        claims: &[Claim],
        hot: &[(ObjectId, Warmth)],
        lost: &[Contest],
        cx: &Context,
    ) -> Self {
        if !lost.is_empty() && !claims.iter().any(Claim::appends) {
            return Self::Bookmark;
        }
        let for_adds = || Self::for_adds(claims, lost, cx);
        Self::for_heat(claims, hot, cx).or_else(for_adds).unwrap_or(Self::Vote)
    }

    /// The exact value of a tally that is being added to lasts no longer than a hot object's. If
    /// it needs such values from several controllers, no one of them can help.
    fn for_adds(claims: &[Claim], lost: &[Contest], cx: &Context) -> Option<Self> {
        // The second run may have gone another way, and never have met that owner.
        let is_claimed = |contest: &&Contest| claims.iter().any(|c| c.object == contest.object);
        let busy =
            lost.iter().filter(is_claimed).find(|contest| contest.mode.needs_exact_value())?;
        let decider = cx.topology.owner(&busy.object);
        let mut exact = claims.iter().filter(|claim| Mode::of(claim).needs_exact_value());
        exact.all(|c| cx.topology.owner(&c.object) == decider).then_some(Self::Refer(decider))
    }

    /// It finishes at the owner of the hottest object. Only one controller can vote last, so for
    /// those elsewhere it must queue.
    fn for_heat(claims: &[Claim], hot: &[(ObjectId, Warmth)], cx: &Context) -> Option<Self> {
        let doomed = hot.iter().filter_map(|(object, warmth)| {
            let claim = claims.iter().find(|c| c.object == *object && warmth.dooms(c))?;
            Some((*warmth, cx.topology.owner(object), claim))
        });
        let (_, decider) = doomed.clone().map(|(warmth, owner, _)| (warmth, owner)).max()?;
        let cooler = doomed.filter(|(_, owner, _)| *owner != decider);
        let cooler: Vec<&Claim> = cooler.map(|(.., claim)| claim).collect();
        let loan = match cooler[..] {
            [] => return Some(Self::Refer(decider)),
            [only] if Loan::suits(only) => {
                Some(Loan { object: only.object.clone(), borrower: decider })
            }
            _ => None,
        };
        Some(Self::Queue(
            cooler.into_iter().map(|claim| Contest::over(claim, true)).collect(),
            loan,
        ))
    }
}
