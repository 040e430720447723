# Tests that changed with the fixes

Five commits, from 29b3df1 to f4a2887, added the reach of a log, dating by the witnesses, detours and seals. Someone who had written
none of them compared every test, limit and judge that they changed with its original.

**Decision.** A limit may grow by one round trip for the date (`DATING`) and one for the seal (`SEALING`), and by nothing else. All
kept to that. Six scenes or judges had become easier, and are **mended**. Tests are in `crates/sim/tests/sim` unless a crate is named.

| Test | Change | Why it is as strict, or how it was mended |
|---|---|---|
| `ahead::a_trip_to_one…` | Limit + `DATING` + half of `SEALING` | Less than was added, and a fourth crossing is still too much |
| `gathering::ten_thousand…` | Limit + both | Just what was added |
| `lane::two_that_each_need…`, `lane_neighbours::a_firm_that_has_no_room…` | Limit + one of them | Less than was added |
| `one_way::a_gateway_or_a_hop…` | Spans + `DATING`, and the last + 50 ms. Two nodes are found deaf, not one | Less than was added. The count is still exact: both ends now knock |
| `backlog::programs_that_waited…` | The pause and the wait + `DATING` | The same scene, a round trip later |
| `lane_faults::transactions_that_a_cut…` | Limit + `DATING`, and a later cut | **Mended.** The new request met the lane 90 ms longer after the held ones than before. The old gap is back |
| `lane_faults::a_lane_that_is_late…` | No assertion on `SealWithheld`, which is gone | **Mended.** Nothing showed that the lane was late. It now demands a logged doubt |
| `clock::a_clock_that_stays_blurred…` | The cut from the directory ended after 1.8 s, since a request needs a date | **Mended.** The clock no longer stayed blurred. Now the node's polls are lost for good, and its questions pass |
| `clock::identifiers_follow_real_time…` | The same, after 0.6 s | **Mended** in the same way |
| `clock::reads_far_ahead…` | Pinned reads, in place of a blurred clock. Since [floors are logged only when wanted](bugs/reads-fill-the-log.md), one for every 2 ms | The same bounds, of which the lower proves the scene. Without the limit on floors in flight it fails, with 192 entries |
| `letters::letters_whose_handlers_need…` | New with [its fix](bugs/lost-controller-delays-letters.md). Its wait grew from 3 s to 8 s after it had failed | That was easier, and the failure was a true stall. It still fails if letters do not change rounds. The same scene with no wait is now a test that is expected to fail |
| `lost_coordinator::amid_its_prepares…` | All abort, and `amid_its_seals…` has the old demand | **Mended.** No attempt had reached just one participant any more. `one_whose_seal_reached…` has one |
| `letters::the_transactions_of_one_batch…` | 2 to 8 letters, and then exactly 8 | Too many still fail at once, and unused room fails in the end. That one batch filled the room was the seed's luck |
| `deployments::a_resend_is_not_rejected…`, `retention::a_payment_that_was_long…`, `lost_coordinator::a_yes_that…`, four in `unreachable` | Referrals are lost, and some wait for seals and not prepares | That is what a lasting doubt now takes. The assertions are the same |
| `unreachable::a_gateway_whose_clock…` | The cut comes after the date | The same bounds, of which the lower proves the scene |
| `frozen::not_even_a_receipt…` | Removed, and since written again | Stricter: three gateways, and a token that really is revoked |
| `frozen::a_program_that_starts…` | Removed. Its successor is `the_stops_of_a_program…` | No stop asks the time, as before. That the gateway asks nobody is false by design. It asks no more for 100 requests than for one |
| The storms' last audit | In 5 seeds of 13 it ran over links that had been halved for the detours | **Mended.** The links have their length back first |
| The storms' partitions | They break links, and messages may go round | The same fault. `BrokenLinks` adds cuts that nothing gets round |
| The storms' draws and judges | New faults, a limit in bytes for adds, envelopes opened, `Doubting` names no outcome | No check was lost. But seeds that once failed now play other storms, so only scenarios pin those bugs |
| `hopwire`: `doubt` | Payers 5 ms apart, not 2, and referrals dropped | The 2 ms were put back, until a payment grew longer: see the row for `leave_in_doubt` below. A scene that left no doubt is set again, but no failed assertion is. Each key that had committed must now be answered from its receipt |
| `hopwire`: `unreachable::holds_that_must_stay…`, the harness's `cut`, two faults in `outside/witness/drive` | Referrals dropped, and cuts by every way | That keeps the scenes as they were |
| `store`: `log::a_torn_batch…` | Puts `log.end` back | A batch that is torn was never noted. The assertions are the same |
| `store`: `log::a_shortened_or_missing…` | Only the last state may pass unreported | Stricter |
| `clock`: `proof_that_the_bounds_are_wrong…` | Wrong bounds are replaced, not dropped | It still counts the proof, and demands that the bound is true at once |
| `consensus`: `faults`; `fuzz`; `directory`: `simulated`; the pinned digests | New faults, files, events and formats | The old seeds and checks are as they were |
| `spec`: `commit` | Five rules are gone, two promises of progress are one, and some rules are shown to be needed with a sole participant | The promises of safety are the same. Progress now needs the directory and no other participant. That is the new design, and it costs progress where a seal meets a doubt and the directory is lost |
| `spec`: `rejoin` | More settings | The old cases have the old bounds |

