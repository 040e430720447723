# Changed tests that their second readers found weaker

Each fix's tester also read the tests that it had changed. These are the ones that they found weaker or narrower, and that are still to be made as strict as they were.

| Commit | Test | What it no longer shows |
|---|---|---|
| `e2ce2194` | `leap` and `leap_over_waiting_sends`, in the check from outside | Service during a long gap. `leap` now demands the closure, which is the price of the fix |
| `f095afcf` | `a_backup_stays_within_five_seconds_if_each_request_takes_three`, now the case `copies/slower_bucket_needs_commits_that_overlap` | A bound on the oldest cut. The case judges the youngest of 30, since a busy machine can add to any one |
| `79770b9e` | The simulator's demand for new work | It excuses `unreachable` beside any job that outlasts the patience, [even an unrelated one](join-seeds.md) |
| `853de6d2` | The test of a fast clock in a halt, which replaced an expected failure | A refusal that passes. It tries again |
| `dee0b257` | The control of the case of heavy transactions in a lane, an expected failure | That over 99% settle without them. It demands only three points more than with them |
| `01d29156` | `no_directory::a_send_is_clearly_aborted_and_service_is_back_with_the_majority` | Service within 400 ms after a pause, or after a partition. [The reading is below](#the-mends-to-closures-dates-and-lending) |
| `6a260f24` | `admission::every_rule_is_needed`, in the model | That edits must last until a node's own address is logged |

## The mends to closures, dates and lending

A reader who had written none of these changes read each existing test that they touched, and then [tried them on processes](closures-tried-from-outside.md).

| Test | Reading |
|---|---|
| `no_directory::a_send_is_clearly_aborted…` | **Looser, for a true reason.** It met 400 ms after a pause only by dating beyond the log, which is the bug, and no promise names that figure. But it now allows 1,049 ms, and nobody has shown that woken replicas must wait a whole timeout before they elect. The partition gets the same allowance though it needs none, so a delay there would pass. It is now held to 400 ms again. The test is stricter in demanding a commit, and no answer without a leader |
| `EditsLastUntilTheOwnAddressIsLogged` left `every_rule_is_needed` | **Rightly removed,** since the model has no counterexample without it, and two rules that have one took the place of `AFounderVouchesForAMove`. But the early return in `Edits::settle` is now shown to be needed by nothing, and its unit test does not aim at it |
| The model's copy from during a move | Rightly changed from a break to a proof. The proof has one machine that joins, where the break allowed two |
| `reboots::the_reboot_of_all_three…` | **Rightly changed, and as strict.** Controllers 0 and 2 have the same machines, so the old test demanded the winner of a race. The new one still refuses the directory, and any controller on other machines |
| `reboots::after_a_power_cut…`, in `0a0dcd72` | **Rightly changed.** Any group may be noticed first. A new test demands the directory where nothing else can be named |
| The same test, when closures got names | Stricter, since it goes back to snapshots from within the closure. But its machines no longer boot with the flags in place. The case `replicas/leftover_backup_flag_stops_a_node` now does that |
| The other tests in `reboots.rs`, three moves in `admission.rs`, and two cases | As strict. They add the closure's name. The moves bore a cluster that was not closed before, too |
| `followed_ranges::nor_does_one_before_an_upgrade_is_finished`, and `restored_folders_open_a_second_time` | Stricter. They were expected to fail, and must now pass |
| The late landmark in `forgetting/directory.rs`, and the old snapshots and sound disks in `forgetting/reboots.rs` | As strict. Their bodies are only shared with new tests |
| The simulator's operator and its excuse for `closed` | Stricter. It overrules no refusal, and excuses only an answer that met a closure |
| The unit tests of `opening.rs`, `state.rs` and `admission.rs`, and the model of reboots | As strict. The model's two new rules are shown to be needed only by a test that is ignored by default |

Another reader, who had written neither, read the changes to tests in `62026bfa` and `57bab7da`.

| Test | Reading |
|---|---|
| `restored_folders_open_a_second_time`, whose restores now confirm | **Rightly changed, and its verdict is the same.** Both starts get the true last identifier, and a loss of 10 s is accepted. The second start is refused only because a restore begins its time 15 s later, so a bound of 15 s or more could pass. The test on processes has the exact bound, and checks the reason for the refusal |
| `grown_cluster_forgets_a_revocation` | As strict. It waits for five nodes instead of one, to read the closure's name |
| Three moves in `admission.rs` | As strict about moves, which are their subject. They confirm only if the cluster is closed, and with evidence from long before, so they show nothing about closures. They did not before either |
| `reboots.rs`, in `62026bfa` | Stricter. Every node must show the same closure, and leftover flags meet snapshots too |
| `evidence_that_cannot_be_read…`, now `a_time_that_cannot_be_read…` | **Rightly cut in half.** The half that went demanded the bug, that a node stops over a backup that it cannot read. What mattered in it, that such a backup confirms nothing and is named, is demanded by `leftover_backup_flag_stops_a_node`. The half that stays is unchanged |

## Arguments that no fix is possible

A reader checked two, and neither holds in full.

- **[Proven on a word](bugs/proven-on-a-word.md).** Folders that were left cannot be told from others. But no release has `proven`, so that can be withheld while `whole` stays. It now is.
- **[A slow bucket](bugs/slow-bucket-leaves-a-backup-behind.md).** It holds only for uploads of about 2.5 to 5 s or more. Its own table has a design that meets the failing test, and no release has backups to S3. That design is now built.

A reader who had not written them checked the pairs of runs in these entries, and found that each holds: [whom a node hears](whom-a-node-hears.md#what-is-left),
[an emptied node](bugs/emptied-node-refuses-all-after-a-move.md#what-is-left), [a revoked machine](bugs/revoked-machine-is-heard-again.md#what-is-left),
[moved folders](bugs/renamed-folder-loses-commits.md#what-is-left) and [a moved directory](bugs/moved-directory-is-not-ready.md). [A stolen signer](bugs/revoked-signer-still-signs.md) has fixes that are not merged, of which one was built.
