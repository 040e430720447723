# A second reading of the join's tests

A model that wrote none of the join read its tests at `0ed3befc`, against the released tree (`383fbcbf`) and the rebuild (`0d372f4`).
It ran its checks at `8627a422`. A later reading can begin with `git diff 0ed3befc -- journal/replaced-tests.tsv lab/sim 'crates/*/tests'`.

**Verdict.** No test of lost data or a wrong answer was found to be weaker, but for the directory's known losses, which have since been mended.
The tests under [what is left](#what-is-left) have no successor yet.

## What was read
A script paired functions by name and compared their tokens. It showed each change to a number, an assertion, a comparison or a cut, and each longer deletion.
A second pass, against the common parent, looked for numbers and assertions that one tree had added and the join lacks.

| Part | How far |
|---|---|
| [replaced-tests.tsv](../replaced-tests.tsv) | Every line. About 90 successors were read beside their originals, the longer ones in part, and `forgetting/restored.rs` and `five.rs` whole |
| Retirements | By name and reason. Six that looked doubtful were read |
| Tests that kept their names | All such changes in `lab/sim`, `consensus`, the process tests and unit tests. In `storage`, the API and `peer`, long changes only in part |
| The simulator's judges | Healing, memory, progress, reach, durability, commits, receipts, tokens and forgetting, and the checker's changes |
| The released `cut` | All 90 calls in the simulator and the process tests, by count, and each mismatch by reading |
| **Not read** | `lab/outside`, `lab/chaos`, the fuzzers, the models' bodies, the cases' bodies, the SDKs' and clients' tests, most of the restore's drills, and tests that are new in the join |

No fix was taken out to see a ported test fail.

## What was weaker

| Where | How | Now |
|---|---|---|
| `two_empty_disks_wait_until_either_real_one_is_back`, and the other tests of known losses | They had held for every group, and ran on controllers alone. The directory counted an empty disk's report toward its bar | [Mended](../granted-terms.md), with tests in `known_losses.rs` |
| The judge of a healed cluster | It excused any answer to a send that met a leap | Only `too_old` or `unknown`, [as before](../progress-during-a-fault.md#allowances-that-were-taken-back) |
| The judge of memory | It excused a lane's objects and returned hand-overs again, and did not count lines | As before |
| Drawn timings | None avoided a link | Those that leave time for a detour do, as before |
| `beside_a_firm_without_room` | One more batch could fall | As before, and it passes |
| `a_follower_that_has_lost_the_directory_learns_from_its_siblings_what_to_forget` | Its successor has `cut` for `sever`, so a detour does the work. With `sever` it failed | [Mended](../stalls-that-seeds-found.md) |

Seeds 0 to 159 pass under the stricter judges.

## Limits on latency
On links of 30 ms, a date costs 60 ms, a seal 60, and the third disk 30 for each vote or seal. No limit grew by more than those explain.

| Test | The rebuild's, in ms | Now | Explained by | The released tree's |
|---|---|---|---|---|
| `a_gateway_may_be_the_detour…`, `work_in_the_parents_half…` | 150 | 180 | The third disk | |
| `a_program_never_leaves_a_node…` | 100 | 250 | All, which would allow 280 | |
| `an_operator_can_switch_leases…`, `a_reader_does_not_wait_on…`, `a_writer_that_never_comes_back…` | 150, 450, 1,000 | 120 more | The date, and the third disk twice | |
| `a_region_keeps_its_leases…` | 200 | 500 | The date, the seal, and two landmarks of 90 | |
| `a_lane_reads_under_no_lease…` | 500 | 860 | Three batches, a count that was not checked | |
| `work_in_the_childs_half…`, and `contention` on packed nodes | 1,000 | 1,120 | The seal, and the third disk twice | 1,000 on nodes apart, which stands |
| `a_gateway_or_a_hop_goes_round…` | 100 | 270 | The released tree's own limit | The same |
| `two_that_each_need…` | 400 | 600 | The date and two batches | **520, which fails here** |
| `a_replica_with_no_way_to_its_peers…` | | 650 | [A short group's votes](../stalls-that-seeds-found.md#a-short-groups-vote) | **500** |

`a_dead_follower_costs_no_request_for_a_hot_object` had lost two of its six cases to an expected failure. It and the two in bold [have since been seen to](../stalls-that-seeds-found.md#the-limits-that-had-been-raised).

## Retirements
They hold: accepted losses, inherited seats, salvage, summaries, the search for frames and aides are gone, and their faults mostly have successors that stop.
The tests of two forgetful disks of the directory moved from three members to five, by design. A directory of three is promised less than it was on a cluster of many machines.

## Wrong guesses
- Two tests of a gap beside a lost disk had moved their hole from 6 to 7, which looked like hiding a failure. With 30 commits, every hole from 1 to 29 passes.
- The simulator's test of a quoted key pays twice here. That is by design: only a restored cluster looks under the quoted key, and `frozen.rs` tests that on processes.
- The storms seemed never to sever a link. Their partitions do.
- Two empty disks beside a laggard, on three packed nodes, were expected to lose a payment in silence. In the one simulated scene that was tried, the directory stopped
  even without its fix. Why was not found, so that scene was not kept.

## What is left
- [A third reading](taking-the-ported-fixes-out.md) has what came after this one.
- `old_disks_are_noticed_though_the_directory_has_lost_its_own` demands that the controller stops, but no longer that anybody says why.
