//! Keeps a JavaScript engine's machine code on disk, since compiling it takes seconds.
//!
//! The file only saves time. If it is missing, damaged, another user's or cannot be written, the
//! engine is compiled.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use hopwire_model::Digest;
use wasmtime::{Engine, Module};

/// One function takes about a sixth of the time, so more gain nothing.
const THREADS_MAX: usize = 8;
/// How long to wait for another process that is compiling the same. It may have been paused.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

static FOLDER: OnceLock<PathBuf> = OnceLock::new();

/// For the whole process. Without it nothing is kept, and only the first call counts.
pub fn keep_compiled_code_in(folder: PathBuf) {
    drop(FOLDER.set(folder));
}

pub(super) fn compiled(engine: &Engine, metered: &[u8]) -> wasmtime::Result<Module> {
    let Some(file) = open(engine, metered) else { return compile(engine, metered) };
    if let Some(module) = read(engine, &file) {
        return Ok(module);
    }
    let module = compile(engine, metered)?;
    let code = module.serialize()?;
    let kept = [&Digest::of(&code).0[..], &code].concat();
    drop(file.set_len(0).and_then(|()| file.write_all_at(&kept, 0)));
    Ok(module)
}

/// It is locked, so that nodes which start together on one machine compile only once.
fn open(engine: &Engine, metered: &[u8]) -> Option<File> {
    let (folder, mut settings) = (FOLDER.get()?, DefaultHasher::new());
    engine.precompile_compatibility_hash().hash(&mut settings);
    let name =
        format!("quickjs-{:.32}-{:016x}", Digest::of(metered).to_string(), settings.finish());
    fs::create_dir_all(folder).ok()?;
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600);
    options.custom_flags(rustix::fs::OFlags::NOFOLLOW.bits().cast_signed());
    let file = options.open(folder.join(name)).ok()?;
    let about = file.metadata().ok()?;
    let is_private =
        about.uid() == rustix::process::geteuid().as_raw() && about.mode() & 0o022 == 0;
    let lock = |_| match file.try_lock() {
        Err(fs::TryLockError::WouldBlock) => {
            thread::sleep(POLL);
            None
        }
        answer => Some(answer.is_ok()),
    };
    (is_private && (0..PATIENCE.as_millis() / POLL.as_millis()).find_map(lock)?).then_some(file)
}

fn read(engine: &Engine, mut file: &File) -> Option<Module> {
    let mut kept = Vec::new();
    file.read_to_end(&mut kept).ok()?;
    let (_, code) = kept.split_first_chunk().filter(|(hash, code)| Digest::of(code).0 == **hash)?;
    #[expect(unsafe_code, reason = "machine code cannot be checked")]
    // SAFETY: only this user can write the file, and its hash shows it to be whole, as `compiled`
    // wrote it. Wasmtime checks that it is for this version, these settings and this processor.
    unsafe { Module::deserialize(engine, code) }.ok()
}

/// From a thread of its own. A caller in a pool, as an auditor is, would take other work while it
/// waited, and that work might wait for this.
fn compile(engine: &Engine, metered: &[u8]) -> wasmtime::Result<Module> {
    let threads = thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    thread::scope(|scope| {
        let compiler = thread::Builder::new()
            .spawn_scoped(scope, || pool.install(|| Module::new(engine, metered)))?;
        compiler.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
