//! How a controller's replica comes to lead.
//!
//! 1. **A trial** changes nothing. The replica asks its peers whether they hear a leader, and the
//!    directory for the record. It goes on only if a claim would be granted, so one that is cut off
//!    deposes nobody on its return.
//! 2. **It stands:** it saves a later term, and gathers votes if the landmark calls for them.
//! 3. **It claims** the term, again and again, until the record shows who has it.
//!
//! The invariants: **a claim or a vote leaves only once its term is durable,** and from then on the
//! replica acknowledges no earlier leader. **A replica leads only a term that the record grants to
//! this very incarnation,** and only once. A replica with a gap in its log neither claims nor votes,
//! since the library sees that log as ending at the checkpoint.

use std::collections::BTreeMap;

use hopwire_model::{LogPosition, Moment, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::group::Group;
use crate::group::scheme::Rules;
use crate::message::Body;
use crate::{Claimant, GroupReply, GroupRequest, Members, Refusal, TermRequest, Vote};

/// For how many election timeouts a replica that has stood, or has been granted a term, is left in
/// peace.
const TIMEOUTS_OF_GRACE: u32 = 2;

/// Between a controller's replicas, about who is to lead.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Canvass {
    Trial { last: LogPosition },
    Opinion(Opinion),
    AskVote { term: u64, last: LogPosition },
    Vote { term: u64, intact_to: Option<LogPosition> },
}

/// The answer to a trial. It promises nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Opinion {
    stance: Stance,
    pub term: u64,
    would_vote: bool,
    intact_to: Option<LogPosition>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stance {
    Leaderless,
    Loyal,
    /// It has just stood, and should be given time.
    Standing,
}

pub(in crate::group) struct Campaign {
    began_at: Moment,
    /// The leader asked for it, so nobody need be leaderless.
    is_handover: bool,
    /// It is for the first term of a split's child, whose replicas all have the same log.
    is_at_birth: bool,
    /// Each peer's latest, and when it came.
    opinions: BTreeMap<ReplicaId, (Moment, Opinion)>,
    /// When the directory was first and last heard,
    replied_at: Option<(Moment, Moment)>,
    /// and whether it has been since it was last asked.
    is_answered: bool,
    /// Why the last trial failed, if the directory would have refused it.
    refusal: Option<Refusal>,
    standing: Option<Standing>,
}

struct Standing {
    since: Moment,
    /// The peers'.
    votes: Vec<Vote>,
    is_claim_due: bool,
}

impl Campaign {
    pub fn note_reply(&mut self, now: Moment) {
        self.replied_at = Some((self.replied_at.map_or(now, |(first, _)| first), now));
        self.is_answered = true;
    }

    /// A vote outlasts its incarnation, since the next one is not named.
    pub fn forget(&mut self, peer: ReplicaId) {
        self.opinions.remove(&peer);
    }
}

impl Group {
    pub(in crate::group) fn stand_for_grant(&mut self, is_handover: bool) {
        let (now, timeout) = (self.now, self.settings.tuning.election_timeout);
        let mut backoff = self.doubts.backoff(now);
        if !self.takes_part() || self.is_disk_stalled(now) {
            self.end_candidacy();
        } else if self.standing().is_some_and(|it| self.is_in_grace(it.since) || self.may_win()) {
            self.ask_for_grant();
            backoff = None;
        } else {
            let campaign = &mut self.granted_mut().campaign;
            campaign.take_if(|it| is_handover || it.standing.is_some());
            let campaign = campaign.get_or_insert_with(|| Campaign {
                began_at: now,
                is_handover,
                is_at_birth: false,
                opinions: BTreeMap::new(),
                replied_at: None,
                is_answered: false,
                refusal: None,
                standing: None,
            });
            // Nothing tells a replica that the directory is back.
            if !std::mem::take(&mut campaign.is_answered) {
                backoff = backoff.map(|_| timeout);
            }
            self.inquire();
            self.peers().into_iter().for_each(|peer| self.send_trial(peer));
        }
        if !is_handover {
            self.election.retry(backoff, now, &mut self.random);
        }
    }

