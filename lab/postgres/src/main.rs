//! Tallyhall on sharded PostgreSQL, measured side by side with Hopwire.
//!
//! `cluster` starts and loads the servers, and `coordinator` settles one trade on them. `postgres`
//! puts that under the benchmark's own generator and search, and `audit` checks each run. `hopwire`
//! runs `hopwire bench` in the same setting, and `table` sets the two next to each other.

mod args;
mod audit;
mod cluster;
mod coordinator;
mod hopwire;
mod ids;
mod postgres;
mod table;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

use args::{Args, Part};
use postgres::Postgres;
use table::{Row, Table};

/// Each shard has its primary in one, and a standby in each of the others.
const REGIONS: u8 = 3;

#[tokio::main]
async fn main() -> ExitCode {
    let args = Args::parse();
    let mut table = Table::new(&args);
    let result = hopwire_bench::until_interrupted(compare(&args, &mut table)).await;
    // What was measured before a failure is still worth having.
    println!("{table}");
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// One system at a time, so that each has the whole machine.
async fn compare(args: &Args, table: &mut Table) -> Result<()> {
    for &part in &args.parts {
        let row = measure_postgres(args, part).await?;
        let shared_rate = row.shared.as_ref().map(|figures| figures.rate);
        table.rows.push(row);
        if let Some(program) = args.hopwire.as_deref().filter(|_| !args.postgres_only) {
            table.rows.push(hopwire::measure(program, args, part, shared_rate).await?);
        }
    }
    Ok(())
}

async fn measure_postgres(args: &Args, part: Part) -> Result<Row> {
    eprintln!("\n== PostgreSQL, {part}");
    let mut postgres = Postgres::start(args, part).await?;
    let (sustained, shared_rate) = match args.rate {
        Some(rate) => (None, Some(rate)),
        None => {
            let sustained = postgres.find_rate().await?;
            // At its limit any system's p99 is just under the deadline, which says nothing.
            let half = sustained.as_ref().map(|figures| (figures.rate / 2.0).ceil());
            (sustained, half.filter(|_| !part.link_delay.is_zero()))
        }
    };
    let shared = match shared_rate {
        Some(rate) => Some(postgres.measure(rate).await?),
        None => None,
    };
    Ok(Row { system: "PostgreSQL", part, sustained, shared })
}
