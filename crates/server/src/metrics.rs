//! What a node measures, in Prometheus's text format.

mod messages;
mod replicas;
mod scrubs;
mod sends;

use hopwire_model::{Placement, Service, Time};
use hopwire_protocol::Status;
use parking_lot::Mutex;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

pub use self::messages::MessageLabels;
use self::messages::Messages;
use self::scrubs::Scrubs;
use self::sends::Sends;
pub use self::sends::{Ending, SendCounts, send_buckets};
use hopwire_machine::clock;

type LabelledHistogram = Family<[(&'static str, &'static str); 1], Histogram, fn() -> Histogram>;

pub struct Metrics {
    pub turns: Counter,
    pub wakeups: Counter,
    pub damage_found: Counter,
    pub repairs: Counter,
    pub messages_sent: Counter,
    pub messages_dropped: Counter,
    pub peer_writes: Counter,
    pub peer_bytes_sent: Counter,
    pub link_round_trip_seconds: Histogram,
    pub log_sync_seconds: Histogram,
    pub traces_exported: Counter,
    pub traces_dropped: Counter,
    pub step_seconds: LabelledHistogram,
    pub disk_free_bytes: Gauge,
    pub storage_memory_bytes: Family<[(&'static str, &'static str); 1], Gauge>,
    pub storage_jobs_waiting: Gauge,
    pub archive_gets: Counter,
    pub failed_logins: Counter,
    pub limits_met: Family<[(&'static str, &'static str); 1], Counter>,
    pub members_short_of_storage: Gauge,
    pub members_out_of_storage: Gauge,
    pub index_memory_bytes: Gauge,
    pub indexes_too_large: Gauge,
    pub watch_memory_bytes: Gauge,
    pub watchers: Gauge,
    pub closed: Gauge,
    pub service: Mutex<Service>,
    /// Left out while no backup has reported, since zero would read as healthy.
    pub backup_lag_ms: Mutex<Option<u64>>,
    /// When the authority of this node's certificate ends.
    pub authority_expires: Mutex<Option<Time>>,
    pub messages: Messages,
    scrubs: Mutex<Scrubs>,
    sends: Sends,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            turns: Counter::default(),
            wakeups: Counter::default(),
            damage_found: Counter::default(),
            repairs: Counter::default(),
            messages_sent: Counter::default(),
            messages_dropped: Counter::default(),
            peer_writes: Counter::default(),
            peer_bytes_sent: Counter::default(),
            link_round_trip_seconds: Histogram::new(round_trip_buckets()),
            log_sync_seconds: Histogram::new(exponential_buckets(50e-6, 2.0, 17)),
            traces_exported: Counter::default(),
            traces_dropped: Counter::default(),
            step_seconds: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(1e-3, 2.0, 12))
            }),
            disk_free_bytes: Gauge::default(),
            storage_memory_bytes: Family::default(),
            storage_jobs_waiting: Gauge::default(),
            archive_gets: Counter::default(),
            failed_logins: Counter::default(),
            limits_met: Family::default(),
            members_short_of_storage: Gauge::default(),
            members_out_of_storage: Gauge::default(),
            index_memory_bytes: Gauge::default(),
            indexes_too_large: Gauge::default(),
            watch_memory_bytes: Gauge::default(),
            watchers: Gauge::default(),
            closed: Gauge::default(),
            backup_lag_ms: Mutex::default(),
            service: Mutex::default(),
            authority_expires: Mutex::default(),
            messages: Messages::default(),
            scrubs: Mutex::default(),
            sends: Sends::default(),
        }
    }
}

