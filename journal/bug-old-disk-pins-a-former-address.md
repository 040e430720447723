# An old disk can pin a peer's former address

**Open.** Found by a tester of [a node's notes](bug-machines-are-forgotten-with-the-disk.md). It is older than those. No fix has been tried, and it has no test in the tree.

**How it shows.** All machines move, with a joined node's table copied into every file. That node later moves alone. A third then comes back on a disk from before both moves,
lists it at its former address for good, and reaches it only by a detour. That showed twice in two runs. One more death then stopped every group, with two of three nodes up.

**Cause.** To `Edits::since`, the old disk makes the table look freshly edited. The address that the edit overrides is taken from the noted catalog, so no later catalog ends it.

**Way out.** Delete that node's notes, and start it again.

**Left to try.** Take that address from the disk's own catalog, or note the file's addresses too.

## Lesser finds of the same tester
- Notes that are deleted under a running node are not written again until machines change. If its disk is then emptied, it no longer refuses a revoked machine.
- The command that `join` prints leaves out the `--notes` that it was given. `replace` shares that code.
