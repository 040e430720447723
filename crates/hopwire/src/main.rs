//! The `hopwire` command. Each subcommand is a module with its `Args` and a `run`.

#[macro_use]
mod output;

mod audit;
mod backup;
mod build;
mod cargo;
mod certify;
mod closing;
mod completions;
mod connection;
mod demo;
mod deploy;
mod dev;
mod digest;
mod environment;
mod exit;
mod explain;
mod export;
mod get;
mod history;
mod hosts;
mod init;
mod interrupt;
mod leap;
mod new;
mod node;
mod program;
mod quota;
mod replace;
mod restore;
mod sdk;
mod send;
mod source;
mod status;
mod test;
mod token;

use std::io::ErrorKind;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A transactional object VM whose programs hop to their data.
#[derive(Parser)]
#[command(version, after_help = exit::HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a temporary cluster under load, with a console to watch it and break it from
    Demo(demo::Args),
    /// Run a cluster on this machine, with Tallyhall deployed
    Dev(dev::Args),
    /// Send a message to an object
    Send(send::Args),
    /// Show an object, now or at a history identifier
    Get(get::Args),
    /// Show an object's history
    History(history::Args),
    /// Show the cluster's health, and anything that is stuck
    Status(status::Args),
    /// Prove the record: check every history, and run every transaction again
    Audit(audit::Args),
    /// Print a digest of the whole record at a cut, to keep and to audit against later
    Digest(digest::Args),
    /// Write the record up to a cut as Parquet, with its programs
    Export(export::Args),
    /// Copy the cluster into a folder while it runs, once or continuously
    Backup(backup::Args),
    /// Make a new cluster at one cut, from a backup, from surviving data folders, or from both
    Restore(Box<restore::Args>),
    /// Run Tallyhall's traffic against a cluster, measure it, and check what it left behind
    Bench(Box<hopwire_bench::Args>),
    /// Start a program in a new folder
    New(new::Args),
    /// Compile the program in this folder to WebAssembly
    Build(build::Args),
    /// Build the program in this folder, and run its tests with no cluster
    Test(test::Args),
    /// Build the program in this folder, and deploy it
    Deploy(deploy::Args),
    /// Issue, list, expire and revoke the tokens of members, auditors and operators
    Token(token::Args),
    /// Show and set how much fuel, memory and how many connections each member may use
    Quota(quota::Args),
    /// Write a new cluster's configuration, keys and founding disks
    Init(init::Args),
    /// Make the key and certificate that a new machine needs to take a seat
    Certify(certify::Args),
    /// Run one replica
    Node(node::Args),
    /// Put this machine in the seat of a dead node, and run it
    Replace(replace::Args),
    /// Close the cluster: no send runs and no letter is delivered, until `hopwire open`
    Halt(closing::Args),
    /// Open a cluster that was halted or restored
    Open(closing::Args),
    /// Let the cluster's time leap to its wall clocks, when `hopwire status` asks for it
    Leap(leap::Args),
    /// Do harm to a cluster under load, and check what its clients saw against every promise
    Chaos(hopwire_chaos::Args),
    /// Say what an error code means, and what to do about it
    Explain(explain::Args),
    /// Print the completions for a shell
    Completions(completions::Args),
}

impl Command {
    /// Whether it asks a cluster, and changes nothing there.
    fn only_reads(&self) -> bool {
        match self {
            Self::Get(_) | Self::History(_) | Self::Status(_) => true,
            Self::Audit(_) | Self::Digest(_) | Self::Export(_) | Self::Backup(_) => true,
            Self::Token(args) => args.only_reads(),
            Self::Quota(args) => args.only_reads(),
            _ => false,
        }
    }
}

fn main() -> ExitCode {
    environment::trim_variables();
    let command = Cli::parse().command;
    let code_for = if command.only_reads() { exit::for_failed_read } else { exit::for_error };
    let result = match command {
        Command::Demo(args) => block_on(demo::run(args)),
        Command::Dev(args) => block_on(dev::run(args)),
        Command::Send(args) => block_on(send::run(args)),
        Command::Get(args) => block_on(get::run(args)),
        Command::History(args) => block_on(history::run(args)),
        Command::Status(args) => block_on(status::run(args)),
        Command::Audit(args) => audit::run(args),
        Command::Digest(args) => digest::run(args),
        Command::Export(args) => export::run(args),
        Command::Backup(args) => backup::run(args),
        Command::Restore(args) => restore::run(*args),
        Command::Bench(args) => hopwire_bench::run(*args),
        Command::New(args) => new::run(args),
        Command::Build(args) => build::run(args),
        Command::Test(args) => test::run(args),
        Command::Deploy(args) => block_on(deploy::run(args)),
        Command::Token(args) => block_on(token::run(args)),
        Command::Quota(args) => block_on(quota::run(args)),
        Command::Init(args) => init::run(args),
        Command::Certify(args) => certify::run(args),
        Command::Node(args) => node::run(args),
        Command::Replace(args) => replace::run(args),
        Command::Halt(args) => block_on(closing::halt(args)),
        Command::Open(args) => block_on(closing::open(args)),
        Command::Leap(args) => block_on(leap::run(args)),
        Command::Chaos(args) => hopwire_chaos::run(args),
        Command::Explain(args) => explain::run(args),
        Command::Completions(args) => completions::run(args, Cli::command()),
    };
    let code = result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        code_for(&error)
    });
    // A reader that has gone away, as `head` does, has all that it wanted.
    let Some(loss) = output::loss().filter(|loss| loss.kind() != ErrorKind::BrokenPipe) else {
        return code;
    };
    eprintln!("error: the output was lost ({loss}); that undoes nothing that this command did");
    if code == ExitCode::SUCCESS { ExitCode::FAILURE } else { code }
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}
