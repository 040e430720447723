//! Spares a very busy replica a packet for every message.
//!
//! In a large cluster its messages go to and come from so many nodes that few share a packet, and
//! on a small machine packets cost more than all that it does with them. So it picks a few quiet
//! neighbours as **aides**, and sends its whole region's messages through them, in batches. Whoever
//! gets a message that way answers by the same way, and the aide gathers those too. The busy
//! replica then has a fixed number of packets a second, whatever its load.
//!
//! Nothing is agreed and nothing is stored. A way is used only while messages keep coming back by
//! it, so a dead aide or a cut link loses a moment's messages, which are sent again as any are.

use std::time::Duration;

use hopwire_model::{Moment, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Thrift;
use super::parcel::Heading;
use crate::message::Stop;

/// How long a way is used after the last message came back by it. It must outlast a stall of the
/// busy replica, for that is when packets would hurt it most.
const WAY_LIFE: Duration = Duration::from_millis(400);
/// How long a neighbour is sent to directly after its way fell silent.
const DIRECT_FOR: Duration = Duration::from_millis(1_000);
/// How long a neighbour's word on its load is believed.
const LOAD_LIFE: Duration = Duration::from_millis(1_000);

/// How long the aides are kept after the load has fallen.
const STAYS_OPEN: Duration = Duration::from_secs(5);

pub struct Funnel {
    /// By node number. Only those of this region are ever heard of.
    neighbours: Vec<Neighbour>,
    aides: Vec<NodeId>,
    open_until: Moment,
}

#[derive(Clone, Copy, Default)]
struct Neighbour {
    /// The stop of the last program that came from there, and when it came.
    seen: Option<(Stop, Moment)>,
    /// How we reach it while we are busy.
    ours: Way,
    /// How we reach it while it is.
    theirs: Way,
}

/// Through this aide or else directly, until then.
#[derive(Clone, Copy, Default)]
struct Way {
    aide: Option<NodeId>,
    until: Moment,
}

impl Funnel {
    pub fn new(nodes: usize) -> Self {
        Self {
            neighbours: vec![Neighbour::default(); nodes],
            aides: Vec::new(),
            open_until: Moment::default(),
        }
    }

    pub fn note_stop(&mut self, stop: Stop, now: Moment) {
        if let Some(neighbour) = self.neighbours.get_mut(usize::from(stop.node.0)) {
            neighbour.seen = Some((stop, now));
        }
    }

    /// Takes on aides when `load` is twice that of the median neighbour, and keeps them until it
    /// has long been less. Followers are asked first, since a leader has more to do.
    pub fn review(&mut self, load: u32, thrift: &Thrift, now: Moment, random: &mut impl Rng) {
        if load < thrift.funnel_load && self.aides.is_empty() {
            return;
        }
        let lately = |(stop, seen): (Stop, Moment)| (now < seen + LOAD_LIFE).then_some(stop);
        let stops = self.neighbours.iter().filter_map(|neighbour| neighbour.seen.and_then(lately));
        let mut stops: Vec<Stop> = stops.collect();
        stops.sort_by_key(|stop| stop.load);
        // With fewer neighbours, messages share packets anyway.
        let median = stops.get(stops.len() / 2).filter(|_| stops.len() >= 3 * thrift.aides);
        if median.is_some_and(|median| load >= thrift.funnel_load.max(2 * median.load)) {
            self.open_until = now + STAYS_OPEN;
        }
        if now >= self.open_until {
            return self.aides.clear();
        }
        stops.retain(|stop| !stop.is_behind);
        self.aides.retain(|&aide| stops.iter().any(|stop| stop.node == aide));
        if self.aides.len() < thrift.aides {
            stops.truncate(stops.len().div_ceil(2));
            stops.retain(|stop| !self.aides.contains(&stop.node));
            stops.sort_by_cached_key(|stop| (stop.node == stop.leader, random.random::<u32>()));
            let vacancies = thrift.aides - self.aides.len();
            self.aides.extend(stops.iter().map(|stop| stop.node).take(vacancies));
        }
    }

    /// It seems to be down, so nothing goes through it until it is heard of again.
    pub fn dismiss(&mut self, aide: NodeId) {
        self.aides.retain(|&other| other != aide);
        self.neighbours[usize::from(aide.0)].seen = None;
        let ways = self.neighbours.iter_mut().map(|neighbour| &mut neighbour.theirs);
        ways.filter(|way| way.aide == Some(aide)).for_each(|way| *way = Way::default());
    }

    /// The aide through which to send to a neighbour, if any.
    pub fn way_to(
        &mut self,
        to: NodeId,
        now: Moment,
        random: &mut impl Rng,
    ) -> Option<(NodeId, Heading)> {
        let Neighbour { ours, theirs, .. } = &mut self.neighbours[usize::from(to.0)];
        if let Some(aide) = theirs.aide.filter(|_| now < theirs.until) {
            return Some((aide, Heading::ToBusy));
        }
        let is_dismissed = ours.aide.is_some_and(|aide| !self.aides.contains(&aide));
        if is_dismissed || now >= ours.until && ours.aide.is_none() {
            let aide = self.aides.iter().find(|&&aide| aide == to).or(self.aides.choose(random));
            *ours = aide.map_or(Way::default(), |&aide| Way::through(aide, now));
        } else if now >= ours.until {
            *ours = Way { aide: None, until: now + DIRECT_FOR };
        }
        ours.aide.map(|aide| (aide, Heading::FromBusy))
    }

    /// A parcel for this node has come through `aide`.
    pub fn note_arrival(&mut self, from: NodeId, heading: Heading, aide: NodeId, now: Moment) {
        let Neighbour { ours, theirs, .. } = &mut self.neighbours[usize::from(from.0)];
        match heading {
            Heading::FromBusy => *theirs = Way::through(aide, now),
            Heading::ToBusy if ours.aide == Some(aide) => *ours = Way::through(aide, now),
            Heading::ToBusy => {}
        }
    }
}

impl Way {
    fn through(aide: NodeId, now: Moment) -> Self {
        Self { aide: Some(aide), until: now + WAY_LIFE }
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::ControllerId;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const START: Moment = Moment(1_000_000_000);

    fn node(controller: u16) -> NodeId {
        NodeId::new(Some(ControllerId(controller)), 0)
    }

    /// A replica with `load`, that has seen so many neighbours, whose loads are 101 and up. The first
    /// nine are on slow machines.
    fn reviewed(load: u32, neighbours: u16, random: &mut ChaCha8Rng) -> Funnel {
        let mut funnel = Funnel::new(200);
        for controller in 1..=neighbours {
            let (node, load) = (node(controller), 100 + u32::from(controller));
            funnel.note_stop(
                Stop { node, leader: node.sibling(1), load, is_behind: controller < 10 },
                START,
            );
        }
        funnel.review(load, &Thrift { funnel_load: 100, ..Thrift::default() }, START, random);
        funnel
    }

    #[test]
    fn only_a_replica_that_stands_out_among_many_takes_aides_and_they_are_quiet_ones() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        assert_eq!(reviewed(200, 40, random).aides, []);
        assert_eq!(reviewed(1_000, 11, random).aides, []);
        let aides = reviewed(1_000, 40, random).aides;
        assert!(
            aides.len() == 4 && aides.iter().all(|aide| (node(10)..=node(25)).contains(aide)),
            "{aides:?}"
        );
    }

    #[test]
    fn a_way_is_kept_while_messages_come_back_by_it_and_given_up_when_they_stop() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let (mut funnel, to, mut now) = (reviewed(1_000, 40, random), node(33), START);
        let way = funnel.way_to(to, now, random);
        for _ in 0..5 {
            now = now + WAY_LIFE / 2;
            assert_eq!(funnel.way_to(to, now, random), way);
            funnel.note_arrival(to, Heading::ToBusy, way.unwrap().0, now);
        }
        now = now + WAY_LIFE;
        assert_eq!(funnel.way_to(to, now, random), None);
        assert_eq!(funnel.way_to(to, now + DIRECT_FOR / 2, random), None);
        assert!(funnel.way_to(to, now + DIRECT_FOR, random).is_some());
    }

    #[test]
    fn a_neighbour_answers_by_the_way_that_a_message_came_unless_the_aide_is_down() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let (mut funnel, busy, aide) = (Funnel::new(200), node(0), node(7));
        funnel.note_arrival(busy, Heading::FromBusy, aide, START);
        assert_eq!(funnel.way_to(busy, START + WAY_LIFE, random), None);
        assert_eq!(funnel.way_to(busy, START, random), Some((aide, Heading::ToBusy)));
        funnel.dismiss(aide);
        assert_eq!(funnel.way_to(busy, START, random), None);
    }
}
