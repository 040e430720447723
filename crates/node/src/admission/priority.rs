//! Who is refused first when there is no room for everybody.

use rand::Rng;

/// In thousandths of a request. The lower, the surer of admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority(pub(super) u32);

impl Priority {
    /// Passes every threshold. It is for work that is bounded in another way.
    pub const FIRST: Self = Self(0);

    pub(super) const ONE: u32 = 1_000;

    /// For a request whose caller has `open` others under way. The random fraction lets a threshold
    /// refuse a share of the callers that have none.
    pub fn behind(open: usize, random: &mut impl Rng) -> Self {
        Self(Self::threshold_at(open).0.saturating_add(random.random_range(1..Self::ONE)))
    }

    /// The threshold that lets each caller have this many under way at each gateway.
    pub fn threshold_at(open: usize) -> Self {
        Self(u32::try_from(open).unwrap_or(u32::MAX).saturating_mul(Self::ONE))
    }

    pub fn passes(self, threshold: Option<Self>) -> bool {
        self == Self::FIRST || threshold.is_none_or(|threshold| self < threshold)
    }
}
