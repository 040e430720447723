//! One replica of any group: a controller's, or the directory's.

use std::sync::Arc;
use std::time::Duration;

use hopwire_consensus::{Aim, Group, Scheme, Tenure};
use hopwire_controller::{ANTICIPATED_AT_ONCE, Replica};
use hopwire_directory::{Directory, DirectoryEvent};
use hopwire_model::{GroupId, Moment, NodeId, Placement, ReplicaId, Step, Store, StoreResult};
use hopwire_protocol::{Message, ReplicaStatus, ToNode, ToReplica};
use hopwire_task::{Local, Outputs, View};

use crate::liveness::PeerNews;
use crate::ration::Surplus;
use crate::repair::Repairer;
use crate::roll_call::RollCall;
use crate::tasks::Input;
use crate::{Saved, Settings, service};

pub struct Hosted<S> {
    id: GroupId,
    replica: ReplicaId,
    /// When it may next tell the directory that its order has been carried out.
    confirm_at: Moment,
    duty: Duty<S>,
    repairer: Repairer,
    roll_call: RollCall,
    surplus: Surplus,
}

enum Duty<S> {
    Controller(Box<Replica<S>>),
    Directory(Box<Directory>, S),
}

impl<S: Store> Hosted<S> {
    pub fn start(
        (id, replica): (GroupId, ReplicaId),
        placement: &Arc<Placement>,
        (node, seed): (&Settings, u64),
        Saved { log, checkpoint, is_trusted }: Saved,
        store: S,
        now: Moment,
    ) -> StoreResult<Self> {
        let settings = hopwire_consensus::Settings {
            scheme: if id == GroupId::Directory { Scheme::Quorum } else { Scheme::Granted },
            me: replica,
            aim: placement.replicas(id).into(),
            counts_down: rank_on_leaders_node(id, placement) % 2 == 1,
            seed,
            trust_disk: is_trusted,
            tuning: node.tuning.clone(),
        };
        let mut duty = match id {
            GroupId::Controller(controller) => {
                let mut replica = Replica::start(
                    (controller, placement),
                    settings,
                    (log, checkpoint),
                    store,
                    now,
                )?;
                replica.store_and_group().1.expect_witnesses();
                Duty::Controller(Box::new(replica))
            }
            GroupId::Directory => {
                let directory = Directory::new(
                    node.me,
                    hopwire_directory::Catalog::new(node.founded_with.clone())
                        .founded_at(node.founding_protocol),
                    settings,
                    node.timing.trusts_wall_clocks,
                    log,
                    checkpoint,
                    now,
                )?;
                Duty::Directory(Box::new(directory), store)
            }
        };
        let (store, group) = duty.store_and_group();
        let repairer = Repairer::new(id, store, group);
        let (roll_call, surplus) = Default::default();
        Ok(Self { id, replica, confirm_at: now, duty, repairer, roll_call, surplus })
    }

