//! `hopwire generate`: source code that follows from programs' schemas.

mod collections;
mod declarations;
mod program;
mod python;

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use hopwire_model::schema::{Index, Kind};
use serde::Deserialize;
use serde_json::Value as Json;

use crate::connection::Connection;

#[derive(clap::Args)]
pub struct Args {
    /// A deployed program's name [default: all of them]
    program: Option<String>,
    /// What to print
    #[arg(long)]
    lang: Language,
    /// Read this module, and ask no cluster
    #[arg(long, conflicts_with = "program")]
    module: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Language {
    /// Types for `connect`, of @hopwire/client
    Typescript,
    /// Dataclasses and methods, on top of the package hopwire
    Python,
    /// An index.ts with the same kinds, and handlers to fill in, from which to take a program over
    Schema,
}

/// As `/v1/programs` has it.
#[derive(Deserialize)]
struct Program {
    name: String,
    kinds: Vec<Kind>,
    stored: Option<Vec<Kind>>,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let mut programs: Vec<Program> = match &args.module {
        Some(path) => {
            let module =
                fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            let schema = hopwire_vm::inspect(&module)?;
            vec![Program { name: schema.name.into(), kinds: schema.kinds, stored: None }]
        }
        None => {
            serde_json::from_value(args.connection.client()?.programs().await?["programs"].take())?
        }
    };
    let names = joined(&programs, ", ", |program| program.name.clone());
    programs.retain(|program| args.program.as_ref().is_none_or(|name| *name == program.name));
    let count = programs.len();
    let kinds = Vec::from_iter(programs.into_iter().flat_map(Program::into_kinds));
    let source = match (args.lang, count) {
        (_, 0) if names.is_empty() => bail!("no program is deployed"),
        (_, 0) | (Language::Schema, 2..) => bail!("name one of the deployed programs: {names}"),
        (Language::Schema, _) => program::source(&kinds),
        (Language::Typescript, _) => declarations::source(&collections::without_pages(&kinds)),
        (Language::Python, _) => python::source(&collections::without_pages(&kinds)),
    };
    say!("{}", source.trim_end());
    Ok(ExitCode::SUCCESS)
}

impl Program {
    /// With the fields that reads show, and the handlers that are in force.
    fn into_kinds(self) -> Vec<Kind> {
        let Some(stored) = self.stored else { return self.kinds };
        let merge = |Kind { name, fields, owner, renamed, shared, .. }: Kind| {
            let in_force = self.kinds.iter().find(|kind| kind.name == name);
            let mut in_force = in_force.cloned().unwrap_or_default();
            let indexed = in_force.indexes.iter_mut().flat_map(|Index { on, only, .. }| {
                on.iter_mut().chain(only.iter_mut().map(|it| &mut it.field))
            });
            let conserved = (in_force.conserved.iter_mut())
                .flat_map(|rule| rule.by.iter_mut().chain([&mut rule.tally]));
            for name in indexed.chain(conserved) {
                let later = renamed.iter().find(|renamed| renamed.was == *name);
                later.inspect(|later| name.clone_from(&later.field));
            }
            Kind { name, fields, owner, renamed, shared, ..in_force }
        };
        stored.into_iter().map(merge).collect()
    }
}

fn joined<T>(
    items: impl IntoIterator<Item = T>,
    separator: &str,
    spell: impl FnMut(T) -> String,
) -> String {
    Vec::from_iter(items.into_iter().map(spell)).join(separator)
}

/// A string literal, in TypeScript and in Python.
fn quoted(text: impl AsRef<str>) -> String {
    Json::from(text.as_ref()).to_string()
}

/// A declared name as that of a property in TypeScript.
fn property(name: &str) -> String {
    let is_bare = !name.contains('-') && !name.starts_with(|first: char| first.is_ascii_digit());
    if is_bare { name.into() } else { quoted(name) }
}
