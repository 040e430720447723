//! A program's folder: `package.json`, its source, and the module built from them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;

pub const MANIFEST: &str = "package.json";

/// Where the program in `dir` has its module, once it is built.
pub fn module_path(dir: &Path) -> Result<PathBuf> {
    #[derive(Deserialize)]
    struct Package {
        name: String,
    }
    let path = dir.join(MANIFEST);
    let text = fs::read(&path).with_context(|| {
        format!(
            "cannot read {}; run this in a program's folder, or make one with `hopwire new NAME`",
            path.display()
        )
    })?;
    let package: Package = serde_json::from_slice(&text)
        .with_context(|| format!("{} does not give the program's name", path.display()))?;
    Ok(dir.join(format!("{}.wasm", package.name)))
}
