//! Hunts for programs that contention keeps from settling: every generated pattern, drawn from
//! several seeds, at a steady rate on a calm cluster with 30 ms links.
//!
//! `cargo run --profile sim -p hopwire-sim --example cliffs -- --rate 1000 [--homed]`

use std::time::Duration;

use clap::Parser;
use hopwire_check::{Pattern, Programs};
use hopwire_model::Layout;
use hopwire_sim::Cluster;
use hopwire_sim::{Plan, simulate_at_rate};

#[derive(Parser)]
struct Args {
    /// Requests a second.
    #[arg(long, default_value_t = 200.0)]
    rate: f64,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    /// Programs drawn for each pattern. The worst is shown.
    #[arg(long, default_value_t = 4)]
    seeds: u64,
    #[arg(long)]
    homed: bool,
    /// Only this pattern, with its programs.
    #[arg(long)]
    pattern: Option<String>,
}

fn main() {
    let args = Args::parse();
    let is_wanted = |pattern: &Pattern| {
        args.pattern.as_ref().is_none_or(|name| name.eq_ignore_ascii_case(&format!("{pattern:?}")))
    };
    println!("pattern    seed  within 2 s      p99");
    std::thread::scope(|scope| {
        let patterns = Pattern::ALL.into_iter().filter(is_wanted);
        let runs = Vec::from_iter(patterns.map(|pattern| {
            (
                pattern,
                scope.spawn({
                    let args = &args;
                    move || {
                        (0..args.seeds)
                            .map(|seed| run(pattern, seed, args))
                            .max_by(Outcome::badness)
                    }
                }),
            )
        }));
        for (pattern, run) in runs {
            let Some(Outcome { seed, in_time, p99 }) = run.join().expect("the run was judged")
            else {
                continue;
            };
            let (name, p99) =
                (format!("{pattern:?}"), p99.map_or("-".into(), |p99| format!("{p99:.0?}")));
            println!("{name:10} {seed:4} {:10.1}% {p99:>8}", 100.0 * in_time);
        }
    });
}

struct Outcome {
    seed: u64,
    in_time: f64,
    p99: Option<Duration>,
}

impl Outcome {
    fn badness(&self, other: &Self) -> std::cmp::Ordering {
        other.in_time.total_cmp(&self.in_time).then(self.p99.cmp(&other.p99))
    }
}

fn run(pattern: Pattern, seed: u64, args: &Args) -> Outcome {
    let layout = if args.homed { Layout::Homed } else { Layout::Spread };
    let plan = Plan { cluster: Cluster::apart(6, layout), ..Plan::ordinary(seed, 6) };
    let programs = Programs::of(seed, &[pattern]);
    let text = programs.to_string();
    let throughput = simulate_at_rate(
        plan.with_programs(programs),
        args.rate,
        Duration::from_secs(args.seconds),
    );
    if args.pattern.is_some() {
        println!("seed {seed}\n{text}\n{throughput}");
    }
    let sent: usize = throughput.0.values().map(|figures| figures.sent).sum();
    let mut waits =
        Vec::from_iter(throughput.0.values().flat_map(|figures| &figures.waits).copied());
    waits.sort_unstable();
    let in_time =
        waits.partition_point(|wait| *wait <= Duration::from_secs(2)) as f64 / sent as f64;
    Outcome { seed, in_time, p99: waits.get(sent * 99 / 100).copied() }
}
