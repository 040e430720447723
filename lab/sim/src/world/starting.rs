//! A node opens and deletes replicas as it sees fit. One that has met damage starts again alone.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use hopwire_directory::Catalog;
use hopwire_model::{Damage, GroupId, Moment, NodeId, Repairs, StoreError};
use hopwire_node::{Node, Saved, Settings};
use hopwire_storage::Storage;
use hopwire_vm::Compiler;
use rand::Rng;

use super::World;
use super::process::{Order, Process};
use crate::chance::Chance;
use crate::disk::{CheckedStore, folder, options};

/// Compiling takes longer than a whole seed does.
pub static COMPILER: LazyLock<Arc<Compiler>> = LazyLock::new(Arc::default);

impl World {
    pub(super) fn start(&mut self, node: NodeId) {
        let machine = &mut self.machines[usize::from(node.0)];
        if machine.process.is_some() || self.now < machine.down_until {
            return;
        }
        let settings = Settings {
            me: self.network.identity(node),
            remembered: machine.disk.landmark,
            has_boot_note: machine.has_boot_note,
            seed: self.random.random(),
            gateways: self.plan.gateways,
            program_threads: self.plan.threads,
            log_memory_bytes: self.plan.log_memory_bytes,
            founded_with: self.plan.placement().into(),
            founding_protocol: self.plan.founding_protocol,
            balancing: self.plan.balancing,
            compiler: COMPILER.clone(),
            tuning: self.plan.tuning.clone(),
            timing: self.plan.timing_of(node),
            limits: self.plan.limits,
            tolerance: self.plan.tolerance,
            gone: std::mem::take(&mut machine.gone),
        };
        let now = Moment(self.random.random::<u64>() >> self.random.pick(&[12, 36]));
        machine.clocks.reboot(now, self.now);
        let saved = machine.disk.catalog.as_deref().cloned();
        let catalog = saved.unwrap_or_else(|| {
            Catalog::new(settings.founded_with.clone()).founded_at(settings.founding_protocol)
        });
        let wal = machine.disk.open_log(&mut self.random);
        let options = options(&self.plan, self.archive.clone(), settings.seed);
        let storage = Storage::new(machine.disk.files.file_system(), options);
        let started = Node::start(settings, catalog, machine.disk.find_replicas(), now);
        machine.process = Some(Process::new(started, wal, storage, self.plan.threads));
        self.trace(format_args!("{node:?} starts"));
        self.wake(node, self.now);
        self.attend_to(node);
    }

    /// Starts it now, with the operator's word that the machines of `gone` will never run again.
    pub fn start_without(&mut self, node: NodeId, gone: &[NodeId]) {
        self.machine_mut(node).gone = gone.into();
        self.start_now(node);
    }

    pub(super) fn note_stop(&mut self, node: NodeId, group: GroupId, why: StoreError, whole: bool) {
        let StoreError::Damaged(damage) = why else { panic!("{group} on {node:?}: {why}") };
        let process = self.process_mut(node).expect("it has just spoken");
        process.stores.remove(&group).expect("it was running");
        process.orders.push((group, Order::Restart(damage, whole)));
        self.coverage.note(crate::coverage::REPLICA_RESTARTED);
    }

    /// As a real node does when the same damage keeps coming back.
    pub fn keep_stopped_replicas_down(&mut self, node: NodeId, span: Duration) {
        self.machines[usize::from(node.0)].restarts_from = self.now + span;
    }

    /// For a node that has taken in all that its disk had to tell.
    pub(super) fn restart_replicas(&mut self, node: NodeId) {
        let may_restart = self.now >= self.machine(node).restarts_from;
        let Some(Process { orders, unsynced, .. }) = self.process_mut(node) else { return };
        let is_due = |(group, order): &mut (GroupId, Order)| {
            unsynced.iter().all(|(of, _)| of != group)
                && (may_restart || !matches!(order, Order::Restart(..)))
        };
        for (group, order) in Vec::from_iter(orders.extract_if(.., is_due)) {
            match order {
                Order::Open if self.machine(node).lacks_replicas => {}
                Order::Open => self.start_replica(node, group, None),
                Order::Delete => self.delete_replica(node, group),
                Order::Restart(damage, is_whole) => {
                    self.trace(format_args!("{node:?} starts {group} again"));
                    self.start_replica(node, group, Some((damage, is_whole)));
                }
            }
        }
    }

    fn delete_replica(&mut self, node: NodeId, group: GroupId) {
        let machine = &mut self.machines[usize::from(node.0)];
        let process = machine.process.as_mut().expect("it runs");
        machine.disk.remove_log(&mut process.wal, group);
        process.storage.delete(&folder(group)).expect("a sound disk");
    }

    /// `met` is what stopped it, for it to repair first, and whether its log was whole.
    fn start_replica(&mut self, node: NodeId, group: GroupId, met: Option<(Damage, bool)>) {
        let machine = &mut self.machines[usize::from(node.0)];
        let process = machine.process.as_mut().expect("it runs");
        let inherited =
            self.chronicles.values().find_map(|it| it.borrow().child(group.controller()?));
        let chronicle =
            self.chronicles.entry(group).or_insert(inherited.unwrap_or_default()).clone();
        let (mut store, checkpoint) =
            CheckedStore::open(&process.storage, &folder(group), chronicle);
        let (damage, is_whole) = met.unzip();
        damage.into_iter().try_for_each(|it| store.repair(it)).expect("a disk");
        let now = machine.clocks.monotonic(self.now);
        let log = machine.disk.read_log(&mut process.wal, group);
        let saved =
            Saved { is_trusted: is_whole == Some(true) && log.has_its_end(), log, checkpoint };
        process.node.start_replica(group, saved, store.clone(), now).expect("a sound disk");
        process.stores.insert(group, store);
    }
}