    /// Returns when it wants the next.
    pub fn turn(
        &mut self,
        inputs: &mut Vec<Input>,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<Moment> {
        if let Duty::Controller(replica) = &mut self.duty {
            replica.check_store()?;
            // Without the time a leader can close none for a reader, and deliver no letter.
            let is_full = |node| view.peers.has_full_disk(node, view.now);
            let group = replica.store_and_group().1;
            group.set_hindered(view.fresh_time().is_none() || is_full(view.me), view.now);
            group.set_willingness(service::willingness(self.id, view), view.now);
            group.note_full_disks(is_full);
        }
        let aim: Aim = view.placement().replicas(self.id).into();
        self.group_mut().aim_at(aim);
        self.surplus.ration(inputs, view.limits.requests_per_turn, view.now);
        let mut inputs = inputs.drain(..);
        while let count @ 1.. = self.anticipate(inputs.as_slice()) {
            let mut batch = inputs.by_ref().take(count);
            batch.try_for_each(|input| self.handle_input(input, view, out))?;
        }
        let (store, group) = self.duty.store_and_group();
        self.repairer.advance(store, group, view, out)?;
        self.id.controller().inspect(|&it| self.roll_call.advance(it, group, view, out));
        let wakeup = match &mut self.duty {
            Duty::Controller(replica) => {
                replica.advance(view, out)?;
                let asked = self.id.controller().zip(replica.store_and_group().1.poll_request());
                asked.into_iter().for_each(|(id, it)| out.tell(Local::ToDirectory(id, it)));
                replica.next_wakeup(view).min(self.roll_call.next_wakeup(replica.group()))
            }
            Duty::Directory(directory, store) => {
                let revoked = aim.hosted.nodes().filter(|&node| view.catalog().is_revoked(node));
                revoked.for_each(|node| directory.group_mut().note_gone(node));
                directory.forget_decisions(&view.directory().settled, view.now);
                directory.advance(view.catalog(), view.now, store)?;
                std::iter::from_fn(|| directory.poll_event())
                    .for_each(|it| obey_directory(it, out));
                directory.next_wakeup()
            }
        };
        let wakeup = self.surplus.wait(view.now).map_or(wakeup, |_| view.now);
        Ok(wakeup.min(self.repairer.next_wakeup()).min(self.confirm_order(view, out)))
    }

    /// How long the oldest request that its turns have put off has waited.
    pub fn request_wait(&self, now: Moment) -> Duration {
        self.surplus.wait(now).unwrap_or_default()
    }

    /// Prefetches for the first few of `inputs`, and returns how many those are.
    fn anticipate(&self, inputs: &[Input]) -> usize {
        let mut requests = 0;
        let has_room = |input: &&Input| {
            requests += input.requests().len();
            requests - input.requests().len() < ANTICIPATED_AT_ONCE
        };
        let count = inputs.iter().take_while(has_room).count();
        if let Some(replica) = self.controller() {
            replica.anticipate_requests(inputs[..count].iter().flat_map(Input::requests));
        }
        count
    }

    /// It repeats this until the map shows that it was heard. Returns when.
    fn confirm_order(&mut self, view: &View, out: &mut Outputs) -> Moment {
        let (group, replicas) = (self.id, view.placement().replicas(self.id));
        let has_moved = replicas.is_moving()
            && self.group().reached() == Some(replicas.epoch)
            && self.directory().is_none_or(Directory::is_seated);
        let moved = has_moved.then_some(Step::Confirm { group, epoch: replicas.epoch });
        let Some(step) = moved.or_else(|| self.controller()?.split_report(view)) else {
            return Moment::MAX;
        };
        if view.now >= self.confirm_at {
            self.confirm_at = view.now + view.timing.ping_every;
            out.tell(Local::Reached(group, step));
        }
        self.confirm_at
    }

    fn handle_input(&mut self, input: Input, view: &View, out: &mut Outputs) -> StoreResult<()> {
        match (input, &mut self.duty) {
            (Input::Message(from, Message::Replica(_, message)), _) => {
                self.handle_message(from, message, view, out)?
            }
            (Input::Synced(number, took), _) => {
                view.peers.note_sync(took);
                self.group_mut().handle_synced(number, took)
            }
            (Input::Peer(node, news), _) => self.handle_peer_news(node, news, view.now),
            (Input::StoreNews, Duty::Controller(replica)) => replica.handle_store_news(),
            (Input::StoreNews, Duty::Directory(..)) => {}
            (Input::Local(Local::Wait(_, obstacle, job)), Duty::Controller(replica)) => {
                replica.handle_wait(obstacle, job, view, out)
            }
            (Input::Local(Local::Serve(_, run)), Duty::Controller(replica)) => {
                hopwire_executor::serve_in_turn(run, replica, view, out)
            }
            (Input::Local(Local::Delivered { serial, result, .. }), Duty::Controller(replica)) => {
                replica.handle_delivered(serial, result, view, out)
            }
            (Input::Local(Local::Spent { poster, fuel, long, .. }), Duty::Controller(replica)) => {
                replica.handle_spent(&poster, fuel, long.as_ref(), view)
            }
            (Input::Local(Local::FromDirectory(_, reply)), Duty::Controller(replica)) => {
                replica.handle_directory_reply(*reply, view, out)?
            }
            (Input::Local(Local::Decided { decisions, .. }), Duty::Controller(replica)) => {
                replica.handle_decided(decisions, view, out)?
            }
            _ => unreachable!("a replica is sent nothing else"),
        }
        Ok(())
    }

    fn handle_message(
        &mut self,
        from: NodeId,
        message: ToReplica,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        match (message, &mut self.duty) {
            (ToReplica::Repair(message), duty) => {
                self.repairer.handle_message(from, message, duty.store_and_group().0, view, out)
            }
            (ToReplica::Stopped, _) => {
                self.handle_peer_news(from, PeerNews::LinkDown, view.now);
                Ok(())
            }
            (ToReplica::Consensus(message), Duty::Controller(replica)) => {
                replica.handle_consensus(from, message, view, out)
            }
            (ToReplica::ForLeader { sender, request }, Duty::Controller(replica)) => {
                replica.handle_request(from, sender, request, view, out)
            }
            (ToReplica::Requests(bundle), Duty::Controller(replica)) => {
                replica.handle_requests(from, bundle, view, out)
            }
            (ToReplica::Report(report), Duty::Controller(replica)) => {
                replica.handle_report(report, view, out)
            }
            (ToReplica::Read(read), Duty::Controller(replica)) => {
                replica.handle_read(read, view, out)
            }
            (ToReplica::ArchiveCheck(check), Duty::Controller(replica)) => {
                replica.handle_archive_check(from, *check, view, out);
                Ok(())
            }
            (ToReplica::Witnessed(positions), Duty::Controller(replica)) => {
                self.roll_call.hear(from, &positions, replica.store_and_group().1, view.now);
                Ok(())
            }
            (ToReplica::UnheardWitnesses(nodes), Duty::Controller(_)) => {
                self.roll_call.take_over(&nodes, view);
                Ok(())
            }
            (ToReplica::AskLeases, Duty::Controller(replica)) => {
                replica.handle_ask_leases(from, out);
                Ok(())
            }
            (ToReplica::Directory(message), Duty::Directory(directory, store)) => {
                directory.handle_message(from, message, view.now, store)
            }
            // These were sent to the wrong sort of group.
            (ToReplica::Directory(_), Duty::Controller(_)) | (_, Duty::Directory(..)) => Ok(()),
        }
    }

    fn handle_peer_news(&mut self, peer: NodeId, news: PeerNews, now: Moment) {
        match news {
            PeerNews::LinkDown => self.group_mut().handle_link_down(peer, now),
            PeerNews::Doubt { silent_for } => {
                self.group_mut().handle_peer_doubt(peer, silent_for, now)
            }
            PeerNews::Return => self.group_mut().handle_peer_return(peer, now),
            PeerNews::Gone => {
                if let Duty::Directory(directory, _) = &mut self.duty {
                    directory.note_gone(peer);
                }
            }
        }
    }

    pub fn tenure(&self) -> Tenure {
        self.group().tenure()
    }

    pub fn leads(&self, now: Moment) -> bool {
        self.group().leader(now) == Some(self.replica)
    }

    pub fn controller(&self) -> Option<&Replica<S>> {
        let Duty::Controller(replica) = &self.duty else { return None };
        Some(replica)
    }

    pub fn controller_mut(&mut self) -> Option<&mut Replica<S>> {
        let Duty::Controller(replica) = &mut self.duty else { return None };
        Some(replica)
    }

    pub fn group(&self) -> &Group {
        match &self.duty {
            Duty::Controller(replica) => replica.group(),
            Duty::Directory(directory, _) => directory.group(),
        }
    }

    pub fn group_mut(&mut self) -> &mut Group {
        self.duty.store_and_group().1
    }

    pub fn directory(&self) -> Option<&Directory> {
        let Duty::Directory(directory, _) = &self.duty else { return None };
        Some(directory)
    }

    pub fn directory_mut(&mut self) -> Option<&mut Directory> {
        let Duty::Directory(directory, _) = &mut self.duty else { return None };
        Some(directory)
    }

    /// Whoever restarts nodes in turn must wait for this, before the group can spare the next.
    pub fn counts(&self, now: Moment) -> bool {
        self.group().is_ready()
            && !self.group().awaits_promotion()
            && self.directory().is_none_or(|it| it.is_dependable(now))
    }

    pub fn status(&self, view: &View) -> ReplicaStatus {
        let (group, controller) = (self.group(), self.controller());
        let disk = match &self.duty {
            Duty::Controller(replica) => replica.store().health(),
            Duty::Directory(_, store) => store.health(),
        };
        let mut consensus = group.status(view.now);
        let lost_commit = self.directory().and_then(|it| it.lost_commit(view.now));
        consensus.lost_commit = consensus.lost_commit.or(lost_commit);
        ReplicaStatus {
            group: self.id,
            leader: group.leader(view.now).map(|leader| leader.node),
            consensus,
            awaited_nodes: self
                .directory()
                .map_or(Vec::new(), |it| it.awaited_nodes(view.now).into()),
            seats_need: self.directory().map_or(Vec::new(), Directory::nodes_needed_by_seats),
            disk,
            archive: controller.map(|it| it.archive_status(view.now)).unwrap_or_default(),
            pending: controller.map_or(0, Replica::pending),
            in_doubt: controller.map_or(Vec::new(), |replica| replica.in_doubt(view.now)),
            letters: controller.map(|it| it.letters(view.timing, view.now)).unwrap_or_default(),
            remembered: controller.map_or(0, Replica::remembered)
                + self.directory().map_or(0, Directory::remembered),
            leases: controller.map_or(0, Replica::leases),
            deployment: controller.map(Replica::deployment).unwrap_or_default(),
        }
    }
}

impl<S: Store> Duty<S> {
    fn store_and_group(&mut self) -> (&mut S, &mut Group) {
        match self {
            Self::Controller(replica) => replica.store_and_group(),
            Self::Directory(directory, store) => (store, directory.group_mut()),
        }
    }
}

/// How many controllers before this one prefer the same node as their leader.
fn rank_on_leaders_node(group: GroupId, placement: &Placement) -> usize {
    let node = placement.replicas(group).preferred_leader;
    let earlier = placement.controllers().take_while(|&it| Some(it) < group.controller());
    earlier.filter(|&it| placement.replicas(it).preferred_leader == node).count()
}

fn obey_directory(event: DirectoryEvent, out: &mut Outputs) {
    match event {
        DirectoryEvent::Write(write) => out.write(GroupId::Directory, write),
        DirectoryEvent::Send { to, message } if message.is_for_subscriber() => {
            out.send(to, Message::Node(ToNode::Directory(message)))
        }
        DirectoryEvent::Send { to, message } => {
            out.send(to, Message::Replica(GroupId::Directory, ToReplica::Directory(message)))
        }
    }
}
