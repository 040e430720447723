//! How much room the disks of this group have, for sharing out among members.
//!
//! The news lapses unless it is repeated. A replica that is stopped, or nearly full, gives none.

use std::time::Duration;

use hopwire_model::{Moment, REPLICAS};

const NEWS_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct DiskRooms([Option<(u64, Moment)>; REPLICAS as usize]);

impl DiskRooms {
    pub fn note(&mut self, replica: u8, bytes: u64, now: Moment) {
        self.0[usize::from(replica)] = Some((bytes, now));
    }

    /// The least among the disks that the group needs. If it has all three, it can do without one.
    pub fn least_needed(&self, now: Moment) -> Option<u64> {
        let is_fresh = |&(_, heard_at): &(u64, Moment)| now < heard_at + NEWS_LASTS;
        let mut rooms = self.0.map(|news| news.filter(is_fresh).map(|(bytes, _)| bytes));
        rooms.sort_unstable();
        rooms[1..].iter().flatten().copied().next()
    }
}