## With the later fixes

Each of these was also read by someone who had not changed it.

| Test | Change | Verdict |
|---|---|---|
| `directory`: `walls`; the leaps in `clock`, `now` and `retention`; `leap_two_days` in `outside/` | The operator now allows each long leap | They had asserted the bug, and demand the same after that word. Storms now leap far only half of the time |
| `check`, and `outside/witness/judge` | `too_old` counts as an abort | It must have changed nothing. Whether it was justified is not judged |
| `deployments::once_a_resend_is_rejected…` | A rejection, and not `contended` | It had asserted a false answer. Still nothing commits, and it now demands the No |
| `unreachable::a_gateway_whose_clock…` | Exactly one attempt, and not 2 to 100 | Stricter |
| `hopwire`: `exports`, `forgeries` | An export with a later cut than the digest's is refused | They had relied on the bug. Stricter |
| `store`: `archive`, the stamps' test, the blend's offset | History is no longer cut at a start, and frames have seals | As strict. The two tests of setting data aside went with that feature |
| `consensus`: `a_follower_that_waits_for_a_snapshot…` | Its scene is shared with a new test | The same seed and bounds |
| `fuzz`: the handshake's seed, and the rulings | New fields, and a term's first entry is skipped | As strict for strangers. No seed reaches the call back |
| `crowding`: the mill | It says that it means to wrap, with `\| 0` | The same 18 fuel a round as before. A first try, `& 31`, had doubled that, and a starved machine then fell silent for longer than an election takes |
| `pin`: a page of large entries | 3 entries of at most 4 read, and not 16 of under 100 | A page ends at 1 MiB. Stricter |
| `places`: unread answers | The answer is as large as the room | A place now shrinks to its answer. As strict |
| The SDK's `hash` | It says that it means to wrap | It had asserted a hole, which now traps |

## Last of all

A second reader found each old test wrong, and accepted its successor. The second would pass without its fix: the node's test is the one that fails.

| Test | Change | Why |
|---|---|---|
| The storms' check of memory during a long fault | The courier's `lines` may not outnumber its letters in lines, whatever they were before | The table came with these fixes, and counts letters that may wait for a lost controller. Its growth with them failed one storm in thousands |
| `client`: `a_client_that_was_never_told_the_time…` | No longer expected to fail. The doubt must cover the first try that bore a date | A try with the date 0 [no longer runs](bugs/first-send-has-no-date.md), which a test of the node demands |
| The same check, of `admitted ranks` | One more entry for each letter that is being tried | Seed 502625. The table is emptied every 50 ms. Thirteen letters for a lost controller were tried together, twice a second, and gave up at once, so the allowance for deliveries under way missed them |
| The storms' calls after healing | Each also waits for timers that are being delivered, and not only for letters in lines | Seed 500168. The check is of a call with nothing in its way, but three timers of earlier calls wanted its object. Every call must still settle |

## Just before the freeze

