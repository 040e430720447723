# The joined node's files: repair, room and the archive

**Decision.** Repair stays the rebuild's, by the hash of each block. Four things are added from the released tree, each in a simpler form.
Old history stays on the replicas by default, even once it is archived. Receipts of sends with no date are kept for good.

| Fault | The released tree | Here |
|---|---|---|
| [A start cut off the only sound copy](bug-start-cuts-off-history.md) | Never cuts its one file | Moves segments that no checkpoint names to `NAME.lost`, until a checkpoint has them again. A request for a block says where the asker has it, so no table of contents is needed |
| [The scrubber read the cache](bug-scrubber-reads-the-cache.md) | `O_DIRECT` | The same, as `File::read_from_device`. The simulated disk can rot beneath its cache |
| [Every start began the scrub again](bug-scrub-begins-again.md) | Saves its place in a file | Each life begins at a random file and store, and goes round. Nothing is saved |
| [A refused sector](bug-unreadable-sectors-of-history.md) | Keeps what it cannot write in files beside the history | Reads go round it. A sound block waits in memory until its whole page is in hand |
| [Two damaged copies](bug-blend-of-damaged-copies.md) | Finds every joint by the CRC's linearity | Tries the first difference in each sector, besides the 16 likeliest. A blended manifest must pass its seal |
| [Lost blocks held up other repairs](bug-lost-history-blocks-other-repairs.md) | A list of findings, with turns | Pieces are asked for in turn, 32 at a time, and each scrub checks a stuck file again |
| [A merge overran the reserve](bug-merge-overruns-the-reserve.md) | A budget for each replica | One for the node. Closing an index may use half the reserve, since that is what lets history leave |

A store whose manifests the disk only refused comes back from `NAME.lost` at the next start, unless it has been written to meanwhile.

## The archive
The rebuild dropped a segment from all three replicas once one had uploaded it and another had read it back. The archive then had the only copy, and
nothing read it again.

| Option | |
|---|---|
| Scrub the archive | It could only report a loss, since nothing is left to repair from |
| **Keep local copies, unless `drop_local_copies` is set** | Disks grow as they did in the released tree. A new replica is sent archived files too |

With the switch on, a disk holds two periods of history however old the cluster is. The simulator, the chaos runs and the check from outside turn it on.

A folder archive's files took the umask, so the cluster's folder in it is now closed to others at each upload. Uploads bear a SHA-256
checksum, without which a bucket with Object Lock refuses them. A plain HTTP endpoint with keys loads no CA certificates.

## Receipts of sends with no date
A proxy can hold such a send for longer than any retention. Its receipt has the time `Time::MAX`, and goes to a fifth kind of run,
`lasting-A-B`, which is merged and never dropped. A flag in the ordinary runs would have kept each of those for good, for one such key.
Each key costs a row on disk and its bits of a filter in memory. Each sealed segment costs one more small file.

## What is left
- **A block that all three replicas have lost stops every transfer of that controller,** unless it is archived. So its replicas cannot move or be
  filled again: see [the released tree's fix](bug-lost-entry-keeps-disks-empty.md). No answer is wrong, and the replicas that have the rest go on.
  Sending the block as it is would be safe for a newcomer. A laggard's log may still hold its entries, and the store cannot see that.
- A run that all three have lost is not made again across a block that all three have lost.
- A file that is put in place of a running replica's is repaired in place, and not kept.
