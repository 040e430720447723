//! What a cluster on this machine is made of.

use std::fmt;
use std::num::NonZeroUsize;
use std::time::Duration;

use hopwire_machine::config::ClusterConfig;
use hopwire_model::{DATED_ID_WINDOW_DEFAULT, Layout, Placement, PlacementError, REPLICAS};

use crate::apart;

/// Small enough that a laptop holds all the nodes, and the tests several clusters.
const MEMORY_EACH: u64 = 1 << 30;

/// The first seven are fixed when a cluster is founded. The rest may change when it resumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Processes, dealt out to the regions in turn. See [`Self::node_count`] for the default.
    pub nodes: Option<u16>,
    pub regions: u8,
    pub controllers: u16,
    pub layout: Layout,
    pub dated_id_window: Duration,
    /// See [`ClusterConfig::small_directory`].
    pub small_directory: bool,
    /// Every replica has a node to itself, and none is ever moved unasked. `nodes` and `regions` are ignored.
    pub is_apart: bool,
    /// One way, between regions.
    pub link_delay: Duration,
    pub tls: bool,
    /// Tallyhall is not deployed.
    pub is_empty: bool,
    /// For each node. By default they share this machine's cores evenly.
    pub threads: Option<NonZeroUsize>,
    /// For each node, in bytes.
    pub memory: Option<u64>,
    /// For a new cluster, in place of the usual.
    pub lease_reads_per_second: Option<u32>,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            nodes: None,
            regions: 3,
            controllers: 3,
            layout: Layout::Spread,
            dated_id_window: DATED_ID_WINDOW_DEFAULT,
            small_directory: false,
            is_apart: false,
            link_delay: Duration::ZERO,
            tls: false,
            is_empty: false,
            threads: None,
            memory: None,
            lease_reads_per_second: None,
        }
    }
}

impl Shape {
    pub fn of(config: &ClusterConfig) -> Self {
        let apart = apart::nodes(config.controllers, config.layout);
        Self {
            is_apart: config.nodes.iter().map(|it| &it.name).eq(apart.iter().map(|(name, _)| name)),
            nodes: Some(config.nodes.len() as u16),
            regions: config.placement().regions().len() as u8,
            controllers: config.controllers,
            layout: config.layout,
            dated_id_window: config.dated_id_window,
            small_directory: config.small_directory,
            link_delay: config.link_delay,
            tls: config.uses_tls(),
            ..Self::default()
        }
    }

    /// By default there are so many that no node holds every controller, and so programs travel.
    pub fn node_count(self) -> u16 {
        if self.is_apart {
            return apart::nodes(self.controllers, self.layout).len() as u16;
        }
        let each = if self.layout == Layout::Homed { REPLICAS.into() } else { 2 };
        self.nodes.unwrap_or((each * u16::from(self.regions)).max(2 * u16::from(REPLICAS)))
    }

    /// The map that a cluster of this shape is founded with.
    pub fn placement(self) -> Result<Placement, PlacementError> {
        if self.is_apart {
            return apart::placement(self.controllers, self.layout);
        }
        let placement =
            Placement::even(self.node_count(), self.regions, self.controllers, self.layout)?;
        Ok(placement.with_small_directory(self.small_directory))
    }

    /// Whether the cluster of `config` can resume in this shape.
    pub(crate) fn fits(self, config: &ClusterConfig) -> bool {
        let fixed = |shape: Self| {
            let regions = shape.node_count().min(shape.regions.into());
            (shape.node_count(), regions, shape.controllers, shape.layout, shape.dated_id_window)
        };
        let founded = Self::of(config);
        fixed(self) == fixed(founded) && self.is_apart == founded.is_apart
    }

    pub(crate) fn threads_each(self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let share = cores.div_ceil(self.node_count().into());
        // Its clients' and its disk's threads need cores too. A worker that loses its core holds up a task.
        self.threads.map_or((share * 3 / 4).max(share.min(3)), NonZeroUsize::get)
    }

    pub(crate) fn memory_each(self) -> u64 {
        self.memory.unwrap_or(MEMORY_EACH)
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { regions, controllers, .. } = *self;
        let layout = if self.layout == Layout::Homed { "homed" } else { "spread" };
        let nodes = self.node_count();
        match self.is_apart {
            true => f.write_str("--apart")?,
            false => write!(f, "--nodes {nodes} --regions {regions}")?,
        }
        write!(f, " --controllers {controllers} --placement {layout}")?;
        match self.dated_id_window {
            DATED_ID_WINDOW_DEFAULT => Ok(()),
            window => write!(f, " --dated-id-window {}s", window.as_secs()),
        }
    }
}
