//! `hopwire test`: builds a program, and runs the tests in its folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use hopwire_tester::{Cost, Costs, Failure, LARGE_WRITE_BYTES, Script, Tester, Travel};
use hopwire_vm::limits::OBJECTS_MAX;

use crate::build::build;
use crate::output::{Table, of_limit};
use crate::program::Program;

#[derive(clap::Args)]
#[command(after_help = LANGUAGE)]
pub struct Args {
    /// The program's folder. Its tests are the *.test files in tests/ and its subfolders
    #[arg(default_value = ".")]
    dir: PathBuf,
    /// Run only the tests whose names contain this
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    only: String,
    // Gains a table of costs. Off because each transaction then runs twice. See journal/seeing-a-program.md.
    /// Also show the most fuel, objects and stored bytes that each handler took
    #[arg(long)]
    cost: bool,
}

const LANGUAGE: &str = "\
A test file has one step on each line. Those before the first test begin every test.
  test WHAT IT SHOWS
  send OBJECT MESSAGE NAME=VALUE ...   must commit; or add `=> RESULT`, or `=> refused CODE`
  query OBJECT QUERY NAME=VALUE ...    must return; it takes `=>` as `send` does
  get OBJECT => NAME=VALUE ...         or `=> absent`
  list KIND INDEX VALUE ... => ID ...  or `=> nothing`; it takes --from, --to and --desc
  as MEMBER                            play what follows as this member; or `as operator`
  wait DURATION                        let time pass, such as 90s, and timers fall due
  bounced CODE                         a letter that the last step led to was refused
  mark NAME                            $NAME is then the history identifier of this moment";

pub fn run(args: Args) -> Result<ExitCode> {
    let program = Program::in_folder(&args.dir)?;
    let scripts = scripts(&args.dir)?;
    let began = Instant::now();
    let module = build(&program)?;
    let built = began.elapsed();
    let mut tester = Tester::new(&module)?;
    if args.cost {
        tester.measure_costs();
    }
    let (mut passed, mut failed) = (0, 0);
    for (file, script) in &scripts {
        for test in script.tests.iter().filter(|test| test.name.contains(&args.only)) {
            let ending = tester.run(script, test);
            *(if ending.is_ok() { &mut passed } else { &mut failed }) += 1;
            report(file, &test.name, ending);
            tester
                .logged()
                .iter()
                .flat_map(|text| text.split('\n'))
                .for_each(|line| say!("      | {line}"));
        }
    }
    ensure!(passed + failed > 0, "no test was run; see `hopwire test --help` for how to write one");
    if let Some(costs) = tester.costs() {
        report_costs(costs, hopwire_vm::fuel_max(&module));
    }
    let (ran, built) = (began.elapsed() - built, built.as_secs_f32());
    say!("\n{passed} passed, {failed} failed in {ran:.0?}, after building for {built:.1}s");
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn scripts(dir: &Path) -> Result<Vec<(PathBuf, Script)>> {
    let (folder, mut files) = (dir.join("tests"), Vec::new());
    if folder.is_dir() {
        find_tests(&folder, &mut files)?;
    }
    files.sort();
    let read = |file: &PathBuf| {
        let file = file.strip_prefix(".").unwrap_or(file);
        let text = fs::read_to_string(file).with_context(|| file.display().to_string())?;
        let script = Script::parse(&text).map_err(|error| anyhow!("{}:{error}", file.display()))?;
        Ok((file.into(), script))
    };
    files.iter().map(read).collect()
}

/// Whatever cannot be read is an error, lest a failing test be passed over.
fn find_tests(folder: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
    for entry in fs::read_dir(folder).with_context(|| folder.display().to_string())? {
        let entry = entry.with_context(|| folder.display().to_string())?;
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().to_lowercase());
        if path.is_dir() {
            find_tests(&path, files)?;
        } else if name.ends_with(".test") {
            files.push(path);
        } else if name.contains(".test") && !name.starts_with('.') && !name.ends_with('~') {
            eprintln!(
                "warning: {} is not run, since its name does not end in .test",
                path.display()
            );
        }
    }
    Ok(())
}

fn report(file: &Path, name: &str, ending: Result<Travel, Failure>) {
    match ending {
        Ok(Travel { hops: 0, .. }) => say!("ok    {name}"),
        Ok(Travel { hops: 1, largest_hop_bytes }) => {
            say!("ok    {name} (1 hop of {largest_hop_bytes} bytes)");
        }
        Ok(Travel { hops, largest_hop_bytes }) => {
            say!("ok    {name} ({hops} hops of up to {largest_hop_bytes} bytes)");
        }
        Err(Failure { line, mismatch }) => {
            say!("FAIL  {name}\n      {}:{}: {}", file.display(), line.number, line.text);
            mismatch.to_string().lines().for_each(|text| say!("      {text}"));
        }
    }
}

fn report_costs(costs: &Costs, fuel_max: u64) {
    let rows = costs.iter().map(|(handler, Cost { runs, fuel, objects, stored_bytes, .. })| {
        let (fuel, objects) =
            (of_limit(*fuel, fuel_max), of_limit(*objects as u64, OBJECTS_MAX as u64));
        [handler.clone(), runs.to_string(), fuel, objects, stored_bytes.to_string()]
    });
    let headings = ["HANDLER", "RUNS", "MOST FUEL", "MOST OBJECTS", "MOST BYTES STORED"];
    say!("\n{}", Table::new(headings, rows));
    for (handler, Cost { largest_write, .. }) in costs {
        if let Some((bytes, object)) = largest_write.as_ref().filter(|it| it.0 > LARGE_WRITE_BYTES)
        {
            eprintln!(
                "warning: {handler} stored {bytes} bytes for {object}, and each change of that object \
                 stores them all again; keep a list that grows in a t.sorted or a t.queue"
            );
        }
    }
}
