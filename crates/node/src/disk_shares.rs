//! Finds the members that have more on this node's disk than they leave free.

use hopwire_controller::BytesByMember;
use hopwire_executor::Replicas;
use hopwire_model::{Moment, Store, StoredBytes};
use hopwire_protocol::Overdraft;

use crate::Node;
use crate::tasks::{HOUSEKEEPING, Input};

/// Members have filled a disk if they have written this part of it. Logs and indexes take some too.
const MEMBERS_PART_OF_A_FILLED_DISK: f64 = 1.0 / 3.0;
/// A member with less of a disk than this has had no hand in filling it.
const NEGLIGIBLE_PART: f64 = 1.0 / 256.0;

/// Of a disk that is not nearly full.
#[derive(Clone, Copy, Debug)]
pub struct DiskRoom {
    /// Above the reserve.
    pub free_bytes: u64,
    pub used_bytes: u64,
}

impl<S: Store> Node<S> {
    /// Call it several times a second. It may wait for replicas' turns to end.
    pub fn handle_disk_room(&self, room: DiskRoom, now: Moment) {
        let (mut most, mut written) = (0, StoredBytes::default());
        // Summing is dear with many members, so two bounds on what anybody can have come first.
        if room.used_bytes > room.free_bytes {
            self.visit_counts(|count| most += count.iter().map(|(_, it)| it).max().unwrap_or(0));
        }
        if most > room.free_bytes {
            self.visit_counts(|count| {
                count.iter().for_each(|(member, it)| _ = written.add(member, it))
            });
        }
        self.post(Some(HOUSEKEEPING), Input::DiskHasRoom(overdrafts(&written, room)), now);
    }

    fn visit_counts(&self, mut visit: impl FnMut(&BytesByMember)) {
        for controller in self.slots.iter().filter_map(|slot| slot.group.controller()) {
            self.visit(controller, |replica| visit(replica.written()));
        }
    }
}

/// What was written may since have been compressed, or have gone to the archive. If so, each member is
/// taken to have its part of what is still there.
fn overdrafts(written: &StoredBytes, room: DiskRoom) -> Vec<Overdraft> {
    let all: f64 = written.iter().map(|(_, bytes)| bytes as f64).sum();
    let used = room.used_bytes as f64;
    let kept = (used / all).min(1.0);
    let overdraft = |(member, bytes): (&str, u64)| {
        let own = bytes as f64 * kept;
        let has_filled_it =
            all >= MEMBERS_PART_OF_A_FILLED_DISK * used && own >= NEGLIGIBLE_PART * used;
        let times_max = Overdraft::TIMES_MAX - u8::from(has_filled_it);
        let times = (own / room.free_bytes as f64).min(times_max.into());
        (bytes > 0 && times > 1.0).then(|| Overdraft { member: member.into(), times: times as u8 })
    };
    written.iter().filter_map(overdraft).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each member in turn stores until it is stopped. Returns whether this disk alone still stops the first.
    fn first_stays_stopped(members: usize, other_files_bytes: u64) -> bool {
        let mut written = StoredBytes::default();
        let mut room = DiskRoom { free_bytes: 1 << 30, used_bytes: other_files_bytes };
        for member in 0..members {
            let bytes = room.free_bytes / 2 + 1;
            written.add(&format!("firm{member}"), bytes);
            (room.free_bytes, room.used_bytes) = (room.free_bytes - bytes, room.used_bytes + bytes);
        }
        overdrafts(&written, room)[0].times < Overdraft::TIMES_MAX
    }

    #[test]
    fn a_member_that_has_taken_half_of_a_disk_is_not_let_go_by_what_others_store() {
        assert!((1..20).all(|members| first_stays_stopped(members, 1 << 29)));
    }

    /// Open: see journal/bugs/member-fills-the-disks.md.
    #[test]
    #[should_panic(expected = "it may fill the rest")]
    fn nor_is_one_on_a_disk_that_mostly_holds_other_files() {
        assert!(first_stays_stopped(5, 10 << 30), "it may fill the rest");
    }

    #[test]
    fn what_has_left_the_disk_counts_against_nobody() {
        let mut written = StoredBytes::default();
        written.add("large", 900);
        written.add("small", 100);
        let over = |used_bytes| overdrafts(&written, DiskRoom { free_bytes: 400, used_bytes });
        assert_eq!(over(2_000), [Overdraft { member: "large".into(), times: 2 }]);
        assert_eq!(over(420), []);
    }
}
