//! What the benchmark says at the end, to programs and to people.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::check::Findings;
use crate::drive::flood::Flooded;
use crate::figures::{
    Class, Close, Measurement, Minute, Recovery, Stampede, Timeline, Usage, Waits, ratio,
};
use crate::job::Workload;
use crate::job::bourse::Stream;

/// The event that a node counts when it hands a transaction to a lane.
const HANDED_TO_LANE: &str = "handed_over";
const COMMITTED_UNDER_LEASE: &str = "committed_under_lease";

/// What generators must agree on for their reports to merge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setting {
    pub workload: Workload,
    pub scale: f64,
    /// Of each firm.
    #[serde(default)]
    pub accounts: u16,
    pub nodes: u16,
    pub controllers: u16,
    pub placement: String,
    pub link_delay_ms: f64,
    pub hot_objects: u32,
    pub hot_share: f64,
    pub hot_skew: f64,
    pub pair_share: f64,
    pub beside: Vec<Stream>,
    #[serde(default)]
    pub bulk: bool,
    pub rate: f64,
    pub seconds: u64,
    pub generators: u16,
    pub start_at: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub setting: Setting,
    pub seed: u64,
    /// The generators whose requests it covers.
    pub parts: Vec<u16>,
    pub measurement: Measurement,
    /// By shape. These are no part of `measurement`.
    pub beside: BTreeMap<String, Class>,
    /// `None` until the check has ended.
    pub findings: Option<Findings>,
    pub timeline: Timeline,
    pub flood: Option<Flooded>,
    pub close: Option<Close>,
    pub stampede: Option<Stampede>,
    /// By kind. Empty without `--awkward`.
    pub awkward: BTreeMap<String, Waits>,
    /// Only a search sets this.
    pub sustained_per_s: Option<f64>,
    /// Each run of the search, in order.
    pub trials: Vec<Trial>,
    pub recoveries: Vec<Recovery>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trial {
    pub rate: f64,
    pub seconds: u64,
    pub kept_up: bool,
    pub generator_was_late: bool,
}

