//! Which way leads to one peer: the link itself, or a detour through a bearer.
//!
//! Each direction is judged by its sender. A pong proves the way that its ping took, however it
//! comes back itself.

use std::time::Duration;

use hopwire_model::{Moment, NodeId};
use hopwire_protocol::{Detour, Ping};
use hopwire_task::{Reach, View};

/// Rounds without a pong, after which another way is looked for, and after which one is taken.
const SEEK_AFTER: u32 = 2;
const LEAVE_AFTER: u32 = 3;
/// A link that was silent for longer, with no way round it, was not what failed.
const LAPSE_MAX: u32 = 12;
/// A link is congested if a ping that left this many rounds later is answered first, by a detour.
const OUTRUN_BY: u32 = 2;
/// While the bearer is not of the best kind, a better one is tried once in so many rounds.
const IMPROVE_EVERY: u32 = 4;

#[derive(Default)]
pub struct Way {
    /// Rounds since the link last brought a ping there.
    unanswered: u32,
    answered_at: Moment,
    /// The last pong for a ping that went straight, even if that was too slow to count.
    last_pong: Option<Ping>,
    /// When the link's latest lapse began, and whether it followed another.
    lapse: Option<(Moment, bool)>,
    /// When this node or its network last stood still.
    stalled_at: Option<Moment>,
    bearer: Option<Bearer>,
    /// When the latest ping left that a detour has brought there.
    detoured_at: Moment,
    tries: usize,
}

struct Bearer {
    detour: Detour,
    rank: Rank,
    /// Rounds until it is overdue.
    grace: u32,
}

/// The lower, the better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_far: bool,
    /// A link between regions fails for all their nodes at once, and one within a region is best
    /// gone round there.
    is_misplaced: bool,
    /// Its loss would take from a group both a replica and the link between the other two.
    is_third_replica: bool,
}

impl Way {
    pub fn detour(&self) -> Option<Detour> {
        self.bearer.as_ref().map(|bearer| bearer.detour)
    }

    /// Whether pings get there straight, and have not lately failed to.
    pub fn is_sound(&self, view: &View) -> bool {
        self.unanswered < SEEK_AFTER && self.recent_lapse(view).is_none()
    }

    /// Whether the link has brought no ping there since the last round.
    pub fn awaits_a_pong(&self) -> bool {
        self.unanswered > 0
    }

    pub fn has_lapsed(&self, view: &View) -> bool {
        self.recent_lapse(view).is_some()
    }

    /// Whether the way in use has stopped answering.
    pub fn is_lost(&self) -> bool {
        self.bearer.as_ref().map_or(self.unanswered >= SEEK_AFTER, |bearer| bearer.grace == 0)
    }

    fn recent_lapse(&self, view: &View) -> Option<bool> {
        let (began, is_repeated) = self.lapse?;
        (view.now < began + view.timing.avoid_link_for).then_some(is_repeated)
    }

    /// A link that fails once is trusted as soon as it is back. One that fails again is not.
    fn is_avoided(&self, view: &View) -> bool {
        self.recent_lapse(view) == Some(true)
    }

    pub fn begin_round(&mut self, view: &View) {
        self.unanswered += 1;
        let Some(bearer) = &mut self.bearer else { return };
        let is_suspect = view.peers.is_suspect(bearer.detour.via);
        bearer.grace = if is_suspect { 0 } else { bearer.grace.saturating_sub(1) };
    }

    pub fn note_reset(&mut self) {
        self.unanswered = self.unanswered.max(LEAVE_AFTER);
    }

    /// Whether its pongs have stopped, and no detour has taken over.
    pub fn is_unanswered(&self) -> bool {
        self.bearer.is_none() && self.is_lost()
    }

    /// The pings that have left by `now` may have been held up at this end, where no detour would help.
    pub fn note_own_stall(&mut self, now: Moment) {
        self.stalled_at = Some(now);
    }

    /// Its silence was no fault of the link.
    pub fn note_restart(&mut self) {
        (self.last_pong, self.lapse) = (None, None);
    }

    pub fn note_direct_pong(&mut self, pong: &Ping, view: &View) {
        if self.last_pong.replace(*pong).is_some_and(|last| self.lapsed_between(&last, pong, view))
        {
            let follows = |(last, _)| self.answered_at < last + view.timing.avoid_link_for;
            self.lapse = Some((self.answered_at, self.lapse.is_some_and(follows)));
        }
        if Moment(pong.sent) + OUTRUN_BY * view.timing.ping_every <= self.detoured_at {
            return;
        }
        (self.unanswered, self.answered_at) = (0, view.now);
        if !self.is_avoided(view) {
            (self.bearer, self.tries) = (None, 0);
        }
        self.bearer.take_if(|bearer| bearer.grace == 0);
    }

