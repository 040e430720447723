# Checking the archive before a drop

**Each replica reads a file's archived copy back, whole, just before it drops its own, and replaces a bad copy under the same name.
A new replica is sent every file that its leader still has.** Nothing on the wire or in a manifest changed.

| Option | Reads of each file | Verdict |
|---|---|---|
| Ask for the object's size and ETag | 0 | No. It finds a deletion, and not damage |
| One replica reads it back, and the drop is a log command. A bad copy gets a fresh name | 1 | Our first choice, and not built. It needs a new command, and a table of replaced names, since a closed index holds the old one. A replica that applies the command late still drops on an old check |
| **Each replica reads it back, and replaces it in place** | 3 | Built, in `storage/src/keeper/dropping.rs` |

## The problem

A follower [verified each upload](the-archive.md) before its name was logged. With `drop_local_copies`, all three replicas dropped the file one or two periods later, and asked the archive nothing.
An object that was deleted or damaged in between was lost for good, though three sound copies were there. We found that by reading the code.

## What it costs

By arithmetic, three readings are 75 to 96 MB a second across a cluster that settles 74,000 a second. Each store has one under way, and readers of old history go first.

A transfer used to leave out archived files. That was a second unchecked drop: once the balancer had moved all three replicas, nobody had the last two periods.
So a move now carries up to two periods of segments, at most 512 of about 6 MB. Without `drop_local_copies` it carries all history, as before.
The sender could instead check the copies and leave those files out, but then a hanging archive would hold up the repair of a group.

## Why a name may now be written twice

Fresh names keep a deposed leader's unverified upload from replacing a verified one. A replacement is another matter: its file has the logged digest, each block passes its CRC as it is sent,
and its table of contents lies where the logged one did. It is made only after two failed readings in a row, and is read back before the drop.

## Tests

Three tests in `storage/tests/store/archive.rs` delete, shorten and change copies between upload and drop, with an archive that is sound, down or loses uploads, and with a replica that has moved.
Without the check, two fail with "entity not found" on an old read, and the third finds all 15 files gone.

`hopwire chaos` garbled objects with an XOR, and undid that with a second. That would now garble an object that a node had replaced in between, so it puts the original bytes back.

## Attempts to break it

One run on three real nodes of `4a9b54ea`, with a folder as the archive. After a split, we stopped them and deleted, flipped, shortened or swapped all 96 archived files.
We also flipped a bit in 26 of one node's 78 segments, and emptied another's disk. They then started with `drop_local_copies`, under payments, through a second split and twelve kills.
The nodes logged 103 replacements and dropped their old files. After a cold start the earlier digest, every balance and the audit were right.

## What is left

- Nothing checks a copy after the last drop. `hopwire audit` reads them all, and a backup has the same history.
- If no replica has the uploader's layout of a file, as after a change of zstd's version, none can replace a lost copy. They keep that file and all later ones, and say so.
