//! Lists each SDK's files, so that `hopwire build` can carry them.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

const LEFT_OUT: [&str; 5] = ["example", "node_modules", "target", "test", "tests"];

fn main() -> io::Result<()> {
    list("assemblyscript", &[])?;
    // A program is a workspace of its own.
    list("rust", &["Cargo.lock", "Cargo.toml"])
}

fn list(language: &str, unwanted: &[&str]) -> io::Result<()> {
    let sdk = Path::new("../../sdk").join(language).canonicalize()?;
    let mut listing = String::from("&[\n");
    for entry in entries(&sdk)? {
        if unwanted.iter().any(|name| entry.ends_with(name)) {
            continue;
        }
        // Not the whole folder, or every `npm ci` would rebuild the binary.
        println!("cargo::rerun-if-changed={}", entry.display());
        for file in files(entry)? {
            let name = file.strip_prefix(&sdk).map_err(io::Error::other)?;
            listing += &format!("({name:?}, include_bytes!({file:?})),\n");
        }
    }
    let out = PathBuf::from(env::var_os("OUT_DIR").ok_or(io::ErrorKind::NotFound)?);
    fs::write(out.join(language).with_extension("rs"), listing + "]")
}

fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths: Vec<_> =
        fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    paths.retain(|path| !LEFT_OUT.iter().any(|name| path.ends_with(name)));
    paths.sort();
    Ok(paths)
}

fn files(path: PathBuf) -> io::Result<Vec<PathBuf>> {
    if path.is_file() {
        return Ok(vec![path]);
    }
    Ok(entries(&path)?.into_iter().map(files).collect::<io::Result<Vec<_>>>()?.concat())
}
