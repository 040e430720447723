# Accepting a loss let a laggard overwrite the disks that still had the commits

**Status.** Fixed.

**Found by.** The check of the promises from outside, by following the guide as an operator.

**How it showed.** The directory had gone on from forgetful disks. Both real disks came back, and the group stopped and said so. The guide said to keep all three
disks and accept the loss. The laggard was then elected, and overwrote the other two. A controller's group did the same.

**Cause.** `--accept-loss-of-commits` wiped what a disk knew to be committed, including what it still held. The laggard's log had the later term, so Raft preferred it.

**Fix.** An accepted loss gives up only what no disk has (`consensus/src/group/accepting.rs`). Until the group has committed again, every entry that a log had at the acceptance counts as a commit,
since a disk may not have saved that its last ones were. Nobody is elected whose history lacks the end of a peer's log, as that peer's present process reports it. A disk that
comes later follows no leader that lacks its entries, and takes no such peer's checkpoint. If the disks are of two histories, the group says so and waits. Both may have acknowledged
commits, so it is the operator who chooses, by taking one history's disks away.

**Test.** The six in `consensus/tests/group/accepting.rs`.

**Cost.** An end of a log that was never committed can also stop an acceptance, until that node is given an empty disk. A report has one more field (protocol).
