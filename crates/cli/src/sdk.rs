//! The SDKs that this binary carries: their installation on first use, and a program's copy.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs, io};

use anyhow::{Context, Result, bail, ensure};
use hopwire_model::Digest;

use crate::program::Language;

type Files = &'static [(&'static str, &'static [u8])];

const TYPESCRIPT_FILES: Files = include!(concat!(env!("OUT_DIR"), "/typescript.rs"));
const ASSEMBLYSCRIPT_FILES: Files = include!(concat!(env!("OUT_DIR"), "/assemblyscript.rs"));
const RUST_FILES: Files = include!(concat!(env!("OUT_DIR"), "/rust.rs"));
/// In a program's folder.
pub const COPY: &str = ".sdk";
/// What an editor needs of the installed SDK, and its name in the copy.
const TYPES: [(&str, &str); 2] = [
    ("types/hopwire.d.ts", "hopwire.d.ts"),
    ("node_modules/assemblyscript/std/assembly/index.d.ts", "assemblyscript.d.ts"),
];

/// The folder of a language's SDK, with its tools installed. Rust borrows AssemblyScript's Binaryen.
pub fn installed(language: Language) -> Result<PathBuf> {
    let (files, tools) = match language {
        Language::TypeScript => (TYPESCRIPT_FILES, "TypeScript and esbuild"),
        Language::AssemblyScript | Language::Rust => {
            (ASSEMBLYSCRIPT_FILES, "AssemblyScript and Binaryen")
        }
    };
    let cache = cache_dir()?;
    let version = Digest::of(&hopwire_model::encoding::encode(&files)).to_string();
    let sdk = cache.join(format!("sdk-{version:.16}"));
    if !sdk.exists() {
        eprintln!("Installing {tools} in {} (only this once)", sdk.display());
        install(files, language, &cache, &sdk).context("cannot install the SDK")?;
    }
    Ok(sdk)
}

/// Brings the program's copy of the SDK up to date, if its settings say that it wants one.
pub fn equip(dir: &Path, language: Language) -> Result<()> {
    let wants = |file| fs::read_to_string(dir.join(file)).is_ok_and(|text| text.contains(COPY));
    let copy = |name: &str, bytes: &[u8]| write_if_changed(&dir.join(COPY).join(name), bytes);
    match language {
        Language::TypeScript => {
            let declarations = installed(language)?.join("dist");
            let sources = TYPESCRIPT_FILES.iter().filter_map(|(name, _)| name.strip_prefix("src/"));
            sources
                .map(|source| source.replace(".ts", ".d.ts"))
                .try_for_each(|name| copy(&name, &fs::read(declarations.join(&name))?))
        }
        Language::AssemblyScript if wants("tsconfig.json") => {
            let sdk = installed(language)?;
            TYPES.iter().try_for_each(|(file, name)| copy(name, &fs::read(sdk.join(file))?))
        }
        Language::Rust if wants("Cargo.toml") => {
            RUST_FILES.iter().try_for_each(|(name, bytes)| copy(name, bytes))
        }
        _ => Ok(()),
    }
}

/// Cargo would compile a file again if it were only touched.
pub fn write_if_changed(path: &Path, bytes: &[u8]) -> Result<()> {
    if fs::read(path).is_ok_and(|old| old == bytes) {
        return Ok(());
    }
    (path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(path, bytes)))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Runs `node` or `npm`, which print their own complaints.
pub fn run_tool(command: &mut Command) -> Result<()> {
    let tool = command.get_program().display().to_string();
    match command.stdout(Stdio::null()).status() {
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
fn install(files: Files, language: Language, cache: &Path, sdk: &Path) -> Result<()> {
    fs::create_dir_all(cache)?;
    let draft = tempfile::tempdir_in(cache)?;
    for (name, bytes) in files {
        write_if_changed(&draft.path().join(name), bytes)?;
    }
    let arguments =
        ["ci", "--omit=dev", "--ignore-scripts", "--prefer-offline", "--no-audit", "--no-fund"];
    run_tool(Command::new("npm").args(arguments).current_dir(&draft))?;
    if language == Language::TypeScript {
        run_tool(Command::new("npm").args(["run", "declarations"]).current_dir(&draft))?;
    }
    match fs::rename(&draft, sdk) {
        Err(error) if !sdk.exists() => Err(error.into()),
        _ => Ok(()),
    }
}

pub fn cache_dir() -> Result<PathBuf> {
    let variable = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    variable("HOPWIRE_CACHE")
        .or_else(|| Some(variable("XDG_CACHE_HOME")?.join("hopwire")))
        .or_else(|| Some(env::home_dir()?.join(".cache/hopwire")))
        .context("there is no home folder to keep the SDK in; set HOPWIRE_CACHE")
}
