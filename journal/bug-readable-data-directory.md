# A data directory can be left readable

**Status.** Open.

**How it showed.** A node that is given an empty data directory which already exists, as a new disk's mount point does, leaves it
open to every user of the machine, and writes every firm's histories there with mode 644. The threat model says 700.

**Cause.** `crates/node/src/data_dir.rs` gives mode 700 only to what it creates, and the store's files take the umask.

**Fix.** Not tried yet. This is the plan. Once the stamps have been checked, so that another's directory is left alone, set it to
700, and refuse to start if that fails. Give the node a umask of 077 as well. Twins: `crates/local/src/folder.rs`,
`crates/node/src/tls/authority.rs`, and exports and `--work` folders, which hold the same histories
(`crates/audit/src/export/write.rs`).

**Test.** [`security/data_directory_is_left_readable`](../cases/security/data_directory_is_left_readable.py), expected to fail.

**Cost.** Not known yet.
