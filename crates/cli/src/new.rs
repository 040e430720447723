//! `hopwire new`: a small program to start from, with its tests.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};

use crate::program::Language;
use crate::sdk;

type Template = &'static [(&'static str, &'static str)];

const SHARED: Template = &[
    ("tests/jar.test", include_str!("template/tests/jar.test")),
    (".gitignore", "/.sdk/\n/node_modules/\n/target/\n/*.wasm\n"),
];
const TYPESCRIPT: Template = &[
    ("index.ts", include_str!("template/typescript/index.ts")),
    ("package.json", include_str!("template/typescript/package.json")),
    ("tsconfig.json", include_str!("template/typescript/tsconfig.json")),
];
const ASSEMBLYSCRIPT: Template = &[
    ("index.ts", include_str!("template/assemblyscript/index.ts")),
    ("package.json", include_str!("template/assemblyscript/package.json")),
    ("tsconfig.json", include_str!("template/assemblyscript/tsconfig.json")),
];
const RUST: Template = &[
    ("src/lib.rs", include_str!("template/rust/src/lib.rs")),
    ("Cargo.toml", include_str!("template/rust/Cargo.toml.in")),
];

#[derive(clap::Args)]
pub struct Args {
    /// The folder to make. Its name is the program's: lower-case letters, digits, '_' and '-'
    name: PathBuf,
    /// Write it in AssemblyScript, and not TypeScript
    #[arg(long, conflicts_with = "rust")]
    assemblyscript: bool,
    /// Write it in Rust, and not TypeScript
    #[arg(long)]
    rust: bool,
}

pub fn run(Args { name: dir, assemblyscript, rust }: Args) -> Result<ExitCode> {
    let name = dir.file_name().and_then(|name| name.to_str()).filter(|name| is_valid(name));
    let name = name.context(
        "a program's name starts with a letter, and has up to 32 lower-case letters, digits, '_' or '-'",
    )?;
    let (language, template) = match (assemblyscript, rust) {
        (true, _) => (Language::AssemblyScript, ASSEMBLYSCRIPT),
        (_, true) => (Language::Rust, RUST),
        _ => (Language::TypeScript, TYPESCRIPT),
    };
    fs::create_dir(&dir).with_context(|| format!("cannot make the folder {}", dir.display()))?;
    for (file, text) in template.iter().chain(SHARED) {
        sdk::write_if_changed(&dir.join(file), text.replace("PROGRAM_NAME", name).as_bytes())?;
    }
    if let Err(error) = sdk::equip(&dir, language) {
        eprintln!("warning: editors will have no types until `hopwire build` has run: {error:#}");
    }
    say!(
        "Wrote {0}/{1} and its tests. Next:
  cd {0}
  hopwire test
Then, with a cluster running (`hopwire dev`):
  hopwire deploy
  hopwire send jar:mine open sweets=10",
        dir.display(),
        template[0].0,
    );
    Ok(ExitCode::SUCCESS)
}

fn is_valid(name: &str) -> bool {
    name.len() <= 32
        && name.starts_with(|first: char| first.is_ascii_lowercase())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-'))
}
