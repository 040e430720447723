//! Closing the cluster when so many machines have rebooted that it may have gone back in time.
//!
//! Old disks look just like a power cut, but a snapshot, a copy on another machine and a disk that lied
//! about its syncs all come with a new boot. A node that starts without a *boot note* is therefore
//! *unproven*. It asks its peers whether they are too, before it helps the cluster to serve:
//!
//! - **Its replica of the directory tells no time** until every quorum has a proven voter. If the
//!   unproven voters are a quorum, it has the directory close the cluster.
//! - **Its replica of a controller claims no term** until some member is proven. If none is, it has the
//!   directory close the cluster.
//!
//! A node is proven once each of its replicas has caught up in that way, or once the cluster is closed.
//! Only then does it get a boot note, and only then is it ready. `lab/spec/src/reboots.rs` checks the rule.
//!
//! A closure that a replica of the directory finds at its start does not prove that replica, since the disks
//! may have gone back to before its confirmation. It asks as usual, and so the closure may get a new name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use hopwire_consensus::{GroupReply, GroupRequest};
use hopwire_directory::{
    CatalogVersion, ClosureName, Command, Directory, Electorate, Evidence, since,
};
use hopwire_model::{ControllerId, GroupId, Moment, NodeId, ReplicaSet, Store};
use hopwire_protocol::{Message, ToNode};
use hopwire_task::{Outputs, View};
use parking_lot::Mutex;

use crate::Node;

const ASK_EVERY: Duration = Duration::from_millis(100);
/// How long a claim waits for a silent member, if the directory's landmark covers every commit anyway.
/// A closure gets a new name after the same silence, which costs its operator little.
const SILENCE_BORNE_FOR: Duration = Duration::from_millis(400);

/// What housekeeping shares with the directory's replica, and with the node's status.
pub struct Boot {
    is_proven: AtomicBool,
    is_directory_proven: AtomicBool,
    /// From when the directory's replica has caught up.
    electorate: Mutex<Option<Electorate>>,
    /// The voters that it waits to hear from.
    awaited: Mutex<Vec<NodeId>>,
}

/// Housekeeping's part.
#[derive(Default)]
pub struct Reboots {
    /// These are empty once the node is proven.
    proven: BTreeSet<ControllerId>,
    members: BTreeMap<ControllerId, Members>,
    inquiries: BTreeMap<GroupId, Inquiry>,
    claims: BTreeMap<ControllerId, GroupRequest>,
    /// Of the first catalog that the directory vouched for. Any later one is from after the reboot.
    first_version: Option<CatalogVersion>,
    /// The operator's, until it has been judged.
    evidence: Option<(ClosureName, Evidence)>,
}

/// By the directory's latest record of a controller.
struct Members {
    /// Without the revoked, which can vouch for nothing.
    replicas: ReplicaSet,
    /// The group commits without the directory, so only these have its last commits.
    is_full: bool,
}

struct Inquiry {
    question: u64,
    began_at: Moment,
    ask_at: Moment,
    /// Whether each node that has answered is proven.
    answers: BTreeMap<NodeId, bool>,
}

/// What housekeeping is to send to the directory.
#[derive(Default)]
pub struct Steps {
    pub claims: Vec<(ControllerId, GroupRequest)>,
    pub command: Option<Command>,
}

impl Boot {
    pub fn new(has_note: bool) -> Self {
        let (electorate, awaited) = Default::default();
        Self {
            is_proven: has_note.into(),
            is_directory_proven: has_note.into(),
            electorate,
            awaited,
        }
    }

    pub fn is_proven(&self) -> bool {
        self.is_proven.load(SeqCst)
    }

    pub fn awaited(&self) -> Vec<NodeId> {
        self.awaited.lock().clone()
    }

    pub fn before_start_of(&self, directory: &mut Directory) {
        if !self.is_directory_proven.load(SeqCst) {
            directory.note_reboot();
        }
    }

