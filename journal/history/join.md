# Joining the two trees

The released tree, `383fbcbf`, was safe and could not grow. The rebuild, `0d372f4`, could grow, and lacked 240 fixes.
**The rebuild became the trunk of the server, and the fixes were written into it again,** until the released tree's tests passed.
A merge did not help: of the 10,178 lines that the fixes had added to `controller` and `node`, 134 merged.

| Package | Its entry |
|---|---|
| Consensus, moves | [Granted terms](../granted-terms.md) |
| The directory, dates | [The directory](../the-directory.md), [dates](../dating-requests.md) |
| The commit | [Seals and doubts](../votes-and-seals.md), [letters and lanes](../letters-and-lanes-as-tasks.md), [shares](../fair-shares.md), [stalls](../stalls-that-seeds-found.md) |
| Storage, peers | [The log](../the-data-directory.md), [files](../repair-and-room.md), [peers and ways](../replacing-nodes-and-choosing-routes.md) |
| The API | [The API](join-api.md) |
| Backup, restore, migration | [Backups and the frozen rules](../frozen-rules-and-cold-starts.md), [the restore](../restoring-from-disks.md) |
| The rebuild's own bugs | [Each with its mend](join-bugs-of-the-rebuild.md) |
| Tests | [Porting](join-tests.md), [seeds](../join-seeds.md), [side by side](../tests-side-by-side.md) |
| Checks by others | [A second reading](second-reading-of-the-joins-tests.md), [fixes taken out](taking-the-ported-fixes-out.md), [trying to break it](../trying-to-break-the-join.md), [and its mends](../trying-to-break-the-mends.md), [from outside](../checked-from-outside.md) |

## What found the faults

- **Readers found the silent losses, and seeds did not.** All were beyond the faults that the storms drew, mostly in damaged or emptied logs, which the models had left out.
- **Seeds found the stalls.** One in 200 failed when the packages first came together. Several of those failures were the judges' own.
- **Only real processes found a crash.** A change that made short groups faster aborted each node that joined the directory. Thousands of seeds passed with it.
- **A ported test need not guard its fix.** Of 67 fixes that were taken out, ten went unnoticed until their tests were written again.

## Speed

[The headline](../../docs/results.md) has the latest searches for the sustained rate. A search that overshoots leaves some 20 million entries to check, so allow it ten minutes.
These came before, from `--rate 38000` and `--rate 24000`:

| Commit | Sustained, a second | CPU each, µs | Cold p50 / p99, ms | Hot p50 / p99, ms | Wrong |
|---|--:|--:|---|---|---|
| `35bfb3a4` | **38,000** | 646 | 446 / 893 | 481 / 926 | 0 |
| `383fbcbf` | 26,172 | 862 | 565 / – | – | 0 |
| `383fbcbf` | 22,008 | 1,004 | 510 / – | – | 0 |
| `383fbcbf` | 17,154 | 1,226 | 498 / – | – | 0 |

- **Only one of three searches on `35bfb3a4` finished.** The other two were stopped at 440 s, during their checks, so they are unchecked.
  Their best runs of 30 s that kept up were 32,943 and 41,439 a second.
- **No checked search reached Tallyhall's peak** of 40,000 a second.
- The host had other tenants. It withheld 35, 85 and 239 CPU-seconds from the searches of `383fbcbf`, which took 151, 151 and 201 s.
  From those of `35bfb3a4` it withheld 78, 67 and 47, in 447, 392 and 446 s.
- The generator was late in most of the runs that failed, so these are limits of the whole machine.

An earlier comparison offered both trees 38,000 a second for 20 s, three times in turn. The host withheld 500 to 980 processor-seconds from each run of about 65 s,
and both collapsed, so it compares nothing.

| | Settled a second | CPU a transaction, µs | Wrong |
|---|---|---|---|
| `383fbcbf` | 6,856, 9,849, 8,247 | 2,318, 1,750, 2,074 | 0 |
| `75c04ce3` | 6,536, 7,783, 9,631 | 1,768, 1,778, 1,432 | 0 |

## Where it is worse than the released tree

- [An index that all have lost, across a lost block,](../bugs/index-across-a-lost-entry.md) stops its controller in one more case.
- [Two transactions that each need the other's object](../stalls-that-seeds-found.md) can take about 584 ms, if both lose their first votes. Their test allows 520, and does not meet that case.
- With fewer than five nodes the directory has three replicas, and [two forgetful disks of those](../trying-to-break-the-mends.md) are noticed only by what the nodes remember.

Each entry ends with what is left of its package, and [the known issues](../../docs/known-issues.md) list what a user can meet.

## How it ended

The joined tree has replaced `main`.

- **`.ci/run` passed whole on `b3ef9b7c`,** in 27 minutes on a busy machine. At `0e9953c1` two tests had failed: [a stranded follower](../bugs/follower-stranded-by-lost-history.md), and a search of a running node's folder.
  The first [failed again later](../bugs/follower-stranded-by-lost-history.md#then-all-were-stranded-at-once), and needed a second mend.
- **[The last two seeds](../join-seeds.md) that failed** are mended in `b399fe13`.
- **A second reader, and the check from outside,** [found no wrong result, crash or loss](../checked-from-outside.md#after-the-mends-to-readiness-and-to-stranded-followers) within the promised faults, after the last changes of protocol, `e64cbba4` and `443af71e`.
  Some promises about time were broken. `b399fe13` was only read.
- **Of three changed fault tests,** that reader found `a48b2f39` and `e8040011` as strict as before, and `0e9953c1` looser about orders to move.
  A failed read of the placement is now judged, and failed orders are given again. **It is still looser:** it allows four storms, and takes an order with no answer to have met a fault.
  A storm can rightly [keep the directory down nearly throughout](../tests-side-by-side.md), and kill a node that holds an order, so the original could not be steady.

## The headline of the joined tree

These searches used [the headline's command](../../docs/results.md) on 32 cores. They began at 24,000 a second for `383fbcbf`, and at 40,000 for `0e9953c1`.

| Commit | Sustained, a second | CPU each, µs | Cold p50 / p99, ms | Hot p50 / p99, ms | Wrong | CPU-seconds withheld |
|---|--:|--:|---|---|---|--:|
| `0e9953c1` | **40,000** | 608 | 381 / 754 | 397 / 786 | 0 | 85 |
| `0e9953c1` | Stopped | | | | Unchecked | 886 |
| `0e9953c1` | **40,000** | 619 | 404 / 746 | 428 / 774 | 0 | 36 |
| `383fbcbf` | 14,425 | 1,412 | 465 / 565 | 473 / 569 | 0 | 411 |
| `383fbcbf` | 22,008 | 996 | 475 / 631 | 487 / 647 | 0 | 1 |
| `383fbcbf` | 13,086 | 1,542 | 397 / 440 | 404 / 444 | 0 | 320 |

- **One search was stopped** after 560 s, during a check. Its only run of 30 s that kept up was of 23,180 a second.
- The other two ended at the rate from which they began. All four runs at 41,771 failed, and in two of those the generator was late.
- The host had other tenants, and withheld processor time. So compare the rows in which it withheld little.
