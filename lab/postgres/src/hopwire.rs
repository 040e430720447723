//! Hopwire's side: `hopwire bench` as anyone would run it, on a fresh cluster each time.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tokio::process::Command;

use crate::args::{Args, Part};
use crate::table::{Figures, Row};

pub async fn measure(
    program: &Path,
    args: &Args,
    part: Part,
    shared_rate: Option<f64>,
) -> Result<Row> {
    eprintln!("\n== Hopwire, {part}");
    let mut row = Row { system: "Hopwire", part, sustained: None, shared: None };
    if args.rate.is_none() {
        let mut flags = vec!["--find-rate".to_owned()];
        flags.extend(args.hopwire_first_rate.map(|rate| format!("--rate={rate}")));
        let report = bench(program, args, part, &flags).await?;
        row.sustained = report["sustained_per_s"].as_f64().map(|rate| figures(rate, &report));
    }
    if let Some(rate) = shared_rate {
        let flags = [format!("--rate={rate}"), format!("--seconds={}", args.seconds)];
        row.shared = Some(figures(rate, &bench(program, args, part, &flags).await?));
    }
    Ok(row)
}

async fn bench(program: &Path, args: &Args, part: Part, flags: &[String]) -> Result<Value> {
    let mut command = Command::new(program);
    command.args(["bench", "--json", "--workload", &part.workload_name()]).args(flags);
    command.arg(format!("--scale={}", args.scale));
    command.arg(format!("--link-delay={}", humantime::format_duration(part.link_delay)));
    let child = command.stdout(Stdio::piped()).spawn();
    let child = child.with_context(|| format!("starting {}", program.display()))?;
    let output = child.wait_with_output().await?;
    ensure!(output.status.success(), "hopwire bench failed on {part}; its reasons are above");
    let text = String::from_utf8_lossy(&output.stdout);
    serde_json::from_str(text.lines().last().unwrap_or_default()).context("reading its figures")
}

fn figures(rate: f64, report: &Value) -> Figures {
    Figures {
        rate,
        kept_up: report["kept_up"] == true,
        cpu_us: report["cpu_us_per_txn"].as_f64(),
        cold_p50_ms: report["cold"]["p50_ms"].as_f64(),
        cold_p99_ms: report["cold"]["p99_ms"].as_f64(),
        hot_p99_ms: report["hot"]["p99_ms"].as_f64(),
        generator_was_late: report["generator"]["bottleneck"] == true,
    }
}
