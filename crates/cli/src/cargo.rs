//! Compiles a program in Rust, with the settings that make it fit to hop.

use std::env;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::program::Program;
use crate::sdk;

const TARGET: &str = "wasm32-unknown-unknown";
const NO_CARGO: &str = "cannot run cargo; a program in Rust needs Rust 1.85 or later";

/// An amount that wraps is money made or lost, so arithmetic is checked.
const PROFILE: [&str; 5] =
    ["overflow-checks=true", "panic='abort'", "lto=true", "codegen-units=1", "strip=true"];

/// The usual stack is a megabyte, and every transaction resets all of memory and every hop scans
/// it. This leaves most of one page for the rest. It comes first, so that overflowing it traps.
const LINKER: [&str; 2] = ["-Clink-arg=-zstack-size=16384", "-Clink-arg=--stack-first"];

/// One of Cargo's messages, if it is about something that was made.
#[derive(Deserialize)]
struct Artifact {
    filenames: Vec<PathBuf>,
}

/// Returns the path of a module that still needs its schema, and to be made movable.
pub fn compile(program: &Program) -> Result<PathBuf> {
    check_target(&program.dir)?;
    forget(&program.dir)?;
    let output = Command::new("cargo")
        .args(["rustc", "--quiet", "--lib", "--crate-type=cdylib", "--release", "--target", TARGET])
        .arg("--message-format=json-render-diagnostics")
        .args(PROFILE.map(|setting| format!("--config=profile.release.{setting}")))
        .arg("--")
        .args(LINKER)
        .current_dir(&program.dir)
        .stderr(Stdio::inherit())
        .output()
        .context(NO_CARGO)?;
    ensure!(output.status.success(), "the program did not build; see Cargo's messages above");
    let messages = output.stdout.split(|&byte| byte == b'\n').rev();
    let artifacts = messages.filter_map(|line| serde_json::from_slice::<Artifact>(line).ok());
    let mut files = artifacts.flat_map(|artifact| artifact.filenames);
    files.find(|file| file.extension() == Some("wasm".as_ref())).context("Cargo made no module")
}

/// Makes the next build compile the program again, and every package that it takes from a folder.
/// Cargo goes by files' times, and so misses an edit that puts an older file back.
fn forget(dir: &Path) -> Result<()> {
    let cargo = |arguments: &[&str]| {
        let mut command = Command::new("cargo");
        command.args(["--quiet", "--color=never"]).args(arguments).current_dir(dir);
        let output = command.stderr(Stdio::inherit()).output().context(NO_CARGO)?;
        ensure!(output.status.success(), "the program did not build; see Cargo's messages above");
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    };
    let tree = cargo(&["tree", "--prefix=none", "--edges=normal,build", "--target", TARGET])?;
    // Such a package is listed as `rules v0.1.0 (/its/folder)`. The SDK's copy has just been
    // compared with the original, and written again if it differed.
    let sdk = format!("({}/", dir.canonicalize()?.join(sdk::COPY).display());
    let local = tree.lines().filter(|line| line.contains(" (/") && !line.contains(&sdk));
    let names = local.filter_map(|line| line.split(' ').next());
    let mut clean = vec!["clean", "--release"];
    clean.extend(names.flat_map(|name| ["--package", name]));
    // Macros and build scripts are compiled for this machine.
    cargo(&clean)?;
    clean.extend(["--target", TARGET]);
    cargo(&clean).map(drop)
}

/// Without the target, Cargo's advice is lost among hundreds of errors.
fn check_target(dir: &Path) -> Result<()> {
    let output = Command::new(env::var_os("RUSTC").unwrap_or("rustc".into()))
        .args(["--print", "target-libdir", "--target", TARGET])
        .current_dir(dir)
        .output()
        .context("cannot run rustc; a program in Rust needs Rust 1.85 or later")?;
    let library = String::from_utf8_lossy(&output.stdout);
    ensure!(
        Path::new(library.trim()).is_dir(),
        "Rust cannot compile for WebAssembly yet; run `rustup target add {TARGET}`"
    );
    Ok(())
}
