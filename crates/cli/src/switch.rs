//! `hopwire switch`: what an operator can turn off for the whole cluster.

use std::process::ExitCode;

use anyhow::Result;

use crate::connection::Reporting;
use crate::output::{Table, say_json};

#[derive(clap::Args)]
pub struct Args {
    /// `balancer` or `leases` [default: list them all]
    #[arg(requires = "position")]
    name: Option<String>,
    position: Option<Position>,
    #[command(flatten)]
    reporting: Reporting,
}

impl Args {
    pub fn only_reads(&self) -> bool {
        self.name.is_none()
    }
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Position {
    On,
    Off,
}

pub async fn run(Args { name, position, reporting }: Args) -> Result<ExitCode> {
    let client = reporting.client()?;
    let switches = match name.zip(position) {
        Some((name, position)) => client.set_switch(&name, position == Position::On).await?,
        None => client.switches().await?,
    };
    if reporting.json {
        say_json(&switches)?;
    } else {
        let row = |(name, on)| [name, if on { "on" } else { "off" }.into()];
        say!("{}", Table::new(["SWITCH", "POSITION"], switches.into_iter().map(row)));
    }
    Ok(ExitCode::SUCCESS)
}