impl Metrics {
    pub fn render(&self, status: &Status, placement: &Placement) -> String {
        let mut registry = Registry::with_prefix("hopwire");
        self.register(&mut registry);
        self.messages.register(&mut registry);
        register_process(&mut registry, status);
        register_node(&mut registry, status, placement);
        register_service(&mut registry, *self.service.lock());
        replicas::register(
            &mut registry,
            status,
            &Vec::from_iter(placement.groups_on(status.node)),
        );
        if let Some(certificate) = status.certificate {
            let expiry = Gauge::<i64>::default();
            expiry.set(certificate.expires.since(Default::default()).as_secs() as i64);
            let help = "When this node's certificate or its authority expires, since 1970";
            registry.register("certificate_expiry_seconds", help, expiry);
        }
        if let Some(expires) = *self.authority_expires.lock() {
            let expiry = ConstGauge::new(expires.since(Time(0)).as_secs() as i64);
            let help = "When the authority of this node's certificate expires, since 1970";
            registry.register("authority_expiry_seconds", help, expiry);
        }
        registry.register(
            "scrubs",
            "Times the log and every replica's files were read in search of damage",
            ConstCounter::new(self.scrubs.lock().count(status)),
        );
        let mut rendered = String::new();
        text::encode(&mut rendered, &registry).expect("writing to a string cannot fail");
        rendered
    }

    /// `None` for an authority that outlasts all times, as those do that `hopwire init` makes.
    pub fn authority_end(&self) -> Option<Time> {
        self.authority_expires.lock().filter(|&end| end < Time::MAX)
    }

    fn register(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("turns", "Turns that the node's tasks have taken", &self.turns),
            ("wakeups", "Times that a sleeping worker thread was woken", &self.wakeups),
            ("damage_found", "Damaged places that were found on the disk", &self.damage_found),
            ("repairs", "Damaged places that were repaired", &self.repairs),
            ("archive_gets", "Requests for ranges of archived files", &self.archive_gets),
            ("failed_logins", "Requests without a token in force", &self.failed_logins),
            ("peer_messages_sent", "Messages for other nodes", &self.messages_sent),
            (
                "peer_messages_dropped",
                "Messages that were too large, or found their queue full",
                &self.messages_dropped,
            ),
            ("peer_writes", "Writes to other nodes' sockets", &self.peer_writes),
            ("peer_bytes_sent", "Bytes written to other nodes", &self.peer_bytes_sent),
            ("traces_exported", "Traces that the collector took", &self.traces_exported),
            (
                "traces_dropped",
                "Traces that the collector did not take in time",
                &self.traces_dropped,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, histogram) in [
            (
                "link_round_trip_seconds",
                "Time to another region and back",
                &self.link_round_trip_seconds,
            ),
            ("log_sync_seconds", "Time to write and sync the log once", &self.log_sync_seconds),
        ] {
            registry.register(name, help, histogram.clone());
        }
        registry.register(
            "step_seconds",
            "Time in each step of the sampled transactions",
            self.step_seconds.clone(),
        );
        let (memory, jobs) = (self.storage_memory_bytes.clone(), self.storage_jobs_waiting.clone());
        registry.register("storage_memory_bytes", "What the stores hold of the budget", memory);
        registry.register("storage_jobs_waiting", "Writes, merges and cold reads that wait", jobs);
        for (name, help, gauge) in [
            ("index_memory_bytes", "What indexes hold of their budget", &self.index_memory_bytes),
            ("indexes_too_large", "Shares dropped for lack of memory", &self.indexes_too_large),
            ("watch_memory_bytes", "Changes that are kept for watchers", &self.watch_memory_bytes),
            ("watchers", "Streams that this node serves", &self.watchers),
            ("closed", "Whether the cluster refuses every send until it is opened", &self.closed),
        ] {
            registry.register(name, help, gauge.clone());
        }
        if let Some(lag_ms) = *self.backup_lag_ms.lock() {
            let lag = ConstGauge::new(lag_ms as f64 / 1e3);
            registry.register("backup_lag_seconds", "The age of the backup's latest cut", lag);
        }
        let waits = self.sends.waits();
        registry.register("send_seconds", "Time from a transaction's request to its answer", waits);
        let (free, met) = (self.disk_free_bytes.clone(), self.limits_met.clone());
        registry.register("disk_free_bytes", "Room on the disk of the data directory", free);
        registry.register("limits_met", "Requests refused for a quota or a full disk", met);
        let (short, out) =
            (self.members_short_of_storage.clone(), self.members_out_of_storage.clone());
        registry.register("members_short_of_storage", "At 90% of their quotas, or more", short);
        registry.register("members_out_of_storage", "At their storage quotas, and refused", out);
        let sends = Family::<[(&str, String); 1], Counter>::default();
        for (outcome, count) in self.send_counts().outcomes {
            sends.get_or_create(&[("outcome", outcome)]).inc_by(count);
        }
        registry.register("sends", "Transactions sent through this node, by their answer", sends);
    }
}