    pub fn before_turn_of(&self, directory: &mut Directory) {
        if self.is_directory_proven.load(SeqCst) {
            directory.note_proven();
        }
    }

    pub fn after_turn_of(&self, directory: &Directory) {
        if directory.is_proven() {
            self.is_directory_proven.store(true, SeqCst);
        } else {
            *self.electorate.lock() = directory.electorate_at_start();
        }
    }
}

impl<S: Store> Node<S> {
    /// From then on the machine should keep a boot note, and must before it says that the node is ready.
    pub fn is_proven(&self) -> bool {
        self.boot.is_proven()
    }

    fn prove_directory(&self, now: Moment) {
        if !self.boot.is_directory_proven.swap(true, SeqCst) {
            self.replica_task(GroupId::Directory).inspect(|&it| self.scheduler.post(it, None, now));
        }
    }
}

impl Reboots {
    pub fn hear_evidence(&mut self, closure: ClosureName, evidence: Evidence) {
        self.evidence = Some((closure, evidence));
    }

    /// Other evidence may have come meanwhile.
    pub fn note_judged(&mut self, closure: ClosureName, evidence: Evidence) {
        self.evidence.take_if(|it| *it == (closure, evidence));
    }

    /// Returns the request, unless it is a claim that must wait.
    pub fn pass(
        &mut self,
        controller: ControllerId,
        request: GroupRequest,
        boot: &Boot,
    ) -> Option<GroupRequest> {
        if !matches!(request, GroupRequest::Claim(_)) || self.is_proven(controller.into(), boot) {
            return Some(request);
        }
        self.claims.insert(controller, request);
        None
    }

    pub fn note_record(&mut self, controller: ControllerId, reply: &GroupReply, boot: &Boot) {
        let GroupReply { record, hosts } = reply;
        if self.is_proven(controller.into(), boot) {
            return;
        }
        // A group that has never had a leader has nothing to lose.
        if record.leader.is_none() {
            self.proven.insert(controller);
        }
        let members = &record.landmark.members;
        let replicas = members.replicas.without(&hosts.revoked);
        self.members.insert(controller, Members { replicas, is_full: members.is_full() });
    }

    pub fn is_proven(&self, group: GroupId, boot: &Boot) -> bool {
        boot.is_proven()
            || match group {
                GroupId::Directory => boot.is_directory_proven.load(SeqCst),
                GroupId::Controller(controller) => self.proven.contains(&controller),
            }
    }

    pub fn hear(&mut self, from: NodeId, group: GroupId, question: u64, is_proven: bool) {
        if let Some(inquiry) = self.inquiries.get_mut(&group).filter(|it| it.question == question) {
            *inquiry.answers.entry(from).or_default() |= is_proven;
        }
    }

    pub fn advance<S: Store>(&mut self, node: &Node<S>, view: &View, out: &mut Outputs) -> Steps {
        let mut steps = Steps::default();
        if !node.is_proven() {
            self.look_into_reboot(node, view, out, &mut steps);
        }
        // Once there is a time, the rebooted nodes have closed the cluster, or given its closure a new name.
        if let Some((name, evidence)) = self.evidence
            && view.time_if_current().is_some()
            && view.catalog().unconfirmed().is_some_and(|it| it.name == name)
        {
            steps.command = Some(Command::ConfirmHistory(name, evidence));
        }
        steps
    }

