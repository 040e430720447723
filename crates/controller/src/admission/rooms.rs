//! How much room the disks of this group have, for sharing out among members.
//!
//! A replica says so only while some member has stored more than that. The news lapses unless it is
//! repeated: a replica that is stopped holds nobody up.

use std::time::Duration;

use hopwire_model::{Moment, REPLICAS};

const NEWS_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct DiskRooms([Option<(u64, Moment)>; REPLICAS as usize]);

impl DiskRooms {
    pub fn note(&mut self, replica: u8, bytes: u64, now: Moment) {
        self.0[usize::from(replica)] = Some((bytes, now));
    }

    pub fn least(&self, now: Moment) -> Option<u64> {
        let news = self.0.iter().flatten().filter(|(_, heard_at)| now < *heard_at + NEWS_LASTS);
        news.map(|&(bytes, _)| bytes).min()
    }
}
