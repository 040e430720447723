//! The result.

use std::fmt::{self, Display};

use crate::args::{Args, Part};

/// Of one run that was checked. A wait is `None` if it is infinite.
pub struct Figures {
    pub rate: f64,
    pub kept_up: bool,
    /// For each transaction, over all replicas.
    pub cpu_us: Option<f64>,
    pub cold_p50_ms: Option<f64>,
    pub cold_p99_ms: Option<f64>,
    pub hot_p99_ms: Option<f64>,
    pub generator_was_late: bool,
}

pub struct Row {
    pub system: &'static str,
    pub part: Part,
    pub sustained: Option<Figures>,
    /// At the rate that both systems were given.
    pub shared: Option<Figures>,
}

pub struct Table {
    heading: String,
    pub rows: Vec<Row>,
}

impl Table {
    pub fn new(args: &Args) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (scale, shards) = (args.scale, args.shards());
        Self {
            heading: format!("Scale {scale}, {shards} shards x 3, {cores} cores"),
            rows: Vec::new(),
        }
    }
}

impl Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{}. Waits are in ms.", self.heading)?;
        let sustained = ["sustained/s", "CPU µs", "cores", "per core"].map(String::from);
        let shared = ["both at", "CPU µs", "cold p50", "cold p99", "hot p99"].map(String::from);
        write_line(f, "", "", &sustained, &shared)?;
        for Row { system, part, sustained, shared } in &self.rows {
            let sustained = sustained.as_ref().map(Figures::capacity).unwrap_or_default();
            let shared = shared.as_ref().map(Figures::waits).unwrap_or_default();
            write_line(f, &part.to_string(), system, &sustained, &shared)?;
        }
        write!(f, "Per core is of the cores that the servers used. !: too much. ?: late generator.")
    }
}

fn write_line(
    f: &mut fmt::Formatter<'_>,
    part: &str,
    system: &str,
    [rate, cpu, cores, per_core]: &[String; 4],
    shared: &[String; 5],
) -> fmt::Result {
    let shared: String = shared.iter().map(|cell| format!("{cell:>9}")).collect();
    let line = format!("{part:<12}{system:<10}{rate:>12}{cpu:>8}{cores:>7}{per_core:>9} |{shared}");
    writeln!(f, "{}", line.trim_end())
}

impl Figures {
    fn capacity(&self) -> [String; 4] {
        let cores = self.cpu_us.map(|cpu_us| format!("{:.1}", cpu_us * self.rate / 1e6));
        let per_core = self.cpu_us.map(|cpu_us| 1e6 / cpu_us);
        [self.marked_rate(), shown(self.cpu_us), cores.unwrap_or_default(), shown(per_core)]
    }

    fn waits(&self) -> [String; 5] {
        let [cpu, cold_p50, cold_p99, hot_p99] =
            [self.cpu_us, self.cold_p50_ms, self.cold_p99_ms, self.hot_p99_ms].map(shown);
        [self.marked_rate(), cpu, cold_p50, cold_p99, hot_p99]
    }

    fn marked_rate(&self) -> String {
        let behind = if self.kept_up { "" } else { "!" };
        format!("{:.0}{behind}{}", self.rate, if self.generator_was_late { "?" } else { "" })
    }
}

impl Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [_, cpu, cold_p50, cold_p99, hot_p99] = self.waits();
        write!(
            f,
            "{} (cold p50 {cold_p50} ms and p99 {cold_p99}, hot p99 {hot_p99}; {cpu} µs of CPU{})",
            if self.kept_up { "kept up" } else { "too much" },
            if self.generator_was_late { "; the generator was late" } else { "" },
        )
    }
}

fn shown(figure: Option<f64>) -> String {
    figure.map_or("inf".into(), |figure| format!("{figure:.0}"))
}
