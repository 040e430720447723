# Tests that changed after `c4310433`, read again

A reader who had written none of the changes compared each of these tests with the release's. **Three had been loosened because the product no longer meets their bounds.** Those bounds are back as [expected failures](bugs/bounds-that-the-release-met.md).

| Test | Verdict | What was done |
|---|---|---|
| `a_doubt_that_outlasts_the_retention…` | **Looser.** It left out every key that had a receipt | [It leaves none out](bugs/test-resent-a-key-that-had-expired.md), and the old failure was reproduced |
| `a_caller_that_stays_over_its_share…` | **Looser.** It judged from 5 s, and not from 2 s | It also holds every wait to the promise, within 10 ms. The old test is an expected failure |
| `a_caller_that_floods…` | **Looser, and needlessly.** It judged from 4 s, and not from 2 s | It judges both spans. The old one admits about 70 of the 199 that it allows |
| The balancer's bounds of 6 and 18 moves at once | **Looser** than 2 and 6. The two scenes reach 6 and 8 | The old bound is an expected failure. Two tests already demand it while requests are held back |
| `a_machine_that_lags_is_given_less…` | As strict. It was restored word for word, and only the way in which its scene reports lag has changed | |
| `machines_that_lag_under_a_full_controller…` | Stricter. No machine may count as slow before the split either, where the old test expected three | |
| `no_directory::a_send_is_clearly_aborted…` | As strict for a partition. **Looser** for a pause, at 1,049 ms for 400 | The old bound is an expected failure |
| `transactions_that_a_cut_held_back…` | As strict in its limit. Its last request does wait for a date, and takes 183 ms at either protocol. But only guesses were still held back | It also plays the release's scene, at protocol 26 |
| The benchmark's wait after `contended` | As strict for the tests and the sustained rate, since the wait of a second or more counts against the request's 2 s. **An easier load in an overload** | The results say so. The known issues have the collapse under clients that do not wait |
| `holdings.rs` | As strict. A scan now asks for a date before it reads, and the test answers that and still counts the same permits | |
| The case `splits_multiply…` | Rightly deleted, since a case that is expected to fail fails no run. But its successor passed if a single read was saved | That now demands under 55% of the reads, and finds 167 of 329. The old case passed once by hand, with 1.9 s and 3.7 s. No test bounds the processor time |
| The simulator's `knobs.rs` | As strict. A gateway has the same room beyond what letters may take, and one seed in six gains a crowded lane | |
| `test_openapi.py` | As strict. The drain has a node of its own, and the one read that the loop skips is made elsewhere with two answers | |
| An export with no `programs/` | As strict. Each module that the manifest names is read before that check, and a link of that name is still a stray | A test demands that an export with transactions is refused without the folder |
| The storms, after a thin one was again made to fail | As strict. They differ from the release's only in keeping each client to its node | |
| The checker's leave for `not_ready` | Rightly wider. It takes that documented code only with 503, and still demands that such a send applied nothing | |

## The later changes, and the mends above

Another reader, who had written none of these, compared them with the release's tests and with those at `f3a44487`. They were read and not run.

| Change | Verdict | On a slow machine |
|---|---|---|
| The test of long doubts, `94502702` | Stricter than at `f3a44487`. As at the release, every key must be in the history once. A key that was free to expire may now be told `too_old`, where the release's test wrongly demanded its receipt | Each kept receipt lasts for 75 s after the doubt ends. It fails wrongly only if the resends take longer, or if no look finds the first key's receipt in its 75 s |
| The bounds that were put back, `9928dfd6` | Stricter than at `f3a44487`. The three expected failures remain bounds that the release met and this code does not | All are simulated or counted, or use a paused clock |
| The keys in `test_openapi.py`, `6f902009` | As strict. No expected answer changed | It removes a race with the first machine's retirement |
| `feeding.test.ts`, `c74b25f9` | As strict. Its mock moved into a function, with the same assertions | Neither test waits for a time |
| A restore after an upgrade, `8dba8d6b` | As strict as at the release, whose feed had no `reason`. It is slightly looser than at `f3a44487`: in a run that upgrades, a missing `reason` is excused even on a page from a new node. One that is given must still match | It judges a record |
| The feed's readers beside the lines, `7e886c03` | Stricter, since it only adds readers and their judge | It adds a little load |
| The books, `002229f3` | As strict. Shared steps moved unchanged, and the planted errors are the same | No wait changed |
| The simulator's count of held messages, `bfc09b7b` | Wider by two events for each message that a pause held, for 2 s. Messages that multiply still trip it | It is simulated |
| The helpers in `indexes.rs`, `receiver.rs`, `personal.rs` and the API's mock node, and a line in `seeing.rs` | As strict or stricter. No assertion was removed | No wait changed |

## Where the new changes meet

The same reader then looked for faults between changes that nobody had tried to break. None was found.

| Change | How it was tried |
|---|---|
| Side lanes and crowded lanes | 200 simulated runs at 200 sends a second, half of them founded at protocol 26 and upgraded under load. Each had six faults, drawn from splits, moves, changes of leader, kills and pauses of leaders. Every send settled once, and the histories were in the order of their identifiers. One such scene is kept in `crowds.rs` |
| The merge of sixteen runs | All 140 tests of the store ran once with every merge made wide, so it met splits, transfers, damage, expiry and full disks. Six failed, and each of those expects a merge of four at some step. So a wide merge that meets damage in its inputs, or that runs out of room, was only read |
| Confirming a history by an identifier | On processes, the power was cut four times under load, from 30 ms to 2.5 s after a split was ordered. Between 26 and 90 identifiers were named each time, with a refusal's and a probe's, and the disks were confirmed with every payment. Twice, one controller's disks alone went back to just before a payment that was named. The cluster stayed closed, and its status named that controller |
| Rolling back past conserved tallies | On processes, commands that were begun before the rule came were refused at each node, and so were 30 rollbacks that raced with its return. A restored cluster kept the rule and refused to drop it. A second restore kept it dropped, and the audit passed |
| Reading many receipts | The Rust client asked for 255,900 receipts with three tokens at once, through six splits and six kills of leaders. Each acknowledged send had its own receipt, no other caller or object had it, and no read failed. The Python and TypeScript clients were only read |

**A wrong guess.** One simulated run seemed to have lost the last 62 entries of a history. The page was only shorter than its limit, as the promises allow.