impl Report {
    pub fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(self.setting == other.setting, "these reports are not of the same run");
        let repeated = other.parts.iter().any(|part| self.parts.contains(part));
        ensure!(!repeated, "two of these reports are from the same generator");
        self.parts.extend(other.parts);
        self.measurement.add(other.measurement);
        self.findings = self.findings.take().zip(other.findings).map(|(mut mine, theirs)| {
            mine.add(theirs);
            mine
        });
        self.timeline.add(&other.timeline);
        if let Some((mine, theirs)) = self.close.as_mut().zip(other.close) {
            mine.add(&theirs);
        }
        if let Some((mine, theirs)) = self.stampede.as_mut().zip(other.stampede) {
            mine.add(&theirs);
        }
        for (shape, class) in other.beside {
            self.beside.entry(shape).or_default().add(&class);
        }
        for (kind, waits) in other.awkward {
            self.awkward.entry(kind).or_default().add(&waits);
        }
        Ok(())
    }

    /// `None` if it is not checked.
    pub fn wrong(&self) -> Option<u64> {
        self.findings.as_ref().map(|findings| findings.wrong)
    }

    /// What is known before the check.
    pub fn figures(&self) -> impl Display {
        fmt::from_fn(|f| self.write_figures(f))
    }

    pub fn verdict(&self) -> impl Display {
        fmt::from_fn(|f| self.write_verdict(f))
    }

    pub fn to_json(&self) -> Value {
        let Self { measurement, findings, .. } = self;
        let beside = self.beside.iter().map(|(shape, class)| (shape, self.class_json(class)));
        json!({
            "offered_per_s": self.per_second(measurement.offered()),
            "settled_per_s": self.per_second(measurement.settled_in_window),
            "sustained_per_s": self.sustained_per_s,
            "wrong": self.wrong(),
            "cold": self.class_json(&measurement.cold),
            "hot": self.class_json(&measurement.hot),
            "worst_firm": measurement.firms.worst(),
            "beside": Value::from_iter(beside),
            "lane_share": self.share_of_sends(HANDED_TO_LANE),
            "leased_share": self.share_of_sends(COMMITTED_UNDER_LEASE),
            "events": measurement.usage.as_ref().map(|usage| &usage.events),
            "minutes": Value::from_iter(measurement.minutes.iter().map(minute_json)),
            "link_round_trip_ms": {"p50": self.round_trip_ms(0.5), "p99": self.round_trip_ms(0.99)},
            "cpu_us_per_txn": self.per_transaction(|usage| usage.cpu_seconds * 1e6),
            "messages_per_txn": self.per_transaction(|usage| usage.messages),
            "writes_per_txn": self.per_transaction(|usage| usage.writes),
            "disk_bytes_per_txn": self.per_transaction(|usage| usage.disk_bytes),
            "network_bytes_per_txn": self.per_transaction(|usage| usage.network_bytes),
            "busiest_node_over_mean": measurement.usage.as_ref().and_then(Usage::busiest_node_over_mean),
            "rss_mb_max": self.resident_mb(),
            "nodes_missed": measurement.usage.as_ref().map(|usage| usage.nodes_missed),
            "kept_up": self.kept_up(),
            "generator": {
                "lateness_p50_ms": measurement.lateness.quantile_ms(0.5),
                "lateness_p99_ms": measurement.lateness.quantile_ms(0.99),
                "bottleneck": self.generator_was_late(),
                "parts": self.parts.len(),
            },
            "flood": self.flood,
            "close": self.close.as_ref().map(|close| close.to_json(&self.timeline)),
            "stampede": self.stampede.as_ref().map(|stampede| stampede.to_json(&self.timeline)),
            "awkward": Value::from_iter(self.awkward.iter().map(awkward_json)),
            "checked": findings,
            "setting": self.setting,
            "seed": self.seed,
            "trials": self.trials,
            "recoveries": self.recoveries,
        })
    }

    fn per_second(&self, count: u64) -> Option<f64> {
        ratio(count as f64, self.measurement.seconds as f64)
    }

    /// Cold, hot, and each shape that was sent beside them.
    fn classes(&self) -> impl Iterator<Item = (&str, &Class)> {
        let beside = self.beside.iter().map(|(shape, class)| (shape.as_str(), class));
        [("cold", &self.measurement.cold), ("hot", &self.measurement.hot)].into_iter().chain(beside)
    }

    /// A shape that swamps its own objects does not count against the traffic beside it.
    fn kept_up(&self) -> bool {
        match self.setting.rate > 0.0 {
            true => self.measurement.kept_up(),
            false => self.beside.values().all(Class::kept_up),
        }
    }

    /// The servers' account is of all generators' requests, so a part cannot divide it.
    fn whole_usage(&self) -> Option<&Usage> {
        let whole = self.parts.len() == usize::from(self.setting.generators);
        self.measurement.usage.as_ref().filter(|_| whole)
    }

    fn per_transaction(&self, spent: impl Fn(&Usage) -> f64) -> Option<f64> {
        let settled: u64 = self.classes().map(|(_, class)| class.settled_in_window).sum();
        ratio(spent(self.whole_usage()?), settled as f64)
    }

    /// To a node, each send is a transaction.
    fn share_of_sends(&self, event: &str) -> Option<f64> {
        let sends: u64 = self.classes().map(|(_, class)| class.sends).sum();
        let times = self.whole_usage()?.events.get(event).copied().unwrap_or(0.0);
        ratio(times, sends as f64)
    }

    fn class_json(&self, class: &Class) -> Value {
        let mut figures = class_json(class);
        figures["offered_per_s"] = self.per_second(class.waits.count).into();
        figures["settled_per_s"] = self.per_second(class.settled_in_window).into();
        figures["worst_ms"] = class.waits.quantile_ms(1.0).into();
        figures
    }

    fn round_trip_ms(&self, fraction: f64) -> Option<f64> {
        self.measurement.usage.as_ref()?.round_trip_ms(fraction)
    }

    fn resident_mb(&self) -> Option<f64> {
        self.measurement.usage.as_ref().map(|usage| (usage.resident_bytes_max / 1e6).ceil())
    }

    /// In this run, or in the lowest failure of a search: that is what limits its result.
    fn generator_was_late(&self) -> bool {
        let failures = self.trials.iter().filter(|trial| !trial.kept_up);
        let lowest = failures.min_by(|a, b| a.rate.total_cmp(&b.rate));
        self.measurement.generator_was_late() || lowest.is_some_and(|t| t.generator_was_late)
    }
}

fn awkward_json((kind, waits): (&String, &Waits)) -> (String, Value) {
    let [p50, worst] = [0.5, 1.0].map(|fraction| waits.quantile_ms(fraction));
    (kind.clone(), json!({"sent": waits.count, "p50_ms": p50, "worst_ms": worst}))
}

