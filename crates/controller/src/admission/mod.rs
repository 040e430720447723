//! Turning work away, so that the rest is finished in time.
//!
//! A request's [`Rank`] is the number of its caller's requests that its gateway already has under
//! way. A node whose queues are too long admits only ranks below a **bar**, which its [`gate`]
//! moves. That has three effects. The callers that ask most are held back first. All nodes refuse
//! the *same* requests, so the work that one admits is seldom thrown away by the next. And a bar
//! is a window, as in TCP: when the cluster slows, less is let in at once, with no measurement to
//! wait for.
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
mod rooms;
mod slowness;
mod space;

use rand::Rng;
use serde::{Deserialize, Serialize};

pub use self::bars::{Bars, Notices};
pub use self::gate::{Gate, Tolerance};
pub use self::lag::Lag;
pub use self::rooms::DiskRooms;
pub use self::slowness::Slowness;
pub use self::space::FullDisks;

/// In thousandths of a request. The lower, the surer of admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(u32);

impl Rank {
    /// Passes every bar. It is for work that has already cost a vote, or is bounded in another way.
    pub const FIRST: Self = Self(0);

    const ONE: u32 = 1_000;

    /// For a request whose caller has `open` others under way. The random fraction lets a bar
    /// refuse a share of the callers that have none.
    pub fn behind(open: usize, random: &mut impl Rng) -> Self {
        Self(Self::bar_at(open).0.saturating_add(random.random_range(1..Self::ONE)))
    }

    /// The bar that lets each caller have this many under way at each gateway.
    pub fn bar_at(open: usize) -> Self {
        Self(u32::try_from(open).unwrap_or(u32::MAX).saturating_mul(Self::ONE))
    }

    pub fn passes(self, bar: Option<Self>) -> bool {
        self == Self::FIRST || bar.is_none_or(|bar| self < bar)
    }
}
