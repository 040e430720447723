# Repair, room and the archive

**Decision.** Repair stays the rebuild's, by the hash of each block. Four things are added from the released tree, each in a simpler form.
Old history stays on the replicas by default, even once it is archived. Receipts of sends with no date are kept for good.

| Fault | The released tree | Here |
|---|---|---|
| [A start cut off the only sound copy](bugs/start-cuts-off-history.md) | Never cuts its one file | Moves segments that no checkpoint names to `NAME.lost`, until a checkpoint has them again. A request for a block says where the asker has it, so no table of contents is needed |
| [The scrubber read the cache](bugs/scrubber-reads-the-cache.md) | `O_DIRECT` | The same, as `File::read_from_device`. The simulated disk can rot beneath its cache |
| [Every start began the scrub again](bugs/scrub-begins-again.md) | Saves its place in a file | Each life begins at a random file and store, and goes round. Nothing is saved |
| [A refused sector](bugs/unreadable-sectors-of-history.md) | Keeps what it cannot write in files beside the history | Reads go round it. A sound block waits in memory until its whole page is in hand |
| [Two damaged copies](bugs/blend-of-damaged-copies.md) | Finds every joint by the CRC's linearity | Tries the first difference in each sector, besides the 16 likeliest. A blended manifest must pass its seal |
| [Lost blocks held up other repairs](bugs/lost-history-blocks-other-repairs.md) | A list of findings, with turns | Pieces are asked for in turn, 32 at a time, and each scrub checks a stuck file again |
| [A merge overran the reserve](bugs/merge-overruns-the-reserve.md) | A budget for each replica | One for the node. Closing an index may use half the reserve, since that is what lets history leave |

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

## History that every replica has lost
Such a block stopped every transfer of its controller. It is now sent as it is, marked as a hole, once both peers have answered without a sound copy.
A revoked machine counts as having answered. One that is merely down does not, since it may have the block. Runs and indexes travel as files,
so the receiver needs none of the keys that [the released tree](bugs/lost-entry-keeps-disks-empty.md) sent along.

The receiver may itself hold the last copy, in one of five places.

| Where | What keeps it |
|---|---|
| Entries of its log that it has not applied | It takes no hole beyond its own sealed segments until it has applied those that were committed. With a gap, it commits those that the sender has applied |
| Entries that follow a gap in its log | They cannot be applied, so they go to `NAME.kept`. No tool reads them yet |
| Its open segment, or a damaged one | Before the peer's file replaces its own, each hole is filled from there |
| `NAME.lost` | The same |
| Rows that fill no block yet | A part of a block cannot be checked, so they go to `NAME.kept` |

| Passed over | Why |
|---|---|
| Waiting for the log at every hole, as the released tree did | The log cannot make old history again. A replica that has lost a run applies nothing, and would have waited for ever |
| Committing before a gap at every download | Only a hole needs it, so the common path stays as it was |
| Counting a newcomer's empty answer in place of a dead peer's | The dead peer's copy would be set aside on its return. A restart forgets known damage, so that copy could then be deleted as superseded |
| Resuming beyond a hole | The receiver would not know of it. A marker beside the staged file has that file sent again |

A wrong guess: the store's tests passed with a newcomer as the second peer, but a node asks only the replicas that serve. A dead machine's successor would never have been filled.

## A file that is put in place of a replica's
Before a repair first writes to a file, it copies that to `NAME.kept`, if the file has displaced an open one or has no piece that belongs there.
Moving it aside would have been cheaper, but a copy with damage in every block can still be blended with a peer's.
A backup that was moved over a file whose repair was stuck went unnoticed until a restart. The repair now begins again on the new file.

## What is left
- A page that all three have lost is [not made again](bugs/index-across-a-lost-entry.md) if it points into a block that all three have lost. A follower that alone lacks the run
  [is sent a checkpoint](bugs/follower-stranded-by-lost-history.md), unless it has yet to seal that block's segment.
- A hole in a segment that has no runs yet is not sent, since the receiver could not learn its heads.
