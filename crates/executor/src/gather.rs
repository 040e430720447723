//! Keeping a program waiting while the objects that it has prefetched are brought to it.
//!
//! Each controller is asked once, all in parallel, and the program is resumed once. The copies
//! only stand in for hops. The program reads them one by one as it would have anyway, and the vote
//! validates what it read, so nothing here can change a verdict. What does not fit in the answers
//! is gathered when the program gets to it, and so is what a silent controller has not sent. So a
//! program is stopped only by a controller that it really reads from.

use std::collections::BTreeMap;

use hopwire_model::{ControllerId, Moment, NodeId};
use hopwire_protocol::{
    Counter, Ending, Failure, Fetch, FetchId, Fetched, Job, Message, Run, Stay, Stop,
};
use hopwire_task::timing::TICK;
use hopwire_task::{Footprint, Local, Outputs, View, fuel};
use hopwire_vm::Need;
use hopwire_vm::limits::FOOTPRINT_BYTES_MAX;

use crate::hop::go_home;
use crate::leased::{Source, source};

/// The most that is read for one request, so that other callers get their turns.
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
pub struct Gatherer {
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

/// Whether a suspended program had better wait here than hop.
pub fn is_worthwhile(run: &Run) -> bool {
    let needs_many = run.suspended.as_ref().is_some_and(|(need, program)| {
        program.prefetched().len() > 1 && program.prefetched().contains(need)
    });
    run.journey.gathered < JOURNEY_FUEL_MAX
        && (needs_many || run.stay.copies.len() >= COPIES_WORTH_STAYING_FOR)
}

impl Gatherer {
    /// For a suspended program.
    pub fn begin(&mut self, mut run: Box<Run>, view: &View, out: &mut Outputs) {
        let owner = Some(view.placement().owner(run.next_object()));
        if self.open.len() >= view.limits.waiters {
            return go_home(*run, Ending::Stopped(Failure::Overloaded(owner)), out);
        } else if !run.take_portion(view.pool()) {
            return go_home(*run, Ending::TurnedAway(Failure::OverMemoryShare(owner)), out);
        }
        let pieces = divide(&run, view);
        out.count(Counter::Gathered);
        let (serial, resend_at) = (view.serial(), view.now + view.timing.resend_after);
        // A replica that keeps a request waiting gives up sooner, and says why.
        let give_up_at = resend_at + view.timing.run_patience;
        let mut gathering = Gathering { run, pieces, resend_at, was_resent: false, give_up_at };
        gathering.ask(serial, view, out);
        self.open.insert(serial, gathering);
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn footprint(&self) -> Footprint {
        Footprint::from([("gatherings", self.open.len())])
    }

    /// Ends a turn, and says when it wants the next.
    pub fn advance(&mut self, view: &View, out: &mut Outputs) -> Moment {
        let mut ended = Vec::new();
        for (&serial, gathering) in &mut self.open {
            match gathering.pieces.get(&AWAITED) {
                Some(piece) if view.now >= gathering.give_up_at => {
                    ended.push((serial, Some(Failure::Unreachable(piece.controller))));
                }
                _ if view.now < gathering.resend_at => {}
                None if gathering.was_resent => ended.push((serial, None)),
                _ => {
                    out.count(Counter::FetchResent);
                    (gathering.resend_at, gathering.was_resent) =
                        (view.now + view.timing.resend_after, true);
                    gathering.ask(serial, view, out);
                }
            }
        }
        ended
            .into_iter()
            .for_each(|(serial, failure)| self.end_gathering(serial, failure, view, out));
        if self.is_idle() { Moment::MAX } else { view.now + TICK }
    }

    pub fn handle_fetched(
        &mut self,
        Fetched { id, answer, .. }: Fetched,
        view: &View,
        out: &mut Outputs,
    ) {
        let Some(gathering) = self.open.get_mut(&id.gathering) else { return };
        let run = &mut gathering.run;
        let is_ours = run.journey.transaction == id.transaction;
        let Some(piece) = is_ours.then(|| gathering.pieces.remove(&id.piece)).flatten() else {
            return;
        };
        match answer {
            Ok((stop, copies)) => {
                let cost = fuel::for_copies(piece.needs.len(), &copies);
                run.journey.note_fetch(stop, cost);
                let copies = piece.needs.into_iter().zip(copies);
                run.stay.copies.extend(copies.filter_map(|(need, copy)| Some((need, copy?))));
                if !view.catalog().is_exempt_from_shares(run.payer()) {
                    out.tell(Local::Charge(run.payer().clone(), cost));
                }
                if !run.take_portion(view.pool()) {
                    let failure = Failure::OverMemoryShare(Some(piece.controller));
                    return self.end_gathering(id.gathering, Some(failure), view, out);
                }
            }
            Err(failure) if id.piece == AWAITED => {
                return self.end_gathering(id.gathering, Some(failure), view, out);
            }
            Err(_) => {}
        }
        if gathering.pieces.is_empty() {
            self.end_gathering(id.gathering, None, view, out);
        }
    }

    /// Resumes the program, or sends it home with what stopped it.
    fn end_gathering(
        &mut self,
        serial: u64,
        failure: Option<Failure>,
        view: &View,
        out: &mut Outputs,
    ) {
        let Gathering { mut run, .. } = self.open.remove(&serial).expect("it is open");
        match failure {
            Some(
                no_room @ (Failure::Overloaded(_)
                | Failure::OverMemoryShare(_)
                | Failure::DiskFull(_)
                | Failure::OverDiskShare(_)),
            ) => go_home(*run, Ending::TurnedAway(no_room), out),
            Some(failure) => go_home(*run, Ending::Stopped(failure), out),
            None => {
                run.stay.began = None;
                out.send(view.me, Message::Job(Job::Run(run)));
            }
        }
    }
}

impl Gathering {
    /// Sends each piece to the nearest replica, or to the one after that which has not answered.
    fn ask(&mut self, serial: u64, view: &View, out: &mut Outputs) {
        let Run { journey, invocation, .. } = &*self.run;
        let pinned =
            |need: &Need| Need { at: journey.cut_for(need, invocation.time), ..need.clone() };
        for (&place, piece) in &mut self.pieces {
            let next = piece.asked.and_then(|silent| view.alive_after(piece.controller, silent));
            let nearest = || view.nearest_alive(piece.controller);
            let to = next.or_else(nearest).unwrap_or(view.nearest(piece.controller));
            piece.asked = Some(to);
            let has_begun = |stop: &Stop| stop.controller == piece.controller;
            let mut pass = self.run.pass();
            pass.is_new_work &= !journey.sources().any(has_begun);
            let fetch = Fetch {
                id: FetchId { transaction: journey.transaction, gathering: serial, piece: place },
                asker: view.me,
                pass,
                needs: piece.needs.iter().map(pinned).collect(),
                unvoted_under: journey.cut.map(|_| journey.deployment),
                room: piece.room,
                may_wait: !journey.is_for_a_lane(),
                is_awaited: place == AWAITED,
                detours: 0,
                controller: piece.controller,
                stay: Stay::default(),
            };
            out.send(to, Message::Job(Job::Fetch(Box::new(fetch))));
        }
    }
}

/// What the program is waiting for comes first in the first piece, so it is sure to be answered.
fn divide(run: &Run, view: &View) -> BTreeMap<u16, Piece> {
    let (first, program) = run.suspended.as_ref().expect("only a suspended program gathers");
    let leased = view.leases.load();
    let is_missing = |need: &&Need| {
        *need != first
            && !run.stay.copies.contains_key(need)
            && matches!(source(need, (&run.invocation, &run.journey), &leased, view), Source::Owner)
    };
    let prefetched = Some(program.prefetched()).filter(|all| all.contains(first));
    let rest = prefetched.into_iter().flatten().filter(is_missing);
    let (awaited, mut shares) =
        (view.placement().owner(&first.object), BTreeMap::<_, Vec<_>>::new());
    for need in [first].into_iter().chain(rest) {
        let owner = view.placement().owner(&need.object);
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