These too were read by someone who had not changed them.

| Test | Change | Verdict |
|---|---|---|
| The simulator's judge of a node that spins | A turn is not in vain if fewer of a lane's transactions have yet to join a batch | Accepted. Seed 771225 was making progress. Such a turn is only not counted: it does not reset the count. The queue is finite, so a true spin still fails |
| `full_disk::a_member_cannot_fill_a_disk_that_is_needed` | Two small disks, and not one | As strict for disks that the group needs, but **easier** in all: one small disk can now be filled. The old demand is [a test that is expected to fail](bugs/member-fills-the-disks.md) |
| `crowding`: the mill, in 657001e | `(value * 31 + round) \| 0` | As strict. It is the first arithmetic again, which wraps as it did. No limit or assertion changed |
| `starvation::frequent_sweeps…`, in 2234d72 | An add may take two attempts, and not one | **Easier.** The old demand still fails, and is back as [a test that is expected to fail](bugs/sweeps-cost-adds-an-attempt.md). Its counters went with the old design. The test of sweeps on two controllers became stricter |
| The storms' calls after healing, in c0fe593 | They wait for deliveries also where the drawn patience is under twice the most that a delivery is dated ahead | Accepted. Seed 1212092119681. The check is of a call with nothing in its way, and every call must still settle |
| `full_disk::two_nearly_full_disks_refuse…`, `gathering::a_controller_with_two_disks_nearly_full…` | Two disks are nearly full, and not one | Accepted. They had asserted [the bug](bugs/one-full-follower.md), and demand the same refusal of two |
| `store`: `a_checkpoint_waits_for_room…` | A checkpoint waits for room, and no longer fails | Accepted. It had asserted [the bug](bugs/full-disk.md). The last checkpoint must still survive, and the new one must now follow once there is room |
| The probes, the interpreter and the VM's fixture | `\| 0` where they mean to wrap | Accepted. They compute what they did before overflow trapped |
| Scripts for `hopwire test` | `as operator` before they look at what the member may not see | Accepted. They expect the same values |
| The storms that draw timings too short for a vote by a detour | `avoid_for`, which came with the fix of flapping links, is zero in them | Accepted. They use a link again as soon as it answers, as all storms did before. So that fix is not tried with such timings |
| `retention::nor_are_those_that_a_lane_returns…` | Its first scene is played with further seeds until a send ends `too_old` | A second reader found it as strict: it plays further seeds until its scene occurs, and judges each. Its limits and assertions are the same, and the old seed comes first. It had reached its scene by luck: with the start put off in steps of 100 ms, 11 runs of 12 missed it, as did the old one once [idle controllers logged the time](bugs/time-goes-back-with-an-accepted-loss.md) |
| `long_links::a_program_that_calls_now_and_crosses…`, which is expected to fail | A scripted scene, and not 28 seeds of a mix | **Not accepted, and undone.** The old test was not wrong: it still times out in seed 12, and the new scene shows another symptom, `contended` after a deployment. The old one is back unchanged. The new one stands beside it, as `a_deployment_fails_no_program_that_calls_now…` |
| `forgetting::every_node_heeds_the_directory_after…`, `transactions_go_on_after_the_directory_has_lost_a_deployment` | A lost token is known on every node, where it was known on none. The lost version runs, where the replaced one did | They had asserted [the bug](bugs/accepted-loss-of-a-deployment.md). The scenes are the same, all twelve nodes must still agree, and the transaction must still commit. A second reader's verdicts are in the next two rows |
| `forgetting::every_node_heeds…` | As above | As strict |
| `forgetting::transactions_go_on…` | As above | It no longer guards `renewed_in` by itself, but `lost_deployments::a_resend_is_not_misjudged…` does |
| `seats::a_replace_that_wakes_late…`, on real processes | Its steps moved into a function | A second reader found the same steps there |
| `lost_deployments::what_no_node_has…`, on real processes | The audit's advice is "give that very module back", and was "deploy that very module again" | Checked and accepted by a second reader. Only those words changed, since [the old advice did harm](bugs/lost-version-runs-when-given-back.md) |
| The storms' `restore_the_directory` | What the other two sent to the laggard was dropped, and never held for it | **Not accepted, and undone.** The scene had been narrowed after seed 1230803455709 failed. What was wrong was the judge, which demanded commits that nobody had been told of. The old scene is drawn again |
| `ways_out`: the test with a stale catalog after a power cut | It waits for the founding token's revocation in the cache, and not only for its hash | Checked and accepted by a second reader. The hash now [comes earlier](bugs/token-list-hides-a-founding-token.md), so this is the same state as before |
| The storms' judge of commits, in that scene alone | If the laggard still runs, it excuses those commits of the last 1.5 s after which no answer, decision or catalog was given out | Accepted by a second reader, as **weaker by design**: the old judge demanded commits that nobody had seen. Lost landmarks and grants of time are now excused too. Every other commit is demanded as before. That seed no longer draws the scene. With the loss forced, by cutting the two off for their last 300 ms, the old judge fails 76 seeds of 400, and this one none. The scene gives no command, and a decision is rare in it, so `forgetting::the_directory_does_not_forget_a_command…` and `…a_decision…` script those. The second fails if decisions are not withheld |
| `together::the_wait_for_the_witnesses…` | Limit + 2 `BACKING`: 255 ms, for 246 | Accepted. Just what [the third disk](bugs/old-disk-beside-an-empty-one.md) adds to the vote and the seal. It took 187 of 195 ms, and takes 247 of 255: the same slack, so one more crossing still fails |
| `gathering::ten_thousand…` | Limit + `BACKING` | Accepted. Less than was added. Tighter: 187 of 240 ms before, and 247 of 270 now |
| `lane::two_that_each_need…`, `lane_neighbours::a_firm_that_has_no_room…` | Limit + 2 `BACKING` | Accepted. No more than one vote and one seal have gained. Tighter: 374 of 460 ms and 470 of 560 before, and 494 of 520 and 600 of 620 now. The second fails for the same mutants as before. That parting by a timeout still fails the first is shown only by arithmetic |
| `one_way::a_gateway_or_a_hop…` | After healing, the payment may take 20 ms longer than in the same world uncut, and not 210 ms in all | Accepted. No rule that waits for a third disk meets the old number, even with no fault. It had left 23 ms over the 187 of a healthy cluster. With the healing left out, the three cuts give 368, 337 and 247 ms against 247, so it fails. Before, they gave 366, 306 and 187 against 187: the third never showed anything. It had lost its absolute bound, so the uncut world must now take less than 210 ms + 2 `BACKING` |
| `broken_links::the_first_message_on_an_idle_link…` | It looks for the message every 50 µs, and not every 10 ms | Accepted. The scene, the second that it allows and the assertion are the same. The bearer is drawn at random, and the way to one in the sender's region takes 100 µs, so the old test missed a message that was sent. It fails if first messages are not kept |
| `long_links::mix`, in 5ede0bd | It leaves out nodes that are dead | Accepted. No older caller kills one, and it draws nothing more |
| Two tests of `forgetting`, in c31797f | No longer expected to fail | Stricter |
| `unreachable::a_slow_controller_is_called_overloaded_even_before…`, in 9e23562 | It is also played with 560 ms | Accepted. The case of 400 ms is kept |
| `console`: the demo's retried transaction, in dc26c9d | It looks for a lane's row and two runs, and not for "run 2", which the demo shows only by chance | **Mended.** Any trace of a lane passed, and nothing checked the label. `only a transaction that ran again…` now gives the page one trace of each sort, and demands the exact list and "run 2". `node`: `a_run_that_is_launched_again…` demands that label of the server. A second reader accepted the mending |
| `client` and the Python client: `a_doubt_that_began_without_the_time…`, in 7145756 | The doubt's date must equal that of the first try that bore one, where it had to be no later than the first time told | Checked and accepted by a second reader. That is safe, since a try dated 0 [never runs](bugs/first-send-has-no-date.md) |
| `cases/security/escrow_room_is_read_from_a_reservation.py`, in 7698bd5 | Deleted with [its fix](bugs/escrow-room.md) | Checked and accepted by a second reader. Its successor in the simulator, `escrow_room::a_lane_reserves_room_only…`, is stricter: it sees every request for the room, and not only those that a probe meets |
| The SDK's `constructs.test.js`: "a base's constructor cannot use a field that is not yet set" | The same program must fail to build, where it had to trap | Checked and accepted by a second reader. It [cannot run at all](bugs/field-seen-before-it-is-set.md), and the error must be the one about an unset field. The trap is tested again by "a read of an unset reference…" |
| The SDK's `constructs.test.js`: "a base's constructor may test a field that may be null", and "an object that is being made may use the fields that it has" | The first program must fail to build. In the second, `me` is declared with `= null`, since `this` is passed on before the constructor sets it | Checked and accepted by a second reader. Both leaned on [null for `undefined`](bugs/null-for-undefined.md) |
| `forgetting::so_does_a_directory_that_is_short_of_a_replica`, and `the_directorys_last_decision_is_remembered_though…`, which was `any_node_that_keeps_running_remembers_the_directorys_last_decision` | No longer expected to fail. The old name went to a new test, which it fits better | Stricter. Neither body changed |
| `directory`: the simulated machine | It tells its subscriber that each landmark is on disk, at once | As its other writes are. No scene or judge changed |

