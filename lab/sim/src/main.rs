//! Runs seeds. Built with `--profile sim` it checks more, and carries on past a seed that fails.

use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

use clap::{ArgGroup, Parser};
use hopwire_check::Programs;
use hopwire_sim::{Batch, Plan, Trial, fresh_seeds, simulate, simulate_at_rate};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs a whole Hopwire cluster in one thread, under faults drawn from a seed.
#[derive(Parser)]
#[command(group(ArgGroup::new("which").required(true)))]
struct Args {
    /// Run the seeds from A up to, but without, B.
    #[arg(long, group = "which", value_name = "A..B", value_parser = parse_range)]
    seeds: Option<Range<u64>>,
    /// Run this many seeds that have probably never been run.
    #[arg(long, group = "which", value_name = "COUNT")]
    fresh: Option<u64>,
    /// Run one seed.
    #[arg(long, group = "which")]
    seed: Option<u64>,
    // Gains the whole story of a seed; there is no figure to measure. Off because it is very long.
    // Turn it on to explain a seed that fails. See journal/the-simulator.md.
    /// Print every message, write, answer and fault.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// No faults: send the seed's programs at this many a second to four controllers, 30 ms apart,
    /// and print how they fare.
    #[arg(long, requires = "seed")]
    rate: Option<NonZero<u32>>,
    // Gains one sort of bug sooner: with wild clocks, 38 of 100 seeds failed on the old rule for
    // dates. Off because a mix of seeds covers more. Turn it on after a change to what the trial
    // tests. See journal/bugs/stale-reads-by-clocks.md and journal/storms-of-forgetful-disks.md.
    /// Put every seed through this trial, and not just some. May be given several times.
    #[arg(long, value_enum)]
    trial: Vec<Trial>,
    // Gains seeds at a fraction of the cost. Off because it skips the storm's checks. Turn it on to
    // hunt stalls. See journal/progress-during-a-fault.md.
    /// Skip the first storm, and go on to the trials that follow it.
    #[arg(long, requires = "trial")]
    no_storm: bool,
    /// Use this many threads, instead of one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    range.ok_or("write it like 0..20000")
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let (Some(seed), Some(rate)) = (args.seed, args.rate) {
        let programs = Programs { share: 1.0, ..Programs::draw(seed) };
        println!("{programs}");
        let plan =
            Plan { is_traced: args.trace, ..Plan::ordinary(seed, 4) }.with_programs(programs);
        print!("{}", simulate_at_rate(plan, rate.get().into(), Duration::from_secs(5)));
        return ExitCode::SUCCESS;
    }
    let draw = |seed| {
        let plan = args.trial.iter().copied().fold(Plan::draw(seed), Plan::with);
        if args.no_storm { plan.without_storm() } else { plan }
    };
    if let Some(seed) = args.seed {
        println!("{:#?}", simulate(Plan { is_traced: args.trace, ..draw(seed) }));
        return ExitCode::SUCCESS;
    }
    let seeds = args.seeds.clone().or(args.fresh.map(fresh_seeds)).expect("clap demands one");
    println!("seeds {seeds:?}");
    let batch = Batch::run_plans(&Vec::from_iter(seeds), draw, args.threads);
    println!("{batch}");
    // Many paths are reached only in a whole storm.
    let is_clean = if args.no_storm { batch.failed.is_empty() } else { batch.is_clean() };
    if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
