# The feed, statements, the worker and reboots, checked from outside

**Decision.** [The check from outside](checked-from-outside.md) gets a fifth workload, [the books](../lab/outside/README.md#the-books). It holds every reading of the record against one final feed.
Its clients and judges were written from the manual, by somebody who wrote none of these features.

**The problem.** The list of promises had no row for statements, conserved tallies, `show` and `replay`, the worker, jobs, calls, personal data or the confirmation after reboots. The witness followed the feed one plain page at a time,
so `kinds`, `wait`, `ahead` and `hopwire feed` had never met a random fault. Each feature had tests on real processes, but by its author and with scripted faults.

| Option | For | Against |
|---|---|---|
| Add the features to the members | No new workload | Conserved tallies, jobs and calls need protocol 27, so the members could no longer run through an upgrade. Their deployments would also pause every job |
| Add them to the witness | CI runs it | Its program is AssemblyScript, which has no `post`, jobs or calls. CI would get longer |
| **A workload of its own, on the members' harness** | It reuses their clusters, faults, restore and judge of sends | CI does not run it. `scripts/nightly` does |

Only the third was built.

## How it judges

- **The final feed is the reference, so it is checked first.** Every answer must be in it, no key twice, no history with a gap, and as many transactions as the audit counts. A model then replays each payment.
- **Each page is judged alone:** it must equal the final feed between its `after` and its `next`. A follower's pages join end to end, so that gives exactly once and in order. It also names the page that is wrong.
  The record keeps a hash of each transaction that was read, and not its text.
- **A statement's lines come from the payments' arguments,** and never from the memos, which the server itself reads.
- **The receiver of webhooks is the manual's own algorithm.** It refuses one request in 22, and takes another without answering.
- **A job's visit adds its run's mark,** so the histories alone show who was visited how often.
- **A reboot is a new folder for the boot notes.** For a snapshot, every node is paused and its disk and notes are copied. The archive is not put back, so old disks and new ones share it.

The lines also follow the feed now. A lane's batches are in flight together there, which is where a page at the head is likeliest to miss a transaction.

`--self-test` plants one lie after another in a record of the books, at least one for each new row that it judges. With all three kinds of reboot and a restore there are 51, and it caught them all.

## What was found

No run lost a transaction or gave a wrong answer. Six runs broke a row.

| Seed | Row | Cause |
|---|---|---|
| 442288 | O2 | **A bug:** [a drain ended its node if a controller split meanwhile](bugs/drain-meets-a-newer-controller.md). It is fixed |
| 608925 | F11b | The directory restarted with wall clocks 100 s ahead, and served after 28 s. That is [a known issue](checked-from-outside.md#after-the-mends-to-readiness-and-to-stranded-followers) |
| 608925, 569120, 783518 | F3b, O1, O4 | [Deployments](#a-deployment-holds-up-busy-objects) held up busy objects. The last of these runs is of the release |
| 43245 | R7 | The judge's mistake. The release's feed has no `reason` for a refusal, and the restored cluster's has, as the changelog says. After an upgrade the judge now allows that one difference, and the same record holds in all 41,478 comparisons |
| 799734 | A4 | The new judge's mistake. It demanded an error for another firm's statement, where the threat model promises the answer of an unused id, which is an empty page. It now demands that no entry is shown, and the same record holds |

### A deployment holds up busy objects

In 608925, sends to busy objects failed in a quiet phase, in two bursts that began at 139.7 s and 144.9 s. The check's own deployments had begun at 139.71 s and 144.83 s, and took 1.2 and 1.6 s.
In 569120 the burst began at 109.5 s, as did a deployment of 1.5 s. The first guess there was the broken link, but busy objects had been served in half a second round it.

A deployment has every transaction that lacks its votes run again. Eleven nodes shared two or four cores, and probably all compiled the module at once. That part was not profiled.
To see whether this is new, debug builds of the release and of `f3a44487` each ran for a minute with no fault, on links of 30 ms and two cores. Each ran once, on a noisy machine.

| Probes of busy objects | `c4310433` | `f3a44487` |
|---|--:|--:|
| Within 0.5 s of a deployment: the 99th percentile | 2.35 s | 1.59 s |
| Of those, how many were `contended` | 73 of 1,216 | 0 of 938 |
| At other times: the 99th percentile | 0.60 s | 0.47 s |

So the release does it too. It is now in the known issues, and the judge still counts it.

## What is weak

- The machine's 32 cores had a load average of 60 to 470, and each run had about two to four of them. The cells could not time up to three quarters of a run's seconds.
- The books make about 100 transactions a second, and the lines about 1,000. Only the witness runs beside a crowd.
- The books' restore is whole, so no receiver ever has to undo an event.
- `hopwire feed --follow` is restarted for the restored cluster, whose URLs differ. So the books cannot show a reader that lives through a restore.

## The runs

Each is `lab/outside/check --seed SEED`, with `--workload` and these options, on an optimised build with the profile `trial`. The two with `--faults none` had debug builds. `CELLS` is `cells --controllers 2 --rest 1 --rate 100`,
and `UPGRADE` is `--hopwire RELEASE --upgrade-to FILE`, from a debug build of `c4310433`. Seeds were drawn at random, and no run was repeated. The 15 runs of `c9a648a3` without `--self-test` shared 16 cores, eight at a time. The books' very first run is left out, since its program named a kind that Tallyhall has, and was never deployed.

| Commit | Seed | Options | Faults | Transactions | Rows broken |
|---|---|---|--:|--:|---|
| `c4310433` | 783518 | `cells --controllers 2 --nodes 6 --rest 1 --rate 30 --seconds 60 --faults none --link-delay 30ms` | 5 | 24,641 | **F3b**, **O1** |
| `f3a44487` | 446280 | `members --reshape --restore --seconds 70` | 8 | 7,713 | none |
| `f3a44487` | 442288 | `CELLS --faults shapes --seconds 130` | 5 | 36,163 | **O2** |
| `f3a44487` | 973488 | `lines --restore --seconds 70` | 10 | 40,689 | none |
| `f3a44487` | 780279 | `witness UPGRADE --crowd 300 --processes 2 --seconds 200` | 5 | 18,796 and 65,691 of the crowd | none |
| `f3a44487` | 652398 | `CELLS --faults forgetting --seconds 130` | 5 | 35,926 | none |
| `f3a44487` | 799734 | `books --seconds 50 --faults revert_everything,reboot_region,reboot_everything --restore` | 1 | 4,022 | **A4** |
| `f3a44487` | 552837 | `members --backup s3 --reshape --seconds 70 --link-delay 30ms` | 7 | 2,734 | none |
| `f3a44487` | 640867 | `witness --processes 2 --seconds 110 --crowd 1000` | 12 | 16,194 and 120,907 of the crowd | none |
| `f3a44487` | 608925 | `CELLS --faults outages --seconds 130` | 5 | 30,259 | **F3b**, **F11b**, **O1** |
| `f3a44487` | 663597 | `lines UPGRADE --seconds 90` | 5 | 142,964 | none |
| `f3a44487` | 522794 | `witness --processes 2 --reshape --seconds 90 --link-delay 30ms` | 13 | 10,479 | none |
| `f3a44487` | 227426 | `CELLS --faults overrides --seconds 130` | 5 | 30,254 | none |
| `f3a44487` | 356606 | `books --seconds 90 --faults reboot_region,reboot_everything,kill_everything,empty_disks` | 7 | 8,455 | none |
| `f3a44487` | 865751 | `CELLS --seconds 110 --faults seats` | 4 | 38,010 | none |
| `f3a44487` | 569120 | `CELLS --seconds 110 --faults syncs,links --link-delay 30ms` | 7 | 53,640 | **O4** |
| `f3a44487` | 789742 | `books --seconds 90 --reshape --restore` | 9 | 12,044 | none |
| `f3a44487` | 358352 | `CELLS --seconds 110 --faults rot` | 6 | 39,796 | none |
| `f3a44487` | 43245 | `members UPGRADE --backup folder --seconds 90` | 5 | 45,509 | **R7** |
| `f3a44487` | 427859 | `books --seconds 100 --link-delay 30ms` | 13 | 5,394 | none |
| `f3a44487` | 883557 | `lines --seconds 70 --restore` | 11 | 99,031 | none |
| `f3a44487` | 429861 | `CELLS --seconds 110 --faults clocks,crossings` | 4 | 17,839 | none |
| `f3a44487` | 655261 | `witness --processes 1 --seconds 80 --crowd 4000 --starve --crowd-flags=--members` | 5 | 13,417 and 343,074 of the crowd | none |
| `f3a44487` | 120128 | `lines --seconds 70 --link-delay 30ms` | 11 | 42,328 | none |
| `f3a44487` | 555687 | `CELLS --seconds 110 --faults power_cuts --ext4` | 6 | 26,053 | none |
| `f3a44487` | 901123 | `CELLS --seconds 110 --faults space,halts,traffic` | 7 | 45,143 | none |
| `f3a44487` | 796127 | `books --faults revert_everything,reboot_region,old_disks --seconds 110 --restore` | 4 | 11,581 | none |
| `f3a44487` | 945882 | `CELLS --seconds 110 --faults shapes --nodes 6` | 6 | 50,908 | none |
| `f3a44487` | 200391 | `cells --controllers 2 --nodes 6 --rest 1 --rate 30 --seconds 60 --faults none --link-delay 30ms` | 5 | 23,628 | none |
| `f3a44487` | 909833 | `books --seconds 100 --reshape --link-delay 30ms` | 14 | 6,028 | none |
| `f3a44487` | 678143 | `witness --processes 1 UPGRADE --reshape --seconds 80` | 5 | 48,463 | none |
| `c9a648a3` | 531854 | `books --faults reboot_region,reboot_everything,revert_everything --seconds 75 --restore --self-test` | 3 | 7,941 | none |
| `c9a648a3` | 815073 | `books --faults reboot_region,reboot_everything,revert_everything --link-delay 30ms --seconds 80` | 3 | 2,628 | none |
| `c9a648a3` | 45970 | `books --reshape --restore --seconds 90` | 12 | 11,805 | none |
| `c9a648a3` | 50687 | `books --seconds 140` | 11 | 5,484 | none |
| `c9a648a3` | 650817 | `CELLS --seconds 120 --faults forgetting,overrides` | 4 | 23,372 | none |
| `c9a648a3` | 426409 | `CELLS --seconds 120 --faults outages,links,syncs` | 6 | 48,079 | none |
| `c9a648a3` | 78041 | `CELLS --faults power_cuts --ext4 --seconds 80` | 3 | 13,938 | none |
| `c9a648a3` | 631970 | `CELLS --seconds 120 --faults rot,space,halts,crossings` | 7 | 40,970 | none |
| `c9a648a3` | 355976 | `CELLS --seconds 120 --faults shapes,seats` | 5 | 47,303 | none |
| `c9a648a3` | 508681 | `lines --restore --seconds 70` | 10 | 101,435 | none |
| `c9a648a3` | 666754 | `lines UPGRADE --seconds 90` | 5 | 97,670 | none |
| `c9a648a3` | 675605 | `members --backup s3 --reshape --link-delay 30ms --seconds 70` | 7 | 1,981 | none |
| `c9a648a3` | 195683 | `members --reshape --restore --seconds 70` | 6 | 7,007 | none |
| `c9a648a3` | 732676 | `witness --processes 2 --crowd 1000 --seconds 130` | 12 | 8,482 and 66,428 of the crowd | none |
| `c9a648a3` | 45266 | `witness --processes 2 --reshape --link-delay 30ms --seconds 100` | 12 | 9,306 | none |
| `c9a648a3` | 992109 | `witness UPGRADE --crowd 300 --processes 2 --seconds 200` | 5 | 31,431 and 53,816 of the crowd | none |
| `f91e3c7b` | 787471 | `books --reshape --restore --seconds 100` | 12 | 14,822 | none |
| `f91e3c7b` | 157671 | `witness --processes 2 --seconds 100 --crowd 3000 --crowd-flags=--members --controllers 8 --placement homed` | 10 | 17,674 and 315,360 of the crowd | none |
| `f91e3c7b` | 293885 | `members --backup folder --restore --reshape --seconds 60` | 7 | 13,185 | none |
| `f91e3c7b` | 230357 | `CELLS --seconds 110 --faults reshape_amid_faults` | 4 | 47,437 | none |
| `f91e3c7b` | 776551 | `members --backup folder --seconds 25 --self-test` | 4 | 17,518 | none |
| `f91e3c7b` | 335916 | `books --restore --seconds 110` | 9 | 13,510 | none |
| `f91e3c7b` | 846707 | `witness --processes 2 --reshape --seconds 90 --crowd 1000` | 11 | 24,331 and 110,747 of the crowd | none |
| `f91e3c7b` | 965985 | `books --link-delay 100ms --seconds 80` | 10 | 2,309 | none |
| `f91e3c7b` | 382581 | `CELLS --seconds 110 --faults syncs,lane_node,storm --link-delay 30ms` | 6 | 47,732 | none |
| `f91e3c7b` | 128899 | `books --reshape --seconds 100` | 13 | 12,846 | none |
| `f91e3c7b` | 74231 | `lines --seconds 80 --controllers 8` | 12 | 188,206 | none |
| `c4a7cd36` | 812903 | `lines --seconds 60` | 10 | 96,358 | none |
| `c4a7cd36` | 232694 | `witness --processes 1 --crowd 1000 --seconds 60` | 6 | 9,557 and 77,644 of the crowd | none |
| `c4a7cd36` | 846002 | `books --restore --seconds 80` | 11 | 15,761 | none |

## After the last fixes

A trial build of `08f5cf78` had fifteen more runs, eight at a time on sixteen cores, with fresh seeds. Every row held in each.

| `--workload` and options | Seed | Transactions | Faults |
|---|--:|--:|--:|
| `books --seconds 140` | 847915 | 11,324 | 13 |
| `books --faults reboot_region,reboot_everything,revert_everything --link-delay 30ms --seconds 80` | 680121 | 2,670 | 4 |
| `books --reshape --restore --seconds 90` | 425005 | 14,730 | 12 |
| `cells --controllers 2 --rest 1 --rate 100 --faults forgetting,overrides --seconds 120` | 910213 | 33,747 | 6 |
| `cells --controllers 2 --rest 1 --rate 100 --faults outages,links,syncs --seconds 120` | 365323 | 45,544 | 6 |
| `cells --controllers 2 --rest 1 --rate 100 --faults power_cuts --ext4 --seconds 80` | 531355 | 25,897 | 4 |
| `cells --controllers 2 --rest 1 --rate 100 --faults rot,space,halts,crossings --seconds 120` | 981529 | 48,289 | 6 |
| `cells --controllers 2 --rest 1 --rate 100 --faults shapes,seats --seconds 120` | 359225 | 50,464 | 7 |
| `lines --restore --seconds 70` | 293529 | 177,416 | 13 |
| `lines --seconds 90`, upgraded from `c4310433` | 941530 | 139,320 | 5 |
| `members --backup s3 --reshape --link-delay 30ms --seconds 70` | 160741 | 3,676 | 10 |
| `members --reshape --restore --seconds 70` | 9241 | 13,220 | 12 |
| `witness --processes 2 --crowd 1000 --seconds 130` | 645939 | 34,015 | 11 |
| `witness --processes 2 --reshape --link-delay 30ms --seconds 100` | 271824 | 14,785 | 18 |
| `witness --crowd 300 --processes 2 --seconds 200`, upgraded from `c4310433` | 526211 | 71,156 | 9 |