**Four of these limits are a recorded cost.** The tests in `together`, `gathering`, `lane` and `lane_neighbours` inject no fault, and were not wrong. They measure
what [the wait for the third disk](bugs/old-disk-beside-an-empty-one.md) costs, and that fix is kept. Only for `together`, and for `one_way`, has it been shown
that no such wait could meet the old number.

## One scene that was missed

| Test | Change | Why |
|---|---|---|
| `doubt.rs`, on processes: `leave_in_doubt` | The 40 payers start 7 ms apart, and not 2 | They covered 80 ms of a payment that now takes 250, so the kill kept finding none that was sealed, and the test set its scene again and again without judging one. Now they cover all of it. The faults, limits and assertions are the same, and a second reader accepted it. That the old test missed its scene was worked out from those figures: it was seen to run for many minutes, and never to fail |

## One scene that needed a neighbour

| Test | Change | Why |
|---|---|---|
| `a_firm_is_taken_to_lack_room_for_letters_only_by_noes_that_may_mean_that`, in `lane` | Another firm's transaction is in the lane when the last post comes | [A post that is alone is no longer held back](bugs/lane-refuses-a-lone-post.md). The assertions are the same: it is returned after Noes that may mean room, and not after those for age |

## The time that is told while no controller runs

| Test | Change | Why |
|---|---|---|
| `forgetting::nor_is_it_if_every_controller_was_down_while_the_time_was_told` | No longer expected to fail. It asks for the time throughout the minute and judges the last that was told, where it asked once at the end | At the end [no time is told any more](bugs/time-goes-back-with-an-accepted-loss.md). Without the fix it fails as before, with "time went back" |
| `node`: the stand-in replica of `api/tests/late.rs` | It answers `Request::Date` where it answered `Request::Now` | That request was split in two. No assertion changed |
| `lane::a_rush_over_hot_cells_on_three_controllers…` | It is played from 40 starting moments, the old one first. Each must settle everything in one order, within one more batch (200 ms), and half must meet the old limit | It injects no fault, and met its limit by luck. The last answers come 586 to 590 ms after the start, and it looked at 590. From 8 starts of those 40 it missed before the fix too, and from 10 with it. One more entry at the founding, seconds earlier, made the old start miss by under a millisecond |

