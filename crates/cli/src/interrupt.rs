//! Stopping in good order when asked to.

use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

/// Runs `work` until it ends, or drops it and returns `None` on Ctrl-C or SIGTERM.
pub async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = work => result.map(Some),
        _ = interrupt.recv() => Ok(None),
        _ = terminate.recv() => Ok(None),
    }
}

/// The exit code for what [`unless_interrupted`] gave. A signal is the usual way to stop work that
/// has no end, but a script must not take part of any other for the whole.
pub fn exit_code(ended: Result<Option<()>>, has_end: bool) -> Result<ExitCode> {
    ensure!(ended?.is_some() || !has_end, "interrupted before the end");
    Ok(ExitCode::SUCCESS)
}

/// For work that blocks: a flag that Ctrl-C or SIGTERM sets. A second one ends the process.
pub fn flag() -> Result<Arc<AtomicBool>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let flag = Arc::new(AtomicBool::new(false));
    let theirs = flag.clone();
    std::thread::spawn(move || {
        while let Ok(None) = runtime.block_on(unless_interrupted::<()>(std::future::pending())) {
            if theirs.swap(true, Ordering::Relaxed) {
                std::process::exit(1);
            }
        }
    });
    Ok(flag)
}

/// For a service. Tools send these signals to have one reload or reopen its files, and a terminal
/// sends SIGHUP when it closes. Left alone, each would end the process.
pub fn ignore_reloads() -> Result<()> {
    crate::block_on(async {
        for ignored in [Signal::HUP, Signal::USR1, Signal::USR2] {
            // The handler stays for the life of the process.
            drop(signal(SignalKind::from_raw(ignored.as_raw()))?);
        }
        Ok(())
    })
}