    /// A pause of either end stops its rounds, and so is not taken for a lapse.
    fn lapsed_between(&self, last: &Ping, next: &Ping, view: &View) -> bool {
        let gap = next.rounds.saturating_sub(last.rounds);
        let was_held = Moment(next.sent) < Moment(last.sent) + 2 * view.timing.ping_every;
        // The peer's rounds may be shorter than ours.
        let took = rounds_in(Moment(next.clock).since(Moment(last.clock)), view);
        gap.min(took) >= LEAVE_AFTER
            && self.stalled_at.is_none_or(|at| at < Moment(last.sent))
            && (was_held || self.unanswered >= LEAVE_AFTER)
            && (gap <= LAPSE_MAX || self.bearer.is_some())
    }

    /// Returns the detour, if the link was in use until now.
    pub fn note_detoured_pong(&mut self, from: NodeId, pong: &Ping, view: &View) -> Option<Detour> {
        let detour = pong.detour?;
        self.detoured_at = self.detoured_at.max(Moment(pong.sent).min(view.now));
        let (rank, is_new) = (Rank::of(detour, from, view), self.bearer.is_none());
        let is_wanted = match &mut self.bearer {
            Some(bearer) if bearer.detour == detour => {
                bearer.grace = bearer.grace.max(LEAVE_AFTER);
                false
            }
            Some(bearer) => bearer.grace == 0 || rank < bearer.rank,
            None => {
                let is_news = self.answered_at <= Moment(pong.sent);
                (is_news && self.unanswered >= LEAVE_AFTER) || self.is_avoided(view)
            }
        };
        if is_wanted {
            // The next pong by this way is a whole round trip off.
            let took = view.now.since(Moment(pong.sent));
            let grace = LEAVE_AFTER + rounds_in(took, view).min(LAPSE_MAX);
            self.bearer = Some(Bearer { detour, rank, grace });
        }
        (is_wanted && is_new).then_some(detour)
    }

    /// Whether another bearer is to be tried in this round.
    pub fn seeks(&self, rounds: u32, view: &View) -> bool {
        match &self.bearer {
            _ if self.is_lost() => true,
            None => self.is_avoided(view),
            Some(bearer) => bearer.rank > Rank::default() && rounds.is_multiple_of(IMPROVE_EVERY),
        }
    }

    /// Every other try is one of the best kind. The rest alternate between those that are known to
    /// answer and all, so that each has its turn in the end.
    pub fn next_candidate(
        &mut self,
        target: NodeId,
        answering: &[NodeId],
        view: &View,
    ) -> Option<NodeId> {
        let is_able = |&node: &NodeId| {
            ![view.me, target].contains(&node) && view.peers.reach(node) == Reach::Direct
        };
        let mut choice = Vec::from_iter(view.placement().nodes().filter(is_able));
        let rank = |via| Rank::of(Detour { via, is_far: false }, target, view);
        let tries = self.tries;
        self.tries += 1;
        let turn = if tries.is_multiple_of(2) {
            let best = choice.iter().map(|&node| rank(node)).min()?;
            choice.retain(|&node| rank(node) == best);
            tries / 2
        } else {
            if tries % 4 == 1 && choice.iter().any(|node| answering.contains(node)) {
                choice.retain(|node| answering.contains(node));
            }
            tries / 4
        };
        // Different nodes start at different places, so that no one node becomes everybody's bearer.
        let turn = turn + usize::from(view.me.0) + usize::from(target.0);
        choice.get(turn.checked_rem(choice.len())?).copied()
    }
}

impl Rank {
    fn of(Detour { via, is_far }: Detour, target: NodeId, view: &View) -> Self {
        let map = view.placement();
        let is_beside_an_end = view.is_near(via) || map.share_a_region(via, target);
        let mut groups = map.groups_on(view.me).map(|group| map.replicas(group));
        Self {
            is_far,
            is_misplaced: is_beside_an_end != view.is_near(target),
            is_third_replica: groups.any(|it| it.hosts(target) && it.hosts(via)),
        }
    }
}

fn rounds_in(span: Duration, view: &View) -> u32 {
    span.div_duration_f32(view.timing.ping_every).ceil() as u32
}
