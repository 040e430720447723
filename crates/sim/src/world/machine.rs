//! One machine, and the process that may be running on it.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use hopwire_controller::{Replica, Request, Ticket};
use hopwire_model::encoding::decode;
use hopwire_model::{Damage, LogWrite, Moment, NodeId, SavedLog, StoreResult, Time, WriteNumber};
use rand::Rng;

use super::Death;
use super::clocks::Clocks;
use crate::disk::{Disk, MemoryStore};

/// Turns in a row after which a replica may still say that it has more to do at once.
const RESTLESS_TURNS_MAX: u32 = 100;

#[derive(Default)]
pub struct Machine {
    /// Its snapshot is as of the last stop. [`Self::backup`] is current.
    pub(crate) disk: Disk,
    pub(crate) clocks: Clocks,
    /// The highest log index that has ever reached this disk, whatever became of it.
    pub(super) highest_synced: u64,
    pub(super) process: Option<Process>,
    /// What ended the last process, for the next to repair first, and whether its log was whole.
    pub(super) damage_met: Option<(Damage, bool)>,
    /// Its next start is with the override.
    pub(super) is_overridden: bool,
    /// At its next turn, the scrubber has found all the rot that there is.
    pub(super) is_scrub_due: bool,
    pub(super) down_until: Duration,
    /// Whether, while its process is down, the machine is up to refuse connections.
    pub(super) refuses: bool,
    pub(super) paused_until: Duration,
    pub(super) disk_stalled_until: Duration,
    /// Until when each sync takes longer, and by how much.
    pub(super) disk_slowed: (Duration, Duration),
    pub(super) full_until: Duration,
    /// What follows when its next sync fails, and for how long it is then down.
    pub(super) failing_sync: Option<(Death, Duration)>,
}

pub struct Process {
    pub replica: Replica<MemoryStore>,
    pub store: MemoryStore,
    pub inbox: Vec<Input>,
    pub unanswered: BTreeSet<Ticket>,
    pub unsynced: VecDeque<LogWrite>,
    /// When the disk began its work and finishes it, and how many unsynced writes that covers.
    pub syncing: Option<(Range<Duration>, usize)>,
    pub saving_until: Option<Duration>,
    pub next_turn: Duration,
    restless_turns: u32,
    /// How far the last time that it told was beyond the world's.
    pub time_ahead: Option<Duration>,
    /// When that last grew by enough to make sends too old.
    pub saw_leap_at: Option<Duration>,
}

pub enum Input {
    Message { from: NodeId, bytes: Rc<[u8]> },
    LinkDown(NodeId),
    Request { ticket: Ticket, request: Box<Request>, latest: Duration },
    Synced(WriteNumber, Duration),
    DiskRoom(u64),
    DiskNearlyFull,
}

impl Machine {
    /// What a copy of the disk taken now would hold.
    pub(crate) fn backup(&self) -> Disk {
        let Some(Process { store, .. }) = &self.process else { return self.disk.clone() };
        Disk { snapshot: store.durable(), rot: store.rotted(), ..self.disk.clone() }
    }

    /// Ends the process. Of what it had not synced, the first few writes survive, or none, and
    /// perhaps the beginning of the next.
    pub(super) fn stop(&mut self, random: &mut impl Rng) -> Option<Process> {
        let process = self.process.take()?;
        if random.random_bool(0.5) {
            let survivors = random.random_range(0..=process.unsynced.len());
            process.unsynced.iter().take(survivors).for_each(|write| self.persist(write));
            if let Some(write) = process.unsynced.get(survivors) {
                self.persist(&torn(write, &self.disk.log, random));
            }
        }
        if random.random_bool(0.5) {
            process.store.finish_saving();
        }
        (self.disk.snapshot, self.disk.rot) = (process.store.durable(), process.store.rotted());
        Some(process)
    }

    /// What a failed sync leaves in the page cache, the next start reads and writes again.
    pub(super) fn keep_page_cache(&mut self) {
        let cached = self.process.as_mut().map(|process| std::mem::take(&mut process.unsynced));
        cached.iter().flatten().for_each(|write| self.persist(write));
    }

