//! A node's life, from its first checks to the signal or the fault that ends it.

use std::io;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::thread;
use std::time::Duration;

use hopwire_balancer::Rules;
use hopwire_directory::{Catalog, SPOKEN, since};
use hopwire_model::{GroupId, NodeId, StoreError, StoreResult};
use hopwire_node::{LeaseLimits, Limits, Node, Settings, Timing};
use hopwire_protocol::Build;
use hopwire_storage::{Room, Storage};
use rustix::process::{Signal, setpriority_process};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tracing::{info, warn};

use crate::answers::Answers;
use crate::batching::Cadence;
use crate::booting::{BootNoteWriter, BootNotes};
use crate::confirming::{self, Confirmation};
use crate::descriptors::{self, Shares};
use crate::disk_space::DiskSpace;
use crate::handle::NodeHandle;
use crate::host::Host;
use crate::http_threads::HttpThreads;
use crate::listener::Listener;
use crate::metrics::Metrics;
use crate::observe::{Observer, TraceOptions};
use crate::peer::{Downs, INQUIRY_TIMEOUT, Peers};
use crate::pool::{Poller, Pool};
use crate::renewal::Renewal;
use crate::replicas::Replicas;
use crate::{api, chores, indexing, log_thread};
use hopwire_machine::ObjectArchive;
use hopwire_machine::RETIRED;
use hopwire_machine::config::{ClusterConfig, Edits};
use hopwire_machine::data_dir::{DataDir, check_not_outdated};
use hopwire_machine::notes::{self, Notes, NotesWriter};
use hopwire_machine::tls::{KeyFolder, Tls};
use hopwire_machine::{NodeError, clock, joining, memory};

const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(100);
const START_AGAIN_AFTER: Duration = Duration::from_secs(1);
const THREADS_END_WITHIN: Duration = Duration::from_secs(3);
/// Of the memory, log entries get one part in this many, and storage the rest.
const LOG_MEMORY_DIVISOR: u64 = 8;
/// A request for each trade takes a fifth of its work, which would fill one thread beside four cores.
const CORES_PER_HTTP_THREAD: usize = 3;
const HTTP_THREADS_MAX: usize = 8;
/// The balancer sees only the workers' time. The rest goes to clients, storage and the network.
const WORKERS_PART_OF_CPU: f64 = 2.0 / 3.0;
const STORAGE_THREADS: usize = 4;
/// These mostly wait for answers.
const ARCHIVE_THREADS: usize = 16;
/// They yield to commits, yet get a third of a contested core, so that checkpoints keep up.
const STORAGE_NICENESS: i32 = 3;

#[derive(Clone)]
pub struct NodeOptions {
    pub config: ClusterConfig,
    /// Where `cluster.toml` lies, for the paths in it.
    pub config_folder: PathBuf,
    /// For what must outlive the disk.
    pub notes_folder: PathBuf,
    pub boot_notes: BootNotes,
    pub confirmation: Option<Confirmation>,
    pub node: NodeId,
    pub data_dir: PathBuf,
    /// Not read unless the cluster uses TLS.
    pub keys: KeyFolder,
    /// Listen on this host, such as `0.0.0.0`, instead of the one in the node's own addresses.
    pub listen: Option<String>,
    /// The names of other nodes whose machines, on the operator's word, will never run again.
    pub gone: Vec<String>,
    /// New work is refused while the disk has fewer bytes free. `None` leaves it to the node.
    pub disk_reserve: Option<u64>,
    pub scrub_bytes_per_second: Option<NonZeroU64>,
    /// How many cores to use. `None` is all that the process may.
    pub threads: Option<NonZeroUsize>,
    /// Bytes for the caches and logs of all its replicas together. `None` is what fits, up to 2 GiB.
    pub memory: Option<u64>,
    /// Bytes for the programs' indexes, on top of that. `None` is a quarter of it.
    pub index_memory: Option<u64>,
    pub traces: TraceOptions,
    /// The release and commit of this binary, for the node's status.
    pub build: String,
}

impl NodeOptions {
    fn describe_build(&self) -> Build {
        Build { version: self.build.clone(), speaks: SPOKEN, requires: 0 }
    }
}

