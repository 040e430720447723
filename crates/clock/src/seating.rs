//! Which replica keeps which seat. Order does not rest on it: a seat is as safe in any hands.
//!
//! The five seats are shared out as evenly as they can be, so three replicas keep two, two and one.
//! Any two of those have a majority, and no one has. A seat moves when the replica that is to have
//! it asks, and is then silent for a lease, so seats move only as fast as the others can spare them.

use hopwire_model::{NodeId, ReplicaId, ReplicaSet};

use crate::roster::Seat;
use crate::{MAJORITY, Roster, SEATS};

/// One machine must never be a majority, for its clock may stand still.
const SEATS_MAX: usize = MAJORITY - 1;
/// Silence is counted in the others' grants, of which each has two a second. Unlike their ceilings,
/// that count does not leap when a cluster starts after an outage.
const SILENT_AFTER_GRANTS: u64 = 12;
/// Some 15 to 20 s, which leaves a keeper time to restart.
const ABANDONED_AFTER_GRANTS: u64 = 130;

/// The cluster, as a replica that has caught up sees it.
#[derive(Clone, Copy, Debug)]
pub struct Census {
    /// The directory's replicas, by its own log.
    pub members: ReplicaSet,
    /// How many of them have not been demoted.
    pub voters: usize,
    /// How many nodes have a wall clock to report.
    pub nodes: usize,
}

impl Roster {
    /// Each once.
    pub fn keepers(&self) -> ReplicaSet {
        self.seats.iter().map(|seat| seat.keeper).collect()
    }

    /// For each seat, the node without which it cannot speak: its keeper, or the last one while the
    /// seat waits for that one's word.
    pub fn nodes_needed(&self) -> [NodeId; SEATS] {
        self.seats.map(|seat| seat.released_by.unwrap_or(seat.keeper).node)
    }

    /// Whether the members speak from every seat that they have room for. Until then, a replica
    /// that has left may still be needed.
    pub fn is_seated(&self, census: &Census) -> bool {
        let counts = |seat: &&Seat| census.members.contains(&seat.keeper) && self.is_speaking(seat);
        self.seats.iter().filter(counts).count() >= SEATS.min(SEATS_MAX * census.voters)
    }

    /// The seat that `me` may ask for now, if any.
    pub(crate) fn seat_open_to(&self, me: ReplicaId, census: &Census) -> Option<u8> {
        let own = self.seats_of(me).count();
        if own >= SEATS_MAX || !census.members.contains(&me) {
            return None;
        }
        let is_vacant = |seat: &Seat| {
            !census.members.contains(&seat.keeper) || self.silence(seat) > ABANDONED_AFTER_GRANTS
        };
        let is_surplus = |seat: &Seat| self.seats_of(seat.keeper).count() > own + 1;
        (0..)
            .zip(&self.seats)
            .filter(|(_, seat)| seat.keeper != me && (is_vacant(seat) || is_surplus(seat)))
            .filter(|&(number, _)| self.has_done_without(number, 0))
            .min_by_key(|(_, seat)| (!is_vacant(seat), self.is_speaking(seat)))
            .map(|(number, _)| number)
    }

    /// Whether `seat` is silent, or a majority of others have renewed their leases after so many `grants`.
    /// One whose keeper has only just died still counts as speaking.
    pub(crate) fn has_done_without(&self, seat: u8, grants: u64) -> bool {
        let others = (0..).zip(&self.seats).filter(|(number, _)| *number != seat);
        let heard = others.filter(|(_, it)| {
            self.is_speaking(it) && it.is_renewing() && it.grants_when_heard > grants
        });
        !self.is_speaking(&self.seats[usize::from(seat)]) || heard.count() >= MAJORITY
    }

    fn is_speaking(&self, seat: &Seat) -> bool {
        seat.granted > 0 && self.silence(seat) < SILENT_AFTER_GRANTS
    }

    fn silence(&self, seat: &Seat) -> u64 {
        self.grants - seat.grants_when_heard
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const REPLICAS: u16 = 6;

    /// Each seat's keeper, and whether it has just moved there.
    type Seating = [(u16, bool); SEATS];

    fn replica(node: u16) -> ReplicaId {
        ReplicaId::founding(NodeId(node))
    }

    fn roster(seating: Seating, dead: &[u16]) -> Roster {
        let mut roster = Roster::new(&seating.map(|(keeper, _)| replica(keeper)));
        roster.grants = 1_000;
        for (seat, (keeper, has_moved)) in roster.seats.iter_mut().zip(seating) {
            seat.granted = u64::from(!has_moved);
            seat.grants_when_heard = if dead.contains(&keeper) { 0 } else { 1_000 };
        }
        roster
    }

    fn kept_by(seating: Seating, node: u16) -> usize {
        seating.iter().filter(|(keeper, _)| *keeper == node).count()
    }

    /// Every order of claims and of first words. Returns how many seatings it met.
    fn explore(members: u16, dead: &[u16]) -> usize {
        let lost = dead.iter().filter(|&&node| node < members).count();
        let voters = usize::from(members) - usize::from(lost > 0 && members != 4);
        let census = Census { members: (0..members).map(replica).collect(), voters, nodes: 0 };
        let living = Vec::from_iter((0..members).filter(|node| !dead.contains(node)));
        let speaking =
            |it: Seating| it.iter().filter(|(of, new)| !new && !dead.contains(of)).count();
        let deal =
            |digits: u16| [0, 1, 2, 3, 4].map(|at| (digits / REPLICAS.pow(at) % REPLICAS, false));
        let is_fair = |&it: &Seating| (0..REPLICAS).all(|node| kept_by(it, node) <= SEATS_MAX);
        let mut open = Vec::from_iter((0..REPLICAS.pow(5)).map(deal).filter(is_fair));
        let mut seen = BTreeSet::from_iter(open.iter().copied());
        while let Some(seating) = open.pop() {
            let roster = roster(seating, dead);
            let with = |seat: usize, to| {
                std::array::from_fn(|at| if at == seat { to } else { seating[at] })
            };
            let claim = |&me: &u16| {
                Some(with(roster.seat_open_to(replica(me), &census)?.into(), (me, true)))
            };
            let silent = (0..SEATS).filter(|&seat| seating[seat].1);
            let starts = silent.map(|seat| with(seat, (seating[seat].0, false)));
            let next = Vec::<Seating>::from_iter(living.iter().filter_map(claim).chain(starts));
            let is_done =
                roster.is_seated(&census) && living.iter().all(|&it| kept_by(seating, it) > 0);
            assert!(is_done || !next.is_empty(), "{seating:?} is stuck without {dead:?}");
            for next in next {
                assert!(is_fair(&next), "{seating:?} leads to {next:?}");
                assert!(
                    speaking(next) >= speaking(seating).min(MAJORITY),
                    "{seating:?} to {next:?}"
                );
                open.extend(seen.insert(next).then_some(next));
            }
        }
        seen.len()
    }

    /// The last replica is no member. A move that evens nothing out is never made, so they end.
    #[test]
    fn from_any_seating_the_living_members_get_all_they_have_room_for_and_never_stop_time() {
        for (members, dead) in
            [(3, &[][..]), (3, &[0]), (4, &[]), (4, &[0]), (5, &[]), (5, &[0]), (5, &[0, 1])]
        {
            let met = explore(members, dead) + explore(members, &[dead, &[REPLICAS - 1]].concat());
            println!("{members} members without {dead:?}: {met} seatings");
        }
    }
}
