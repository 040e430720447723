//! One machine, and the process that may be running on it.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_disk::Fault;
use hopwire_model::{GroupId, LogWrite, NodeId, SavedLog};
use rand::Rng;

use super::Death;
use super::clocks::Clocks;
use super::process::Process;
use crate::disk::Disk;

#[derive(Default)]
pub struct Machine {
    pub(crate) disk: Disk,
    pub(crate) clocks: Clocks,
    /// The highest index of each log that has ever reached this disk, whatever became of it.
    pub highest_synced: BTreeMap<GroupId, u64>,
    pub(super) process: Option<Process>,
    pub(super) down_until: Duration,
    /// Whether, while its process is down, the machine is up to refuse connections.
    pub(super) refuses: bool,
    /// Its process starts none.
    pub(super) lacks_replicas: bool,
    /// Until then a replica that has met damage stays stopped.
    pub(super) restarts_from: Duration,
    /// The operator's word for its next start.
    pub(super) gone: Vec<NodeId>,
    /// A power cut erases it, and the death of the process does not.
    pub(super) has_boot_note: bool,
    pub(super) paused_until: Duration,
    pub(super) disk_stalled_until: Duration,
    /// Until when each sync takes longer, and by how much.
    pub(super) disk_slowed: (Duration, Duration),
    /// Until when its threads take longer over everything, and how many times as long.
    pub(super) slowed: (Duration, u32),
    pub(super) full_until: Duration,
}

impl Machine {
    /// Ends the process. Of what it had not synced, the first few writes survive, or none, and
    /// perhaps the beginning of the next. Its stores' jobs get as far as any step.
    pub(super) fn stop(&mut self, death: Death, random: &mut impl Rng) -> Option<Process> {
        let is_proven = self.process.as_ref().map_or(self.has_boot_note, |it| it.node.is_proven());
        self.has_boot_note = is_proven && death == Death::Killed;
        let mut process = self.process.take()?;
        self.disk.files.fail_after(random.random_range(0..16), Fault::Stop);
        process.jobs.drain(..).for_each(|(.., job)| job.run());
        let mut writes = std::mem::take(&mut process.unsynced);
        let begun = if random.random() { random.random_range(0..=writes.len()) } else { 0 };
        let next = writes.drain(begun..).next().filter(|_| random.random());
        if let Some((group, write)) = next {
            let mut log = self.disk.log(group);
            writes.iter().filter(|(of, _)| *of == group).for_each(|(_, write)| log.apply(write));
            writes.push((group, torn(&write, &log, random)));
        }
        let loses_power = death == Death::PowerCut;
        if self.disk.end_while_writing(&mut process.wal, &writes, loses_power, random) {
            self.note_synced(&writes);
        }
        Some(process)
    }

    pub(super) fn note_synced(&mut self, writes: &[(GroupId, LogWrite)]) {
        for (group, write) in writes {
            let highest = self.highest_synced.entry(*group).or_default();
            *highest = write.entries.last().map_or(0, |entry| entry.position.index).max(*highest);
        }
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
    LogWrite { entries, term_and_vote: log.term_and_vote.clone(), ..write.clone() }
}
