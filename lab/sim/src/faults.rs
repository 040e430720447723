//! The storm: which harm is done, to whom, and for how long.
//!
//! Harm befalls a node with all its replicas. In each group, at most one replica at a time has a
//! disk that lost what it had synced, until that replica is ready again. Two are the business of
//! [`Storm::make_forget`]. Clocks keep their rate, and no two stand still within 15 seconds of each
//! other, except in [`Fault::WildClocks`].
//! History rots on any replica at any time, though only where both others have a sound copy.

mod clocks;
mod disks;
mod links;
mod moves;

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_directory::{Address, Command};
use hopwire_model::{GroupId, NodeId};
use hopwire_node::Request;
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

pub use self::clocks::WILD_DRIFTS_PPM;
pub use self::moves::pause_balancer;
use crate::chance::{Chance, ms};
use crate::disk::{Ailment, Disk};
use crate::plan::{Plan, Stream};
use crate::world::{Death, FOUNDER, Sign, World};

/// Around each timeout: resends, elections, inquiries, and the closing of old attempts.
const OUTAGES_MS: [u64; 8] = [5, 100, 400, 400, 1_000, 1_000, 2_500, 8_000];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    /// Of a region, a whole group, or everyone.
    MassCrash,
    BadDisk,
    Pause,
    DiskStall,
    Isolation,
    /// Of a region, a whole group, or any set of nodes; perhaps one way only.
    Partition,
    /// A few single links, or those from a node to a group, or between two regions, for long
    /// enough that detours are found.
    BrokenLinks,
    /// A node or a whole group is away for longer than the others keep an attempt open.
    LongOutage,
    ConnectionReset,
    Weather,
    Drift,
    WallStep,
    /// No fault, but work for the directory's log.
    Relocation,
    Ambush(Sign),
    SlowDisk,
    /// A machine that holds no witness is paused together with its clock.
    Freeze,
    /// The same for a witness. The others must agree meanwhile, so few faults go with this.
    FreezeWitness,
    /// Damage under running nodes, on a whole group at once.
    Rot,
    /// Entries are lost from the middle of a log.
    LogGap,
    /// A leader writes what reaches no peer. At the next strike, entries before the last are lost.
    LoneEnd,
    /// Many programs are lost or late, so that votes on what they sent ahead get home before them.
    SlowHops,
    /// The directory starts again with nobody to tell it the time, and with wall clocks that may
    /// be off by anything.
    ColdStart,
    /// Lanes are granted what no leader has set aside.
    FalseHints,
    /// Any clocks stand still, jump ahead or run at a wrong rate, however many and however often.
    WildClocks,
    /// Of one, two or three replicas of a group. On some, writes wait for room.
    FullDisks,
    /// A host withholds processor time from one machine, a region, a group or any set of nodes.
    SlowMachines,
    /// Every machine becomes too slow for the same work.
    Overload,
}

impl Fault {
    pub const ALL: [Self; 29] = [
        Self::Crash,
        Self::MassCrash,
        Self::BadDisk,
        Self::Pause,
        Self::DiskStall,
        Self::Isolation,
        Self::Partition,
        Self::BrokenLinks,
        Self::LongOutage,
        Self::ConnectionReset,
        Self::Weather,
        Self::Drift,
        Self::WallStep,
        Self::Relocation,
        Self::Ambush(Sign::Hop),
        Self::Ambush(Sign::Prepare),
        Self::Ambush(Sign::Batch),
        Self::Ambush(Sign::Report),
        Self::Ambush(Sign::HandOver),
        Self::Ambush(Sign::Grant),
        Self::Ambush(Sign::LaneReply),
        Self::Ambush(Sign::Outcome),
        Self::Ambush(Sign::Withdrawal),
        Self::Ambush(Sign::Inquiry),
        Self::Ambush(Sign::Write),
        Self::Ambush(Sign::Acknowledgement),
        Self::SlowDisk,
        Self::Ambush(Sign::Seal),
        Self::Ambush(Sign::Referral),
    ];
}

pub struct Storm {
    faults: Vec<Fault>,
    has_tokens: bool,
    tokens_issued: u32,
    random: ChaCha8Rng,
    /// For the archive's faults, which come on top of the others. `None` if there is no archive.
    archive: Option<ChaCha8Rng>,
    /// So do moves. `None` if the seed has none.
    moves: Option<ChaCha8Rng>,
    backups: BTreeMap<NodeId, Vec<Disk>>,
    /// In each group, the replica whose disk has lied and that may not have caught up.
    liars: BTreeMap<GroupId, NodeId>,
    /// The victim of a [`Fault::LoneEnd`] that has yet to lose its entries.
    writes_alone: Option<NodeId>,
    /// Only [`Self::make_forget`] harms a disk.
    spares_disks: bool,
    next_freeze: Duration,
}

