//! The CPU time of the servers, by the operating system's account.

use std::{fs, io};

/// Linux's USER_HZ.
const TICKS_PER_SECOND: f64 = 100.0;

/// The postmasters. Every other process of a server is a child of one.
#[derive(Clone)]
pub struct Processes(pub Vec<u32>);

impl Processes {
    /// User and system time so far, with that of children that have ended.
    pub fn cpu_seconds(&self) -> io::Result<f64> {
        let mut ticks = 0;
        for entry in fs::read_dir("/proc")? {
            let stat = fs::read_to_string(entry?.path().join("stat")).unwrap_or_default();
            ticks += self.ticks(&stat).unwrap_or(0);
        }
        Ok(ticks as f64 / TICKS_PER_SECOND)
    }

    /// `None` if this is not the status line of one of ours.
    fn ticks(&self, stat: &str) -> Option<u64> {
        let pid = stat.split_once(' ')?.0.parse().ok()?;
        let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let parent = fields.get(1)?.parse().ok()?;
        let times =
            fields.get(11..15).filter(|_| self.0.contains(&pid) || self.0.contains(&parent));
        times?.iter().map(|ticks| ticks.parse::<u64>().ok()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_postmaster_and_its_children_are_charged_and_nothing_else() {
        let stat =
            |pid, parent| format!("{pid} (a) b) S {parent} 7 7 0 -1 64 9 9 9 9 1 20 300 4000 20");
        let processes = Processes(vec![50]);
        assert_eq!(processes.ticks(&stat(50, 1)), Some(4_321));
        assert_eq!(processes.ticks(&stat(51, 50)), Some(4_321));
        assert_eq!(processes.ticks(&stat(52, 1)), None);
    }
}
