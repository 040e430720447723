# Backups, and the end of accepted losses

**`hopwire backup` reads each range of keys up to a fresh cut twice a second, and appends the rows to a folder whose manifest says how far each range is complete.
With that and [the restore](restoring-to-one-cut.md), no group goes back in time alone, so `--accept-loss-of-commits` and `deploy --give-back` are gone.**

Until then a backup was a copy of a node's folder, and a restore let one group go on from it inside a living cluster. Each patch for that bred more bugs, and the open
ones rose from 3 to 17. With folders copied under load and restored as documented, the status was healthy and 520 transactions were half done.

| What to copy | Verdict |
|---|---|
| The change feed | No. It lacks revisions and attempts, and answers 503 while any controller is down |
| An export | No. It lacks tokens, quotas, retention and programs that never ran, and cost 41 µs a transaction in a prototype's measurement |
| Raft's log | Not built. It would tie every backup to the commit protocol, and a restore would have to settle votes |
| Sealed files, with a tail of rows | Not built. It is the way to a restore whose time does not grow with history, and needs a store with sealed segments |
| **Rows as they are stored, read at a cut** | Built. A read at a cut already waits until nothing more can commit below it, and raises the closed timestamp of an idle controller. So "complete through T" needs no new protocol |

## The format

| Question | Choice | Why |
|---|---|---|
| One log for all ranges, or files for each? | For each | A restore merges them with a page of each in memory, and needs no index. It costs a sync for each busy range, so eight run at once |
| A manifest, or only checksummed frames? | A manifest | Without one, a backup that has lost its last file is a sound and older backup |
| Does it list the files? | Only the last of each range | At 40 MB a second a list would gain 54,000 lines a day, and is written four times a second. Each frame names the end of the one before, so a missing file shows as a gap |
| How are controllers ranges? | A key is the slot modulo their number | `slot % n` is no range of slots. The manifest names this key space, and a range may end and go on in its parts |
| Are items decoded? | Never | The crate then depends on no other, and outlives the server's types |
| Which receipts had expired? | Each range's own word, with the time that it was read | Expiry goes by uptime, so `cut - retention` could forget a key early, and pay twice. A word from after the cut is not used |

The catalog is refreshed after pages are fetched and before they are committed. To fetch it before them would need the claim that a transaction's identifier is later than its program's deployment, by every clock.

Each page begins with the last transaction that the backup already has, and the writer compares the two, [unless that one is far back](bugs/backup-stops-at-an-old-transaction.md). A cluster whose disks all went back together cannot notice that itself.
Tried by hand, with a cluster folder replaced by its earlier copy: the cluster became ready, and the follower stopped with the range's name. Without the check it would have joined two pasts into one history.
It is not a proof, since a group could lose an earlier identifier that it logged later. The restore checks every chain.

## Speed

Release builds, with all nodes, the generator and the backup on four cores of a busy machine, so these are no figures for real hardware. The load is `hopwire bench --scale 0.005`, for 20 s.
The age is that of the backup's cut just before each new one is committed, from `--follow --json`. The two designs were run one after the other, and not alternately.

| | First: one task asks for cuts, pages of 512 KB, commits every 500 ms | Now: a page chooses its own cut, up to 4 MB from a replica of the range, commits every 250 ms |
|---|---|---|
| Age at 1,000 a second, 3 controllers (median, worst) | 0.77, 0.91 s | 0.66, 0.82 s |
| At 8,000 | 1.12, 1.38 s | 1.26, 2.33 s |
| At 2,000, 6 controllers, 30 ms links | 1.47, 1.72 s | 1.32, 1.58 s |
| The same with 30,000 offered, and about 3,000 settled | 3.56, **7.27 s** | 1.85, 4.50 s; 1.99, 4.94 s; 1.63, 3.59 s |
| A full backup of 254,000 transactions, 270 MB | 0.68, 0.77, 0.67 s | 0.41, 0.34, 0.40 s |
| A full backup over 30 ms links | 31 MB a second | 166 to 180 MB a second |

The first design looked finished on loopback. We had not counted that every read waits a round trip for its date, so a range could take only ten pages a second, and that asking for the cut was one more such read.
The three changes were not measured apart. Only the size of a page can explain the full backups' gain. The overload of ten times leaves little slack below 5 s.

The roofline of a full backup is the disk: `dd conv=fsync` of the same bytes took 0.41 s. A backup with nothing new takes 20 ms, or 0.5 s over 30 ms links.
The follower used under 0.7 s of CPU in each run, and at most 40 MB. What it costs the nodes was not measured. Nothing is compressed.

## What was retired

The flags, `POST /v1/modules` and their pages. The consensus and directory code that they reached is still there, with its simulator tests, but nothing in the product calls it.
The override stays, and so does the feed's `broken`, for halves that the override or an earlier release has left.

Ten process tests and ten cases used the flags. [replaced-tests.tsv](replaced-tests.tsv) names each one's successor. All go through `tests/processes/drill.rs`, which strikes amid payments, and demands:

- where the fault leaves nodes running, that the status names the restore, and that no payment settles;
- that the restore changes no source, and that its cut is at most 5 s before the fault, or above every acknowledgment if only the directory was lost;
- a digest that was kept, every payment below the cut, none above it, and `abandoned_history` for those;
- the newest program in force, quotas, a revocation on every node, and a resend's first answer;
- that a timer which had fired or was cancelled does not fire, and that one which waited fires once;
- new payments, and a sound audit.

An earlier accepted loss, as a test's first step, became an earlier restore. No successor uses the override, since it has no part in a restore.
The feed's test of halves keeps its name and assertions, and now gets its halves from a backup that lacks two rows. Its fault went to `a_controller_whose_disks_are_all_old_stops_and_is_restored`.
The checks in `outside/` never used the flags, and are unchanged.

The test of the benchmark on a restored cluster failed at first: the benchmark's own check could not parse an identifier with an era's tag.