## The last reading

Someone who had written none of them compared every test, judge and harness that changed from f842873 to 8af1ca0 with its old form, and three older changes too.
They were only read, except where a row tells of a run.

| Test | Verdict |
|---|---|
| `lane::a_rush_over_hot_cells_on_three_controllers…` | Accepted, though **easier for any one start**, which may now take 200 ms more. The old test fails today, by under a millisecond, so it cannot be put back. It was wrong: of 120 starts, 22 miss its limit just before 679700a, and 22 after. The order is now judged 40 times. Half must meet the old limit where four in five do, so a change that only made the extra batch twice as common could pass |
| `forgetting::nor_is_it_if_every_controller_was_down…` | As strict about time going back, since it judges the highest time that was told. But the old one also demanded that the time be told after a minute without controllers. The fix gives that up, as its entry records. **Mended** for what remains, which nothing demanded any more: `a_node_knows_the_date_after_a_minute_without_any_controller` |
| `forgetting::not_even_the_first_time…` | The same steps, of which two moved out of the shared function |
| `lane`: `a_firm_is_taken_to_lack_room…` | Accepted. The old scene had asserted [the bug](bugs/lane-refuses-a-lone-post.md). Both outcomes are still demanded, and two tests of `lane_neighbours` have the lone post |
| `cases/storage/a_later_accepted_loss_leaves_no_leader.py` | It was not wrong, and was deleted with its fix, as [cases are](../lab/cases/README.md). Run again, it shows its bug at f842873, and passed three times of three at 9113aa3. Its two successors in `forgetting` also demand a commit and the whole history. They do not run on processes, and ask one node for its leader where it asked all whether they were ready |
| `World::let_the_directory_diverge` | Accepted. Only one new test calls it, once. It forgets what the directory had written until then, and what follows is judged as ever. No storm and no older test is touched. That the directory can diverge there is [an open limit](bugs/founding-disks-found-it-again.md) |
| The simulator's assumptions: `Unarbitrated` and `Unopposed` | New reports, which are passed over as `Doubting` is. Every commit and abort is still held to one outcome |
| No longer expected to fail: two of `forgetting`, `escrow_room::nor_does_a_timeout_tell…`, `node`'s `nor_is_one_that_was_replaced…`, and the SDK's `assert` with a sum | Stricter. Only the SDK's body changed, and it demands more |
| `node`'s stand-in in `late.rs`, `directory`'s simulated machine, `lane`'s `Adder`, the SDK's `asProgram`, the pinned digests | As strict. They follow new requests, fields and `FORMAT` 12 |
| `outside/witness`: `Node.pause`, in 7d45c63 | As strict. It waits for the stop, and nodes that are to stop together are still signalled together |
| The merge of `outside/`, in 3b4deb7 | As strict. The older workload has the same judges, and the same faults in the same order. CI gives it the same seed and time. A record without final histories still fails, now under O1. `kill` only waits longer for a process to go |
| The checker's feed, in cf14a0c | Stricter. Every old demand is kept, and each of the five flaws of the deleted case has a test, though on the reference's record and not a real one. The simulator now hides from the checker the transactions that it sends itself under lapsed keys, and only if they wrote nothing. The old checker ignored those too |
| The storms' new faults, from 7e7e8bd to 131ca88 | No judge became easier, and more paths must be reached. But in one seed of ten that demands progress, a full disk **takes the place** of the older lasting faults. After a full disk, healing has 4.2 s more. And some seeds that once failed draw other storms again: the scripted tests that `seeds.rs` names for them all exist |