    pub(in crate::group) fn stand_at_birth(&mut self) {
        self.stand_for_grant(true);
        self.election.retry(None, self.now, &mut self.random);
        self.granted_mut().campaign.iter_mut().for_each(|it| it.is_at_birth = true);
    }

    /// Whether hearing the leader is no reason to give up.
    pub(in crate::group) fn is_taking_over(&self) -> bool {
        let Rules::Granted(granted) = &self.rules else { return false };
        let is_fresh = |it: &Campaign| it.standing.is_none() && self.is_recent(it.began_at);
        granted.campaign.as_ref().is_some_and(|it| it.is_handover && is_fresh(it))
    }

    /// A trial that went before the two had met was dropped.
    pub(in crate::group) fn note_meeting(&mut self, peer: ReplicaId) {
        if matches!(self.rules, Rules::Granted(_)) && self.is_candidate() {
            self.send_trial(peer);
        }
    }

    pub(in crate::group) fn handle_canvass(&mut self, from: ReplicaId, message: Canvass) {
        let (now, own_term) = (self.now, self.raft.term);
        match message {
            Canvass::Trial { last } => self.handle_trial(from, last),
            Canvass::Opinion(opinion) => {
                if let Some(campaign) = &mut self.granted_mut().campaign {
                    campaign.opinions.insert(from, (now, opinion));
                }
            }
            // The directory grants a term once, so a replica may vote for any number of claimants.
            Canvass::AskVote { term, last } if term >= own_term && self.takes_part() => {
                self.enter_term(term);
                if self.would_vote_for(last) {
                    let intact_to = self.intact_to();
                    self.send(from, Body::Canvass(Canvass::Vote { term, intact_to }));
                } else {
                    self.counters.votes_withheld += 1;
                }
            }
            Canvass::Vote { term, intact_to } if term == own_term => {
                if let Some(standing) = self.standing_mut()
                    && standing.votes.iter().all(|vote| vote.by != from)
                {
                    standing.votes.push(Vote { by: from, intact_to });
                }
            }
            Canvass::AskVote { .. } | Canvass::Vote { .. } => {}
        }
    }

    /// Takes the next step that the answers so far allow.
    pub(in crate::group) fn advance_campaign(&mut self) {
        let granted = self.granted();
        let Some(GroupReply { record, .. }) = &granted.reply else { return };
        let is_granted = (record.term, record.leader) == (self.raft.term, Some(self.claimant()));
        if is_granted && record.term > granted.led_in {
            // The log is as it was claimed with: only this term's leader could have changed it.
            return self.take_up_grant();
        }
        match (&granted.campaign, self.standing()) {
            (None, _) => {}
            (Some(_), None) => self.conclude_trial(),
            (Some(_), Some(standing)) => {
                let judged = self.judge(&self.claim(self.raft.term, standing.votes.clone()));
                if !matches!(judged, Ok(()) | Err(Refusal::LacksVotes)) {
                    self.end_candidacy();
                    self.election.restart(self.now, &mut self.random);
                }
            }
        }
    }

    /// To be called once every change so far has been given to the disk.
    pub(in crate::group) fn release_claim(&mut self) {
        let Some(standing) = self.standing().filter(|it| it.is_claim_due) else { return };
        if self.disk.busy_since().is_none() && self.may_win() {
            let claim = self.claim(self.raft.term, standing.votes.clone());
            self.assert_may_claim();
            self.granted_mut().request = Some(GroupRequest::Claim(claim));
            self.standing_mut().expect("it stands").is_claim_due = false;
        }
    }

    /// Why the directory would refuse its claim, and the members whose votes it lacks.
    pub(in crate::group) fn obstacle(&self) -> (Option<Refusal>, Vec<ReplicaId>) {
        let Rules::Granted(granted) = &self.rules else { return Default::default() };
        // While the directory is silent, that is why nobody leads.
        let is_current = |it: &&Campaign| {
            it.is_answered || it.replied_at.is_some_and(|(_, last)| self.is_in_grace(last))
        };
        let Some(campaign) = granted.campaign.as_ref().filter(is_current) else {
            return Default::default();
        };
        let members = granted.witnesses(self.settings.me).into_iter().flat_map(|(it, _)| it);
        let is_awaited = |it: &ReplicaId| {
            campaign.refusal == Some(Refusal::LacksVotes)
                && campaign.opinions.get(it).is_none_or(|_| self.is_doubted(*it))
        };
        (campaign.refusal, members.filter(is_awaited).collect())
    }

