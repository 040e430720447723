# A third reading, and taking the ported fixes out

A model that wrote none of the join went on from [the second reading](second-reading-of-the-joins-tests.md), as far as `68610f9e`.

**Verdict.** No replaced test of lost data or a wrong answer was found to be weaker, but for one case that is back. Two judges excused too much, and are tightened.
Of 67 rules that were taken out, ten went unnoticed. Each now has a test that fails without it, and passes on the system as it was.

## What was read

| Part | Finding |
|---|---|
| The judge of durability | Stricter. A commit on two disks with no landmark now fails it |
| Healing, memory and knobs | Stricter. `await_last_move` keeps the 25 s. The scrub before disks forget removes a third fault, which no promise covers. Reach is unchanged |
| The judge of progress | **It excused a full share of memory wherever any table was small.** Now only where memory is |
| `lab/outside`'s judges, against `a674746a` | **The cells excused an overtaken quota for ever after one try in doubt.** That tree's stricter rule and its test are back, as is the second version in `a_command_goes_by_the_catalog_…` |
| The restore's drills, against the same | As strict. `what_old_disks_lack_is_above_the_cut` passes with its assertion unchanged. Drills that demand `whole` of a copy now give `--stopped`, and a new one demands that it is not whole without |
| The balancer, off where each replica has a node | The released tests had none. But those faults no longer meet a move |
| The five store tests for segments | Three check every answer or byte against a reference. The two that are expected to fail still demand that no answer is wrong |
| `an_index_that_all_have_lost_…_that_has_a_successor` | **A real step back,** to a stop. A successor accounts for one entry, and a lost block holds an unknown number, so there is no small mend |
| `the_engines_own_overflow_…` | It demands the right verdict, where it demanded none. No test now reaches an engine that fails |
| `after_a_power_cut_an_issued_token_…` | It needs `--gone` before `replace`, as the changelog says |
| `two_that_each_need…` | Still 80 ms looser in one case |
| CI's parts, side by side | No command was dropped. A part that fails midway, in a pipe, by a signal or for want of its command failed a small script that used `parts.sh` |
| **Not read** | Most new tests in `known_losses.rs`, `rules.rs` and `filling.rs`; the released originals of the store tests but one, and of the drills in `ways_out.rs` but two; `lab/outside`'s drivers from before `0ed3befc` |

`a_voter_commits_on_anothers_word_…` failed. It gave the entry to a voter that had yet to admit its peer's new incarnation. Such a commit is safe, since that voter's
report then has the entry. It now waits for the admission, and fails if the old word is kept.

## Rules taken out
Each was behind a switch in a scratch build of `7e631c65`, or just after. It ran against its ported tests, and if it survived, against the stories on its subject. None ran against storms or seeds.

| Where | Caught |
|---|---|
| Consensus | A known commit is saved, and keeps what follows a gap. No checkpoint of another history. No leader that lacks a commit. A hole waits for the log. The third disk |
| The directory | It waits to be told, elects nobody below a landmark, stops if contradicted, and compares marks. Late commands. Vouchers name endings, and need intact logs |
| Storage | The end note. The last batch is written again. Owners. A start cuts nothing off. Both checks of a blend. Kept files. A checkpoint must continue the history. Holes are filled. A found catalog is kept. The folder is closed. The scrubber reads past the cache |
| Late sends | Their age, a doubt's date, a raised retention, a held misfit, no date, the date 0, the client's date, two sends of one key, `unknown` after a lost attempt, a result with no room |
| Versions and time | Superseded votes, an old run, a date's version, an ended token, a cold start's limit, one witness's jump, both rules for owners |
| The rest | A founding token's power, the second check of a reader's token, the feed's stop at a half, a moved machine, a proxy's 200, the client's doubt, redirections |
| Only by a test that hangs | The call back, an old catalog's addresses, an earlier enquiry for a token |
| Not by the test named for it, but by a neighbour | A date's time, a private tally, an idle client's date |

| Unnoticed | Its new test |
|---|---|
| An empty disk is not sure that it never had an entry | `two_empty_disks_do_not_make_a_log_drop_what_follows_its_gap` |
| An offer ends with its peer's restart | `what_a_peer_offered_before_its_disk_was_changed_…` |
| An unreadable last batch is lost, and not torn | `a_last_batch_that_the_disk_refuses_…` |
| A copy that is set aside waits for replicas that are as far, and for sound ones | `a_copy_that_was_set_aside_is_needed_until_…` |
| The directory waits for nodes besides its own | `the_directorys_own_nodes_are_not_enough_…` |
| No lease for a replaced version | `a_replaced_version_reads_under_no_lease_…` |
| A misfit is final only once the log requires the deployment | `a_rejected_resend_shuts_out_its_first_send_…` |
| A leap obeys a limit that was lowered meanwhile | `a_leap_is_not_made_if_its_limit_was_lowered_…` |
| A client's doubt outlasts a rejection | `a_rejection_after_an_unknown_…` |

The vote's check of a send's age was caught only by a test of contention. It now has `a_send_that_is_held_between_its_run_and_its_vote_…`.
No fix was taken out of the SDKs, the other two clients, the audit, or the shares and quotas.

## The day's changes of protocol
Redirections, a lane's hosts, a seat's old keeper, and the two mends of the directory's elections were read, and nothing was found. No new scene was played against them.

- **A checkpoint with a hole dropped the log entries after a gap.** They now [go to `NAME.kept`](../repair-and-room.md#history-that-every-replica-has-lost).
- **A stale `--gone` counted as new if its note could not be read.** Now only a missing note means that it was not given. A note that could not be *written* still does.