fn register_process(registry: &mut Registry, status: &Status) {
    let commit = status.build.version.split_once('+');
    let commit = commit.map_or("unknown", |(_, commit)| commit).to_owned();
    registry.register(
        "build",
        "The running binary",
        Info::new([("version", env!("CARGO_PKG_VERSION").to_owned()), ("commit", commit)]),
    );
    let cpu = ConstCounter::new(clock::cpu_used().as_secs_f64());
    registry.register("process_cpu_seconds", "User and system time of all threads", cpu);
    let dropped = ConstCounter::new(crate::stderr::lines_dropped());
    registry.register("log_lines_dropped", "Lines that the log's reader was too slow for", dropped);
    if let Some(bytes) = resident_bytes() {
        registry.register("process_resident_bytes", "Memory in use", ConstGauge::new(bytes));
    }
    if let Some(bytes) = disk_written_bytes() {
        let written = ConstCounter::new(bytes);
        registry.register("process_disk_written_bytes", "Bytes sent to block devices", written);
    }
}

fn register_service(registry: &mut Registry, Service { state, share, cause }: Service) {
    let help = "The part of its usual programs and clients that it takes";
    registry.register("service_share", help, ConstGauge::new(f64::from(share) / 100.0));
    let aside = Family::<[(&str, &str); 2], Gauge>::default();
    if let Some(cause) = cause {
        aside.get_or_create(&[("state", state.name()), ("cause", cause.name())]).set(1);
    }
    registry.register("stepped_aside", "How and why it takes less than its usual work", aside);
}

fn register_node(registry: &mut Registry, status: &Status, placement: &Placement) {
    for (name, help, value) in [
        (
            "ready",
            "Whether its replicas have caught up, and it can tell the time",
            status.ready.into(),
        ),
        (
            "disk_nearly_full",
            "Whether it refuses new work for want of space",
            status.is_disk_nearly_full.into(),
        ),
        (
            "links_gone_round",
            "Peers reached only through a third node",
            status.detours.len() as i64,
        ),
        ("placement_version", "The placement map that it has", placement.version().0 as i64),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    let clocks = Family::<[(&str, String); 1], Gauge>::default();
    if let Some(node) = status.wrong_clock {
        clocks.get_or_create(&[("of", placement.name(node).into())]).set(1);
    }
    registry.register(
        "wrong_clock",
        "The node whose monotonic clock seems wrong from here",
        clocks,
    );
    let events = Family::<[(&str, String); 1], Counter>::default();
    for (counter, count) in &status.counters {
        events.get_or_create(&[("event", snake_case(&format!("{counter:?}")))]).inc_by(*count);
    }
    registry.register("replica_events", "Steps of the protocol taken here", events);
}

/// Latency is judged in multiples of the round trip, so wide-area ones are resolved to 2%.
fn round_trip_buckets() -> impl Iterator<Item = f64> {
    let next = |&micros: &u32| {
        let step = if (10_000..250_000).contains(&micros) { micros / 50 } else { micros / 5 };
        (micros < 5_000_000).then_some(micros + step)
    };
    std::iter::successors(Some(20), next).map(|micros| f64::from(micros) / 1e6)
}

fn resident_bytes() -> Option<i64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: i64 = sizes.split_whitespace().nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as i64)
}

fn disk_written_bytes() -> Option<u64> {
    let counts = std::fs::read_to_string("/proc/self/io").ok()?;
    counts.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}

fn snake_case(name: &str) -> String {
    let mut snake = String::new();
    for letter in name.chars() {
        if letter.is_ascii_uppercase() && !snake.is_empty() {
            snake.push('_');
        }
        snake.push(letter.to_ascii_lowercase());
    }
    snake
}