    /// The end of its log, unless its disk says that the log has been emptied or cut short.
    pub(in crate::group) fn intact_to(&self) -> Option<LogPosition> {
        (!self.is_incomplete && self.disk.saved().is_complete).then(|| self.last())
    }

    /// One that may not still inquires, so that its status can say why nobody leads.
    fn may_claim(&self) -> bool {
        self.last().index > 0 && self.would_vote_for(self.last())
    }

    fn would_vote_for(&self, last: LogPosition) -> bool {
        self.takes_part()
            && last >= self.last().max(self.known_commit()).max(self.granted().witnessed.highest)
    }

    fn send_trial(&mut self, peer: ReplicaId) {
        if self.may_claim() {
            self.send(peer, Body::Canvass(Canvass::Trial { last: self.last() }));
        }
    }

    fn handle_trial(&mut self, from: ReplicaId, last: LogPosition) {
        let stance = match self.standing() {
            Some(standing) if self.is_in_grace(standing.since) => Stance::Standing,
            _ if self.is_loyal() => Stance::Loyal,
            _ => Stance::Leaderless,
        };
        let would_vote = self.would_vote_for(last);
        if would_vote && self.stands_before(from) {
            self.granted_mut().rival_stood_at = Some(self.now);
        }
        let intact_to = self.intact_to().filter(|_| self.takes_part());
        let opinion = Opinion { stance, term: self.raft.term, would_vote, intact_to };
        self.send(from, Body::Canvass(Canvass::Opinion(opinion)));
    }

    fn conclude_trial(&mut self) {
        let granted = self.granted();
        let (Some(campaign), Some(reply)) = (&granted.campaign, &granted.reply) else { return };
        if !campaign.replied_at.is_some_and(|(_, last)| self.is_recent(last)) {
            return;
        }
        let opinions = || campaign.opinions.iter().filter(|(_, (at, _))| self.is_recent(*at));
        // A term that nobody was granted will do again, so rivals do not outbid each other.
        let unused = reply.record.term.max(self.last().term) + 1;
        let term =
            opinions().map(|(_, (_, it))| it.term).fold(unused.max(self.raft.term), u64::max);
        let willing = opinions().filter(|(_, (_, it))| it.would_vote);
        let votes = willing.map(|(&by, (_, it))| Vote { by, intact_to: it.intact_to }).collect();
        let refusal = match self.may_claim() {
            true => self.judge(&self.claim(term, votes)).err(),
            false => Some(Refusal::BelowLandmark),
        };
        let is_due = !self.is_disk_stalled(self.now)
            && (self.is_taking_over() || self.is_its_turn(campaign, reply));
        let mut campaign = self.granted_mut().campaign.take().expect("it was there");
        campaign.refusal = refusal;
        let stands = is_due && refusal.is_none() && !self.awaits_witnesses();
        if stands {
            self.enter_term(term);
            self.step_down();
            self.election.note_candidacy(self.now, &mut self.random);
            self.election.retry(None, self.now, &mut self.random);
            campaign.standing =
                Some(Standing { since: self.now, votes: Vec::new(), is_claim_due: true });
        }
        self.granted_mut().campaign = Some(campaign);
        if stands {
            self.ask_for_grant();
        }
    }

