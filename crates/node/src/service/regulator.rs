//! Moves a node's share so that it carries what it can, and says how many groups it may lead.
//!
//! Lag alone moves nothing: the node must also have an impairment that its peers lack. It then cuts
//! its share quickly while work waits, and adds to it slowly while none does, as TCP does. Leads go
//! last and return last, because moving one interrupts its group.

#[cfg(test)]
mod tests;

use std::time::Duration;

use hopwire_model::{Impairment, Moment, Service, ServiceState};

const WHOLE: f32 = Service::WHOLE_SHARE as f32;
/// What a cut leaves.
const KEPT: f32 = 0.7;
/// At this lag, in multiples of the governor's target, timeouts are near, and a cut counts twice. If its
/// turns wait so long, a node gives up its leads, and asks the governor for help until they have gone.
const DIRE_STRAIN: f32 = 3.0;
/// Peers and clients take about this long to obey a cut.
const CUT_EVERY: Duration = Duration::from_millis(150);
/// A smaller share is not worth the hops.
const SHARE_MIN: f32 = 5.0;
/// A node whose turns still wait with so small a share gives up its leads.
const YIELD_LEADS_BELOW: f32 = 25.0;
/// The points that a calm round adds to the share of a node that is well, and of one that is still weak.
const GAIN: f32 = 3.0;
const WEAK_GAIN: f32 = 1.0;
/// After this a return no longer explains a lag.
const RETURN_LASTS: Duration = Duration::from_secs(30);
const LEAD_EVERY: Duration = Duration::from_millis(500);
/// A node with many leads takes them back several at a time.
const LEAD_STEPS_MAX: u16 = 8;
/// How long a node that is still weak must carry its whole share before it tries to lead again.
const WEAK_LEADS_AFTER: Duration = Duration::from_secs(20);

/// What one round has found.
#[derive(Clone, Copy, Default)]
pub struct Signs {
    /// Why the node is out.
    pub outage: Option<Impairment>,
    pub weakness: Option<Weakness>,
    pub was_paused: bool,
    pub is_loaded: bool,
    /// At least half of its peers are in full service, and so can take what it passes on.
    pub has_cover: bool,
    /// At most a quarter of its peers lag.
    pub have_peers_room: bool,
    /// Its lag, in multiples of the governor's target.
    pub strain: f32,
    /// The same without its program queue, which drains by itself once programs go elsewhere.
    pub turn_strain: f32,
    /// How many controllers prefer it as their leader.
    pub preferred_leads: u16,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Weakness {
    /// With its speed, as a fraction of its peers'.
    Cores(f32),
    Disk,
}

pub struct Regulator {
    share: f32,
    /// How many of its preferred leads it may have. `None` is all of them.
    leads: Option<u16>,
    is_out: bool,
    cause: Option<Impairment>,
    /// Whether its lag is its own to cure.
    is_excused: bool,
    returning_until: Moment,
    last_strain: f32,
    are_turns_dire: bool,
    /// When the share was last cut or made whole, or the leads last changed.
    changed_at: Moment,
}

impl Default for Regulator {
    fn default() -> Self {
        Self {
            share: WHOLE,
            leads: None,
            is_out: false,
            cause: None,
            is_excused: false,
            returning_until: Moment(0),
            last_strain: 0.0,
            are_turns_dire: false,
            changed_at: Moment(0),
        }
    }
}

impl Regulator {
    pub fn step(&mut self, signs: Signs, now: Moment) {
        if !signs.is_loaded {
            let (is_out, cause) = (signs.outage.is_some(), signs.outage);
            *self = Self { is_out, cause, ..Self::default() };
            return;
        }
        self.is_out = signs.outage.is_some();
        if self.is_out || signs.was_paused {
            (self.share, self.leads, self.is_excused) = (0.0, Some(0), true);
            self.cause = signs.outage.or(Some(Impairment::Returning));
            self.returning_until = now + RETURN_LASTS;
            return;
        }
        let weakness = signs.weakness.filter(|_| signs.has_cover);
        self.is_excused = weakness.is_some() || signs.has_cover && now < self.returning_until;
        self.are_turns_dire = signs.turn_strain >= DIRE_STRAIN;
        let is_too_weak = self.share < YIELD_LEADS_BELOW && signs.turn_strain >= 1.0;
        if self.is_excused && (is_too_weak || self.are_turns_dire) {
            self.leads = Some(0);
        }
        // A node that has been relieved no longer looks weak, but would lag again with its whole share.
        let follows_its_lag =
            self.is_excused || self.share < WHOLE && signs.has_cover && signs.have_peers_room;
        match weakness {
            // Votes and reads wait for a slow disk however little else the node does.
            Some(Weakness::Disk) => (self.share, self.leads) = (0.0, Some(0)),
            _ if follows_its_lag && signs.strain >= 0.5 => self.cut(weakness, signs.strain, now),
            _ if follows_its_lag && signs.strain >= 0.25 => {}
            _ => self.restore(weakness.is_some(), signs.preferred_leads, now),
        }
        self.last_strain = signs.strain;
        self.cause = match weakness {
            _ if self.share == WHOLE && self.leads.is_none() => None,
            Some(Weakness::Cores(_)) => Some(Impairment::Cores),
            Some(Weakness::Disk) => Some(Impairment::Disk),
            None => Some(Impairment::Returning),
        };
        if self.cause.is_none() {
            self.returning_until = Moment(0);
        }
    }

    fn cut(&mut self, weakness: Option<Weakness>, strain: f32, now: Moment) {
        let is_draining = strain < (0.9 * self.last_strain).min(DIRE_STRAIN);
        let kept = if strain < DIRE_STRAIN { KEPT } else { KEPT * KEPT };
        if is_draining || self.share < WHOLE && now < self.changed_at + CUT_EVERY {
            return;
        }
        self.share = match weakness {
            Some(Weakness::Cores(speed)) if self.share == WHOLE => WHOLE * speed.clamp(0.3, kept),
            _ if self.share * kept < SHARE_MIN => 0.0,
            _ => self.share * kept,
        };
        self.changed_at = now;
    }

    fn restore(&mut self, is_weak: bool, preferred_leads: u16, now: Moment) {
        let pause = if is_weak { WEAK_LEADS_AFTER } else { LEAD_EVERY };
        if self.share < WHOLE {
            self.share = WHOLE.min(self.share + if is_weak { WEAK_GAIN } else { GAIN });
            if self.share == WHOLE {
                self.changed_at = now;
            }
        } else if let Some(leads) = self.leads.filter(|_| now >= self.changed_at + pause) {
            let more = leads + preferred_leads.div_ceil(LEAD_STEPS_MAX);
            (self.leads, self.changed_at) = (Some(more).filter(|&it| it < preferred_leads), now);
        }
    }

    pub fn service(&self) -> Service {
        let (state, share) = match self.leads {
            _ if self.is_out => (ServiceState::Out, 0.0),
            Some(0) => (ServiceState::FollowerOnly, self.share),
            _ => (ServiceState::Serving, self.share),
        };
        Service { state, share: share as u8, cause: self.cause }
    }

    /// How many of its preferred leads it may have. `None` is all of them.
    pub fn leads(&self) -> Option<u16> {
        self.leads
    }

    /// Whether only admitting less would cure its lag. A node that `is_needed` has work that no other
    /// can take. One that is not may lag and fall behind, and nothing waits for it.
    pub fn is_heard(&self, is_needed: bool) -> bool {
        !self.is_excused || is_needed && (self.share == 0.0 || self.are_turns_dire)
    }
}
