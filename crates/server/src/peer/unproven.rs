//! The connections to the peer port that have yet to prove that they belong to the cluster.
//!
//! Silent ones could keep every place until they timed out, and no peer would get in. So when all
//! are taken, the oldest of whichever address has most makes way.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

/// Nodes that start together may share an address, and must not keep ousting each other.
const STAY_MIN: Duration = Duration::from_millis(200);

/// Oldest first.
#[derive(Default)]
pub struct Unproven(Vec<Arrival>);

struct Arrival {
    from: IpAddr,
    at: Instant,
    dismissal: oneshot::Sender<()>,
}

impl Unproven {
    /// What it returns ends if the connection must make way. Drop it when the handshake is over.
    pub fn enter(&mut self, from: IpAddr) -> oneshot::Receiver<()> {
        if self.0.len() == self.0.capacity() {
            self.forget_ended();
        }
        let (dismissal, dismissed) = oneshot::channel();
        self.0.push(Arrival { from, at: Instant::now(), dismissal });
        dismissed
    }

    pub async fn dismiss_one(&mut self) {
        self.forget_ended();
        let mut counts = HashMap::<IpAddr, usize>::new();
        self.0.iter().for_each(|arrival| *counts.entry(arrival.from).or_default() += 1);
        let chosen = (0..self.0.len()).min_by_key(|&place| Reverse(counts[&self.0[place].from]));
        if let Some(place) = chosen {
            sleep_until(self.0[place].at + STAY_MIN).await;
            self.0.remove(place);
        }
    }

    fn forget_ended(&mut self) {
        self.0.retain(|arrival| !arrival.dismissal.is_closed());
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_oldest_of_the_address_with_most_makes_way_but_not_at_once() {
        let (mut unproven, began) = (Unproven::default(), Instant::now());
        let mut waiting = [1, 2, 2, 2, 2].map(|host| unproven.enter([10, 0, 0, host].into()));
        waiting[1].close();
        unproven.dismiss_one().await;
        let is_dismissed = |place: usize| waiting[place].try_recv() == Err(TryRecvError::Closed);
        assert_eq!([0, 2, 3, 4].map(is_dismissed), [false, true, false, false]);
        assert!(began.elapsed() >= STAY_MIN);
    }
}