impl Storm {
    /// Clocks are wrong from the start.
    pub fn new(plan: &Plan, world: &mut World) -> Self {
        let placement = world.placement();
        let founding = |node| (node, vec![Disk::founding(&placement, node)]);
        let mut storm = Self {
            faults: plan.faults.clone(),
            has_tokens: plan.has_tokens,
            tokens_issued: 0,
            random: plan.random(Stream::Faults),
            archive: plan.storage.has_archive.then(|| plan.random(Stream::Archive)),
            moves: plan.has_moves.then(|| plan.random(Stream::Moves)),
            backups: placement.nodes().map(founding).collect(),
            liars: BTreeMap::new(),
            writes_alone: None,
            spares_disks: false,
            next_freeze: Duration::ZERO,
        };
        for node in placement.nodes() {
            storm.change_drift(node, world);
            world.machine_mut(node).clocks.wall_error_ns = storm.random.random_range(0..60_000_000);
        }
        storm
    }

    /// Bad weather shows most when it lasts, so a storm that has any begins with it.
    pub fn begin(&mut self, world: &mut World) {
        if self.faults.contains(&Fault::Weather) {
            self.change_weather(world);
        }
        if self.faults.contains(&Fault::FalseHints) {
            self.mislead_lanes(world);
        }
    }

    pub fn strike(&mut self, world: &mut World) {
        if self.has_tokens && self.random.random_bool(0.3) {
            self.replace_token(world);
        }
        if let Some(random) = &mut self.archive
            && random.random_bool(0.15)
        {
            let (ailment, one_in) = (random.pick(&Ailment::ALL), random.pick(&[1, 1, 2, 5]));
            world.ail_archive(ailment, one_in, random.span(&OUTAGES_MS));
        }
        if let Some(random) = &mut self.moves
            && random.random_bool(0.4)
        {
            moves::order_move(random, world);
        }
        let backed_up = self.any_node(world);
        self.backups.entry(backed_up).or_default().push(world.machine(backed_up).disk.clone());
        if let Some(node) = self.writes_alone.take().filter(|_| !self.spares_disks) {
            self.make_gap(node, &[0], ms(1), world);
        }
        if !self.faults.is_empty() {
            let (fault, victim) = (self.random.pick(&self.faults), self.victim(world));
            self.inflict(fault, victim, world);
        }
    }

    /// Strikes the node that showed the sign, its peer, or a leader of either, or two of them.
    pub fn spring(&mut self, node: NodeId, peer: NodeId, world: &mut World) {
        for _ in 0..self.random.pick(&[1, 1, 2]) {
            let leaders = [node, peer].map(|it| self.leader_beside(it, world));
            let victims = [node, node, node, peer, leaders[0], leaders[1]];
            let blows =
                [Fault::Crash, Fault::BadDisk, Fault::Pause, Fault::Isolation, Fault::LongOutage];
            let (fault, victim) = (self.random.pick(&blows), self.random.pick(&victims));
            self.inflict(fault, victim, world);
        }
    }

    fn inflict(&mut self, fault: Fault, victim: NodeId, world: &mut World) {
        let span = self.random.span(&OUTAGES_MS);
        let witnesses =
            Vec::from_iter(world.placement().replicas(GroupId::Directory).hosted.nodes());
        match fault {
            Fault::BadDisk | Fault::LogGap | Fault::Rot if self.spares_disks => {
                self.crash(&[victim], span, world);
            }
            Fault::Crash => self.crash(&[victim], span, world),
            Fault::MassCrash => {
                let crowd = self.crowd(victim, world);
                self.crash(&crowd, span, world);
            }
            Fault::BadDisk => self.spoil_disk(victim, span, world),
            Fault::Rot => self.rot(victim, world),
            Fault::LogGap => self.make_gap(victim, &[0, 0, 1, 5, 50], span, world),
            Fault::LoneEnd => self.let_write_alone(victim, world),
            Fault::FullDisks => self.fill_disks(victim, 2 * span, world),
            Fault::SlowHops => self.begrudge_hops(world),
            Fault::WildClocks => self.upset_clocks(victim, span, world),
            Fault::Pause => world.pause(victim, span),
            Fault::Freeze if witnesses.contains(&victim) => world.pause(victim, span),
            Fault::Freeze => self.freeze(victim, span, world),
            Fault::FreezeWitness => {
                let witness = self.random.pick(&witnesses);
                self.freeze(witness, span, world);
            }
            Fault::DiskStall => world.stall_disk(victim, span),
            Fault::SlowDisk => world.slow_disk(victim, ms(self.random.pick(&[80, 400])), 4 * span),
            Fault::SlowMachines | Fault::Overload => {
                let crowd = match fault {
                    Fault::Overload => world.others(&[]),
                    _ if self.random.random() => vec![victim],
                    _ => self.crowd(victim, world),
                };
                let times = self.random.pick(&[2, 10, 50]);
                crowd.into_iter().for_each(|node| world.slow_machine(node, times, 4 * span));
            }
            Fault::Isolation => self.partition(&[victim], span, true, world),
            Fault::BrokenLinks => self.break_links(victim, 2 * span, world),
            Fault::Partition => {
                let crowd = self.crowd(victim, world);
                self.partition(&crowd, span, true, world);
            }
            Fault::LongOutage => self.remove_for_long(victim, world),
            Fault::ConnectionReset => {
                world.others(&[victim]).into_iter().for_each(|peer| world.reset(victim, peer));
            }
            Fault::Weather => self.change_weather(world),
            Fault::FalseHints => self.mislead_lanes(world),
            Fault::Drift => world.placement().nodes().for_each(|n| self.change_drift(n, world)),
            Fault::WallStep => self.step_wall_clocks(victim, world),
            Fault::ColdStart => self.start_cold(span, world),
            Fault::Relocation => self.relocate(victim, world),
            Fault::Ambush(sign) => world.ambush = Some((sign, self.random.random_range(0..6))),
        }
    }

