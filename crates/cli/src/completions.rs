//! `hopwire completions`: a script that teaches a shell this command.

use std::process::ExitCode;

use anyhow::Result;
use clap_complete::Shell;

#[derive(clap::Args)]
#[command(after_help = "For example, in ~/.bashrc:\n  source <(hopwire completions bash)")]
pub struct Args {
    shell: Shell,
}

pub fn run(args: Args, mut command: clap::Command) -> Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command, "hopwire", &mut script);
    say!("{}", String::from_utf8(script)?);
    Ok(ExitCode::SUCCESS)
}