/// Runs one node until SIGTERM or SIGINT, or until it is retired or cannot go on. This thread opens its
/// connections to other nodes, and starts all the rest.
pub fn run(options: NodeOptions) -> Result<(), NodeError> {
    options.config.validate()?;
    options.listen.iter().try_for_each(|host| options.config.check_host(host))?;
    if DataDir::is_retired(&options.data_dir) {
        return retire(&DataDir::lock(&options.data_dir, &options.config, options.node)?);
    }
    descriptors::raise_limit();
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let ended = runtime.block_on(async {
        let mut stop = std::pin::pin!(stop_signal()?);
        let mut running = tokio::select! {
            running = start_when_there_is_room(&options) => running?,
            () = &mut stop => return Ok(()),
        };
        let peers = running.host.peers.clone();
        tokio::select! {
            error = running.watch() => Err(running.directory.moved().unwrap_or(error.into())),
            () = peers.await_retirement() => running.retire().await,
            required = peers.await_outdating() => Err(NodeError::BuildTooOld(required)),
            () = stop => {
                info!("stopping");
                running.directory.linger_after_deletion().await;
                Ok(())
            }
        }
    });
    // A name lookup that hangs must not hold up the exit.
    runtime.shutdown_background();
    ended
}

async fn start_when_there_is_room(options: &NodeOptions) -> Result<Running, NodeError> {
    loop {
        match Running::start(options).await {
            Err(error) if error.is_lack_of_room() => {
                warn!(%error, "cannot start without room; trying again");
                tokio::time::sleep(START_AGAIN_AFTER).await;
            }
            started => return started,
        }
    }
}

fn retire(directory: &DataDir) -> Result<(), NodeError> {
    let folder = directory.retire()?;
    info!("{RETIRED}, in {}; delete that once the cluster is healthy without it", folder.display());
    Ok(())
}

/// Dropping it tells the node's threads to end. A node may be killed at any moment, so it has
/// nothing to save first.
pub(crate) struct Running {
    host: Arc<Host>,
    storage: Storage,
    directory: Arc<DataDir>,
    /// While this is set, a write waits for a full disk. A start does not, so that a signal can end it.
    waits_for_room: Arc<AtomicBool>,
    downs: Downs,
    failures: mpsc::UnboundedReceiver<StoreError>,
    report_failure: mpsc::UnboundedSender<StoreError>,
}