fn minute_json(Minute { cold, hot }: &Minute) -> Value {
    let class = |waits: &Waits| {
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|fraction| waits.quantile_ms(fraction));
        let (offered, within) = (waits.count, waits.share_within_deadline());
        json!({"offered": offered, "p50_ms": p50, "p99_ms": p99, "p999_ms": p999, "within_2s": within})
    };
    json!({"cold": class(cold), "hot": class(hot)})
}

fn class_json(class: &Class) -> Value {
    let (offered, settled) = (class.waits.count as f64, class.waits.finite() as f64);
    json!({
        "p50_ms": class.waits.quantile_ms(0.5),
        "p99_ms": class.waits.quantile_ms(0.99),
        "p999_ms": class.waits.quantile_ms(0.999),
        "within_2s": class.waits.share_within_deadline(),
        "attempts": ratio(class.attempts as f64, settled),
        "hops": ratio(class.hops as f64, settled),
        "sends": ratio(class.sends as f64, offered),
        "offered": class.waits.count,
        "settled": class.waits.finite(),
        "refused": class.refused,
        "aborted": class.aborted,
        "unknown": class.unknown,
        "unsent": class.unsent,
        "settled_p99_ms": class.settled_quantile_ms(0.99),
        "overloaded": class.overloaded.count,
        "overloaded_p50_ms": class.overloaded.quantile_ms(0.5),
        "overloaded_p99_ms": class.overloaded.quantile_ms(0.99),
        "contended": class.contended.count,
        "contended_p50_ms": class.contended.quantile_ms(0.5),
        "contended_p99_ms": class.contended.quantile_ms(0.99),
        "settled_or_contended_within_2s": ratio(class.answered_in_time as f64, offered),
    })
}

impl Report {
    fn write_figures(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Setting {
            workload, scale, nodes, controllers, placement, link_delay_ms, seconds, ..
        } = &self.setting;
        let workload = match self.setting.rate > 0.0 {
            true => format!("{workload:?}").to_lowercase(),
            false => "no workload".into(),
        };
        writeln!(
            f,
            "\n{workload} at scale {scale}: {controllers} controllers on {nodes} nodes, {placement}, \
             {link_delay_ms} ms links, {seconds} s, seed {}\n",
            self.seed
        )?;
        self.write_waits(f)?;
        self.write_minutes(f)?;
        self.recoveries.iter().try_for_each(|recovery| writeln!(f, "{recovery}"))?;
        self.close.iter().try_for_each(|close| close.write(&self.timeline, f))?;
        self.stampede.iter().try_for_each(|stampede| stampede.write(&self.timeline, f))?;
        self.write_costs(f)
    }

    fn write_minutes(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.measurement.minutes.len() < 2 {
            return Ok(());
        }
        writeln!(f, "  minute  requests  cold p50  cold p99   hot p50   hot p99  over 2 s")?;
        for (number, Minute { cold, hot }) in (1..).zip(&self.measurement.minutes) {
            let count = cold.count + hot.count;
            write!(f, "  {number:>6}{count:>10}")?;
            for (waits, fraction) in [(cold, 0.5), (cold, 0.99), (hot, 0.5), (hot, 0.99)] {
                write!(f, "{:>10}", shown(waits.quantile_ms(fraction), 1))?;
            }
            writeln!(f, "{:>10}", count - cold.within_deadline - hot.within_deadline)?;
        }
        writeln!(f)
    }

