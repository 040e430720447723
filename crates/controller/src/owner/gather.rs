//! Keeping a program waiting while the objects that it has prefetched are brought to it.
//!
//! Each controller is asked once, all in parallel, and the program is resumed once. The copies
//! only stand in for hops. The program reads them one by one as it would have anyway, and the vote
//! validates what it read, so nothing here can change a verdict. What does not fit in the answers
//! is gathered when the program gets to it, and so is what a silent controller has not sent, or
//! what could not be read at once. So a program is stopped only by an object that it really reads.

use std::collections::BTreeMap;

use hopwire_model::{ControllerId, Moment, NodeId, Store, StoreResult};
use hopwire_vm::Need;
use hopwire_vm::limits::FOOTPRINT_BYTES_MAX;

use super::hop::go_home;
use super::lobby::{LOBBY_BYTES_MIN, Stay, Visit};
use super::quarters::Quarters;
use super::{Owner, fuel};
use crate::admission::Rank;
use crate::api::{Counter, Failure};
use crate::context::Context;
use crate::limits::Footprint;
use crate::message::{Ending, Fetch, FetchId, Fetched, Message, Run, Stop};

/// The most that is read for one request, since a replica does nothing else meanwhile.
const PIECE_OBJECTS_MAX: usize = 1_024;
/// For all the answers of one gathering. It is more than a program may read, since the controllers'
/// shares are never even.
const ROOM_BYTES: usize = 2 * FOOTPRINT_BYTES_MAX;
/// For the answer that the program is sure to read. So few gatherings reach the limit on bytes.
const AWAITED_ROOM_BYTES_MIN: usize = FOOTPRINT_BYTES_MAX / 4;
/// The piece with the object that the program is waiting for.
const AWAITED: u16 = 0;
/// A program that has cost this much in copies, which it cannot all have read, hops from then on.
const JOURNEY_FUEL_MAX: u64 = 64_000_000;
/// A hop leaves the copies behind. With so many unread, even a single object is fetched instead.
const COPIES_WORTH_STAYING_FOR: usize = 32;

#[derive(Default)]
pub struct Gatherings {
    open: BTreeMap<u64, Gathering>,
}

struct Gathering {
    run: Box<Run>,
    /// Those that are not yet answered.
    pieces: BTreeMap<u16, Piece>,
    resend_at: Moment,
    was_resent: bool,
    give_up_at: Moment,
}

struct Piece {
    controller: ControllerId,
    needs: Vec<Need>,
    room: u32,
    asked: Option<NodeId>,
}

impl Gatherings {
    /// Whether a suspended program had better wait here than hop.
    pub fn is_worthwhile(run: &Run) -> bool {
        let needs_many = run.suspended.as_ref().is_some_and(|(need, program)| {
            program.prefetched().len() > 1 && program.prefetched().contains(need)
        });
        run.journey.gathered < JOURNEY_FUEL_MAX
            && (needs_many || run.copies.len() >= COPIES_WORTH_STAYING_FOR)
    }

    /// For a suspended program.
    pub fn begin(&mut self, mut run: Box<Run>, quarters: &Quarters, cx: &mut Context) {
        if self.open.len() >= cx.limits.visitors {
            return go_home(*run, Ending::Stopped(cx.overloaded()), cx);
        }
        if let Err(failure) = quarters.lodge(&mut run, LOBBY_BYTES_MIN, cx) {
            return go_home(*run, Ending::TurnedAway(failure), cx);
        }
        let mut pieces = divide(&run, cx);
        pieces.retain(|_, piece| run.rank.passes(cx.bars.of(Some(piece.controller))));
        if !pieces.contains_key(&AWAITED) {
            cx.count(Counter::ShedForAnother);
            let barred = Some(cx.topology.owner(run.next_object()));
            return go_home(*run, Ending::TurnedAway(Failure::Overloaded(barred)), cx);
        }
        cx.count(Counter::Gathered);
        let (serial, resend_at) = (cx.serial(), cx.now + cx.timing.resend_after);
        // A replica that keeps a request waiting gives up sooner, and says why.
        let give_up_at = resend_at + cx.timing.run_patience;
        let mut gathering = Gathering { run, pieces, resend_at, was_resent: false, give_up_at };
        gathering.ask(serial, cx);
        self.open.insert(serial, gathering);
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("gatherings", self.open.len());
    }
}

impl Gathering {
    /// Sends each piece to the nearest replica, or to the one after that which has not answered.
    fn ask(&mut self, serial: u64, cx: &mut Context) {
        let Run { journey, .. } = &*self.run;
        let pinned = |need: &Need| Need { at: need.at.or(journey.cut), ..need.clone() };
        for (&place, piece) in &mut self.pieces {
            let next = piece.asked.and_then(|silent| cx.links.alive_after(silent));
            let nearest = || cx.replica_for(&self.run, piece.controller);
            let to = next.or_else(nearest).unwrap_or(cx.nearest(piece.controller));
            piece.asked = Some(to);
            let has_begun = |stop: &Stop| stop.node.controller() == Some(piece.controller);
            let fetch = Fetch {
                id: FetchId { transaction: journey.transaction, gathering: serial, piece: place },
                asker: cx.me,
                payer: self.run.payer().clone(),
                needs: piece.needs.iter().map(pinned).collect(),
                deployment: journey.cut.map(|_| journey.deployment),
                room: piece.room,
                is_awaited: place == AWAITED,
                may_wait: !journey.is_for_a_lane(),
                is_new_work: self.run.rank != Rank::FIRST && !journey.sources().any(has_begun),
                share_of: self.run.share_of(),
                detours: 0,
                berth: None,
            };
            cx.send_watched(to, Message::Fetch(Box::new(fetch)));
        }
    }
}

