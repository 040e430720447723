//! Lists each SDK's files, so that `hopwire build` can carry them, finds the commit for `--version`, and aligns the code.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

const LEFT_OUT: [&str; 6] = ["dist", "example", "node_modules", "target", "test", "tests"];

fn main() -> io::Result<()> {
    println!("cargo::rustc-env=HOPWIRE_COMMIT={}", commit().as_deref().unwrap_or("unknown"));
    // Only code that is aligned alike in the file and in memory can be in huge pages. See `huge_code`.
    println!("cargo::rustc-link-arg-bins=-Wl,-zmax-page-size=0x200000");
    list("assemblyscript", &[])?;
    list("typescript", &[])?;
    // A program is a workspace of its own.
    list("rust", &["Cargo.lock", "Cargo.toml"])
}

fn commit() -> Option<String> {
    // The reflog moves even if the branch's own file has been packed away.
    let branch = git(&["symbolic-ref", "--quiet", "HEAD"]);
    for name in ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref()) {
        let path = git(&["rev-parse", "--git-path", name])?;
        // Cargo would take a missing file for one that changes at every build.
        if Path::new(&path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    git(&["rev-parse", "--short=12", "HEAD"])
}

/// The repository is named, or a copy of the source inside another would take that one's commit.
fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").arg("--git-dir=../../.git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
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
