//! What the tasks of one node say only to each other. None of it is lost, and no peer can say it.

use std::time::Duration;

use hopwire_consensus::{GroupReply, GroupRequest};
use hopwire_directory::{CatalogVersion, Decisions, Referral, SettledMark};
use hopwire_lane::InLine;
use hopwire_model::{
    Caller, ControllerId, Digest, GroupId, ObjectId, Step, StoredBytes, Subject, Time,
};
use hopwire_protocol::{Failure, Job, Run};

#[derive(Debug)]
pub enum Local {
    /// To a replica: give this back to the executor once it is worth another try.
    Wait(ControllerId, Obstacle, Job),
    /// To a replica that was busy: make this program's next read for it.
    Serve(ControllerId, Box<Run>),
    /// Keep this program here, and bring it what it has prefetched.
    Gather(Box<Run>),
    /// Keep this program until the object that it needs is leased again.
    AwaitLease(Box<Run>),
    /// This program is in the catalog, and will be wanted.
    Compile(Digest),
    /// Counts fuel that was burnt outside the executor against its payer's quota.
    Charge(Caller, u64),

    /// From a leader to a gateway: deliver this letter.
    Deliver {
        from: ControllerId,
        serial: u64,
        delivery: Delivery,
    },
    /// From a gateway to a leader: a run of one of its deliveries has cost this poster so much fuel.
    Spent {
        to: ControllerId,
        poster: Caller,
        fuel: u64,
        /// Its letter, if the run was long.
        long: Option<ObjectId>,
    },
    Delivered {
        to: ControllerId,
        serial: u64,
        result: Result<(), Failure>,
    },

    /// From a gateway: bring the catalog up to date, for the transaction with this serial.
    Refresh {
        gateway: u8,
        serial: u64,
    },
    Refreshed {
        gateway: u8,
        serial: u64,
        is_fresh: bool,
    },

    /// From a split's parent: its child has a store here, and may be started.
    Born {
        child: ControllerId,
        /// The parent leads here, and the child has never run.
        is_to_lead: bool,
    },

    /// From a replica, for the directory.
    Settled(ControllerId, SettledMark),
    /// From a leader, for the directory to decide. It is sent once, to a replica that `times_sent` picks.
    Refer {
        from: ControllerId,
        referrals: Vec<Referral>,
        times_sent: u8,
    },
    Decided {
        to: ControllerId,
        decisions: Decisions,
    },
    /// From a replica, about its group's term or landmark. It is sent once, in the node's next batch.
    ToDirectory(ControllerId, GroupRequest),
    /// To the replica that asked, and for a landmark that was awaited to every replica of the group.
    FromDirectory(ControllerId, Box<GroupReply>),
    /// From a replica, for the storage quotas.
    Stored(ControllerId, StoredBytes),
    /// For housekeeping to tell the directory: this group has done as the order of this epoch says.
    Reached(GroupId, Step),
}

#[derive(Debug)]
pub struct Delivery {
    pub letter: ObjectId,
    pub retries: u32,
    pub timeout: Duration,
    /// When a timer is due. The request's time is never earlier.
    pub not_before: Time,
    /// Another poster's letters wait behind this one.
    pub holds_up_others: bool,
    pub in_line: Option<InLine>,
    /// It is beyond the places that every poster has.
    pub is_earned: bool,
}

/// What keeps a replica from serving a program or a read just now.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// The closed timestamp is below this time.
    Open(Time),
    /// A pending vote could change this, at or below this time.
    Pending(Subject, Time),
    /// A pending vote would overwrite this.
    Writer(ObjectId),
    /// The replica has no leader, or the node lacks something. Looked at again on every tick.
    NotReady,
    /// The object has gone to the child of a split, which this node has yet to hear of.
    Child,
    /// What was asked for is damaged, and being repaired. It too is looked at on every tick.
    Damage,
    /// The log does not yet shut out requests from before this deployment.
    Deployment(CatalogVersion),
}

impl Obstacle {
    /// What another transaction is in the way of.
    pub fn subject(&self) -> Option<Subject> {
        match self {
            Self::Pending(subject, _) => Some(subject.clone()),
            Self::Writer(object) => Some(Subject::Object(object.clone())),
            Self::Open(_) | Self::NotReady | Self::Child | Self::Damage | Self::Deployment(_) => {
                None
            }
        }
    }
}