    fn any_node(&mut self, world: &World) -> NodeId {
        NodeId(self.random.random_range(0..world.placement().node_ids().len() as u16))
    }

    /// Leaders have more than their share of bad luck.
    fn victim(&mut self, world: &World) -> NodeId {
        let node = self.any_node(world);
        let leader = self.leader_beside(node, world);
        self.random.pick(&[node, leader])
    }

    /// One of the node's groups, or the directory if it has none.
    fn group_on(&mut self, node: NodeId, world: &World) -> GroupId {
        world.placement().groups_on(node).choose(&mut self.random).unwrap_or(GroupId::Directory)
    }

    fn leader_beside(&mut self, node: NodeId, world: &World) -> NodeId {
        let group = self.group_on(node, world);
        world.replica(node, group).and_then(|replica| replica.leader).unwrap_or(node)
    }

    fn crowd(&mut self, around: NodeId, world: &World) -> Vec<NodeId> {
        let (placement, kind) = (world.placement(), self.random.random_range(0..7));
        let group = world.members(self.group_on(around, world));
        let belongs = |node: &NodeId| match kind {
            0..3 => placement.share_a_region(*node, around),
            3..5 => group.contains(node),
            5 => self.random.random_bool(0.4),
            _ => true,
        };
        placement.nodes().filter(belongs).collect()
    }

    fn crash(&mut self, nodes: &[NodeId], span: Duration, world: &mut World) {
        let death = self.random.pick(&[Death::Killed, Death::PowerCut]);
        for &node in nodes {
            world.crash(node, death, span + self.random.up_to(span / 4));
        }
    }

    fn remove_for_long(&mut self, member: NodeId, world: &mut World) {
        let group = world.members(self.group_on(member, world));
        let group = self.random.pick(&[group, vec![member]]);
        let span = ms(6_000) + self.random.up_to(ms(3_000));
        self.remove(&group, span, world);
    }

    /// Takes away a group, its majority or a region, and returns its nodes.
    pub fn strike_lastingly(&mut self, span: Duration, world: &mut World) -> Vec<NodeId> {
        if self.has_tokens {
            self.replace_token(world);
        }
        let (member, placement) = (self.any_node(world), world.placement());
        let group = world.members(self.group_on(member, world));
        let majority = group.iter().copied().filter(|&node| node != member).collect();
        let region = placement.nodes_in(placement.region(member));
        let crowd = self.random.pick(&[group.clone(), group, majority, region.collect()]);
        self.remove(&crowd, span, world);
        world.note(crate::coverage::LASTING_FAULT);
        crowd
    }

    pub fn remove(&mut self, nodes: &[NodeId], span: Duration, world: &mut World) {
        match self.random.random_range(0..3) {
            0 => self.crash(nodes, span, world),
            1 => self.partition(nodes, span, false, world),
            _ => nodes.iter().for_each(|&node| world.pause(node, span)),
        }
    }

    fn mislead_lanes(&mut self, world: &mut World) {
        world.false_hints = self.random.pick(&[0.1, 0.5, 1.0]);
        world.trace(format_args!("FAULT {} of the hints are false", world.false_hints));
    }

    fn replace_token(&mut self, world: &mut World) {
        world.record_token(self.any_node(world), self.tokens_issued, true);
        self.tokens_issued += 1;
        world.record_token(self.any_node(world), self.tokens_issued, false);
    }

    fn relocate(&mut self, node: NodeId, world: &mut World) {
        let peer = format!(
            "{}:{}",
            world.placement().name(node),
            self.random.random_range(1_024..u16::MAX)
        );
        let address = Address { url: format!("http://{peer}"), peer };
        world.request(
            self.any_node(world),
            Request::Command(
                Command::Relocate { node, address, how: hopwire_directory::Move::Unvouched },
                FOUNDER,
            ),
        );
        world.request(node, Request::Survey);
    }
}
