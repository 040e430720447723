//! What a gateway carries from one transaction to the next.

use hopwire_protocol::{Address, Task};
use hopwire_task::View;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::arrival::GuessLead;
use crate::blame::Blame;
use crate::coordinator::Reminders;
use crate::hand_over::LaneHints;
use crate::time_ahead::Leads;
use crate::transaction::Pauses;
use crate::trips::Trips;
use crate::witnesses::Witnesses;

pub struct Memory {
    /// Among its node's gateways.
    pub index: u8,
    pub witnesses: Witnesses,
    pub guess_lead: GuessLead,
    pub blame: Blame,
    pub leads: Leads,
    pub lanes: LaneHints,
    pub reminders: Reminders,
    pub pauses: Pauses,
    pub trips: Trips,
    pub random: ChaCha8Rng,
}

impl Memory {
    pub fn new(index: u8, seed: u64) -> Self {
        let (witnesses, blame, leads, lanes, reminders, pauses) = Default::default();
        Self {
            index,
            witnesses,
            guess_lead: GuessLead::default(),
            blame,
            leads,
            lanes,
            reminders,
            pauses,
            trips: Trips::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn address(&self, view: &View) -> Address {
        Address { node: view.me, task: Task::Gateway(self.index) }
    }
}
