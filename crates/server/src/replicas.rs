//! Opens a node's replicas and sets them aside, and starts again any that meets damage, while the others carry on.
//!
//! A replica that meets damage in the middle of a vote or of applying an entry cannot go on from
//! there. It starts again from its checkpoint, on the same disk, and repairs that part first.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use hopwire_directory::CatalogVersion;
use hopwire_model::{Damage, GroupId, Part, Repairs, SavedLog, StoreError, StoreResult};
use hopwire_node::Saved;
use hopwire_storage::Storage;
use tracing::{debug, error, info, warn};

use crate::host::Host;
use hopwire_machine::clock;
use hopwire_machine::data_dir::DataDir;

/// Damage that comes back in one place this often within the window is not being repaired.
const REPAIRS_MAX: usize = 5;
const REPAIR_WINDOW: Duration = Duration::from_secs(600);
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub type Orders = mpsc::Sender<Order>;

pub enum Order {
    Open(GroupId),
    Delete(GroupId),
    Restart(Stopped),
}

pub struct Stopped {
    pub group: GroupId,
    pub error: StoreError,
    /// Its log then holds all that it ever acknowledged.
    pub has_forgotten_nothing: bool,
}

pub struct Replicas {
    host: Arc<Host>,
    directory: Arc<DataDir>,
    storage: Storage,
    /// What the node started with, and so would find again.
    first_catalog: CatalogVersion,
    repairs: Vec<(GroupId, Part, Instant)>,
    /// Those whose damage keeps coming back. They are tried again once the window has passed.
    given_up: Vec<(Instant, Stopped)>,
    /// Orders for the directory's replica that wait until the map has been saved, oldest first.
    deferred: Vec<Order>,
}

impl Replicas {
    pub fn new(host: Arc<Host>, directory: Arc<DataDir>, storage: Storage) -> Self {
        let first_catalog = host.node.catalog().version();
        let (repairs, given_up, deferred) = Default::default();
        Self { host, directory, storage, first_catalog, repairs, given_up, deferred }
    }

    /// Runs until the pool stops, or a replica fails for another reason than damage.
    pub fn run(
        mut self,
        mut logs: BTreeMap<GroupId, SavedLog>,
        orders: &mpsc::Receiver<Order>,
    ) -> StoreResult<()> {
        while !self.host.pool.is_stopping() {
            let (mut due, has_waited) = (Vec::new(), !self.deferred.is_empty());
            match orders.recv_timeout(LOOK_EVERY) {
                // The map was saved before this disk had that log.
                Ok(order @ Order::Open(group)) if logs.contains_key(&group) && !has_waited => {
                    due.push(order)
                }
                Ok(
                    order @ (Order::Open(GroupId::Directory) | Order::Delete(GroupId::Directory)),
                ) => {
                    self.deferred.push(order);
                }
                Ok(order) => due.push(order),
                Err(RecvTimeoutError::Timeout | RecvTimeoutError::Disconnected) => {}
            }
            if !self.deferred.is_empty() && self.save_map() {
                due.append(&mut self.deferred);
            } else if !self.deferred.is_empty() && !has_waited {
                warn!("the directory's replica is left as it is until the map can be saved");
            }
            for order in due {
                match order {
                    Order::Open(group) => self.open(group, logs.remove(&group)),
                    Order::Delete(group) => {
                        logs.remove(&group);
                        self.set_aside(group)?;
                    }
                    Order::Restart(stopped) => self.restart(stopped)?,
                }
            }
            let rested = self.given_up.extract_if(.., |(at, _)| at.elapsed() > REPAIR_WINDOW);
            rested.for_each(|(_, stopped)| drop(self.host.orders.send(Order::Restart(stopped))));
        }
        Ok(())
    }

    /// `found` is the log that was read at the start.
    fn open(&self, group: GroupId, found: Option<SavedLog>) {
        if let Some(log) = found.or_else(|| self.host.log.read(group)) {
            self.start(group, log, false, None);
        }
    }

    /// See [`hopwire_node::Output::CatalogChanged`]. False if it had to, and could not.
    fn save_map(&self) -> bool {
        let catalog = self.host.node.catalog();
        catalog.version() == self.first_catalog || self.directory.cache_catalog(&catalog)
    }

    fn set_aside(&self, group: GroupId) -> StoreResult<()> {
        let Some(log) = self.host.log.read(group) else { return Ok(()) };
        let folder = self.directory.set_aside(group, log, &self.storage)?;
        info!(%group, kept_in = %folder.display(), "its replica has moved to another node");
        self.host.log.remove(group);
        Ok(())
    }

    fn restart(&mut self, stopped: Stopped) -> StoreResult<()> {
        let StoreError::Damaged(damage) = &stopped.error else { return Err(stopped.error) };
        let group = stopped.group;
        self.repairs.retain(|(.., began)| began.elapsed() < REPAIR_WINDOW);
        let earlier =
            self.repairs.iter().filter(|&&(of, part, _)| (of, part) == (group, damage.part));
        if earlier.count() >= REPAIRS_MAX {
            error!(
                %group, %damage,
                "the same damage comes back after each repair, so this replica stays stopped; keep \
                 this disk, and start the node with an empty one while all the others are ready"
            );
            self.given_up.push((Instant::now(), stopped));
            return Ok(());
        }
        warn!(%group, %damage, "a replica needs damaged data; it starts again, and repairs that first");
        self.repairs.push((group, damage.part, Instant::now()));
        if let Some(log) = self.host.log.read(group) {
            // This process has had the disk all along, so it need not wait for a peer that is down.
            let is_trusted = stopped.has_forgotten_nothing && log.has_its_end();
            self.start(group, log, is_trusted, Some(damage.clone()));
        }
        Ok(())
    }

    fn start(&self, group: GroupId, log: SavedLog, is_trusted: bool, damage: Option<Damage>) {
        let is_trusted = is_trusted && log.term_and_vote.is_some();
        if let Err(error) = self.try_start(group, log, is_trusted, damage) {
            let stopped = Stopped { group, error, has_forgotten_nothing: is_trusted };
            drop(self.host.orders.send(Order::Restart(stopped)));
        }
    }

    fn try_start(
        &self,
        group: GroupId,
        log: SavedLog,
        is_trusted: bool,
        damage: Option<Damage>,
    ) -> StoreResult<()> {
        let host = Arc::downgrade(&self.host);
        let (mut store, checkpoint) =
            self.storage.open(&self.directory.replica(group), move || wake(&host, group))?;
        damage.into_iter().try_for_each(|damage| store.repair(damage))?;
        let index = checkpoint.as_ref().map(|checkpoint| checkpoint.position.index);
        debug!(%group, entries = log.entries.len(), checkpoint = index, "starting a replica");
        let saved = Saved { log, checkpoint, is_trusted };
        self.host.node.start_replica(group, saved, store, clock::now())?;
        self.host.pool.announce(clock::now());
        Ok(())
    }
}

fn wake(host: &Weak<Host>, group: GroupId) {
    if let Some(host) = host.upgrade() {
        host.node.handle_store_news(group, clock::now());
        host.pool.announce(clock::now());
    }
}
