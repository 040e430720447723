//! What the models in `lab/spec` take for granted, held against everything that nodes say and
//! write, whether or not it commits.
//!
//! A model numbers its attempts and its versions, so in a model they cannot be confused. Here they
//! are drawn by real code. A client would notice two that share a name only if they also raced.

use std::collections::HashMap;
use std::fmt::Debug;
use std::hash::Hash;
use std::mem::{Discriminant, discriminant};

use hopwire_controller::{Command, Vote, unpack};
use hopwire_lane::Reply;
use hopwire_model::encoding::encode;
use hopwire_model::{
    AttemptId, ControllerId, EntryKind, GroupId, HistoryId, LogWrite, ObjectId, Plain, Revision,
    Time,
};
use hopwire_protocol::{AttemptStatus, LeaderRequest, Message, Origin, Prepare, Report, ToGateway};
use xxhash_rust::xxh3::xxh3_128;

use super::sign::{report_in, request_in};

/// Only ever looked up, so the order of these maps cannot disturb a seed.
#[derive(Default)]
pub struct Assumptions {
    /// What each revision of an object holds. `None` for a destruction.
    writes: HashMap<(ObjectId, Revision), Option<Plain>>,
    /// Each attempt's coordinator, origin and participants.
    attempts: HashMap<AttemptId, String>,
    /// The attempt whose transaction bears each serial.
    serials: HashMap<u64, AttemptId>,
    /// The sort of reply that each hand-over got, by its encoded id.
    replies: HashMap<Vec<u8>, Discriminant<Reply>>,
    /// A hash of the claims that each participant was asked to vote on.
    shares: HashMap<(AttemptId, ControllerId), u128>,
    proposals: HashMap<(AttemptId, ControllerId), Time>,
    /// The lowest that each participant has logged. A vote that never committed may have been cast again.
    logged_proposals: HashMap<(AttemptId, ControllerId), Time>,
    seals: HashMap<AttemptId, Time>,
    /// `None` for an abort.
    outcomes: HashMap<AttemptId, Option<HistoryId>>,
    /// A hash of the entry at each term and index of each group's log.
    entries: HashMap<(GroupId, u64, u64), u128>,
    is_forged: bool,
}

impl Assumptions {
    /// The models also assume that nodes do not lie. What follows a lie says nothing about them.
    pub fn note_forgery(&mut self) {
        self.is_forged = true;
    }

    pub fn is_forged(&self) -> bool {
        self.is_forged
    }

    pub fn forget_log_of(&mut self, group: GroupId) {
        self.entries.retain(|(of, ..), _| *of != group);
    }

    pub fn see_write(&mut self, group: GroupId, write: &LogWrite) {
        if self.is_forged {
            return;
        }
        for entry in &write.entries {
            let place = (group, entry.position.term, entry.position.index);
            if let GroupId::Controller(participant) = group
                && entry.kind == EntryKind::Command
                && !self.entries.contains_key(&place)
            {
                self.see_votes(participant, unpack(&entry.data).unwrap_or_default());
            }
            hold(&mut self.entries, place, xxh3_128(&entry.data), "a log position has one entry");
        }
    }

    /// A participant that is heard only as sealed never says what it proposed.
    fn see_votes(&mut self, participant: ControllerId, commands: Vec<Command>) {
        for command in commands {
            let Command::Yes(Vote { attempt, proposal, .. }) = command else { continue };
            assert!(proposal >= attempt.time, "{participant} logs {proposal:?} for {attempt:?}");
            let lowest = self.logged_proposals.entry((attempt, participant)).or_insert(proposal);
            *lowest = proposal.min(*lowest);
        }
    }

    pub fn hear(&mut self, message: &Message) {
        if self.is_forged {
            return;
        }
        if let Some((participant, LeaderRequest::Prepare(prepare))) = request_in(message) {
            self.hear_prepare(participant, prepare);
        } else if let Some(report) = report_in(message) {
            self.hear_report(report);
        } else if let Message::Gateway(_, ToGateway::LaneReply(id, reply)) = message {
            hold(&mut self.replies, encode(id), discriminant(reply), "a hand-over has one reply");
        }
    }

    fn hear_prepare(&mut self, participant: ControllerId, prepare: &Prepare) {
        let (attempt, coordinator) = (prepare.attempt, prepare.coordinator.address);
        // Which batch it follows is part of each participant's own share.
        let origin = prepare.lane().map_or(prepare.origin, |lane| Origin::Lane(lane.program));
        let whose = format!("{coordinator:?} as {origin:?} at {:?}", prepare.participants);
        hold(&mut self.attempts, attempt, whose, "no two attempts share an id");
        for part in &prepare.parts {
            let serial = attempt.serial + u64::from(part.place);
            hold(&mut self.serials, serial, attempt, "a batch has a block of serials to itself");
        }
        let claims = xxh3_128(&encode(&(prepare.origin, &prepare.parts)));
        hold(&mut self.shares, (attempt, participant), claims, "an attempt never changes");
        for claim in prepare.claims() {
            if let Some(write) = &claim.write {
                let (revision, plain) = (write.revision(), write.plain().cloned());
                let name = (claim.object.clone(), revision);
                hold(&mut self.writes, name, plain, "two writes never share a revision");
            }
        }
    }

    fn hear_report(&mut self, &Report { from: participant, attempt, ref status, .. }: &Report) {
        let outcome = match status {
            AttemptStatus::Sealed(time) => {
                assert!(*time >= attempt.time, "{participant} seals {attempt:?} at {time:?}");
                return hold(&mut self.seals, attempt, *time, "an attempt's seals name one time");
            }
            AttemptStatus::Yes(time) => {
                assert!(*time >= attempt.time, "{participant} proposes {time:?} for {attempt:?}");
                let vote = (attempt, participant);
                return hold(&mut self.proposals, vote, *time, "a participant votes once");
            }
            AttemptStatus::Committed(id) => Some(*id),
            AttemptStatus::Aborted(_)
            | AttemptStatus::Mistimed(_)
            | AttemptStatus::Misrouted(_) => None,
            AttemptStatus::Doubting | AttemptStatus::Forgotten => return,
        };
        hold(&mut self.outcomes, attempt, outcome, "an attempt has one outcome");
    }

    /// For when every attempt has ended.
    pub fn demand_identifiers_above_proposals(&self) {
        for (attempt, sealed) in &self.seals {
            if let Some(Some(id)) = self.outcomes.get(attempt) {
                assert_eq!(id.time, *sealed, "{attempt:?} commits at another time than its seals'");
            }
        }
        for ((attempt, participant), proposal) in
            self.proposals.iter().chain(&self.logged_proposals)
        {
            let sealed = self.seals.get(attempt);
            assert!(sealed.is_none_or(|it| it >= proposal), "{sealed:?} is below {proposal:?}");
            if let Some(Some(id)) = self.outcomes.get(attempt) {
                assert!(id.time >= *proposal, "{id} is below {participant}'s {proposal:?}");
            }
        }
    }
}

/// Demands that `name` always stands for the same thing.
fn hold<K, V>(known: &mut HashMap<K, V>, name: K, value: V, assumption: &str)
where
    K: Clone + Debug + Eq + Hash,
    V: Clone + Debug + PartialEq,
{
    let first = known.entry(name.clone()).or_insert_with(|| value.clone());
    assert!(*first == value, "ASSUMED: {assumption}, but {name:?} is {first:?} and {value:?}");
}