impl Running {
    /// Call it on the runtime that is to open connections.
    pub async fn start(options: &NodeOptions) -> Result<Self, NodeError> {
        let (me, config) = (options.node, Arc::new(options.config.clone()));
        let tls = Tls::load(&options.keys, &config, me)?;
        let (directory, peer_listener, http_listener) = claim_directory_and_ports(options)?;
        let mut boot_note = BootNoteWriter::open(&options.boot_notes, &config, me)?;
        let waits_for_room = Arc::new(AtomicBool::new(false));
        let room = room(waits_for_room.clone());
        directory.check_not_outlived(&options.notes_folder)?;
        let (wal, logs) = directory.open_log(room.clone())?;
        directory.begin_run(&options.notes_folder);
        directory.note_settings(&config);
        let cached = directory.cached_catalog();
        let has_lost_catalog = cached.is_none();
        let (notes, noted) = open_notes(options)?;
        let [noted_version, cached_version] =
            [&noted, &cached].map(|it| it.as_ref().map(Catalog::version));
        // To an old disk, the edits of moves that are long over would seem new.
        let later_addresses = notes.addresses().filter(|_| noted_version > cached_version);
        let addresses = directory.cached_addresses().map(|own| later_addresses.unwrap_or(own));
        let catalog = latest_catalog(options, [noted, cached])?;
        check_not_outdated(catalog.protocol().required)?;
        let found = directory.find_replicas(&logs)?;

        let cores = options.threads.or(thread::available_parallelism().ok()).map_or(1, Into::into);
        // The one more is kept from programs.
        let workers = cores + 1;
        let http_threads = cores.div_ceil(CORES_PER_HTTP_THREAD).min(HTTP_THREADS_MAX);
        let memory_bytes = memory::budget(options.memory, options.index_memory);
        let log_memory_bytes = memory_bytes / LOG_MEMORY_DIVISOR;
        let timing = Timing {
            receipt_retention: config.receipt_retention,
            trusts_wall_clocks: config.trust_wall_clocks == Some(true),
            dated_id_window: config.dated_id_window,
            ..Timing::default()
        };
        let usual = Settings::new(me, &config.founding_catalog(), rand::random(), workers);
        let near_limit = usual.balancing.near_limit * WORKERS_PART_OF_CPU;
        let balancing =
            Rules { replace_after: config.replace_after, near_limit, ..usual.balancing };
        let lease = LeaseLimits::from_rate(config.lease_reads_per_second);
        let limits = Limits { lease, ..usual.limits };
        let other = |name: &String| {
            let node = catalog.placement().node_named(name).filter(|&node| node != me);
            node.ok_or_else(|| NodeError::NotAnotherNode(name.clone()))
        };
        let gone = directory.newly_gone(&options.gone, !logs.is_empty());
        let gone = gone.into_iter().map(other).collect::<Result<_, _>>()?;
        let remembered = directory.cached_landmark().max(notes.landmark()).unwrap_or_default();
        // So that the file is there before the disk can fill.
        directory.cache_landmark(remembered, &room);
        boot_note.note_landmark(remembered);
        let (remembered, has_boot_note) = (boot_note.landmark(), boot_note.is_proven());
        let settings = Settings {
            remembered,
            has_boot_note,
            log_memory_bytes,
            timing,
            limits,
            balancing,
            gone,
            ..usual
        };
        let later_host = Arc::new(OnceLock::new());
        let storage = open_storage(
            options,
            memory_bytes - log_memory_bytes,
            &directory,
            room,
            later_host.clone(),
        )?;
        directory.note_gone(&options.gone, !settings.gone.is_empty())?;

        let (metrics, poller) = (Arc::new(Metrics::default()), Arc::new(Poller::new()?));
        let cadence = Arc::new(Cadence::new(metrics.peer_writes.clone()));
        let spares = usize::from(cores == 1);
        let pool =
            Pool::new(poller.clone(), cadence.clone(), workers, spares, metrics.wakeups.clone());
        let mut edits = Edits::since(addresses, &config, &catalog);
        // Before any peer can log an edit, or the next start might not notice that it was undone.
        directory.cache_addresses(edits.to_save());
        let moves = logs.get(&GroupId::Directory).map(|log| catalog.moves_pending_in(log));
        for (node, address) in moves.into_iter().flatten() {
            edits.note_uncached_move(node, address.peer, &catalog);
        }
        let (peers, downs) = Peers::start(
            (me, SPOKEN),
            (config.clone(), catalog.clone().into(), edits),
            tls.clone(),
            peer_listener,
            poller,
            cadence.clone(),
            metrics.clone(),
        );
        if has_lost_catalog {
            peers.note_lost_catalog();
        }
        // Before the node begins, so that none of its own waits for peers is spent on this.
        peers.learn_who_is_barred(INQUIRY_TIMEOUT).await;
        let renewal = tls.as_ref().map(|tls| {
            Renewal::new(me, config.clone(), options.keys.clone(), tls.identity.clone(), &directory)
        });
        let (orders, ordered) = std::sync::mpsc::channel();
        let (index_mail, index_questions) = indexing::IndexMail::new();
        let (verdicts, possible_bounces) = crate::verdicts::Verdicts::new();
        let host = Arc::new(Host {
            node: Node::start(settings, catalog, found, clock::now()),
            pool,
            cadence,
            peers,
            log: Default::default(),
            answers: Answers::new(http_threads),
            orders,
            threshold: Default::default(),
            last_touch: Default::default(),
            unsaved_landmark: Default::default(),
            boot_note: boot_note.into(),
            readiness: Default::default(),
            observer: Observer::start(me, config.clone(), &options.traces, metrics.clone()),
            renewal,
            gatherings: Default::default(),
            index_mail,
            verdicts,
            metrics: metrics.clone(),
        });
        later_host.get_or_init(|| Arc::downgrade(&host));
        let (report_failure, failures) = mpsc::unbounded_channel();
        let (directory, scrub_rate) = (Arc::new(directory), options.scrub_bytes_per_second);
        let running = Self {
            host: host.clone(),
            storage,
            directory: directory.clone(),
            waits_for_room,
            downs,
            failures,
            report_failure,
        };

        let replicas = Replicas::new(host.clone(), directory.clone(), running.storage.clone());
        running.waits_for_room.store(true, Relaxed);
        host.node.note_build(options.describe_build());
        host.pool.start(&host)?;
        let note = wal.end_note().clone();
        running.spawn("log-end", move |host| log_thread::sync_end_note(&note, host))?;
        running.spawn("log", move |host| log_thread::run(wal, host, scrub_rate))?;
        running.start_background(options, directory, notes)?;
        running.spawn("replicas", move |_| replicas.run(logs, &ordered))?;
        indexing::start(host.clone(), index_questions, options.index_memory, memory_bytes)?;

        let http = HttpThreads::start(http_threads, &host)?;
        running.spawn("speed", move |host| {
            crate::processor_time::watch(host, cores);
            Ok(())
        })?;
        if let Some(confirmation) = &options.confirmation {
            http.first().spawn(confirming::confirm(host.clone(), confirmation.clone()));
        }
        http.first().spawn(crate::verdicts::examine_bounces(host.clone(), possible_bounces));
        let capacity = api::Capacity { threads: cores, memory_bytes };
        let folders =
            api::Folders { config: options.config_folder.clone(), keys: options.keys.clone() };
        let api =
            api::Api::new(me, (config.clone(), folders), NodeHandle::new(host), metrics, capacity);
        http.first().spawn(api::sweep_personal_data(api.clone()));
        http.first().spawn(api::keep_listed(api.clone()));
        http.first().spawn(api::log_own_address(api.clone()));
        http.first().spawn(api::serve(
            http_listener.move_to(http.first())?,
            tls,
            api,
            http.clone(),
        ));
        let address = config.address(me);
        info!(node = config.name(me), peer = address.peer, url = address.url, cores, "listening");
        Ok(running)
    }