## One judge that contradicted a promise

| Test | Change | Why |
|---|---|---|
| The simulator's `demand_new_work` | A post that the full room is seen to turn away may end `too_old`, if it came within a second of its gateway's seeing a leap | It was already excused if it ended `contended`. But just after a leap the promise is `too_old`, and `retention::nor_are_those_that_come_within_a_second_after_the_leap` demands that of this very scene, so no system could pass both. Seed 8800001036 of `storms_that_fill_the_room_for_letters_keep_every_promise` met it. Nothing that had to commit is excused |

That change [has been undone](bugs/unreachable-during-a-leap.md). The scripted test now demands `too_old` of a post with a timeout of 900 ms, and `contended`, which is the true cause, of those with 5 s.

## One judge that took work for spinning

| Test | Change | Why |
|---|---|---|
| The simulator's judge of a node that spins | A turn is not in vain if it leaves more programs gathering copies than it found | At seed 9910000530 a replica worked off a burst, a different program in each turn. Each began a gathering, whose own piece took its place in the backlog, so that did not shrink. Such a turn is only not counted. The count is not reset, and gatherings cannot grow in every turn for ever, so an endless spin still fails |

A second reader checked both judges, and found that both had been wrong.

- **New work.** The old judge excused `too_old` only if time leapt during the call, which contradicts the promise and the scripted test.
  Seed 8800001036 no longer drew the scene, so this rests on reading. The successor excused a second after any leap of over 1 s, which is more than
  is promised. It now takes only a jump of over half a minute, or an eighth of the retention. A gateway that was changed to say `too_old` for `contended` with no leap fails it.
