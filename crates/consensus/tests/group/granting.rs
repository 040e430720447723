//! A directory that forgets nothing, for a controller's group to ask. It is as far away as a peer.

use std::collections::BTreeMap;

use hopwire_consensus::{Aim, GroupRecord, GroupReply, GroupRequest, Hosts};
use rand::Rng;

use crate::world::{NODES, World};

pub struct Grantor {
    pub record: GroupRecord,
    pub revoked: Vec<u8>,
    /// The nodes that cannot reach it, nor it them.
    pub cut_off: Vec<u8>,
    /// How long it takes to log a request.
    pub commit_ms: u64,
    pub requests: u64,
    in_flight: BTreeMap<u64, Vec<(u8, Mail)>>,
}

#[derive(Clone)]
enum Mail {
    Request(GroupRequest),
    Reply(GroupReply),
}

impl Grantor {
    pub fn new(aim: Aim) -> Self {
        Self {
            record: GroupRecord::founding(aim),
            revoked: Vec::new(),
            cut_off: Vec::new(),
            commit_ms: 0,
            requests: 0,
            in_flight: BTreeMap::new(),
        }
    }
}

impl World {
    pub fn grantor(&mut self) -> &mut Grantor {
        self.grantor.as_mut().expect("the group is a controller")
    }

    pub fn record(&self) -> &GroupRecord {
        &self.grantor.as_ref().expect("the group is a controller").record
    }

    pub fn stop_directory(&mut self) {
        self.grantor().cut_off = NODES.into();
    }

    pub fn ask_grantor(&mut self, node: u8, request: GroupRequest) {
        let grantor = self.grantor();
        grantor.requests += 1;
        let wait_ms = if request == GroupRequest::Inquiry { 0 } else { grantor.commit_ms };
        self.post(node, Mail::Request(request), wait_ms);
    }

    pub fn advance_grantor(&mut self) {
        let (now, now_ms) = (self.now(), self.now_ms);
        let due = self.grantor.as_mut().and_then(|it| it.in_flight.remove(&now_ms));
        for (node, mail) in due.unwrap_or_default() {
            let paused_until = self.machine(node).paused_until;
            match mail {
                Mail::Request(request) => self.judge(node, &request),
                Mail::Reply(_) if paused_until > now_ms => {
                    self.grantor().in_flight.entry(paused_until).or_default().push((node, mail));
                }
                Mail::Reply(reply) => {
                    if let Some(process) = &mut self.machine(node).process {
                        process.group.handle_reply(reply, now);
                        self.obey(node);
                    }
                }
            }
        }
    }

    fn judge(&mut self, node: u8, request: &GroupRequest) {
        let (hosted, hosts) = (self.map.hosted, self.hosts());
        let Grantor { record, revoked, .. } = self.grantor();
        let revoked =
            hosted.into_iter().filter(|it| revoked.contains(&(it.node.0 as u8))).collect();
        let known = Hosts { hosted, revoked };
        // The reply shows a refusal.
        _ = record.apply(request, &known);
        let reply = GroupReply { record: record.clone(), hosts: known };
        let is_for_all = matches!(request, GroupRequest::Landmark { is_awaited: true, .. });
        for node in if is_for_all { hosts } else { vec![node] } {
            self.post(node, Mail::Reply(reply.clone()), 0);
        }
    }

    fn post(&mut self, node: u8, mail: Mail, wait_ms: u64) {
        if self.grantor().cut_off.contains(&node) || self.random.random_bool(self.weather.loss) {
            return;
        }
        for _ in 0..=u8::from(self.random.random_bool(self.weather.duplication)) {
            let at = self.arrival() + wait_ms;
            self.grantor().in_flight.entry(at).or_default().push((node, mail.clone()));
        }
    }
}
