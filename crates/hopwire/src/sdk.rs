//! The AssemblyScript SDK that this binary carries, and its installation on first use.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

use anyhow::{Context, Result, bail, ensure};
use hopwire_model::Digest;

const FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/sdk_files.rs"));

/// The folder of the SDK, with its compiler installed.
pub fn installed() -> Result<PathBuf> {
    let cache = cache_dir()?;
    let version = Digest::of_encoded(&FILES).to_string();
    let sdk = cache.join(format!("sdk-{version:.16}"));
    if !sdk.exists() {
        eprintln!("Installing the AssemblyScript compiler in {} (only this once)", sdk.display());
        install(&cache, &sdk).context("cannot install the SDK")?;
    }
    Ok(sdk)
}

/// Runs `node` or `npm`, which print their own complaints.
pub fn run_tool(command: &mut Command) -> Result<()> {
    let tool = command.get_program().display().to_string();
    match command.stdout(io::stderr()).status() {
        Ok(status) => ensure!(status.success(), "{tool} failed ({status}); see its messages above"),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            bail!(
                "`{tool}` is not installed; building programs needs Node.js 20 or later, with npm"
            )
        }
        Err(error) => bail!("cannot run {tool}: {error}"),
    }
    Ok(())
}

/// Works aside and then renames, so that an interrupted or a rival installation does no harm.
fn install(cache: &Path, sdk: &Path) -> Result<()> {
    fs::create_dir_all(cache)?;
    let draft = tempfile::tempdir_in(cache)?;
    for (name, bytes) in FILES {
        let path = draft.path().join(name);
        fs::create_dir_all(path.parent().unwrap_or(draft.path()))?;
        fs::write(path, bytes)?;
    }
    let arguments = ["ci", "--ignore-scripts", "--prefer-offline", "--no-audit", "--no-fund"];
    run_tool(Command::new("npm").args(arguments).current_dir(&draft))?;
    match fs::rename(&draft, sdk) {
        Err(error) if !sdk.exists() => Err(error.into()),
        _ => Ok(()),
    }
}

fn cache_dir() -> Result<PathBuf> {
    let variable = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    variable("HOPWIRE_CACHE")
        .or_else(|| Some(variable("XDG_CACHE_HOME")?.join("hopwire")))
        .or_else(|| Some(env::home_dir()?.join(".cache/hopwire")))
        .context("there is no home folder to keep the SDK in; set HOPWIRE_CACHE")
}