- **Spinning.** At seed 9910000530 the old judge fails while the backlog falls from 341 to 296 and the gatherings grow from 69 to 129.
  A replica that was changed to want a turn at once for as long as it has a gathering fails the successor, at that same seed.

## Imports that give only types

All are in `sdk/assemblyscript/test/order.test.js`, and came with a fix that [was undone](bugs/import-of-a-type-runs-its-file.md).

| Test | Change | Why |
|---|---|---|
| Nine forms of import that TypeScript drops, both of "closes no cycle", and "makes no constant be used before its declaration" | Expected to fail. No assertion changed | The bug is open again. New tests require that such a cycle is right or traps |
| "code of a file that is imported only for a type builds only if the file has nothing to run" | It requires the right value where it required a refusal | The file runs |
| "`Rate.Usual` … traps only before it is set", twice | Replaced by "an enum's members must be known when building" | Such a member [no longer builds](bugs/enum-is-worked-out-too-early.md) |

## After the last reading

Someone who had written none of them read what changed from 8af1ca0 to e1f77a4, and again every line of a test, judge or harness that was removed or altered since f842873.
They were only read, except where a row tells of a run. The two mendings are that reader's own, and only add demands.

| Test | Verdict |
|---|---|
| `order.test.js`: the twelve that became expected to fail | Accepted, since the bug is open again. All twelve were run, and fail. But that mark hides any failure, and only the two of a cycle had a test beside them. **Mended:** each of the nine imports must build, and differ from Node.js at most in running that file first. The constant must be right, or not build |
| The same: "code of a file that is imported only for a type…" | As strict. The refusal went with the fix that was undone, and it demands the value that TypeScript gives |
| The same: `Rate.Usual` | As strict about wrong values: its successor refuses that very expression when building, and two more. That such a sound program builds is given up, as [its entry](bugs/enum-is-worked-out-too-early.md) records |
| `demand_new_work`, in af51112 | Stricter with a retention of over 8 s. But storms also draw 3 s and 6 s, where a jump of 375 or 750 ms now excused `too_old`, and it had taken 1 s. **Mended:** it takes at least 1 s again |
| `forgetting::a_node_knows_the_date_after_a_minute…`, in a7e89d1 | Accepted. It is the old demand, of the request that now dates commands, and it also bounds the date from below. Run with `Request::Now` in its place, the scene fails, so it tells the two apart |
| The pinned digest of a checkpoint, in 8f3bd20 | As strict. One span of lost votes became a list, within `FORMAT` 12, which no release has |
| All else from 8f3bd20 on, but for the two judges above | Tests were only added |
| `constructs.test.js`: the writes through a setter | Stricter. It has two more forms. This row was missing |

## A leap that outlasts the wait for a drained cluster

Seed 43002643 failed with "after 10s of calm, dir-c is not ready". The calm was none. Every wall clock had been set 7 hours ahead in the storm's last second, and the leap
that follows 15 s later was under way. dir-c had made it first, and truly said for 5.5 s that it was no help to the other two, whose leases still ran. The cluster served throughout.

`await_drained` keeps its 10 s for everything else. Only a directory node that is not ready then, though its log is, gets one lease more, and only if cluster time is seen to leap in it.
`a_witness_that_leaps_first_is_not_ready_until_the_others_have_and_stops_nothing` keeps the scene.

## The second reading of those three

Someone who had written none of them read the two mendings of 8edd5dd, and the change to `await_drained`.