    /// Completes whatever the disk has finished by `now`. Returns whether there is news.
    pub(super) fn finish_disk_work(&mut self, now: Duration) -> bool {
        let Some(process) = &mut self.process else { return false };
        if process.saving_until.take_if(|until| *until <= now).is_some() {
            process.store.finish_saving();
        }
        let Some((sync, writes)) = process.syncing.take_if(|(sync, _)| sync.end <= now) else {
            return false;
        };
        process.inbox.push(Input::Synced(process.unsynced[writes - 1].number, now - sync.start));
        let synced: Vec<LogWrite> = process.unsynced.drain(..writes).collect();
        synced.iter().for_each(|write| self.persist(write));
        true
    }

    fn persist(&mut self, write: &LogWrite) {
        self.disk.log.apply(write);
        let last = write.entries.last().map_or(0, |entry| entry.position.index);
        self.highest_synced = self.highest_synced.max(last);
    }
}

/// Some of a write's entries, without the term and vote that come after them. The real log drops a
/// torn write whole, by its checksum, so this is harsher than any disk that keeps its word.
fn torn(write: &LogWrite, log: &SavedLog, random: &mut impl Rng) -> LogWrite {
    // A log that is written afresh loses nothing that had been synced.
    let saved = log.before_damage.iter().flatten().chain(&log.entries);
    let synced = saved.map(|entry| entry.position.index).max().filter(|_| write.clear);
    let least = write.entries.partition_point(|entry| Some(entry.position.index) <= synced);
    let entries = write.entries[..random.random_range(least..=write.entries.len())].to_vec();
    LogWrite { entries, term_and_vote: None, ..write.clone() }
}

impl Process {
    pub fn new(replica: Replica<MemoryStore>, store: MemoryStore) -> Self {
        Self {
            replica,
            store,
            inbox: Vec::new(),
            unanswered: BTreeSet::new(),
            unsynced: VecDeque::new(),
            syncing: None,
            saving_until: None,
            next_turn: Duration::MAX,
            restless_turns: 0,
            time_ahead: None,
            saw_leap_at: None,
        }
    }

    /// Drops the requests whose clients have hung up by `now`, and returns their tickets.
    pub fn drop_late_requests(&mut self, now: Duration) -> Vec<Ticket> {
        let mut late = Vec::new();
        self.inbox.retain(|input| match input {
            Input::Request { ticket, latest, .. } if now > *latest => {
                self.unanswered.remove(ticket);
                late.push(*ticket);
                false
            }
            _ => true,
        });
        late
    }

    /// Hands over all that has arrived and advances once, as a real node's event loop does.
    pub fn turn(&mut self, me: NodeId, now: Moment, wall: Time) -> StoreResult<()> {
        for input in self.inbox.drain(..) {
            match input {
                Input::Message { from, bytes } => {
                    let message = decode(&bytes).expect("what one node encodes, another decodes");
                    self.replica.handle_message(from, message, now)?;
                }
                Input::LinkDown(peer) => self.replica.handle_link_down(peer, now),
                Input::Request { ticket, request, .. } => {
                    // Tracing must change nothing, so some of every seed's requests are traced.
                    if ticket.0.is_multiple_of(4) {
                        self.replica.trace(ticket, now);
                    }
                    self.replica.handle_request(ticket, *request, now)?;
                }
                Input::DiskNearlyFull => self.replica.handle_disk_nearly_full(now),
                Input::DiskRoom(bytes) => self.replica.handle_disk_room(bytes, now),
                Input::Synced(number, took) => self.replica.handle_synced(number, took),
            }
        }
        // With what has just arrived, or a steady stream of programs would hide the progress.
        let (backlog, unbatched) = (self.replica.backlog(), self.replica.unbatched());
        let gatherings = self.replica.gatherings();
        self.replica.advance(now, wall)?;
        let is_restless = self.replica.next_wakeup() <= now;
        // Working off a long backlog takes many turns, and is not spinning. Nor is working
        // off a lane's queue, in which each that joins a batch adds the next to the backlog.
        // Nor is running a program as far as a gathering, whose own piece takes its place there.
        let is_in_vain = self.replica.backlog() >= backlog
            && self.replica.unbatched() >= unbatched
            && self.replica.gatherings() <= gatherings;
        self.restless_turns =
            if is_restless { self.restless_turns + u32::from(is_in_vain) } else { 0 };
        assert!(self.restless_turns < RESTLESS_TURNS_MAX, "{me} spins");
        Ok(())
    }
}