    fn look_into_reboot<S: Store>(
        &mut self,
        node: &Node<S>,
        view: &View,
        out: &mut Outputs,
        steps: &mut Steps,
    ) {
        // A catalog from the disk may lack the protocol, or have a closure that has ended.
        if !node.is_map_vouched.load(SeqCst) {
            return;
        }
        let catalog = node.catalog();
        let has_caught_up = |it| node.slots.get(it).is_some_and(|it| it.is_ready.load(SeqCst));
        let groups = || catalog.placement().groups_on(view.me);
        let closure = catalog.unconfirmed();
        let proven = groups().filter(|&it| closure.is_some() || has_caught_up(it));
        self.proven.extend(proven.filter_map(GroupId::controller));
        let first_version = *self.first_version.get_or_insert(catalog.version());
        if closure.is_some_and(|it| it.is_later_than(first_version))
            || !catalog.may_use(since::BOOT_NOTES)
            || groups().all(|it| self.is_proven(it, &node.boot))
        {
            node.prove_directory(view.now);
            node.boot.is_proven.store(true, SeqCst);
            node.boot.awaited.lock().clear();
            steps.claims.extend(std::mem::take(&mut self.claims));
            *self = Self { evidence: self.evidence, ..Self::default() };
            return;
        }
        self.judge_claims(&node.boot, view, out, steps);
        self.judge_directory(node, view, out, steps);
    }

    fn judge_directory<S: Store>(
        &mut self,
        node: &Node<S>,
        view: &View,
        out: &mut Outputs,
        steps: &mut Steps,
    ) {
        let (group, boot) = (GroupId::Directory, &node.boot);
        let electorate = boot.electorate.lock().clone().filter(|_| !self.is_proven(group, boot));
        let Some(electorate) = electorate else { return };
        let inquiry = self.ask(group, electorate.voters(), view, out);
        let mut awaited = BTreeSet::new();
        let is_overdue = view.now >= inquiry.began_at + SILENCE_BORNE_FOR;
        if !electorate.is_quorum(|it| inquiry.answer_of(it) != Some(true)) {
            node.prove_directory(view.now);
        } else if electorate.is_quorum(|it| inquiry.answer_of(it) == Some(false))
            || (is_overdue && view.catalog().unconfirmed().is_some())
        {
            steps.command = Some(Command::CloseAfterReboot(group));
        } else {
            awaited.extend(electorate.voters().filter(|&it| inquiry.answer_of(it).is_none()));
        }
        *boot.awaited.lock() = awaited.into_iter().collect();
    }

    /// Each claim has an inquiry of its own, since a member may reboot between two.
    fn judge_claims(&mut self, boot: &Boot, view: &View, out: &mut Outputs, steps: &mut Steps) {
        for controller in Vec::from_iter(self.claims.keys().copied()) {
            let group = controller.into();
            let Some(&Members { replicas, is_full }) = self.members.get(&controller) else {
                continue;
            };
            let is_proven = self.is_proven(group, boot);
            let inquiry = self.ask(group, replicas.nodes(), view, out);
            let answers = || replicas.nodes().map(|it| inquiry.answer_of(it));
            if !is_proven && answers().all(|it| it == Some(false)) {
                steps.command = Some(Command::CloseAfterReboot(group));
            } else if is_proven
                || answers().any(|it| it == Some(true))
                || (!is_full && view.now >= inquiry.began_at + SILENCE_BORNE_FOR)
            {
                self.inquiries.remove(&group);
                steps.claims.extend(self.claims.remove_entry(&controller));
            }
        }
    }

    /// Those that said no are asked again, since they may have become proven.
    fn ask(
        &mut self,
        group: GroupId,
        nodes: impl Iterator<Item = NodeId>,
        view: &View,
        out: &mut Outputs,
    ) -> &Inquiry {
        let inquiry = self.inquiries.entry(group).or_insert_with(|| Inquiry {
            question: view.serial(),
            began_at: view.now,
            ask_at: view.now,
            answers: [(view.me, false)].into(),
        });
        if view.now >= inquiry.ask_at {
            inquiry.ask_at = view.now + ASK_EVERY;
            let is_due = |&it: &NodeId| {
                it != view.me
                    && view.placement().has_node(it)
                    && inquiry.answer_of(it) != Some(true)
            };
            for to in BTreeSet::from_iter(nodes.filter(is_due)) {
                out.send(to, Message::Node(ToNode::AskProof { group, question: inquiry.question }));
            }
        }
        inquiry
    }
}

impl Inquiry {
    fn answer_of(&self, node: NodeId) -> Option<bool> {
        self.answers.get(&node).copied()
    }
}
