# Personal data

A value is kept in a bucket or a folder beside the cluster, and the record has only a reference with its salted hash. Erasing a person deletes the values and their salts, and changes no digest.
[The manual](../docs/personal-data.md) describes it.

| Design | Verdict |
|---|---|
| Rewrite the histories | Every digest that an auditor has kept would fail, and so would replays |
| Encrypt each person's values in the record, and destroy the key | The keys need an erasable store just the same, and the ciphertext stays in every export for ever |
| Keep the values on the replicas, outside the hashes | Logs, checkpoints, archives and backups would each have to learn to forget |
| **Keep the value outside, and a salted hash inside** | Chosen. No replica, backup, export or audit needed a change |

Only the last was built.

## The problem

In a trial as a new user, a customer was registered and destroyed. `grep` still found the account number on all three nodes and in the backup, and the export had it in the transaction's arguments.

## Decisions

- **It is a type of its own, and no string.** Even a refusal records its arguments, so the check must come before the program runs. It is part of encoding the arguments, which every way of sending shares.
- **A send does not ask the store.** A reference may therefore name nothing, but no payment waits for S3. The test commits while S3 is stopped.
- **Only a module that needs protocol 27 may use the type,** since an older build could not decode its schema. The scope `personal` is behind the same gate as all scopes.
- **The engine treats it as a string,** and the host checks it when an object is saved. The engine's check of ids could not be used, since a reference is no valid id.
- **A read says only `not_found`.** After an erasure nobody knows who the readers were, so an answer of `erased` would let any firm ask whether a rival had erased a person.
- **A marker comes before the deletion, and an upload looks for it afterwards.** Whichever is later sees the other's write. An upload runs as a task of its own, since a client that hung up would otherwise drop it between those two steps.
- **No node makes the folder.** With the volume unmounted, it would write a marker beneath the mount point and call the person erased.
- **The store is not divided by the cluster's id,** since a restore draws a new one. So a restored cluster has no store until it is told of one, and a drill cannot erase by accident.
- An erasure in a folder does not list through the library, which hides the drafts of uploads that were cut short.

## Sweeps and the quota

At first one member could fill the store. Also, a node that died between an upload's write and its second look could leave a value behind an erasure for good. Each node now sweeps the store, which mends both.

| Option | For | Against | Outcome |
|---|---|---|---|
| Count uploads in the catalog or in an object | Exact | A commit for each upload, and a change of protocol. A restore takes the count back, but not the store | Not built |
| A counter in the store | Exact | Each of a firm's uploads would compete for one key, and a folder has no conditional update | Not built |
| Encrypt each person's values with a key that the erasure overwrites | A late value is unreadable at once | It counts nothing, and changes the stored form | Not built |
| **Each node lists the store now and then** | One mechanism, with no stored state. It also finishes an erasure that was cut short, and one that a copy of the store has undone | The count is late, and every node reads the whole store | Chosen |

The pause after a sweep grows with the sweep's length, so a node spends about 1% of the time in sweeps, and under 10% while some firm is at its quota.
With 100,000 people in a folder in memory, and three nodes on four cores, a value behind a marker was gone 1.25 s after `hopwire dev` was started. A large bucket has not been timed.

Markers count too, since a member could otherwise fill the store by erasing names that it had never used. That is the only erasure which a quota refuses.

## What is left

A value behind a marker stays until the next sweep, and a member can overshoot its quota through several nodes. The manual gives both bounds.
An erasure is in a node's log and in its marker, but not in the log of changes.

## What it takes

Three nodes and the client shared four cores of a very busy machine, with a debug build. The store was a folder in memory, so these figures leave out a real disk's syncs and S3's round trips.
An upload makes three requests of the store in turn, and a read makes two at once.

| From Python, or the command | No delay | 30 ms links |
|---|---|---|
| Store 100 bytes, or 60,000: the median of 20 | 1.2 and 2.2 ms | 63 and 65 ms |
| Read them | 1.0 and 1.4 ms | 63 ms |
| Uploads a second, 64 at a time | 2,700 | 790 |
| `hopwire erase`, of 20 values and of 2,000, once each | 16 and 34 ms | 78 and 93 ms |

The round trip over slow links is the one in which the witnesses vouch for the token.
