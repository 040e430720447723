# A second hostile review

**Decision.** People who had written none of the fixes read them as adversaries, and proved each finding by a
reproduction before mending it. Each section says what was found, what held, and what is left.

## Members, exports and programs

This part attacked the fixes for [crowding](quotas.md), [forged exports](forged-exports.md),
[the SDK's traps](traps-in-the-sdk.md) and [free questions](free-questions.md). Each finding was reproduced first,
and is kept as a test. The times are single runs of release builds on a busy machine.

| Finding | Seen | Fix | Not chosen |
|---|---|---|---|
| `attempts` gave away the exact room in a rival's escrow, for nothing | 65 of 200 offers ran twice if the levy fitted, and none of 200 if it was one more | Ask every guarantor before refusing. Then 225 of 1,964, and 209 of 2,036 | Hide `attempts` from members: the time would tell the same |
| An export with transactions after a kept digest's cut passed | A forged account showed in SQL, `--sum` said 200 for 100, and the audit exited with 0 | It is a finding, unless `--allow-later` is given | A warning, as before. Scripts do not read it |
| Malformed Parquet aborted the auditor, and a small file could unpack without bound | A panic from one changed byte. 5 million rows from a file of nulls | A panic hook names the file. Rows and bytes are bounded | Catching the panic, which a release build cannot |
| Many connections took the thread that serves clients | Another firm waited 0.8 s behind a member's 4,000, and 0.4 s behind 2,000 with no token | Ration reading by party. Then 10 ms, but see below | A lower quota of connections, which strangers do not have |
| Long resends under an older version were parsed by the replica | Its thread was 87% busy, and 4% before the deployment | Encode a long request ahead for each list of parameters that its message has had. Then 5% | Charge fuel for it: a resend must not be refused |
| `queue.pop().get().paid += 1` popped twice | It read one object and wrote another. `a[i++] += 5` likewise | The target is worked out once | Refuse to build: `to.get().count += 1` is everywhere |
| `if (account.balance)` and `if (ref.exists)` always held | | Neither builds | Read the tally: it would conflict with every add, unseen |
| `const MONTH = 30 * 86_400_000` was negative | | Arithmetic on constants that would wrap does not build | Widen it: the constant's type would depend on its value |
| `@onwer`, and a second `@message`, were ignored | | Neither builds | |

**The escrow.** The member names three guarantors: the rival's, one of its own that it keeps filling and emptying,
and one of its own that is always too small. So every offer is refused, with the same words. But a refusal is run
again if an answer that it was given has changed, and the second escrow was asked only if the rival's had room.
The loop dates from `749ab79`. It got past the last fix because that test compared code, message and hops with
nothing else going on, and the threat model had put `attempts` down as noise.

**The SDK.** We built 72 small programs and compared each with what its text seems to say. The double evaluation is
the compiler's own. No committed module changed when it was corrected, so no program of ours would have shown it.

**What held.**
- The reproductions of the first review: nested JSON (30 to 94 MB), idle connections (all nodes up under 12,600), heavy sweeps
  (321 commits against 333 alone, and no election), the three forged exports, the SDK's defaults and timers, and the padded offer.
- Floods of reads on 500 connections: history pages, objects, the time and the schemas. Another firm's median wait stayed
  at 70 ms or less, and none of its sends failed.
- `switch` and `===` on references and strings, sorting strings, and `i64` in conditions, `min` and `?:`.
- By reading only: a digest covers every byte of the rows, and a resumed audit reads an export again.

**What is left.**
- **Letters are not refused for a quota.** We decided against it. A firm could go over its quota on purpose, and so put
  off a timer that works against it, or hold up other firms' letters behind its own on one line. They take fair turns.
- **One nearly full disk stops its group's new work, and a quite full one stops its node.** To go on without that replica,
  it must stop appending and yet stay up, which the store cannot do. Both have since been fixed: [one](bugs/one-full-follower.md), [the other](bugs/full-disk.md).
- Strangers who open 2,000 connections and then write on all at once still cost one wait of 0.4 s, since each one's first
  kilobyte is unrationed. The ration counts what is read, so a short request with a long answer is underpriced.
- Arithmetic on `i32` variables wraps even if the result goes into an `i64`, as in `now() + this.days * DAY`.
- A Parquet header that claims a huge page may still make the library ask for too much memory. We did not try it.

## Damage

Eight defects in [the repair of damage](damage.md). None gave a wrong read or made a key pay twice.
Most left a group down, or lost commits, by damage that we had promised to survive.

| What | Why | Fix | Test |
|---|---|---|---|
| **One flipped bit, one empty disk and one laggard stopped a group for good.** The bit was in history that only the first had. Its log still held every entry that the laggard lacked | After a restart a log could not send its first entry, for it no longer knew the term of the one before. So the laggard was sent a checkpoint, which waited at the bit | The disk keeps one entry more | `the_only_copy_of_a_history_is_mended_by_a_laggard…`, `the_log_that_is_kept_for_a_laggard…` |
| **A history that was deleted under running replicas** passed every scrub, and was gone at the next start | The scrubber read through the open file | It, and each checkpoint, compare that file with its path, and copy it back | `a_history_that_is_deleted_under_every_running_replica…` |
| **A running replica whose log files were deleted failed to write them again,** and so would start again without its log | The new segment was to be made of a spare, which was gone too | A spare that is gone is passed over | `files_that_are_deleted_or_replaced…` |
| **One unreadable sector on each disk stopped all three nodes** | The scrubber came to it, and a read error was fatal. It would have come to it at every start | It is damage | `a_sector_that_each_disk_refuses_to_read…` |
| **A gap that ended where a term began stopped a group,** beside an empty disk, though the third replica had the lost entries | Only a peer that had seen the new term could show that they were the right ones | A term's first entry is written with the one before it | `a_gap_that_ends_where_a_term_begins…` |
| **Four of five commits vanished, and the group carried on.** One log had lost the second, and the only other that had it came back old | An old disk is "sure" that it never had an entry, so all after the gap was given up | Each write also saves the commit index, at no extra sync. What is known to be committed is never given up: the group stops, and says so | `entries_that_are_known_to_be_committed…` |
| A frame whose length was flipped differently in each copy could not be mended | The copies were cut to a claimed length before they were compared | The lengths are compared first | `a_frame_comes_back_from_copies…`, which had skipped those 32 bits |
| The loss of the log's oldest segment was not reported | Batches were counted from the first that was found | The last batch names the oldest segment that is needed | `a_shortened_or_missing_segment…`, which had been loosened |

**How they got past the checks.** The simulator loses entries and not writes, and takes them from one replica in a group at a time.
Every test deleted files only while the node was down. And no test had a laggard, a checkpoint and a restart together.

**Two failures that had not been explained.** A reproduction that never became ready failed here too, before it did any damage.
We repeated its start 162 times. Three failed, each because another cluster on the machine had a port.
And a test once saw a replica take a checkpoint after a restart of everything. The first defect above does that to a replica that lags.
That fits the run's log, but is not proved to be the cause.

### Tried, and found sound
Six clusters of real processes took payments and resends, while we flipped, zeroed, overwrote, shortened and deleted files on a
whole group at once: 1,685 injuries in 88 rounds, running or stopped, a third of them beside an empty disk, with kills during the repairs.
Half ran before these fixes, and spared the history of a running node from deletion. No node exited, every resend got its first answer, and every
node ended with the right balances. We also read the rebuilding of indexes against expiry and imports, and found no way to lose or revive a receipt.

### The tests that the repair had changed
| Test | Verdict |
|---|---|
| A flipped bit in old history, now `rot.rs` and the lost manifests | Weaker in one way: the group was never made to depend on a repaired replica under load. It is now |
| The store's flipped and shortened files | An export that stopped short was not looked at. It must now be the beginning of the sound one |
| The log's shortened segments | Weaker: it excused a lost beginning, and ignored the vote. Tightened, it found the last defect above |
| The log's flipped bits, the merge, the stamp, the old disk, receipts' expiry | As strict or stricter. The merge's wait has a deadline now |
| `chaos` with seed 1 | Weaker: new default faults had changed what it draws, and each flipped bit counts as a fault. It names its old four again |
| The simulator's torn writes | Rightly spared what a rewritten log had synced, but spared the new entries in it too. Those are torn again |
| A scrub in the simulator's healing | As strict: it touches only the new fault, and a healed node must have repaired everything |

### Left
- A replica that starts again inside its process trusts its log if it has as many batches as before. Were its last entries lost, with only
  a trim or a vote after them, that would be wrong. We found no way to bring it about.
- A log that is written afresh is one batch, so a second flipped bit in it, while the node is down, costs all of it.
- A real disk refuses a write to part of an unreadable page, which stopped the node: [since fixed](bugs/unreadable-sectors-of-history.md).
- Worse damage than a bit to the end of a stopped log still looks like a torn write. The scrubber's cost is still not measured.

## Keys, clocks, tokens and `now()`

Five defects, each where two fixes meet. Each fix had been tested alone, and each test below failed before its own.

| What | Where two fixes met | Fix | Test |
|---|---|---|---|
| **A key paid twice.** A gateway froze with a send that it had not yet launched. The client paid through another node. The gateway woke after the retention, and ran the send as new | Retention turns away a request that is too old, counted from its first launch. The second clock had put a wait before that launch | The age counts from the arrival. A gateway with no clock takes the last time that it heard, plus any leap that was due | `a_send_that_sleeps_through_the_retention_in_a_frozen_gateway_does_not_commit` |
| **The resend of a commit was told `key_reused`.** The key had expired and been used again, and a follower that lagged still had its first receipt | Any replica may answer from a receipt, since receipts never changed. Now they expire, and a frozen follower thinks that it is current | A receipt older than the retention is believed only once the floor has reached the request's time | `a_replica_that_lags_does_not_answer_from_the_receipt_of_a_keys_earlier_use` |
| **An expired token committed a send,** at a node whose clock had stood still | The second machine judged the catalog's age. But a catalog does not change when a token expires | The expiry travels with the catalog's date, and the same machine judges both | `nor_for_one_that_expired_while_its_clock_stood_still`, on processes |
| A transaction that called `now()` at a gateway just woken from 5 s of freeze took 10.8 s | It seemed dated 5 s ahead, and waited that span out though the clock had been put right | It waits for a time, not for a span. Under a second now | `one_waits_for_no_more_than_the_next_poll_at_a_gateway_whose_clock_stood_still` |
| Two of 250 such transactions hung until their timeouts, across a leap of 29 days | They had missed their time by 29 days, and so were dated 36 ahead | A miss by more than the transaction has lasted teaches nothing | `they_settle_across_a_leap` |

**How they got past the checks.** The first two need a freeze that outlasts the retention, and the first must
catch a request in the moment before its launch. The simulator's clients carry no tokens. A `now()` that waits
in vain ends `unknown`, which a storm excuses.

The event loop checks a token again once the body has come, and no test forced that. One now holds a body back
until the token is revoked. Without the check, its send commits.

With these fixes seed 1267 took a new course, and a healed cluster said `contended`. A commit's outcome had come while
the lead was being handed over. It was dropped as something that its sender sends again, but an outcome is sent once, so
its objects stayed held until an inquiry. It now waits for the next leader, as does one that the old leader had yet to
propose. `an_outcome_that_finds_no_leader_waits_for_the_next` lost 7 of 600 before, and 1 with the first half alone.

### Read, and found sound
- **A first send after its resend was rejected.** The deployment is in the log before the rejection, and shuts out
  every older launch. Only a later deployment that takes the request again lets it commit, as the promise says.
- **401s and malformed bodies** come before the key is looked up. A malformed body was malformed the first time too,
  and the promises say that a 401 tells nothing of earlier sends.
- **Revisions, letters' ids and receipts' keys.** Each is drawn afresh, or has 128 bits. A line has 64, but two that collide are only delivered in one order.
- **Settled marks** come only from committed state, from whichever replica, and only a leader acts on `Forgotten`.
- **A leap made twice,** by a witness that restarts, pauses or starts cold beside one. The roster's numbers rule out each order that I tried on paper.
- **A key used again** keeps its newest receipt through merges and repairs of the index.

### Left as it is
- A gateway cannot tell a leap from a freeze of its own. So once any key has expired, a jump of over a minute
  aborts the sends that are under way, and the answer says `contended`. My first fix also aborted those
  that came while the clock was leaping, which seed 1776 showed. So a bulletin now tells of a leap that is due.
- A wrong majority of wall clocks moves time by up to 30 days, and can do so again. It ends tokens and fires timers.

### Fault tests that had been changed
| Change | Verdict |
|---|---|
| A forged message suspends the checks of the models' assumptions | Too wide, since two scenarios forge too. Now only the fuzzer suspends them |
| A witness hours ahead needs a third wall clock | As strict: its assertion still proves that the scene was reached |
| The test of a replaced machine trusts its catalog | Weaker: it dropped the case of a catalog that is not current. Now it plays both |
| The test of `now()` on hot objects sweeps a millisecond | As strict |
| The test of a held-up resend | Stricter, but it also gave expiry 20 s instead of 14, needlessly. Put back |
| Deliveries put off the deadline for healing | Weaker: they excused a node that was not ready, and had no end. Now they excuse only holds and bars, for 300 s at most |
| A call that meets a leap is replaced | Needed for a send. A read is no longer excused |
| A replica's backlog is measured after its arrivals | As strict: a turn that runs nothing still counts as spinning |
| A page of history may be short at 1 MiB | As strict for the probe, which has no such pages. The server cuts at 4 |
| Half of the seeds share their calls with generated programs, which send 50 letters each at most | Fewer calls of the probe, and fewer letters. Every rare path must still be reached |
| Seeds that once failed | They draw other plans now, so only their scenarios guard those bugs |

## Reading many objects, and the lane's last changes

| Finding | Seen | Fix | Not chosen |
|---|---|---|---|
| A program that prefetched wrote to a controller whose disk was nearly full | The same payment was refused when it hopped there, and committed when it gathered | The replica that is asked for copies turns new work away, as a stop does | Vote No: that would also fell work that has begun, and whole batches |
| A lane whose numbers began below its predecessor's was never heard | Invoices named by a counter settled at 0 of 50 a second, for as long as they were sent | A leader forgets a number after a reservation's life, whatever gateways ask meanwhile. Then 42 in the first second, and about 50 after | Let the whole contact lapse: a grant that is under way would be wasted |

**The disk.** Only a stop looked at the disk, since every controller that a program read from used to be a stop.
Gathering copied the check of the bars and missed this one. The simulator has no full disks, and the test on real processes does not prefetch.

**The numbers.** They start from the time, which a blurred clock can put a second ahead. So the lead must be lost and
regained within that second, and the test forges the earlier lane's last message. Plain appends hid the stall, since their gateways reserve all that they need.

### Read, and found sound
- **Verdicts and fuel.** `prefetch` costs the same wherever it runs, and nothing that a program sees depends on it.
- **Copies at a cut** come only from a current replica whose floor has reached the cut. Each controller that gave any takes part in the vote, or in the lane's batch.
- **The merges** kept every check of retention, deployments, tokens, the second clock and `now()`.
- **A batch sealed while its lane's node was not leading.** Nobody inquires sooner than such a lane ends.

### Left as it is, by reading only
- Copies count against a replica's 256 MiB only while their gathering is open. While their program then waits for its turn, only timeouts bound them.
- An object that is in doubt holds up a fetch that names it, even if the program never reads it. At a cut, the run ends `contended`.
- A lane's second run is not checked against full disks, since it counts as work that has begun. [Since fixed](bugs/lane-ignores-a-full-disk.md).
- Two sends of one key may bear the same time. If one of them also misses its outcome, neither may be told `from_receipt`.

### Tests that had been changed
| Change | Verdict |
|---|---|
| The test of `attempts` has an escrow for each levy | As strict: it fails if `payGuarantors` stops at the first refusal again |
| The test of upgrades counts batches | As strict: a batch is what now runs a program a second time |
| A fallen batch counts as an abort, and excuses a lane's objects | Counting it is right, since it leaves an outcome. The limit on a lane's objects is looser than before, by one for each abort of the last 7.5 s. Seeds 1000 to 2499 pass without that |
| The tightenings in the two sections above | Stricter, but for the first chaos test. It is back to its four original faults, so only the second meets rot, deployments and tokens |
| The simulator's audit had 30 s, however few could read at once | Seed 4171590943472 ran out of them with six readers and no fault. Each new read now adds its share of 400 ms, and nothing with all 200 readers |