impl<S: Store> Owner<S> {
    pub fn gatherings(&self) -> usize {
        self.gatherings.open.len()
    }

    pub(super) fn tick_gatherings(&mut self, cx: &mut Context) -> StoreResult<()> {
        let mut ended = Vec::new();
        for (&serial, gathering) in &mut self.gatherings.open {
            match gathering.pieces.get(&AWAITED) {
                Some(piece) if cx.now >= gathering.give_up_at => {
                    ended.push((serial, Some(Failure::Unreachable(piece.controller))));
                }
                _ if cx.now < gathering.resend_at => {}
                None if gathering.was_resent => ended.push((serial, None)),
                _ => {
                    cx.count(Counter::FetchResent);
                    (gathering.resend_at, gathering.was_resent) =
                        (cx.now + cx.timing.resend_after, true);
                    gathering.ask(serial, cx);
                }
            }
        }
        ended.into_iter().try_for_each(|(serial, failure)| self.end_gathering(serial, failure, cx))
    }

    pub fn handle_fetched(
        &mut self,
        Fetched { id, answer }: Fetched,
        cx: &mut Context,
    ) -> StoreResult<()> {
        let Some(gathering) = self.gatherings.open.get_mut(&id.gathering) else { return Ok(()) };
        let run = &mut gathering.run;
        let is_ours = run.journey.transaction == id.transaction;
        let Some(piece) = is_ours.then(|| gathering.pieces.remove(&id.piece)).flatten() else {
            return Ok(());
        };
        match answer {
            Ok((stop, copies)) => {
                let cost = fuel::for_copies(piece.needs.len(), &copies);
                run.journey.note_fetch(stop, cost);
                let answered = piece.needs.into_iter().zip(copies);
                run.copies.extend(answered.filter_map(|(need, copy)| Some((need, copy?))));
                self.spending.charge(run.payer(), cost, cx.directory.catalog(), cx.now);
                if let Err(failure) = self.quarters.lodge(run, LOBBY_BYTES_MIN, cx) {
                    return self.end_gathering(id.gathering, Some(failure), cx);
                }
            }
            Err(failure) if id.piece == AWAITED => {
                return self.end_gathering(id.gathering, Some(failure), cx);
            }
            Err(_) => {}
        }
        if gathering.pieces.is_empty() {
            self.end_gathering(id.gathering, None, cx)
        } else {
            Ok(())
        }
    }

    /// Resumes the program, or sends it home with what stopped it.
    fn end_gathering(
        &mut self,
        serial: u64,
        failure: Option<Failure>,
        cx: &mut Context,
    ) -> StoreResult<()> {
        let Gathering { run, .. } = self.gatherings.open.remove(&serial).expect("it is open");
        match failure {
            Some(
                full @ (Failure::DiskFull(_)
                | Failure::OverDiskShare(_)
                | Failure::OverMemoryShare(_)),
            ) => go_home(*run, Ending::TurnedAway(full), cx),
            Some(failure) => go_home(*run, Ending::Stopped(failure), cx),
            None => self.attend(Visit::Run(run), Stay { began: cx.now }, cx)?,
        }
        Ok(())
    }
}

/// What the program is waiting for comes first in the first piece, so it is sure to be answered.
fn divide(run: &Run, cx: &Context) -> BTreeMap<u16, Piece> {
    let (first, program) = run.suspended.as_ref().expect("only a suspended program gathers");
    let is_missing = |need: &&Need| *need != first && !run.copies.contains_key(need);
    let prefetched = Some(program.prefetched()).filter(|all| all.contains(first));
    let rest = prefetched.into_iter().flatten().filter(is_missing);
    let (awaited, mut shares) = (cx.topology.owner(&first.object), BTreeMap::<_, Vec<_>>::new());
    for need in [first].into_iter().chain(rest) {
        let owner = cx.topology.owner(&need.object);
        shares.entry((owner != awaited, owner)).or_default().push(need.clone());
    }
    let room_for_each = ROOM_BYTES / shares.values().map(Vec::len).sum::<usize>();
    let pieces = shares.iter().flat_map(|(&(_, controller), needs)| {
        needs.chunks(PIECE_OBJECTS_MAX).map(move |needs| (controller, needs.to_vec()))
    });
    let piece = |(place, (controller, needs)): (u16, (_, Vec<_>))| {
        let least = if place == AWAITED { AWAITED_ROOM_BYTES_MIN } else { 0 };
        let room = least.max(room_for_each * needs.len()) as u32;
        (place, Piece { controller, needs, room, asked: None })
    };
    (AWAITED..).zip(pieces).map(piece).collect()
}
