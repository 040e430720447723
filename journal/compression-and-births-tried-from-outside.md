# Compression, births and the bulk parser, tried from outside

**Decision.** [Compression](compressing-the-disk.md), [the quick birth](a-quick-birth.md), stepping aside and the one-pass parser stay as they are. A reader who had written none of them found no loss and no wrong answer.
Two runs of the check from outside **failed,** both because its judge does not know that the balancer can split a controller unasked. Neither was run again.

All runs were of `673edc13`, on two to six cores of a busy machine, so they say nothing of speed.

| Run | Transactions, and the benchmark's beside them | Result |
|---|---|---|
| The witness, `--upgrade-to` from a dev build of `c4310433`, `--crowd 500`, seed 757563, 5 faults | 45,322 and 71,625 | **P13, F7, F8 and O21 failed,** by [the judge's fault](#the-judge-does-not-know-of-the-balancers-splits). The other rows held |
| The witness, `--reshape --crowd 500`, seed 301, 8 faults | 16,049 and 50,628 | **F7, F8 and O21 failed,** for the same reason. The other rows held |
| The witness with only faults of disks, `--crowd 500`, seed 302, 5 faults | 13,069 and 45,834 | Held |
| The members, `--reshape --restore --backup folder`, seed 303, 9 faults | 9,289 | Held |
| The witness by `--url`, `--crowd 1200`, seed 304. One node shared its core with 12 busy loops, two were killed, one was paused, and a controller was split | 12,428 and 113,568 | Held. Nodes stepped aside for `catching_up`, `returning` and `cores`, but the node on the shared core was never seen to do so for `cores`. Why not was not traced |
| [Runs in two forms](#runs-in-two-forms) | 22,646 | Every balance was right, as were 500 resends and an audit of each replica |
| 59 odd arguments, alone and in bulk by both of the parser's paths, and 31 odd bulk bodies | | The answers and the stored fields equal those of `73d24434`, which has the former parser |

## The judge does not know of the balancer's splits

With seed 301 the balancer split controller 0, whose child is in the first placement that was recorded. Seven sends were truly told `split`, but the judge excuses only splits that the operator ordered.
In the upgrade, four controllers became six. One send was told `split` while every node still ran `c4310433`, and the 1,205 violations of P13 are just the answers that name controller 4 or 5.

`288315685` mends the judge for `--reshape`: the same record then passes, and the self-test catches all 89 corruptions. It has had no second reader, and is not merged.
It does not mend the upgrade, which records no placement. That needs placements in every run, so that the judge knows all the controllers.

## Runs in two forms

Runs of heads and tombstones are compressed even before `upgrade finish`. `c4310433` can read them, but it lacks two mends that came with them: the key of a cached table of contents, and the refusal of a peer's table that lists blocks beyond its own place.
By reading, either can only make a read or a repair fail, since each block has a hash.

To try that, three nodes with a segment each second were restarted twelve times under load, eleven of them into the other build, with an emptied disk and a split. At most restarts, 70% of that node's runs were cut short, emptied or overwritten in part.
After the finish and a second split, all three were killed and damaged together. Every node was ready each time, and no damage stayed listed.
A restore from those disks named a run that no scrub had yet reached, and refused. With `--salvage` it was whole, with all 22,646 transactions.

## What was read and found sound

- `FileStore::split` reads the open segment's number before it finishes a stepped replay. That is safe only because a replica is suspended, in each turn, before it applies anything. No assertion says so.
- A claim at birth from an old disk assumes the founding record. The directory refuses it if the child has had a leader, and a grant must name this incarnation.
- Compressed entries and checkpoints, `Vitals` and `ProgramWait` all ask for protocol 27. Restores read both forms through the replica's own functions.

Segments of 64 MiB, the fault `fall_far_behind`, slow disks and the cells' timings were not tried.

## The changed tests

| Commit | Test | Reading |
|---|---|---|
| `12e0ac749` | The helpers in `damage.rs`, and `three_logs_that_each_lost_another_entry…` | As strict. They zero a page from the start of the frame that has the text, and fail if none has |
| `9e0ad62b1` | `the_crashed_folders_start_in_place…` | As strict. Only its setting up moved |
| `33f4b6fe6` | `work_in_the_childs_half_waits…` | Stricter: 850 ms, where it allowed over a second |
| `33f4b6fe6` | `a_nodes_transfers_share_one_pace…` | Rightly replaced, since the fixed pace is gone. The new tests hold the floor as tightly, and a burst after an idle hour only to within a quarter |
| `41114af4e` | Two bounds on moves at once, in `plans.rs` | **Looser,** from 2 to 6 and from 6 to 18, which is the new documented rule. A new test demands 2 while requests are held back |
| `41114af4e` | `a_machine_that_lags_is_given_less…`, and `machines_that_lagged_under_a_full_controller…` | Deleted with the rule that they tested. **Nothing now shows** that a machine which lags, but looks no busier, loses replicas |
| `41114af4e` | The simulator's balancers | As strict, but with `near_limit: 0.0`, so only `plans.rs` tests the real limit |
| `d252da5a4` | `a_caller_that_stays_over_its_share…`, and `a_caller_that_floods…` | **Looser.** They judge from 4 s and 3 s, where both judged from 2 s. The promise grew by only one second, so the first has a second that it does not explain |
| `1a472a4ac` | `no_directory::a_send_is_clearly_aborted…` | Stricter. A partition is held to 400 ms again |
| `1a472a4ac` | Three moves in `admission.rs`, `after_a_power_cut…`, and the tests of `opening.rs` | As strict. The moves confirm by an early identifier, where they gave an early time |
| `1a472a4ac` | The case `true_time_confirms_old_disks_while_time_is_ahead` | Rightly replaced by a test on processes, which demands the refusal and its reason. That gives an early time, and does not put the cluster's time ahead, which is enough now that no time confirms |

`024197dd6` changed no existing test.
