//! A node's standard error, for which nothing may wait.
//!
//! A pipe, a socket or a terminal takes nothing while its reader is stuck. So lines go to those
//! through a bounded queue and a thread of their own, and are dropped and counted when it is full.
//! A file has no reader, and is written directly, so that a killed node's log lacks no line.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::fs::FileType;

const QUEUED_BYTES_MAX: usize = 1 << 20;
/// How long a process that is ending waits for its last lines to be read.
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

static QUEUE: OnceLock<&Queue> = OnceLock::new();

/// Each write must be whole lines, since it is kept or dropped as one.
pub struct Stderr;

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    has_changed: Condvar,
}

#[derive(Default)]
struct State {
    lines: Vec<Vec<u8>>,
    /// With those that are being written.
    bytes: usize,
    dropped: u64,
}

/// From now on neither [`Stderr`] nor a panic waits for a reader.
pub fn stop_waiting() -> io::Result<()> {
    let mode = rustix::fs::fstat(io::stderr())?.st_mode;
    if FileType::from_raw_mode(mode).is_file() {
        return Ok(());
    }
    let queue = Queue::start(io::stderr())?;
    QUEUE.get_or_init(|| queue);
    // The usual hook would wait, and leave running a node that must abort.
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        queue.push(format!("thread '{}' {panic}\n{trace}\n", thread.name().unwrap_or("")).into());
        queue.flush(FLUSH_PATIENCE);
    }));
    Ok(())
}

pub(crate) fn lines_dropped() -> u64 {
    QUEUE.get().map_or(0, |queue| queue.state.lock().dropped)
}

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match QUEUE.get() {
            Some(queue) => queue.push(line.into()),
            None => io::stderr().write_all(line)?,
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        QUEUE.get().inspect(|queue| queue.flush(FLUSH_PATIENCE));
        Ok(())
    }
}

impl Queue {
    fn start(mut sink: impl Write + Send + 'static) -> io::Result<&'static Self> {
        let queue: &Self = Box::leak(Box::default());
        std::thread::Builder::new().name("stderr".into()).spawn(move || {
            loop {
                for line in queue.take() {
                    // There is nowhere to report that.
                    let _ = sink.write_all(&line);
                    queue.state.lock().bytes -= line.len();
                }
                queue.has_changed.notify_all();
            }
        })?;
        Ok(queue)
    }

    fn push(&self, line: Vec<u8>) {
        let mut state = self.state.lock();
        if state.bytes + line.len() > QUEUED_BYTES_MAX {
            state.dropped += 1;
        } else {
            state.bytes += line.len();
            state.lines.push(line);
            self.has_changed.notify_all();
        }
    }

    fn take(&self) -> Vec<Vec<u8>> {
        let mut state = self.state.lock();
        self.has_changed.wait_while(&mut state, |state| state.lines.is_empty());
        std::mem::take(&mut state.lines)
    }

    fn flush(&self, patience: Duration) {
        self.has_changed.wait_while_for(&mut self.state.lock(), |state| state.bytes > 0, patience);
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn lines_that_nobody_reads_are_dropped_whole_and_counted_and_the_rest_come_in_order() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer).unwrap();
        (0..5_000).for_each(|number| queue.push(format!("{number:0999}\n").into()));
        let kept = 5_000 - queue.state.lock().dropped as usize;
        assert!((1_000..2_500).contains(&kept), "{kept}");
        let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
        let read = Vec::from_iter(lines.by_ref().take(kept));
        assert!(read.is_sorted() && read.iter().all(|line| line.len() == 999));
        queue.flush(Duration::from_secs(90));
        queue.push("again\n".into());
        assert_eq!(lines.next().unwrap(), "again");
    }
}
