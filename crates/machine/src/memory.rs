//! How much memory this process may take, and the budget that fits in it.
//!
//! The kernel kills a process that outgrows its cgroup, and nodes fill alike, so several would go
//! together. See journal/the-memory-limit.md.

use std::fs;
use std::path::Path;

use tracing::{info, warn};

const MIB: u64 = 1 << 20;
const BUDGET_DEFAULT: u64 = 2048 * MIB;
/// The default goes no lower, however little room there is.
const BUDGET_MIN: u64 = 64 * MIB;
/// What a node takes whatever its budget: code, stacks, programs, and the indexing of segments.
const FIXED_BYTES: u64 = 320 * MIB;
/// Unless they are given a budget of their own, indexes get one part in this many, on top.
pub const INDEX_DIVISOR: u64 = 4;

/// The bytes for a node's caches and logs: those that were `given`, or else what fits, up to 2 GiB.
/// `for_indexes` is the indexes' budget, if one was given.
pub fn budget(given: Option<u64>, for_indexes: Option<u64>) -> u64 {
    let limit = limit(Path::new("/")).unwrap_or(u64::MAX);
    let budget = given.unwrap_or_else(|| default_within(limit, for_indexes));
    let [limit_mib, budget_mib, needed_mib] =
        [limit, budget, needed(budget, for_indexes)].map(|bytes| bytes / MIB);
    if needed_mib > limit_mib {
        warn!(
            limit_mib,
            budget_mib,
            needed_mib,
            "this node may outgrow the memory of its machine or cgroup, and be killed; give it more, or lower --memory and --index-memory"
        );
    } else if given.is_none() && budget < BUDGET_DEFAULT {
        info!(limit_mib, budget_mib, "fitted the budget to the memory of this machine or cgroup");
    }
    budget
}

/// Logs that catch up, cold reads, requests and connections can take half the budget again.
fn needed(budget: u64, for_indexes: Option<u64>) -> u64 {
    let parts = [budget, budget / 2, for_indexes.unwrap_or(budget / INDEX_DIVISOR)];
    parts.into_iter().fold(FIXED_BYTES, u64::saturating_add)
}

fn default_within(limit: u64, for_indexes: Option<u64>) -> u64 {
    let mut budgets = (BUDGET_MIN..=BUDGET_DEFAULT).rev().step_by(MIB as usize);
    budgets.find(|&budget| needed(budget, for_indexes) <= limit).unwrap_or(BUDGET_MIN)
}

/// The least of the machine's memory, and of the limits of this process's cgroup and those above it.
fn limit(root: &Path) -> Option<u64> {
    let (groups, mounts) = (read(root, "proc/self/cgroup"), read(root, "proc/self/mountinfo"));
    let machine = number_after("MemTotal:", &read(root, "proc/meminfo")).map(|kib| kib << 10);
    let mut limits = Vec::from_iter(machine);
    for (version, group) in groups.lines().filter_map(Version::of_group) {
        for (shown, mount) in version.mounts(&mounts) {
            // A container is often shown only its own group, under the path that the host uses.
            for group in Path::new(group).strip_prefix(shown).unwrap_or("".as_ref()).ancestors() {
                limits.extend(version.limit(&root.join(mount.trim_start_matches('/')).join(group)));
            }
        }
    }
    limits.into_iter().min()
}

/// Of cgroups. A machine may use both.
#[derive(Clone, Copy)]
enum Version {
    One,
    Two,
}

impl Version {
    /// With the group's path, for a line of `/proc/self/cgroup` that can concern memory.
    fn of_group(line: &str) -> Option<(Self, &str)> {
        match line.split_once(':')?.1.split_once(':')? {
            ("", path) => Some((Self::Two, path)),
            (controllers, path) => has_memory(controllers).then_some((Self::One, path)),
        }
    }

