//! Turning work away, so that the rest is finished in time.
//!
//! Each request draws a [`Rank`] as it arrives: a random fraction of its caller's recent request
//! rate. A node whose queues are too long admits only ranks below a **bar**, which its [`gate`]
//! moves. That has two effects. Every caller gets the lesser of its own rate and the bar, so a
//! flood slows the flooder first. And all nodes refuse the *same* requests, so the work that one
//! node admits is seldom thrown away by the next.
//!
//! Saying no costs a full node nearly as many packets as saying yes, so it tells its bar to the
//! gateways that send it work. They keep all they have heard in their [`Bars`], and refuse on its
//! behalf.
//!
//! The signal is [`lag`], not the number of open transactions or how long they take. Those also
//! grow when a leader dies or an object is contended, and then refusing work would help nobody.

mod bars;
mod gate;
mod lag;

use rand::Rng;
use serde::{Deserialize, Serialize};

pub use self::bars::{Bars, Notices};
pub use self::gate::{Gate, Tolerance};
pub use self::lag::Lag;

/// In thousandths of a request a second. The lower, the surer of admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(u32);

impl Rank {
    /// Passes every bar. It is for work that has already cost a vote, or is bounded in another way.
    pub const FIRST: Self = Self(0);

    /// For one request of a caller that is making this many a second.
    pub fn draw(per_second: f32, random: &mut impl Rng) -> Self {
        Self::bar_at(per_second * random.random::<f32>())
    }

    /// The bar that lets each caller make this many requests a second through each gateway.
    pub fn bar_at(per_second: f32) -> Self {
        Self(((per_second * 1e3) as u32).max(1))
    }

    /// The inverse of [`Self::bar_at`]. Never zero, whatever a peer has said.
    pub fn per_second(self) -> f32 {
        self.0.max(1) as f32 / 1e3
    }

    pub fn passes(self, bar: Option<Self>) -> bool {
        self == Self::FIRST || bar.is_none_or(|bar| self < bar)
    }
}
