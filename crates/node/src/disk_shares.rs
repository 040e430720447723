//! Finds the members that have more on this node's disk than they leave free.

use hopwire_controller::BytesByMember;
use hopwire_executor::Replicas;
use hopwire_model::{Moment, Store, StoredBytes};
use hopwire_protocol::Overdraft;

use crate::Node;
use crate::tasks::{HOUSEKEEPING, Input};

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
    let kept = (room.used_bytes as f64 / all).min(1.0);
    let overdraft = |(member, bytes): (&str, u64)| {
        let times = (bytes as f64 * kept / room.free_bytes as f64).min(Overdraft::TIMES_MAX.into());
        (bytes > 0 && times > 1.0).then(|| Overdraft { member: member.into(), times: times as u8 })
    };
    written.iter().filter_map(overdraft).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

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