    /// Whether the group needs a leader, and no rival should go first. A peer is asked only whether
    /// it hears a leader: one with a longer log may be unable to claim.
    fn is_its_turn(&self, campaign: &Campaign, GroupReply { record, .. }: &GroupReply) -> bool {
        let (tuning, granted) = (&self.settings.tuning, self.granted());
        let is_member = |peer: &ReplicaId| record.landmark.members.replicas.contains(peer);
        let with = |stance| {
            let opinions = campaign.opinions.iter();
            opinions.filter(move |(_, (at, it))| it.stance == stance && self.is_recent(*at))
        };
        let members = campaign.opinions.iter().filter(|(peer, _)| is_member(peer));
        let member_heard_at = members.map(|(_, (at, _))| *at).fold(campaign.began_at, Moment::max);
        // A lone survivor leads once it has a newcomer to feed.
        let is_alone = self.now.since(member_heard_at) >= tuning.alone_after;
        let is_needed = with(Stance::Leaderless).any(|(peer, _)| is_alone || is_member(peer));

        let is_rival_new = record.term > record.landmark.position.term
            && record.leader.is_some_and(|it| it.replica != self.settings.me)
            && self.is_in_grace(granted.term_seen_at);
        let is_rival_first = campaign.replied_at.is_some_and(|(first, _)| self.is_recent(first))
            && granted.rival_stood_at.is_some_and(|at| self.is_recent(at));
        is_needed && !is_rival_new && !is_rival_first && with(Stance::Standing).next().is_none()
    }

    /// Asks for what it still lacks: the votes, or else the grant.
    fn ask_for_grant(&mut self) {
        self.standing_mut().expect("it stands").is_claim_due = true;
        if !self.may_win() {
            let ask = Canvass::AskVote { term: self.raft.term, last: self.last() };
            self.peers().into_iter().for_each(|peer| self.send(peer, Body::Canvass(ask)));
        }
    }

    /// The term opens with the landmark's members, and in full if all have just shown that they
    /// are there and up to date.
    fn take_up_grant(&mut self) {
        let (me, granted) = (self.settings.me, self.granted());
        let landmark = &granted.reply.as_ref().expect("it holds the grant").record.landmark;
        let Members { epoch, replicas, .. } = landmark.members;
        let intact_to = |member: ReplicaId| {
            let opinion = granted.campaign.as_ref().and_then(|it| it.opinions.get(&member));
            let opinion =
                opinion.filter(|(at, _)| self.is_in_grace(*at) && !self.is_doubted(member));
            if member == me { self.intact_to() } else { opinion?.1.intact_to }
        };
        let is_at_birth = granted.campaign.as_ref().is_some_and(|it| it.is_at_birth);
        let is_full = replicas.contains(&me)
            && (is_at_birth || replicas.iter().all(|&it| intact_to(it) >= Some(landmark.position)));
        let members = self.in_full(epoch, replicas).filter(|_| is_full);
        self.lead();
        let opening = self.last();
        let granted = self.granted_mut();
        (granted.led_in, granted.landmarks) = (opening.term, Default::default());
        granted.note_new_entry(opening);
        self.open_term(members.unwrap_or(Members::short(epoch, replicas)));
    }

    fn may_win(&self) -> bool {
        let claim = self.standing().map(|it| self.claim(self.raft.term, it.votes.clone()));
        !self.awaits_witnesses()
            && self.last() >= self.granted().witnessed.highest
            && claim.is_some_and(|claim| self.judge(&claim).is_ok())
    }

    fn claim(&self, term: u64, mut votes: Vec<Vote>) -> TermRequest {
        votes.push(Vote { by: self.settings.me, intact_to: self.intact_to() });
        TermRequest { term, by: self.claimant(), last: self.last(), votes }
    }

    fn judge(&self, claim: &TermRequest) -> Result<(), Refusal> {
        let reply = self.granted().reply.as_ref().expect("a trial ends only with a reply");
        reply.record.judge_claim(claim, &reply.hosts)
    }

    fn claimant(&self) -> Claimant {
        Claimant { replica: self.settings.me, incarnation: self.fences.own() }
    }

    fn is_in_grace(&self, since: Moment) -> bool {
        self.now.since(since) < self.settings.tuning.election_timeout * TIMEOUTS_OF_GRACE
    }

    fn standing(&self) -> Option<&Standing> {
        self.granted().campaign.as_ref()?.standing.as_ref()
    }

    fn standing_mut(&mut self) -> Option<&mut Standing> {
        self.granted_mut().campaign.as_mut()?.standing.as_mut()
    }
}