    /// Returns why the node cannot go on.
    pub async fn watch(&mut self) -> StoreError {
        let host = &self.host;
        let mut touching = std::pin::pin!(chores::keep_touch(host));
        let mut pruning = std::pin::pin!(chores::delete_superseded(host, &self.directory));
        loop {
            tokio::select! {
                () = &mut touching => {}
                () = &mut pruning => {}
                catalog = host.peers.await_loan() => {
                    host.node.handle_lent_catalog(&catalog, clock::now());
                    host.pool.announce(clock::now());
                }
                Some(error) = self.failures.recv() => return error,
                Some(peer) = self.downs.recv() => {
                    host.node.handle_link_down(peer, clock::now());
                    host.pool.announce(clock::now());
                }
            }
        }
    }

    /// Its threads are let end first, or they would take the move for damage.
    async fn retire(mut self) -> Result<(), NodeError> {
        let (directory, closed) = (self.directory.clone(), mpsc::unbounded_channel().1);
        let mut failures = std::mem::replace(&mut self.failures, closed);
        drop(self);
        // Each thread holds a sender.
        let ended = async { while failures.recv().await.is_some() {} };
        let _ = tokio::time::timeout(THREADS_END_WITHIN, ended).await;
        retire(&directory)
    }

    fn start_background(
        &self,
        options: &NodeOptions,
        directory: Arc<DataDir>,
        notes: Notes,
    ) -> io::Result<()> {
        use hopwire_storage::Pool::{Archive, Disk};
        // Without an archive, a read of what was once put in one must still be failed.
        let archive_threads = if options.config.archive.is_some() { ARCHIVE_THREADS } else { 1 };
        let disk = std::iter::repeat_n(("storage", Disk), STORAGE_THREADS);
        for (name, pool) in disk.chain(std::iter::repeat_n(("archive", Archive), archive_threads)) {
            let storage = self.storage.clone();
            self.spawn(name, move |_| {
                // On Linux this concerns only the calling thread. Without it, jobs are only less polite.
                let _ = setpriority_process(None, STORAGE_NICENESS);
                while let Some(job) = storage.wait_for_job(pool) {
                    job.run();
                }
                Ok(())
            })?;
        }
        if let Some(directory) = self.host.renewal.is_some().then(|| directory.clone()) {
            self.spawn("renewal", move |host| {
                host.renewal.iter().for_each(|renewal| renewal.run(host, &directory));
                Ok(())
            })?;
        }
        let (storage, room) = (self.storage.clone(), self.storage.options().room.clone());
        let space = DiskSpace::new(options.data_dir.clone(), options.disk_reserve, room);
        let build = options.describe_build();
        let notes = NotesWriter::start(notes)?;
        let marked = directory.clone();
        self.spawn("chores", move |host| {
            chores::keep_disk(host, &directory, notes, &storage, space, build)
        })?;
        self.spawn("progress", move |host| {
            chores::report_progress(host, &marked);
            Ok(())
        })
    }

