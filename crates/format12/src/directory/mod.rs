//! The directory's state machine. Whether a command took effect follows only from applying it, so
//! the rules are frozen here with the encodings.

mod catalog;
mod format16;
mod listed;
mod roster;
mod salvage;
mod schema;

use std::collections::{BTreeMap, VecDeque};

use serde::Deserialize;

use self::catalog::{Catalog, Change, Edition};
use self::format16::{Additions, Sixteen};
pub use self::listed::Listed;
use self::roster::{Motion, Roster};
use self::salvage::{Holders, Remnant};
use crate::Result;
use crate::disk::{Disk, Format, Step};
use crate::encoding::decode;
use crate::folders::controller_of;
use crate::item::{Digest, Stamp, Time};
use crate::lineage::Landmark;

const OBEYED_MAX: usize = 1024;

pub struct Directory {
    pub catalog: Listed,
    /// No node has shown a later time.
    pub ceiling: Time,
    /// How far each replica of a controller is known to have committed, by node.
    landmarks: BTreeMap<u16, Landmark>,
}

#[derive(Default, Deserialize)]
struct State<A> {
    catalog: Catalog<A>,
    roster: Roster,
    _arbiter: Arbiter,
    landmarks: BTreeMap<u16, Landmark>,
    /// The latest requests whose orders succeeded, oldest first.
    obeyed: VecDeque<u64>,
}

/// An attempt, its participants, a commit, and whether it comes after a loss.
type Referral = (Stamp, Vec<u16>, Option<Stamp>, bool);
type Arbiter = (Vec<(Stamp, Referral)>, Vec<(Stamp, Option<Stamp>)>, Time, bool);

#[derive(Deserialize)]
enum Entry<A> {
    Motion(Motion),
    Request { _subscriber: u16, id: u64, _taken_by: u16, order: Option<Order> },
    Refer { _origin: (u16, u64, u16), _referrals: Vec<Referral> },
    Landmarks(Vec<(u16, Landmark)>),
    Renew { above: Option<Edition>, mark: u32 },
    Salvage { remnant: Remnant<A>, holders: Holders },
    Lost { deployment: u64, mark: u32 },
}

#[derive(Deserialize)]
struct Order {
    change: Change,
    token: Digest,
    /// The version of the catalog that it was given against.
    seen: u64,
}

impl Directory {
    /// Applies all of the log, as if this replica had been elected.
    pub fn read(disk: &Disk) -> Result<Self> {
        match disk.format {
            Format::Twelve => Self::read_with::<()>(disk),
            Format::Sixteen => Self::read_with::<Sixteen>(disk),
        }
    }

    fn read_with<A: Additions>(disk: &Disk) -> Result<Self> {
        let start = disk.memory.as_deref().map_or_else(|| Some(State::<A>::default()), decode);
        let mut state = start.ok_or_else(|| disk.malformed("its checkpoint"))?;
        for (position, step) in &disk.steps {
            match step {
                Step::Apply(entry) => {
                    state
                        .apply(decode(entry).ok_or_else(|| disk.malformed("an entry of its log"))?);
                }
                Step::AcceptLoss => {
                    state.catalog.renew(position.term);
                    state.roster.has_lost_ceilings = true;
                }
            }
        }
        let State { catalog, roster, landmarks, .. } = state;
        Ok(Self { catalog: Listed::of(catalog), ceiling: roster.highest_ceiling(), landmarks })
    }

    pub fn landmark_of(&self, controller: u16) -> Landmark {
        let own =
            self.landmarks.iter().filter(|(node, _)| controller_of(**node) == Some(controller));
        own.map(|(_, landmark)| *landmark).max().unwrap_or_default()
    }
}

impl<A: Additions> State<A> {
    fn apply(&mut self, entry: Entry<A>) {
        match entry {
            Entry::Motion(motion) => self.roster.apply(motion),
            Entry::Request { id, order: Some(order), .. } => self.obey_once(id, order),
            Entry::Request { .. } | Entry::Refer { .. } => {}
            Entry::Landmarks(landmarks) => {
                for (node, landmark) in landmarks {
                    let known = self.landmarks.entry(node).or_default();
                    *known = landmark.max(*known);
                }
            }
            Entry::Renew { above, mark } => self.catalog.renew_above(above, mark),
            Entry::Salvage { mut remnant, holders } => {
                if !self.roster.has_lost_ceilings {
                    self.catalog.revoke_unknown_tokens_in(&mut remnant);
                }
                self.catalog.salvage(remnant, holders);
            }
            Entry::Lost { deployment, mark } => self.catalog.note_lost(deployment, mark),
        }
    }

    fn obey_once(&mut self, id: u64, Order { change, token, seen }: Order) {
        if !self.obeyed.contains(&id)
            && !self.catalog.has_ended(&token, self.roster.logged_time())
            && self.catalog.apply(change, seen).is_ok()
        {
            if self.obeyed.len() == OBEYED_MAX {
                self.obeyed.pop_front();
            }
            self.obeyed.push_back(id);
        }
    }
}
