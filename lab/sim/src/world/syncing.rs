//! The part that a real node's log thread and storage threads play.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::NodeId;
use hopwire_storage::Pool;
use rand::Rng;

use super::process::Input;
use super::{Event, World};
use crate::chance::{Chance, ms};

/// In each pool. Two are enough for jobs to overtake each other.
const JOB_THREADS: usize = 2;
const DISK_WATCHED_EVERY: Duration = ms(100);
const TICK: Duration = ms(500);

impl World {
    /// Begins what the node has asked of its disk, and lets its stores wake their replicas.
    pub(super) fn begin_disk_work(&mut self, node: NodeId) {
        let (now, (slowed_until, extra)) = (self.now, self.machine(node).disk_slowed);
        let delay = self.plan.sync_delay + if now < slowed_until { extra } else { Duration::ZERO };
        let Some(process) = &mut self.machines[usize::from(node.0)].process else { return };
        let (random, mut done) = (&mut self.random, Vec::new());
        if process.syncing.is_none() && !process.unsynced.is_empty() {
            let until = now + delay / 2 + random.up_to(delay);
            process.syncing = Some((now..until, process.unsynced.len()));
            done.push(until);
        }
        for pool in [Pool::Disk, Pool::Archive] {
            while process.jobs.iter().filter(|(_, of, _)| *of == pool).count() < JOB_THREADS
                && let Some(job) = process.storage.take_job(pool, |waiting| {
                    let overtakes = random.random_bool(self.plan.overtaking);
                    if overtakes { random.random_range(0..waiting) } else { 0 }
                })
            {
                let is_slow = random.random_bool(self.plan.storage.slow_jobs);
                // Most jobs sync nothing.
                let span = if is_slow { random.span(&[50, 500]) } else { random.up_to(delay / 4) };
                if is_slow {
                    self.longest_slow_job = self.longest_slow_job.max(span);
                }
                let is_stuck = pool == Pool::Archive && self.archive.is_slow();
                let span = if is_stuck { random.span(&[300, 2_000]) } else { span };
                process.jobs.push((now + span, pool, job));
                done.push(now + span);
            }
        }
        let woken = process.stores.iter().filter(|(_, store)| store.take_news());
        process.inbox.extend(woken.map(|(&group, _)| Input::StoreNews(group)));
        if process.next_tick.is_none() {
            done.push(*process.next_tick.insert(now + TICK));
        }
        done.into_iter().for_each(|time| self.schedule(time, node, Event::DiskDone));
    }

    pub(super) fn watch_disk(&mut self, node: NodeId, until: Duration) {
        if self.now < until && self.machine(node).full_until == until {
            if !self.is_paused(node) {
                self.deliver(node, Input::DiskNearlyFull);
            }
            self.schedule(self.now + DISK_WATCHED_EVERY, node, Event::DiskWatch(until));
        }
    }

    /// Completes whatever the disk has finished by now.
    pub(super) fn finish_disk_work(&mut self, node: NodeId) {
        let (now, stalled_until) = (self.now, self.machine(node).disk_stalled_until);
        if now < stalled_until {
            return self.schedule(stalled_until, node, Event::DiskDone);
        }
        if now >= self.archive_ails_until {
            self.archive.set_ailment(None);
        }
        let machine = &mut self.machines[usize::from(node.0)];
        let Some(process) = &mut machine.process else { return };
        process.jobs.extract_if(.., |(until, ..)| *until <= now).for_each(|(.., job)| job.run());
        if process.next_tick.take_if(|at| *at <= now).is_some() {
            process.storage.tick(machine.clocks.monotonic(now));
        }
        if let Some((_, landmark)) = process.remembering.take_if(|(at, _)| *at <= now) {
            machine.disk.landmark = landmark;
            process.inbox.push_back(Input::Remembered(landmark));
        }
        if let Some((sync, writes)) = process.syncing.take_if(|(sync, _)| sync.end <= now) {
            let synced = Vec::from_iter(process.unsynced.drain(..writes));
            let last = BTreeMap::from_iter(synced.iter().map(|(of, write)| (*of, write.number)));
            let reports = last.into_iter().map(|(of, it)| Input::Synced(of, it, now - sync.start));
            process.inbox.extend(reports);
            machine.disk.write_log(&mut process.wal, &synced);
            if process.unsynced.is_empty() && self.random.random_ratio(1, 4) {
                process.wal.maintain().and_then(|_| process.wal.scrub(4096)).expect("a sound disk");
            }
            let damaged = machine.disk.take_damaged(&mut process.wal);
            process.inbox.extend(damaged.into_iter().map(Input::LogDamaged));
            machine.note_synced(&synced);
            self.trace(format_args!("{node:?} has synced"));
        }
        self.begin_disk_work(node);
        self.stir(node);
    }
}
