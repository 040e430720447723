//! `hopwire new`: a small program to start from.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};

use crate::program::MANIFEST;

const SOURCE: &str = include_str!("template/index.ts");

#[derive(clap::Args)]
pub struct Args {
    /// The folder to make. Its name is the program's: lower-case letters, digits and '_'
    name: PathBuf,
}

pub fn run(Args { name: dir }: Args) -> Result<ExitCode> {
    let name = dir.file_name().and_then(|name| name.to_str()).filter(|name| is_valid(name));
    let name = name.context(
        "a program's name starts with a letter, and has up to 32 lower-case letters, digits or '_'",
    )?;
    fs::create_dir(&dir).with_context(|| format!("cannot make the folder {}", dir.display()))?;
    fs::write(
        dir.join(MANIFEST),
        format!("{{\n  \"name\": \"{name}\",\n  \"private\": true\n}}\n"),
    )?;
    fs::write(dir.join("index.ts"), SOURCE)?;
    say!(
        "Wrote {0}/index.ts. With a cluster running (`hopwire dev`):
  cd {0}
  hopwire build
  hopwire deploy
  hopwire send jar:mine open sweets=10",
        dir.display()
    );
    Ok(ExitCode::SUCCESS)
}

fn is_valid(name: &str) -> bool {
    name.len() <= 32
        && name.starts_with(|first: char| first.is_ascii_lowercase())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
}
