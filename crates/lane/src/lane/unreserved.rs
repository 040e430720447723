//! What a crowded lane does not reserve.
//!
//! Most of a transaction's objects are only read, added to with room to spare, or created, and nobody
//! contends for them. To reserve one costs a lane about as much as to run a program. So a crowded lane
//! runs on the gateway's copies of those, and leaves it to the vote to find them true. A wrong copy
//! fells a batch, and then all objects of its kind are reserved again for a while.

use std::time::Duration;

use compact_str::CompactString;
use foldhash::{HashMap, HashSet};
use hopwire_model::{Moment, ObjectId, Subject, Version};
use hopwire_slots::prefetch;
use hopwire_vm::{Finished, Need};

use super::voting::Members;
use super::{Lane, Ticket};
use crate::{HandOver, Reservation};

/// A lane counts as crowded for so long after it last was.
const CROWDED_FOR: Duration = Duration::from_secs(1);
/// Each fall that soon follows a caution's end doubles the next.
const CAUTION_MIN: Duration = Duration::from_secs(10);
const CAUTION_MAX: Duration = Duration::from_secs(640);
const FINDS_EXPECTED_FOR: Duration = Duration::from_millis(100);
/// Long enough for a controller to split.
const PAUSE_FOR_A_SPLIT: Duration = Duration::from_secs(2);

/// Whether the lane may do without reservations, and which have turned out to be needed.
#[derive(Default)]
pub struct Optimism {
    crowded_until: Moment,
    paused_until: Moment,
    kinds: HashMap<CompactString, Caution>,
    keys: Caution,
    /// The kinds of which runs in the lane have found objects that their gateways had not, and until
    /// when that counts. Such an object may be one that another has just created, as in a linked queue.
    found: HashMap<CompactString, Moment>,
    found_at: Moment,
}

#[derive(Default)]
struct Caution {
    until: Moment,
    span: Duration,
}

/// One transaction's first run, and which of its objects the lane has not reserved.
#[derive(Default)]
pub struct Unreserved {
    /// These two are in the same order.
    needs: Vec<(Subject, Reservation)>,
    copies: Vec<(Need, Version)>,
    /// A bit for each place in them.
    places: u64,
    pub has_key: bool,
}

impl Caution {
    fn raise(&mut self, now: Moment) {
        if now >= self.until {
            let is_repeated = now < self.until + self.span;
            self.span = if is_repeated { CAUTION_MAX.min(2 * self.span) } else { CAUTION_MIN };
            self.until = now + self.span;
        }
    }
}

impl Optimism {
    pub fn note_crowd(&mut self, now: Moment) {
        self.crowded_until = now + CROWDED_FOR;
    }

    pub fn is_crowded(&self, now: Moment) -> bool {
        now < self.crowded_until
    }

    /// Whether a newcomer should speculate at once, to find what it will need. It then waits for its grants
    /// in the queue, so that a crowd keeps up for good a queue that one stray run has begun.
    pub fn expects_finds(&self, now: Moment) -> bool {
        !self.is_crowded(now) || now < self.found_at + FINDS_EXPECTED_FOR
    }

    /// A controller that splits withholds its grants, which is all that keeps its objects out of batches.
    pub fn note_split(&mut self, now: Moment) {
        self.paused_until = now + PAUSE_FOR_A_SPLIT;
    }

    /// A vote has named these objects, each for the transaction at its place among the `fallen`.
    pub fn note_fall(&mut self, lost: &[(usize, &ObjectId)], fallen: &Members, now: Moment) {
        let objects: HashSet<_> = lost.iter().map(|&(_, object)| object).collect();
        let unreserved = fallen.iter().flat_map(|(_, member)| member.unreserved.needs());
        for (object, _) in unreserved.filter(|(object, _)| objects.contains(object)) {
            self.kinds.entry(object.kind().into()).or_default().raise(now);
        }
        // A key that is taken is reported as a conflict over the addressed object.
        let may_be_the_key = |&(place, object): &(usize, &ObjectId)| {
            fallen.get(place).is_some_and(|(_, member)| {
                member.unreserved.has_key && member.request.invocation.call.object == *object
            })
        };
        if lost.iter().any(may_be_the_key) {
            self.keys.raise(now);
        }
    }

    fn trusts(&self, object: &ObjectId, need: &Reservation, now: Moment) -> bool {
        let is_found = || self.found.get(object.kind()).is_some_and(|&until| now < until);
        let may_be_sought = !self.found.is_empty() && need.may_write() && is_found();
        now >= self.paused_until
            && (self.kinds.is_empty()
                || self.kinds.get(object.kind()).is_none_or(|caution| now >= caution.until))
            && !may_be_sought
    }
}

impl Unreserved {
    fn places(&self) -> impl Iterator<Item = usize> + use<> {
        let rest = |places: &u64| Some(places & (places - 1)).filter(|&rest| rest != 0);
        let first = Some(self.places).filter(|&places| places != 0);
        std::iter::successors(first, rest).map(|places| places.trailing_zeros() as usize)
    }

    /// The object is likeliest to be at the place `expected`, since most runs repeat the first.
    fn find(&self, object: &ObjectId, expected: usize) -> Option<usize> {
        let is_at = |place: &usize| self.copies[*place].0.object == *object;
        match Some(expected).filter(|&place| place < self.copies.len()).filter(is_at) {
            Some(place) => Some(place).filter(|place| self.places >> place & 1 == 1),
            None => self.places().find(is_at),
        }
    }

