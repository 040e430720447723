//! `hopwire build`: from source to a module that can hop.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use serde_json::json;

use crate::output::say_json;
use crate::program::{Language, Program};
use crate::{cargo, sdk};

const FAILED: &str = "the program did not build";

#[derive(clap::Args)]
pub struct Args {
    /// The program's folder
    #[arg(default_value = ".")]
    dir: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let program = Program::in_folder(&args.dir)?;
    let (bytes, module) = (build(&program)?.len(), program.module_path());
    if args.json {
        say_json(&json!({"module": module.to_string_lossy(), "bytes": bytes}))?;
    } else {
        say!("Built {} ({bytes} bytes). Next: hopwire deploy", module.display());
    }
    Ok(ExitCode::SUCCESS)
}

/// Writes the program's module, and returns it once it has passed the checks of a deployment.
pub fn build(program: &Program) -> Result<Vec<u8>> {
    let tools = sdk::installed(program.language)?.join("bin");
    sdk::equip(&program.dir, program.language)?;
    let (mut node, path) = (Command::new("node"), program.module_path());
    let script = tempfile::NamedTempFile::new()?;
    match program.language {
        Language::TypeScript => {
            node.arg(tools.join("build.js")).args([&program.dir, script.path()]).arg(&program.name)
        }
        Language::AssemblyScript => node.arg(tools.join("build.js")).arg(&program.dir),
        Language::Rust => node.arg(tools.join("adopt.js")).arg(cargo::compile(program)?).arg(&path),
    };
    sdk::run_tool(&mut node).context(FAILED)?;
    if program.language == Language::TypeScript {
        let log = |line: &[u8]| eprintln!("{}", String::from_utf8_lossy(line));
        let module = hopwire_vm::module_of_script(&fs::read(&script)?, log).context(FAILED)?;
        sdk::write_if_changed(&path, &module)?;
    }
    let module = fs::read(path).context("the build left no module")?;
    hopwire_worker::job::check_schedules(&hopwire_vm::inspect(&module)?)?;
    Ok(module)
}
