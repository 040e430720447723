# The log and the data directory

**Decision.** The shared log gets one note of its end for the whole node. Every log file and manifest names its owner. A full disk
makes writes wait. A copy that the node no longer runs is set aside, and is deleted only once three other replicas are seen to be as far.

| Question | Chosen | Passed over |
|---|---|---|
| Who syncs the end note | A thread of its own, ten times a second | The log's thread: ten batches a second would each wait for a second sync |
| How a lost end is told | As a hole after the last entry, which `SavedLog` could already say | A flag of its own: it would have had to be saved again by every group |
| Data with no stamp | Kept if its files name this node, and refused otherwise | Set aside in `damaged-N`, as the rebuild did: deleting two small files emptied a node |
| A refused write | It waits where it is, in `Room::wait_for` | Returning the error to be retried: the log's index, and each of the keeper's tasks, would have had to be undone |
| A start with no room | Fails, and is tried again each second | Waiting inside it: the signal handler runs on the same thread |
| A replica that has moved | Moved to `set-aside/`, with its log | Deleted, on the directory's word alone. Kept for good: every move would use the disk up. Kept for a day: time proves nothing |

## The end note
[The released tree](bugs/damage-at-the-end-of-a-log.md) had one for each replica, with its reach. Here it has [only the directory's](trying-to-break-the-join.md), and counts the node's batches and
segments. A log that ends before it has lost writes of unknown groups, so every group on the node gets a hole at its end. If the trailer of
the last batch survives, only the groups that it names do. It has [three pages](bugs/torn-note.md), and costs one more `pwrite` a batch.

Two wrong guesses were found on the way.

- **Counting batches is not enough.** A quiet log puts an unsynced mark after its last batch, under the next batch's number. If that next
  batch begins a new file, and the file is deleted, the mark passes for it and nothing seems lost. Seed 311 of the test that harms any file found
  it. So the note also counts segments, and a missing newest file always cuts the log short.
- **Skipping one record's number is not enough.** A file that the disk only refused may come back. Its first record then filled the gap, and
  the log seemed whole without the rest. A group now skips 2^24 numbers, and no segment's number is used twice. This was found by reasoning.

Ten times a second the log's thread checks that the note and each needed file still have their names. That was left to the scrubber, which can be switched off.

## Owners and stamps
An owner is a hash of the cluster, its founding map and the node. A manifest's also covers the group, so a folder that is renamed is refused too.
A start checks the stamps, every manifest, the log's names and the note before it writes anything. Tools pass no owner, and keep the one they find.

A stamp that is intact and does not decode is [format 12's](bugs/another-nodes-files.md), or unknown. The rebuild took it for damage, wrote over
it and deleted `catalog`. Now it stops the node, and the message names `hopwire restore`. So does a folder `replica` beside no stamp.

## A full disk
Blocks, manifests and the log wait. Merges [give way](repair-and-room.md). While one write waits, no other keeper takes a thread, so cold reads go on.
The log keeps 4 MiB preallocated, which lasts for about a thousand small batches. The first version could not *restart* on a full disk, since a
process begins a new segment and a new note. A start on a nearly full disk now cuts the unused end off the last segment first.

## Set aside
The danger is a directory that was put back to an earlier time, whose map does not show a move. The copy goes to
`set-aside/NAME.at-INDEX.N`, laid out as `data` is. Each minute the node surveys the cluster, and deletes a copy once three ready replicas with
nothing to repair have applied that index. A retired node's data goes to `set-aside/retired.N`, and only the operator deletes it.

The directory's replica is not opened or set aside until the map that says so has been saved.

## What is left
- A worker thread [can still wait for room](bugs/reads-stop-on-full-disks.md#what-is-left), if the disk fills while it finishes an import.
- A sector is not asked for again after a pause, as the released tree did at a start. Nothing is written over it, so the next start reads it if it has come back.
- The cost of the note and of direct reads was not measured under load.
