//! Child processes that cannot outlive their parent.
//!
//! They join the process group of a small shell, which waits on a pipe from us and then kills the
//! whole group. The pipe closes however we end, SIGKILL included, and that signal also reaches
//! children that are paused. Being in another group keeps a terminal's Ctrl-C from them too.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};

pub(crate) struct Processes {
    keeper: Child,
    children: BTreeMap<String, Child>,
}

impl Processes {
    pub fn new() -> io::Result<Self> {
        // An orphaned group with a paused member gets SIGHUP, which must not stop the keeper.
        let keeper = Command::new("sh")
            .args(["-c", "trap '' HUP; read -r _; kill -s KILL 0"])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        Ok(Self { keeper, children: BTreeMap::new() })
    }

    /// Starts `command` in place of any process of that name, and returns its id.
    pub fn spawn(&mut self, name: &str, command: &[String], log: &Path) -> io::Result<u32> {
        self.kill(name)?;
        let (program, arguments) = command.split_first().ok_or(io::ErrorKind::InvalidInput)?;
        let log = File::options().create(true).append(true).open(log)?;
        let child = Command::new(program)
            .args(arguments)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(self.keeper.id().cast_signed())
            .spawn()?;
        let pid = child.id();
        self.children.insert(name.to_owned(), child);
        Ok(pid)
    }

    /// Returns once the process is gone, and with it its ports and locks.
    pub fn kill(&mut self, name: &str) -> io::Result<()> {
        let Some(mut child) = self.children.remove(name) else { return Ok(()) };
        child.kill()?;
        child.wait().map(drop)
    }

    /// Kills them all before waiting for any, so that none gets to react to another's end.
    pub fn kill_all(&mut self) {
        // These fail only for a child that is gone already.
        self.children.values_mut().for_each(|child| drop(child.kill()));
        std::mem::take(&mut self.children).into_values().for_each(|mut child| drop(child.wait()));
    }

    pub fn signal(&mut self, name: &str, signal: Signal) -> io::Result<()> {
        // A child is forgotten when it is reaped, so this id cannot be a stranger's by now.
        let Some(child) = self.children.get(name) else { return Ok(()) };
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    pub fn contains(&self, name: &str) -> bool {
        self.children.contains_key(name)
    }

    /// Whether the next [`Self::reap`] will report it.
    pub fn has_ended(&mut self, name: &str) -> bool {
        self.children.get_mut(name).is_some_and(|child| matches!(child.try_wait(), Ok(Some(_))))
    }

    /// The processes that have ended since the last call, other than through `kill`.
    pub fn reap(&mut self) -> Vec<(String, ExitStatus)> {
        let mut ended = Vec::new();
        self.children.retain(|name, child| {
            let status = child.try_wait().ok().flatten();
            ended.extend(status.map(|status| (name.clone(), status)));
            status.is_none()
        });
        ended
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        self.kill_all();
        drop(self.keeper.kill());
        drop(self.keeper.wait());
    }
}
