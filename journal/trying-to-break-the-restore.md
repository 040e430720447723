# Trying to break the restore

**The problem.** A restore decides which payments exist, and so far only its authors had tested it. This is the test of someone who wrote none of it.

**The result.** From a backup, or from disks as their nodes last left them, no restore lost, repeated or halved a payment below its cut.
From *copies* of disks, two faults showed. Both were narrowed here, and [closed later](bugs/restore-from-disks-of-different-ages.md).

## Method

Real processes ran on four shared cores, with two or three controllers and links of 0, 5 or 20 ms. Up to 60 clients recorded each send and its answer.
They paid among 32 accounts: within a home and across controllers, on four hot objects, with `now()`, by letter and by timer. Some sends only read, and about one in ten
was refused. Two more clients recorded reads at identifiers. Nodes were killed, paused or emptied, groups lost their majority, programs were deployed and the backup was killed.
Then every node got `kill -9`.

To **judge** a restored cluster, it was started and opened, and every key was sent again. Each answer from at or below the cut had to be the same, and each read too.
Each read from above it had to get `abandoned_history`. Every balance had to follow from the clients' own record, once the letters had arrived, and the audit had to pass with the right total.

The scripts were throwaway Python, and are not kept. The first runs used a release build from before `36a878ec`, and the rest a development build of that commit.

## What held

| Tried | Count | Seen |
|---|---|---|
| Restores, each judged: all disks, two or one of each group, no directory, old ones mixed in, a backup alone or with older or newer disks, `--at`, and another number of controllers | 272, after 46 crashes, 8 of them of `383fbcbf`. 412,000 keys sent again | 268 were right. The other 4 were from live copies, below |
| All disks, judged, with sends of up to 40 KB and reads of the past inside programs | 26 crashes, 11 of them of `383fbcbf` | All whole, and right |
| Random subsets of those disks, half of them with files flipped, zeroed, cut or deleted, most with `--salvage`. Not started: each acknowledged key was looked for in the new history | 960 | 174 were refused and left nothing. In the other 786, exactly the acknowledged keys up to the cut were there. 560 were called whole, and were |
| A restore of a restore, six deep, under load, once below all earlier cuts and once from a cluster that never started | 6 | Right. None of 571 abandoned identifiers was answered |
| A restore at a time, opened beside its running original | 1 | Right. Neither answered any of the other's 1,383 identifiers, and the original answered every send |
| A controller killed, `halt`, and the backup with the other disks. A restore from a backup that was being written | 1 each | Right |
| A revoked member's token and a revoked founding token, with old, missing or mixed directories and backups, in both formats | 12 | 401 in all, and the other tokens worked |
| 300 ordered letters, a refused one, a cancelled timer and a waiting one, in both formats, also restored again in mid-delivery | 4 | Each arrived once and in order. The refused and the cancelled did not |
| A backup killed at random, and a restore killed or interrupted | 46 and 28 | The backup was right. No folder with a `cluster.toml` lacked anything |
| A backup with one file damaged, deleted or old | 150 | 131 were refused, and 14 gave the same result. An old manifest gave an earlier cut, 5 times |
| Resends after a restore 65 s later, with a retention of 60 s, also with `--at` | 5, with 3,200 keys each | All got their first answers |

## What broke

Both faults were guessed from `Cut::given`, and showed at the first try.

| Fault | Before | After `36a878ec` |
|---|---|---|
| With no directory and one controller 3 s old, the cut was the *highest* end, and members were told to resend from there | 823 acknowledged payments missing below the cut | None below the new `sure_through`, of which it warns. 473 answers were lost between that and the cut |
| The cut of a whole restore was lifted to the directory's ceiling, 6 s ahead. So it covered what a cluster did after a snapshot of it | 1,578 payments missing below the cut, and 198 reads of another past | 2 payments, and no such read. It still says *proven whole*, now with a proviso |

The second mend has a price. A last identifier from `/v1/now`, at which nothing was read, gets `abandoned_history` after a restore that lost nothing.
A digest's, a cursor's and a read's stayed good, in both formats.

Four of the 272 restores were from folders copied under load, one of them beside a backup that reached no further. All four were called whole, and lacked 29 to 389 payments below the cut.
That was the second fault. With the mend, one of them was restored again: it lacked one refusal below the cut, and was still called whole.

## Wrong guesses

- A following backup might go on across a cluster's return in time, if it was patient enough to miss the outage. But every page begins with the last transaction of the one before.
- A resend's date might be an abandoned identifier, and so be refused for ever. It is a time.
- Subsets of disks might be held to the same *number* of transactions as all of them. They differ by one or two, which nobody had been told of and only some disks had. The check was changed to look for keys.

## Not tried

Power cuts that drop unsynced writes, wrong clocks, TLS, replaced seats, destroyed objects, more than three controllers, and histories of more than about 10,000 transactions.