    fn write_waits(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.classes().map(|(name, _)| name.len()).max().unwrap_or(0);
        writeln!(
            f,
            "  {:width$}  requests    p50 ms    p99 ms  p99.9 ms  within 2 s  attempts  unsettled  \
             settled/s",
            ""
        )?;
        for (name, class) in self.classes() {
            let Some(share) = class.waits.share_within_deadline() else { continue };
            let (count, settled) = (class.waits.count, class.waits.finite());
            let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|fraction| {
                class.waits.quantile_ms(fraction).map_or("never".into(), |ms| format!("{ms:.1}"))
            });
            let attempts = shown(ratio(class.attempts as f64, settled as f64), 2);
            let rate = shown(self.per_second(class.settled_in_window), 0);
            let (percent, unsettled) = ((share * 1e4).floor() / 1e2, count - settled);
            writeln!(
                f,
                "  {name:<width$}{count:>10}{p50:>10}{p99:>10}{p999:>10}{percent:>11.2}%\
                 {attempts:>10}{unsettled:>11}{rate:>11}"
            )?;
        }
        writeln!(f)
    }

    fn write_costs(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Measurement { settled_in_window, cold, .. } = &self.measurement;
        let offered = shown(self.per_second(self.measurement.offered()), 0);
        let settled = shown(self.per_second(*settled_in_window), 0);
        writeln!(f, "  rate       {offered} offered and {settled} settled a second")?;
        if let Some(firm) = self.measurement.firms.worst() {
            writeln!(f, "  worst firm {firm}")?;
        }
        let mut contended = Waits::default();
        self.classes().for_each(|(_, class)| contended.add(&class.contended));
        if let Some(p99) = contended.quantile_ms(0.99) {
            writeln!(f, "  contended  {} were told so, 99% within {p99:.0} ms", contended.count)?;
        }
        if let Some(p99) = cold.overloaded.quantile_ms(0.99) {
            let (count, rest) = (cold.overloaded.count, shown(cold.settled_quantile_ms(0.99), 0));
            writeln!(
                f,
                "  overloaded {count} cold were told so, 99% within {p99:.0} ms; the rest in {rest}"
            )?;
        }
        for (kind, waits) in &self.awkward {
            let [p50, worst] = [0.5, 1.0].map(|fraction| {
                waits.quantile_ms(fraction).map_or("never".into(), |ms| format!("{ms:.0} ms"))
            });
            writeln!(f, "  awkward    {kind}: {} sent, p50 {p50}, worst {worst}", waits.count)?;
        }
        if let Some(Flooded { sent, served, overloaded, .. }) = self.flood {
            writeln!(f, "  flood      {sent} sent, {served} served, {overloaded} turned away")?;
        }
        let Some(usage) = &self.measurement.usage else { return Ok(()) };
        let [p50, p99] = [0.5, 0.99].map(|fraction| shown(self.round_trip_ms(fraction), 1));
        writeln!(f, "  link       round trip p50 {p50} ms, p99 {p99} ms")?;
        writeln!(
            f,
            "  servers    {} µs of CPU, {} messages, {} bytes sent and {} written a transaction",
            shown(self.per_transaction(|usage| usage.cpu_seconds * 1e6), 0),
            shown(self.per_transaction(|usage| usage.messages), 1),
            shown(self.per_transaction(|usage| usage.network_bytes), 0),
            shown(self.per_transaction(|usage| usage.disk_bytes), 0),
        )?;
        writeln!(
            f,
            "  nodes      the busiest used {} times the mean CPU, and the largest {} MB",
            shown(usage.busiest_node_over_mean(), 2),
            shown(self.resident_mb(), 0),
        )?;
        if usage.nodes_missed > 0 {
            writeln!(f, "             or more: {} nodes missed a reading", usage.nodes_missed)?;
        }
        Ok(())
    }

    fn write_verdict(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(Findings { requests, histories, wrong, examples, .. }) = &self.findings else {
            return write!(f, "\nNOT CHECKED: a report was saved before its check had ended.");
        };
        writeln!(
            f,
            "  check      {wrong} wrong, in {requests} requests and {histories} histories"
        )?;
        for example in examples {
            writeln!(f, "             {example}")?;
        }
        if self.parts.len() < usize::from(self.setting.generators) {
            let (parts, generators) = (self.parts.len(), self.setting.generators);
            writeln!(f, "\nThis is {parts} of {generators} generators. --merge gives the whole.")?;
        }
        if self.generator_was_late() {
            writeln!(
                f,
                "\nThe generator fell behind its schedule, and its lateness is in the waits, so it \
                 may be the bottleneck.\nGive it more --threads, or cores of its own."
            )?;
        }
        match (self.sustained_per_s, self.kept_up()) {
            _ if *wrong > 0 => write!(f, "\nWRONG: the histories do not match the answers."),
            (Some(rate), _) => write!(f, "\nThe sustained rate is {rate} a second."),
            _ if !self.trials.is_empty() => write!(f, "\nNo rate was sustained."),
            (None, true) => write!(f, "\nIt kept up: 99.9% of hot and of cold settled within 2 s."),
            (None, false) => {
                write!(f, "\nIt did not keep up. --find-rate finds a rate that it does.")
            }
        }
    }
}

fn shown(figure: Option<f64>, decimals: usize) -> String {
    figure.map_or("-".into(), |figure| format!("{figure:.decimals$}"))
}