    pub fn copy(&self, object: &ObjectId, expected: usize) -> Option<&Version> {
        Some(&self.copies[self.find(object, expected)?].1)
    }

    pub fn needs(&self) -> impl Iterator<Item = (&ObjectId, &Reservation)> {
        self.places().map(|place| (&self.copies[place].0.object, &self.needs[place].1))
    }

    pub fn anticipate(&self) {
        self.needs.iter().for_each(prefetch);
        self.copies.iter().for_each(prefetch);
    }

    /// Of objects and keys.
    pub fn count(&self) -> usize {
        self.places.count_ones() as usize + usize::from(self.has_key)
    }
}

impl Lane {
    /// Takes out of a new hand-over whatever it may be able to do without reserving.
    pub(super) fn leave_unreserved(&self, request: &mut HandOver, now: Moment) -> Unreserved {
        let HandOver { needs, copies, cause, dates, .. } = request;
        let is_paired = |((subject, _), (read, _)): (&(Subject, _), &(Need, _))| {
            read.at.is_none() && subject.object() == Some(&read.object)
        };
        if !self.optimism.is_crowded(now)
            || needs.len() != copies.len() + 1
            || copies.len() > u64::BITS as usize
            || !needs.iter().zip(&*copies).all(is_paired)
        {
            return Unreserved::default();
        }
        let (all_needs, all_copies) = (std::mem::take(needs), std::mem::take(copies));
        let mut places = 0;
        for (place, (need, copy)) in all_needs.iter().zip(&all_copies).enumerate() {
            let object = &copy.0.object;
            if object != cause && need.1.is_harmless(&copy.1) && !object.is_letter() {
                places |= 1 << place;
            } else {
                needs.push(need.clone());
                copies.push(copy.clone());
            }
        }
        // A resend may race the first send, and so may a letter's second delivery.
        let has_key = dates.doubt_after.is_none() && !request.invocation.call.is_delivery();
        needs.extend(all_needs.last().filter(|_| !has_key).cloned());
        Unreserved { needs: all_needs, copies: all_copies, places, has_key }
    }

    /// Reserves those of a transaction's objects whose copies may be false by the time of its vote.
    pub(super) fn reserve_the_doubtful(&mut self, ticket: Ticket, now: Moment) {
        let member = &self.waiting[&ticket];
        let Unreserved { needs, copies, has_key, .. } = &member.unreserved;
        let is_doubtful = |&place: &usize| {
            let ((_, need), (Need { object, .. }, copy)) = (&needs[place], &copies[place]);
            !self.optimism.trusts(object, need, now) || self.cache.may_outdate(object, copy)
        };
        let doubtful = Vec::from_iter(member.unreserved.places().filter(is_doubtful));
        if *has_key && now < self.optimism.keys.until {
            let key = (member.key.clone(), Reservation::Exclusive);
            self.member(ticket).unreserved.has_key = false;
            self.pin(ticket, key, now);
        }
        doubtful.into_iter().for_each(|place| self.reserve_after_all(ticket, place, now));
    }

    fn reserve_after_all(&mut self, ticket: Ticket, place: usize, now: Moment) {
        let unreserved = &mut self.member(ticket).unreserved;
        unreserved.places &= !(1 << place);
        let (need, copy) = (unreserved.needs[place].clone(), unreserved.copies[place].clone());
        self.pin(ticket, need, now);
        self.take_copies(ticket, [copy], now);
    }

    /// What `run` needs to have reserved, with its key.
    pub(super) fn needs_of(
        &mut self,
        ticket: Ticket,
        run: &Finished,
        now: Moment,
    ) -> Vec<(Subject, Reservation)> {
        let member = self.waiting.get_mut(&ticket).expect("it is waiting");
        let (unreserved, requested) = (&mut member.unreserved, member.request.invocation.time);
        let key = (!unreserved.has_key).then(|| (member.key.clone(), Reservation::Exclusive));
        // The lane knows the recent past only of what it has reserved.
        let (mut needs, mut outgrown) = (Vec::new(), Vec::new());
        if run.pinned_reads().next().is_some() {
            needs.extend(Reservation::all_for(run, requested));
            outgrown.extend(unreserved.places());
        } else {
            for (turn, claim) in run.claims.iter().enumerate() {
                let need = Reservation::of(claim);
                match unreserved.find(&claim.object, turn) {
                    Some(place) if need.is_harmless(&unreserved.copies[place].1) => {
                        unreserved.needs[place].1 = need;
                    }
                    place => {
                        outgrown.extend(place);
                        needs.push((Subject::Object(claim.object.clone()), need));
                    }
                }
            }
        }
        outgrown.into_iter().for_each(|place| self.reserve_after_all(ticket, place, now));
        needs.extend(key);
        needs
    }

    /// A run has needed the transaction's pins from `first` on, which its gateway had not foreseen.
    pub(super) fn note_found(&mut self, ticket: Ticket, first: usize, now: Moment) {
        let pins = self.waiting[&ticket].pins[first..].iter();
        for object in pins.filter_map(|pin| pin.subject.object()) {
            self.optimism.found.insert(object.kind().into(), now + CAUTION_MIN);
            self.optimism.found_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caution_doubles_only_if_it_is_soon_needed_again() {
        let (mut caution, at) = (Caution::default(), |it| Moment(0) + Duration::from_secs(it));
        let ends = [1, 5, 12, 35, 500].map(|second| {
            caution.raise(at(second));
            caution.until
        });
        assert_eq!(ends, [11, 11, 32, 75, 510].map(at));
    }
}
