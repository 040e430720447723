//! Answering a replica that [gathers](super::gather) objects for a program.

use hopwire_model::{NodeId, REPLICAS, Store, StoreError, StoreResult};

use super::ledger::Books;
use super::lobby::{Obstacle, Stay, Visit, Visitor};
use super::objects::{Halt, Objects};
use super::{Owner, fuel};
use crate::api::{Counter, Failure};
use crate::context::Context;
use crate::message::{Fetch, Fetched, Message, ObjectCopy, Stop, Work};

impl<S: Store> Owner<S> {
    pub fn handle_fetch(&mut self, fetch: Box<Fetch>, cx: &mut Context) -> StoreResult<()> {
        self.attend(Visit::Fetch(fetch), Stay { began: cx.now }, cx)
    }

    /// Like a program, it is served only by a replica that is in touch with its leader.
    pub(super) fn serve_fetch(
        &mut self,
        mut fetch: Box<Fetch>,
        stay: Stay,
        cx: &mut Context,
    ) -> StoreResult<()> {
        let Some(leader) = self.leader(cx).filter(|_| self.group.is_current()) else {
            match self.expects_a_leader(cx) {
                true => self.delay_fetch(fetch, Obstacle::NotReady, stay, cx),
                false => match cx.links.other_than(cx.me) {
                    None => cx.send(fetch.asker, Message::HandedBack(Work::Fetch(fetch))),
                    sibling => detour(fetch, sibling, cx),
                },
            }
            return Ok(());
        };
        // The program may write to what it is given, without ever coming here.
        if fetch.is_new_work && cx.full_disks.stop(cx.me.controller(), cx.now) {
            answer(&fetch, Err(Failure::DiskFull(cx.me.controller())), cx);
            return Ok(());
        }
        if fetch.share_of.is_some_and(|payer| self.ledger.stored().is_over_share(payer, cx)) {
            answer(&fetch, Err(Failure::OverDiskShare(cx.me.controller())), cx);
            return Ok(());
        }
        if fetch.deployment.is_some_and(|deployment| deployment < self.ledger.deployment()) {
            answer(&fetch, Err(Failure::OutOfDate), cx);
            return Ok(());
        }
        let mut copies = Vec::new();
        let ended = self.copy(&fetch, &mut copies, cx);
        let cost = fuel::for_copies(fetch.needs.len(), &copies);
        self.backlog.charge(&fetch.payer, cost, cx.now);
        self.spending.charge(&fetch.payer, cost, cx.directory.catalog(), cx.now);
        match ended {
            Ok(()) => answer(&fetch, Ok((self.stop(leader, cx), copies)), cx),
            // Nobody honest asks for another controller's objects.
            Err(Halt::Elsewhere) => {}
            Err(Halt::Wait(obstacle)) => {
                fetch.may_wait = false;
                self.delay_fetch(fetch, obstacle, stay, cx);
            }
            Err(Halt::Failed(StoreError::Damaged(damage))) => {
                cx.count(Counter::ReadMetDamage);
                detour(fetch, cx.links.alive_after(cx.me), cx);
                self.store.repair(damage)?;
            }
            Err(Halt::Failed(error)) => return Err(error),
        }
        Ok(())
    }

    fn copy(
        &mut self,
        Fetch { needs, room, is_awaited, may_wait, .. }: &Fetch,
        copies: &mut Vec<Option<ObjectCopy>>,
        cx: &mut Context,
    ) -> Result<(), Halt> {
        self.store.anticipate(&Vec::from_iter(needs.iter().map(|need| &need.object)));
        let mut objects = Objects {
            marks: &self.marks,
            desk: self.leading.as_mut().map(|leading| &mut leading.desk),
            books: Books { ledger: &self.ledger, archive: &mut self.store },
            cx,
        };
        let (mut bytes, mut damages) = (0, Vec::new());
        for (place, need) in needs.iter().enumerate() {
            let is_hint = place > 0 || !is_awaited;
            // A floor is waited for even so: it is the same for all, and no attempt holds it back.
            let copy = match objects.copy(&need.object, need.at, *may_wait) {
                Err(Halt::Wait(Obstacle::Subject(_))) if is_hint => None,
                Err(Halt::Failed(StoreError::Damaged(damage))) if is_hint => {
                    damages.push(damage);
                    None
                }
                copy => Some(copy?),
            };
            let state = copy.as_ref().and_then(|copy| copy.version.state.as_ref());
            bytes += state.map_or(0, |state| state.plain.len());
            copies.push(copy);
            if bytes >= *room as usize {
                break;
            }
        }
        for damage in damages {
            cx.count(Counter::ReadMetDamage);
            self.store.repair(damage)?;
        }
        Ok(())
    }

    fn delay_fetch(&mut self, fetch: Box<Fetch>, obstacle: Obstacle, stay: Stay, cx: &mut Context) {
        match obstacle {
            _ if !stay.is_over(cx) => {
                self.wait(obstacle, Visitor { visit: Visit::Fetch(fetch), stay }, cx);
            }
            Obstacle::Subject(subject) if subject.object().is_some() => {
                let object = subject.object().expect("it was just seen").clone();
                answer(&fetch, Err(Failure::Contended(object)), cx);
            }
            _ => detour(fetch, None, cx),
        }
    }
}

/// Passes it to another replica of this controller or, with none left to try, gives up.
fn detour(mut fetch: Box<Fetch>, to: Option<NodeId>, cx: &mut Context) {
    fetch.detours = fetch.detours.saturating_add(1);
    match (to.filter(|&to| to != cx.me && fetch.detours <= REPLICAS), cx.me.controller()) {
        (Some(to), _) => cx.send_watched(to, Message::Fetch(fetch)),
        (None, Some(here)) => answer(&fetch, Err(Failure::Unreachable(here)), cx),
        (None, None) => unreachable!("an owner belongs to a controller"),
    }
}

pub(super) fn turn_away(fetch: &Fetch, failure: Failure, cx: &mut Context) {
    answer(fetch, Err(failure), cx);
}

/// Sends it to a sibling of the replica that has handed it back.
pub fn redirect_fetch(mut fetch: Box<Fetch>, from: NodeId, cx: &mut Context) {
    fetch.detours = fetch.detours.saturating_add(1);
    match (cx.links.other_than(from).filter(|_| fetch.detours <= REPLICAS), from.controller()) {
        (Some(to), _) => cx.send_watched(to, Message::Fetch(fetch)),
        (None, Some(owner)) => answer(&fetch, Err(Failure::Unreachable(owner)), cx),
        (None, None) => {}
    }
}

fn answer(
    fetch: &Fetch,
    answer: Result<(Stop, Vec<Option<ObjectCopy>>), Failure>,
    cx: &mut Context,
) {
    cx.send(fetch.asker, Message::Fetched(Box::new(Fetched { id: fetch.id, answer })));
}
