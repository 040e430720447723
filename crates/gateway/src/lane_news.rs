//! What busy lanes have told a gateway: that they are crowded, and which objects have side lanes.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use hopwire_lane::{LaneId, News, ProgramId, Usage};
use hopwire_model::{Call, Claim, ControllerId, Moment, ObjectId};
use hopwire_protocol::{Message, ToLane};
use hopwire_task::{Outputs, View};

/// A lane that is still busy will have sent more by then.
const BELIEVED_FOR: Duration = Duration::from_millis(750);
const KEPT_REMEMBERED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LaneNews {
    heard: HashMap<ProgramId, Heard>,
    /// The objects from which a transaction was twice kept, and until when that is remembered.
    kept: HashMap<ObjectId, Moment>,
}

struct Heard {
    news: News,
    until: Moment,
    /// How many have gone to side lanes since, for each object.
    hand_overs: BTreeMap<ObjectId, u32>,
    is_stuck: bool,
}

impl LaneNews {
    /// The lane is answered if it has side lanes, whose work it cannot see. `index` is this gateway's.
    pub fn hear(&mut self, news: News, index: u8, view: &View, out: &mut Outputs) {
        let (LaneId { program, host, node }, is_spread) = (news.lane, !news.busy.is_empty());
        let until = view.now + view.stretched(BELIEVED_FOR);
        let heard = Heard { news, until, hand_overs: BTreeMap::new(), is_stuck: false };
        let earlier = self.heard.insert(program, heard);
        if is_spread {
            let (hand_overs, is_stuck) =
                earlier.map(|it| (it.hand_overs, it.is_stuck)).unwrap_or_default();
            let usage = Usage { program, gateway: (view.me, index), hand_overs, is_stuck };
            out.send(node, Message::Lane(host, ToLane::Usage(usage.into())));
        }
    }

    pub fn is_crowded(&self, program: ProgramId) -> bool {
        self.heard.get(&program).is_some_and(|heard| heard.news.is_crowded)
    }

    /// The host of the side lane that has all the busy objects of this run, and one of those. Letters
    /// always go to the main lane.
    pub fn side<'a>(
        &self,
        program: ProgramId,
        (call, claims): (&Call, &'a [Claim]),
    ) -> Option<(ControllerId, &'a ObjectId)> {
        let is_of_use = |heard: &&Heard| !heard.news.busy.is_empty() && !call.is_delivery();
        let busy = &self.heard.get(&program).filter(is_of_use)?.news.busy;
        let mut used = claims.iter().filter_map(|it| Some((*busy.get(&it.object)?, &it.object)));
        let (side, object) = used.next()?;
        Some((side?, object)).filter(|_| used.all(|(other, _)| other == side))
    }

    pub fn note_hand_over(&mut self, program: ProgramId, object: &ObjectId) {
        if let Some(heard) = self.heard.get_mut(&program) {
            *heard.hand_overs.entry(object.clone()).or_default() += 1;
        }
    }

    /// A transaction has twice been kept from `object`. In a full lane one slow rival can do that, so it
    /// means little unless another has lately fared the same.
    pub fn has_kept_another(&mut self, object: &ObjectId, now: Moment) -> bool {
        self.kept.insert(object.clone(), now + KEPT_REMEMBERED_FOR).is_some()
    }

    /// A transaction cannot have its object, or cannot reach its side lane.
    pub fn note_stuck(&mut self, program: ProgramId) {
        self.heard.get_mut(&program).into_iter().for_each(|heard| heard.is_stuck = true);
    }

    pub fn forget(&mut self, now: Moment) {
        self.heard.retain(|_, heard| now < heard.until);
        self.kept.retain(|_, until| now < *until);
    }
}