    /// If the thread fails, the node ends.
    fn spawn(
        &self,
        name: &str,
        run: impl FnOnce(&Host) -> StoreResult<()> + Send + 'static,
    ) -> io::Result<()> {
        let (host, report) = (self.host.clone(), self.report_failure.clone());
        let run = move || drop(run(&host).map_err(|error| report.send(error)));
        thread::Builder::new().name(name.into()).spawn(run).map(drop)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.waits_for_room.store(false, Relaxed);
        self.host.pool.stop();
        self.storage.close();
    }
}

/// A founder's `cluster.toml` says where the founders are now. The catalog that a node joined with is never
/// edited, so that node does not run without notes. A full disk may pass, and stops no start.
fn open_notes(options: &NodeOptions) -> Result<(Notes, Option<Catalog>), NodeError> {
    let NodeOptions { config, notes_folder, boot_notes, node, data_dir, .. } = options;
    let (notes, noted) = Notes::open(notes_folder, config, *node);
    if let Err(cause) = notes::make_folder(notes_folder)
        && !config.is_founder(*node)
        && !hopwire_storage::is_lack_of_room(&cause)
    {
        return Err(NodeError::Notes { path: notes_folder.clone(), cause });
    }
    // A cluster for development keeps no boot notes, and has all its files in one folder.
    if notes::share_a_disk(notes_folder, data_dir) && !matches!(boot_notes, BootNotes::Nowhere) {
        warn!(
            notes = %notes_folder.display(),
            "this node's notes are on the same disk as its data, so they would be lost with it; give --notes a folder on another"
        );
    }
    Ok((notes, noted))
}

/// A node that joined, or took another's place, was given one to start from.
fn latest_catalog(
    options: &NodeOptions,
    saved: [Option<Catalog>; 2],
) -> Result<Catalog, NodeError> {
    let NodeOptions { config, config_folder, node, .. } = options;
    let first = joining::first_catalog(config_folder, config.cluster_id);
    let latest = [first].into_iter().chain(saved).flatten().max_by_key(Catalog::version);
    let catalog = latest.unwrap_or_else(|| config.founding_catalog());
    catalog.placement().has_node(*node).then_some(catalog).ok_or(NodeError::NoCatalog)
}

fn room(waits: Arc<AtomicBool>) -> Room {
    Room::awaited_by(move || {
        thread::sleep(LOOK_FOR_ROOM_EVERY);
        waits.load(Relaxed)
    })
}

fn open_storage(
    options: &NodeOptions,
    memory_bytes: u64,
    directory: &DataDir,
    room: Room,
    host: Arc<OnceLock<Weak<Host>>>,
) -> Result<Storage, NodeError> {
    let NodeOptions { config, config_folder, .. } = options;
    let may_have_old_nodes = move || {
        host.get()
            .and_then(Weak::upgrade)
            .is_none_or(|it| !it.node.catalog().may_use(since::STORE_FORMS))
    };
    let mut storage = hopwire_storage::Options {
        may_have_old_peers: Arc::new(may_have_old_nodes.clone()),
        // Fewer cost under a second in all, even if each is read by itself.
        warm_from_rows: Some(50_000),
        owner: Some(directory.owner()),
        room,
        seed: rand::random(),
        memory_bytes: memory_bytes as usize,
        segment_bytes: hopwire_storage::Options::segment_bytes_within(memory_bytes),
        open_files: Shares::current(config.nodes.len()).stores,
        receipt_retention: config.receipt_retention,
        dated_id_window: Some(config.dated_id_window),
        scrub_bytes_per_second: options.scrub_bytes_per_second,
        ..Default::default()
    };
    if let Some(archive) = &config.archive {
        let bucket = ObjectArchive::open(&archive.url, config_folder, config.cluster_id);
        storage.bucket =
            Some(Arc::new(bucket.map_err(NodeError::Archive)?.escaping_while(may_have_old_nodes)));
        storage.drops_archived = archive.drop_local_copies;
        storage.seal_every = archive.seal_every;
        storage.close_index_every = archive.close_index_every;
    }
    let storage = Storage::new(directory.file_system(), storage);
    directory.copies_set_aside().iter().for_each(|copy| storage.note_set_aside(&copy.store()));
    Ok(storage)
}

