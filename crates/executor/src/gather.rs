//! Keeping a program waiting while the objects that it has prefetched are brought to it.
//!
//! Each controller is asked once, all in parallel, and the program is resumed once. The copies
//! only stand in for hops. The program reads them one by one as it would have anyway, and the vote
//! validates what it read, so nothing here can change a verdict. What does not fit in the answers
//! is gathered when the program gets to it, and so is what a silent controller has not sent. So a
//! program is stopped only by a controller that it really reads from.

use std::collections::BTreeMap;

use hopwire_model::{ControllerId, Moment, NodeId, Role};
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
/// For all the programs that wait here, and their copies, reckoned as [`fuel`] does: under 256 MiB.
const HELD_FUEL_MAX: u64 = 500_000_000;

#[derive(Default)]
pub struct Gatherer {
    open: BTreeMap<u64, Gathering>,
    held: u64,
}

struct Gathering {
    run: Box<Run>,
    /// Those that are not yet answered.
    pieces: BTreeMap<u16, Piece>,
    held: u64,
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
    /// For a suspended program, whose continuation takes about `size` fuel's worth of memory.
    pub fn begin(&mut self, run: Box<Run>, size: u64, view: &View, out: &mut Outputs) {
        if self.open.len() >= view.limits.waiters || self.held >= HELD_FUEL_MAX {
            let failure = overloaded(&run, view);
            return go_home(*run, Ending::Stopped(failure), out);
        }
        let pieces = divide(&run, view);
        out.count(Counter::Gathered);
        let held = size + run.journey.gathered;
        let (serial, resend_at) = (view.serial(), view.now + view.timing.resend_after);
        // A replica that keeps a request waiting gives up sooner, and says why.
        let give_up_at = resend_at + view.timing.run_patience;
        let mut gathering =
            Gathering { run, pieces, held, resend_at, was_resent: false, give_up_at };
        gathering.ask(serial, view, out);
        self.held += held;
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
        Fetched { id, answer }: Fetched,
        view: &View,
        out: &mut Outputs,
    ) {
        let Gatherer { open, held } = self;
        let Some(gathering) = open.get_mut(&id.gathering) else { return };
        let run = &mut gathering.run;
        let is_ours = run.journey.transaction == id.transaction;
        let Some(piece) = is_ours.then(|| gathering.pieces.remove(&id.piece)).flatten() else {
            return;
        };
        match answer {
            Ok(_) if *held >= HELD_FUEL_MAX => {
                let failure = overloaded(run, view);
                return self.end_gathering(id.gathering, Some(failure), view, out);
            }
            Ok((stop, copies)) => {
                let cost = fuel::for_copies(piece.needs.len(), &copies);
                (*held, gathering.held) = (*held + cost, gathering.held + cost);
                run.journey.note_fetch(stop, cost);
                run.stay.copies.extend(piece.needs.into_iter().zip(copies));
                if run.payer().role == Role::Member {
                    out.tell(Local::Charge(run.payer().clone(), cost));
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
        let Gathering { mut run, held, .. } = self.open.remove(&serial).expect("it is open");
        self.held -= held;
        match failure {
            Some(full @ Failure::DiskFull(_)) => go_home(*run, Ending::TurnedAway(full), out),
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
        let Run { journey, .. } = &*self.run;
        let pinned = |need: &Need| Need { at: need.at.or(journey.cut), ..need.clone() };
        for (&place, piece) in &mut self.pieces {
            let next = piece.asked.and_then(|silent| view.alive_after(piece.controller, silent));
            let nearest = || view.nearest_alive(piece.controller);
            let to = next.or_else(nearest).unwrap_or(view.nearest(piece.controller));
            piece.asked = Some(to);
            let has_begun = |stop: &Stop| stop.controller == piece.controller;
            let fetch = Fetch {
                id: FetchId { transaction: journey.transaction, gathering: serial, piece: place },
                asker: view.me,
                payer: self.run.payer().clone(),
                needs: piece.needs.iter().map(pinned).collect(),
                unvoted_under: journey.cut.map(|_| journey.deployment),
                room: piece.room,
                may_wait: !journey.is_for_a_lane(),
                is_new_work: self.run.is_new_work && !journey.sources().any(has_begun),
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

fn overloaded(run: &Run, view: &View) -> Failure {
    Failure::Overloaded(Some(view.placement().owner(run.next_object())))
}