    /// Each group that is mounted, and where. The usual place is tried whatever `mountinfo` lists.
    fn mounts(self, mountinfo: &str) -> impl Iterator<Item = (&str, &str)> {
        let listed = mountinfo.lines().filter_map(move |line| {
            let (mount, file_system) = line.split_once(" - ")?;
            let is_ours = match (self, &Vec::from_iter(file_system.split(' '))[..]) {
                (Self::One, ["cgroup", _, options]) => has_memory(options),
                (Self::Two, ["cgroup2", ..]) => true,
                _ => false,
            };
            let mut fields = mount.split(' ').skip(3);
            fields.next().zip(fields.next()).filter(|_| is_ours)
        });
        listed.chain([match self {
            Self::One => ("/", "/sys/fs/cgroup/memory"),
            Self::Two => ("/", "/sys/fs/cgroup"),
        }])
    }

    fn limit(self, folder: &Path) -> Option<u64> {
        let places = match self {
            // The second covers groups above, which a container cannot see.
            Self::One => {
                [("memory.limit_in_bytes", ""), ("memory.stat", "hierarchical_memory_limit ")]
            }
            // Above the second, the kernel does not kill a process, but all but stops it.
            Self::Two => [("memory.max", ""), ("memory.high", "")],
        };
        places
            .into_iter()
            .filter_map(|(file, label)| number_after(label, &read(folder, file)))
            .min()
    }
}

fn has_memory(list: &str) -> bool {
    list.split(',').any(|it| it == "memory")
}

/// A file that cannot be read sets no limit.
fn read(folder: &Path, file: &str) -> String {
    fs::read_to_string(folder.join(file)).unwrap_or_default()
}

fn number_after(label: &str, text: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// On a machine of 4,096 bytes. `files` are under `/sys/fs/cgroup`.
    fn limit_with(groups: &str, mountinfo: &str, files: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        let write = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        };
        write("proc/meminfo", "MemTotal:       4 kB\nMemFree:        1 kB");
        write("proc/self/cgroup", groups);
        write("proc/self/mountinfo", mountinfo);
        files.iter().for_each(|(path, text)| write(&format!("sys/fs/cgroup/{path}"), text));
        limit(root.path())
    }

    #[test]
    fn the_limit_is_the_least_of_the_machine_the_group_and_those_above_it() {
        let second = |files| limit_with("0::/a/b:c", "", files);
        assert_eq!(second(&[("a/b:c/memory.max", "max"), ("z/memory.max", "1")]), Some(4096));
        assert_eq!(second(&[("a/b:c/memory.max", "900"), ("a/memory.max", "800")]), Some(800));
        assert_eq!(second(&[("a/b:c/memory.high", "700"), ("memory.max", "800")]), Some(700));

        let first = |files| limit_with("5:cpu:/z\n4:memory,pids:/a/b\n0::/", "", files);
        assert_eq!(first(&[("memory/z/memory.limit_in_bytes", "1")]), Some(4096));
        assert_eq!(first(&[("memory/a/memory.limit_in_bytes", "800")]), Some(800));
        let hidden = [("memory/memory.stat", "cache 1\nhierarchical_memory_limit 600")];
        assert_eq!(first(&hidden), Some(600));
    }

    #[test]
    fn a_group_is_found_wherever_it_is_mounted() {
        let mount = "40 36 0:36 /box /sys/fs/cgroup/own rw shared:9 - cgroup cgroup rw,memory";
        let files = [("own/unit/memory.limit_in_bytes", "500")];
        assert_eq!(limit_with("4:memory:/box/unit", mount, &files), Some(500));
    }

    #[test]
    fn the_default_budget_leaves_room_for_what_it_does_not_count() {
        let budget = |limit, for_indexes| default_within(limit * MIB, for_indexes) / MIB;
        assert_eq!([100, 768, 2048, 4096].map(|limit| budget(limit, None)), [64, 256, 987, 2048]);
        assert_eq!(budget(2048, Some(1024 * MIB)), 469);
    }
}