/// Nothing on disk changes unless both ports are free. An existing directory is checked first,
/// because a node started twice should be told so, and not that its port is taken.
fn claim_directory_and_ports(
    options: &NodeOptions,
) -> Result<(DataDir, Listener, Listener), NodeError> {
    let NodeOptions { config, node, data_dir, listen, .. } = options;
    let lock = || DataDir::lock(data_dir, config, *node);
    let bind = |(host, port): (String, u16), places| {
        Listener::bind(listen.as_ref().unwrap_or(&host), port, places)
    };
    let existing = data_dir.exists().then(lock).transpose()?;
    let shares = Shares::current(config.listed().count());
    let peers = bind(config.address(*node).peer_socket()?, shares.handshakes)?;
    let http = bind(config.address(*node).http_socket()?, shares.clients)?;
    Ok((existing.map_or_else(lock, Ok)?, peers, http))
}

fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    // With a handler, a write beyond the limit on file size fails like one to a full disk.
    drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?);
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use hopwire_machine::config::NodeAddress;
    use hopwire_machine::config::example;

    fn lone_node(folder: &tempfile::TempDir) -> NodeOptions {
        let mut config = example();
        // Nothing listens where its peers are.
        config.nodes.iter_mut().for_each(|it| it.address = NodeAddress::new("127.0.0.1", 1, 1));
        let free = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let [peer, http] = free.map(|it| it.local_addr().unwrap().port());
        config.nodes[0].address = NodeAddress::new("127.0.0.1", peer, http);
        NodeOptions {
            config,
            config_folder: folder.path().into(),
            notes_folder: folder.path().join("notes"),
            boot_notes: BootNotes::Nowhere,
            confirmation: None,
            node: NodeId(0),
            data_dir: folder.path().into(),
            keys: KeyFolder(folder.path().into()),
            listen: None,
            gone: Vec::new(),
            disk_reserve: None,
            scrub_bytes_per_second: None,
            threads: NonZeroUsize::new(1),
            memory: None,
            index_memory: None,
            build: String::new(),
            traces: TraceOptions { per_second: 0.0, endpoint: None },
        }
    }

    #[tokio::test]
    async fn a_node_does_not_obey_a_gone_that_it_cannot_note() {
        let folder = tempfile::tempdir().unwrap();
        let mut options = lone_node(&folder);
        let valid = ClusterConfig { nodes: example().nodes, ..options.config.clone() };
        hopwire_machine::data_dir::found(folder.path(), &valid, options.node).unwrap();
        options.gone.push(options.config.name(NodeId(1)).into());
        std::fs::create_dir(folder.path().join("gone.new")).unwrap();
        assert!(matches!(Running::start(&options).await, Err(NodeError::Directory { .. })));
    }

    #[tokio::test]
    async fn a_stamp_that_is_deleted_under_a_running_node_is_written_again() {
        let folder = tempfile::tempdir().unwrap();
        let _running = Running::start(&lone_node(&folder)).await.unwrap();
        let stamp = folder.path().join("stamp");
        let written = std::fs::read(&stamp).unwrap();
        std::fs::remove_file(&stamp).unwrap();
        let is_back = |_| {
            thread::sleep(Duration::from_millis(100));
            std::fs::read(&stamp).is_ok_and(|found| found == written)
        };
        assert!((0..600).any(is_back));
    }
}
