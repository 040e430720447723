//! A program's folder: its manifest, its source, and the module built from them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use hopwire_model::text::unmarked;
use serde::Deserialize;

/// A `package.json` that names none is from before there was a choice.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Language {
    TypeScript,
    #[default]
    AssemblyScript,
    #[serde(skip)]
    Rust,
}

pub struct Program {
    pub dir: PathBuf,
    pub name: String,
    pub language: Language,
}

#[derive(Deserialize)]
struct Package {
    name: String,
    #[serde(default)]
    hopwire: Settings,
}

#[derive(Default, Deserialize)]
struct Settings {
    language: Language,
}

#[derive(Deserialize)]
struct CargoManifest {
    /// A workspace has none.
    package: Option<Package>,
}

impl Program {
    pub fn in_folder(dir: &Path) -> Result<Self> {
        let read = |file| fs::read_to_string(dir.join(file));
        let (language, package) = if let Ok(text) = read("package.json") {
            let package: Package = serde_json::from_str(unmarked(&text))
                .context("package.json must be JSON that gives the program a name")?;
            (package.hopwire.language, package)
        } else if let Ok(text) = read("Cargo.toml")
            && let CargoManifest { package: Some(package) } = toml::from_str(&text)?
        {
            (Language::Rust, package)
        } else {
            bail!(
                "{} has no package.json or Cargo.toml that names a program; run this in a program's folder, \
                 or make one with `hopwire new NAME`",
                dir.display()
            );
        };
        // A package may have a scope, as in `@acme/ledger`.
        let name = package.name.rsplit('/').next().unwrap_or_default().into();
        Ok(Self { dir: dir.into(), name, language })
    }

    /// Where its module is, once it is built.
    pub fn module_path(&self) -> PathBuf {
        self.dir.join(format!("{}.wasm", self.name))
    }
}