| Test | Verdict |
|---|---|
| `demand_new_work`: a jump excuses `too_old` only if it is of 1 s or more | Accepted, and only stricter. It changes the retentions of 3 s and 6 s alone. No cluster can be given less than 60 s, so it demands nothing that a user was not promised |
| `order.test.js`: the ten tests beside those that are expected to fail | Accepted, and only stricter. The old ones keep their files and assertions. The new ones were run, and pass. The last accepts no trap, and no error of the build but the known one |
| `await_drained`: the old test | It was wrong, and the system was not. In the trace, clocks are set ahead at 30.3 s, and the wait ends at 51.47 s. By then dir-c shows the new time, and the leases of the other two run to 51.53 s and 51.60 s. That is the leap after 21 s that [is promised](../docs/time.md), and `/readyz` must not invite the restart of another witness meanwhile |
| `await_drained`: its successor | Not quite as strict. It excused any directory node that was not ready, so also one that was stuck in silence until a leap freed it. **Mended:** the node must itself show a time over 1 s beyond the cluster's. Seed 43002643 still passes. The mending is that reader's own, and only adds a demand |

## A client that hangs up

O15, in `outside/cells/judge/timing.py`, demanded an answer to sends on which the check's own client hangs up within 300 ms. They ask for 60 s, so only a fault of over 61 s showed it (seed 11010).
They are now left out, and every call that waits for its answer is judged as before. Whoever ran the check proposed this, and a second reader accepted it.

## Lost votes

A tester of the fix for lost votes read these changes, of 0cb2ab62 and d06ab0d0, and accepted them as strict.

| Test | Change, and why |
|---|---|
| The simulator's assumptions: `Lost` | A new report, which claims no outcome. A lost vote was reported as an abort, which it is not. Every outcome that follows is still compared |
| `doubt_after_a_loss::a_restored_seal_commits_though_a_restored_participant_was_only_read` | No longer expected to fail. It is [fixed](bugs/lost-vote-counts-as-no.md) |
| `doubt_after_a_loss::a_restored_vote_commits_if_it_was_acknowledged_without_its_seal`, and `an_abort_stands_though_both_participants…` | No longer expected to fail. They are [fixed](bugs/restore-aborts-a-sealed-vote.md). The digest of the directory's checkpoint is renewed for it |
| `hopwire-controller`: `rulings_and_checkpoints_are_encoded_as_their_format_says` | One more table in the checkpoint, and its digest. `FORMAT` 12 is not yet released. The new table is pinned too |

Since then `assert_ends_with`, in `doubt_after_a_loss.rs`, demands of all three controllers that they hold nothing, where it looked at two. That only adds a demand.

## A page that is cut short by its size

Seed 46009106 failed with "an unpinned read sees all that was acknowledged before it". The read's cut was above the entry that it seemed to miss. Its page had stopped before the entry that would
have taken it past 1 MiB, as pages have since f3b2b29, and as [the promises allow](../docs/promises.md). The judge still excused only a page that had itself reached 1 MiB.

It now excuses a page only if it is not empty and the very next entry would reach that size (`check/src/checker/reads.rs`). Every entry that is on the page is compared as before.
`a_page_may_stop_only_before_an_entry_that_does_not_fit` keeps the case.
The seed passes. A second reader accepted it: the old judge was wrong, and this one never excuses a stop where the system had room. It counts only text, so it could still blame a page within a few hundred bytes of the limit.

## Named answers, and the demand for `Hopwire-Seen`

No second reader has checked these yet.

| Test | Change, and why |
|---|---|
| `hopwire-node`: `a_command_goes_by_the_catalog_of_before_the_pause…`, `a_command_that_waited_for_the_directory…`, `a_short_pause_shows_on_a_clock_that_ran` | They tested a node's guess at the age of a command with no version. No such command runs now, which `a_command_that_names_no_version…` shows of each route. The half with a version is kept |
| `late::nor_does_one_that_names_no_version` | No longer expected to fail. It demands 428, the version, and that the quota is unchanged |
| `outside/`: the operators of both workloads | They read the catalog's version before each try, from the same node, and send nothing if that fails |
| `outside/cells`: O14 | A quota may be `overtaken`, but only after an earlier try that was left in doubt, and so may have been applied since the version was read |
| `outside/witness`: `firms_apart` | It passes over `id` and `key`, but only where they are exactly the request's own |
| The SDK's `order.test.js` and `meaning.test` | What was allowed to be right or to trap must now fail to build. Two programs gain the bare import that the build asks for. An array that grows by holes traps |
