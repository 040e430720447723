//! How to put a finished program to the vote, given what it is likely to meet there.

use hopwire_model::{Claim, ControllerId, ObjectId};

use crate::context::Context;
use crate::message::Contest;
use crate::owner::Warmth;

pub enum Tactic {
    Vote,
    /// Run it again at a cut, where it meets nobody.
    Bookmark,
    /// Finish at this owner.
    Refer(ControllerId),
    /// Run it again, waiting its turn at each of these objects.
    Queue(Vec<Contest>),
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
        Self::for_heat(claims, hot, cx).unwrap_or(Self::Vote)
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
        let cooler: Vec<_> = cooler.map(|(.., claim)| Contest::over(claim, true)).collect();
        Some(if cooler.is_empty() { Self::Refer(decider) } else { Self::Queue(cooler) })
    }
}
