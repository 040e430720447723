# Joining the two trees

**The rebuild, `0d372f4`, is the trunk of the server, and the fixes of `383fbcbf` are written into it again.** Every package is built. The
tree has not replaced `main` yet, because the list below is open.

| Package | Its entry |
|---|---|
| Consensus, moves | [Granted terms](join-groups.md) |
| The directory, dates | [The directory](join-directory.md), [dates](join-dates.md) |
| The commit | [Seals and doubts](join-commit.md), [letters and lanes](join-letters-and-lanes.md), [shares](join-shares.md) |
| Storage, peers | [The log](join-log.md), [files](join-files.md), [peers and ways](join-peers.md), [the rebuild's own bugs](join-bugs-of-the-rebuild.md) |
| The API | [The API](join-api.md) |
| Backup, restore, migration | [Backups and the frozen rules](join-backup.md), [the restore](join-restore.md) |
| Tests and checks | [Porting](join-tests.md), [a second reading](second-reading-of-the-joins-tests.md), [trying to break it](trying-to-break-the-join.md), [from outside](checked-from-outside.md) |

## Seeds

`hopwire-sim --seeds 7300000..7301500` at `8627a422`, with every trial drawn. Of the first 1,000, 995 passed. The last 500 were stopped, with no failure reported but the last row.

| Seed | What failed | What is known |
|---|---|---|
| 7300463 | `durability.rs`: a node reports on an entry that is on one disk | [The judge's error](join-seeds.md) |
| 7300019, 7300184, 7300266 | `progress.rs`: a contended request failed or stalled after a loss | [Mended](join-stalls.md) |
| 7300660 | A cluster with broken links turned work away | [Mended](join-stalls.md) |
| 7301399 | **It never ends.** One thread ran for ten minutes | [Mended](join-seeds.md) |

## Speed

The sustained rate has not been searched for. `skewed` at scale 0.2, with 30 ms links, members and TLS, was offered 38,000 a second for 20 s,
three times on each commit in turn. The host withheld 500 to 980 processor-seconds from each run of about 65 s, and both trees collapsed, so this compares nothing.

| | Settled a second | CPU a transaction, µs | Wrong |
|---|---|---|---|
| `383fbcbf` | 6,856, 9,849, 8,247 | 2,318, 1,750, 2,074 | 0 |
| `75c04ce3` | 6,536, 7,783, 9,631 | 1,768, 1,778, 1,432 | 0 |

## What is left before it lands

1. The seeds above, and the older ones in the packages' entries: the storms that
   still take a detour after the calm. Then 10,000 fresh ones.
2. [Six more mends](trying-to-break-the-mends.md) of silent losses in consensus are new, and only their author has read them. The `quorum` model has four.
3. `hopwire status` does not say when time [waits for the keepers of three seats](join-dates.md#what-is-left).
4. No test of the parents is lost. One that passed is now [expected to fail](bug-index-across-a-lost-entry.md), which is a stall.
5. [67 fixes have been taken out](taking-the-ported-fixes-out.md) to see their tests fail, but none of the SDKs, the audit or the shares.
6. The [mend of F6b](join-stalls.md) has not been checked from outside.
7. `.ci/run` has never been run whole.
8. Documents: the README's figures are the rebuild's, and its known issues are unsorted.
   The halt's message and `recovery.md` must say that a delivery which had begun may still settle. The changelog lacks `restore --apart`, and that a restored cluster has
   no archive and default switches.
9. The headline, against `383fbcbf`, and a cluster that grows from three nodes to nine and back under the benchmark.
