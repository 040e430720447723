//! Bounds the memory behind open requests. The replica turns work away well before this does,
//! unless bodies are large or slow to arrive.

use tokio::sync::{Semaphore, SemaphorePermit};

use super::problem::{Code, Problem};

const PLACES: usize = 32_768;
/// A request takes one place, and one more for each this much of its body.
const BYTES_PER_PLACE: usize = 4 << 10;
/// A scan holds megabytes, and takes its turns on the replica's thread from payments.
const SCANS: usize = 8;

pub struct Admission {
    places: Semaphore,
    scans: Semaphore,
}

/// Given back when it is dropped.
pub struct Place<'a> {
    places: &'a Semaphore,
    taken: SemaphorePermit<'a>,
}

impl Default for Admission {
    fn default() -> Self {
        Self { places: Semaphore::new(PLACES), scans: Semaphore::new(SCANS) }
    }
}

impl Admission {
    pub fn admit(&self) -> Result<Place<'_>, Problem> {
        Ok(Place { places: &self.places, taken: take(&self.places, 1)? })
    }

    pub fn admit_scan(&self) -> Result<SemaphorePermit<'_>, Problem> {
        take(&self.scans, 1)
    }
}

impl Place<'_> {
    pub fn make_room_for(&mut self, body_bytes: usize) -> Result<(), Problem> {
        let lacking = (1 + body_bytes / BYTES_PER_PLACE).saturating_sub(self.taken.num_permits());
        if lacking > 0 {
            self.taken.merge(take(self.places, lacking)?);
        }
        Ok(())
    }
}

fn take(places: &Semaphore, count: usize) -> Result<SemaphorePermit<'_>, Problem> {
    let full = |_| Code::Overloaded.because("this node has too many open requests; wait");
    places.try_acquire_many(count.try_into().unwrap_or(u32::MAX)).map_err(full)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_bodies_leave_no_room_until_they_are_answered() {
        let admission = Admission::default();
        let mut place = admission.admit().unwrap();
        place.make_room_for((PLACES - 1) * BYTES_PER_PLACE).unwrap();
        assert!(admission.admit().is_err());
        drop(place);
        assert!(admission.admit().is_ok());
    }
}
