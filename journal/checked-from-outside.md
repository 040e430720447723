# Checked from outside

## The problem

The simulator, the model check and `hopwire chaos` were written with the implementation in view. If
their authors misread a promise, the code and its tests can be wrong together. So
[outside/](../lab/outside/README.md) was written from the documents and the running system alone, in
another language, with its own client, program and judge.

## Two workloads under one command

A second check was written later, with an open-loop load, timed probes, and faults that overlap. Both are now workloads of
`outside/check`, with one set of options and one table of verdicts, by the rows of [the list](../docs/promise-list.md).

| To make one check of two | |
|---|---|
| Move the newer faults and judgements into the older check | Its clients wait for their answers, so nothing could be timed. It would need root, and lose `--url` |
| Move the older into the newer | It reads every receipt at the end, and the newer needs keys to expire within a run |
| Both loads on one cluster | The same conflict over keys, and one load would spoil the other's timings |
| **Both, in turn** | No fault or judgement is lost or rewritten. It costs two clients, two models and two ways to start a cluster |

The rest of this entry is about the older, the witness.

## How to judge

**Searching for a serial order** is what a checker must do when the system does not name one, and it
is slow. It was not tried. Hopwire promises the order of its identifiers, so it is enough to run each
transaction there. That is also stricter: a history that is serializable only in another order fails.

**One replay from the start** would turn a single lost entry into a mismatch in all that follows.
Instead each transaction runs against the *recorded* entries just before it, and every entry must
come from such a run. By induction that proves the same, and a finding names the transaction at fault.

**Resending until every request settles** would make the record tidy, and hide what an abort left
behind. So half the requests are sent once only, and their fate is read from receipts at the end.

## Can it fail?

`--self-test` makes a real record tell each of 83 lies, and the promise concerned must catch each. But
those lies come from the judge's own author. So the real server was also made to lose commits. In a
scratch copy of the check, nodes were restarted with `--trust-disk-and-risk-losing-commits`, and
`lose_the_only_other_copy` always restored an old disk. With two such faults and 3,347 transactions,
12 of the 22 promises of that time were reported violated: "Saved means saved" 69 times, and "All or nothing" 175.
Without the flag, that fault has violated nothing.

The first try at this found a flaw in the check. The feed rightly refused to pass a half transaction,
the check gave up on it, and so reported only that the cluster had not come back. Histories are now
judged even if the feed never finishes.

## What it missed, and the second version

The first version passed on commits that [give wrong answers](../docs/known-issues.md#do-not-use-these-commits). Its one
kind of object never returned to an earlier state, its versions differed only in a number, it compared `now()`
with nothing but a timer, it damaged one stopped replica at a time, and it left monotonic clocks alone. A judge
can only be as good as what the clients provoke. So a second author, who had not seen the implementation either,
added programs that contend, versions that change a message, and faults for the lane, for bits and for clocks.

| To harm a clock | |
|---|---|
| Separate machines | Real, and already used for wall clocks. Not in CI, and a monotonic clock cannot be set |
| Time namespaces | Their offsets are fixed once a process has entered. Not tried |
| **A preloaded library** | Both clocks, on any machine with `cc`. It must also shift the deadlines of futex waits |

The new check was then run against `ed27496`, from a scratch copy without `prefetch` and quotas, which that
commit lacks. In 45 s it reported `now()` wrong 764 times, and after a leap of two days 23,611 lost receipts and 315
violations of "Exactly once". Other runs showed receipts that a trailing blank hid, and its refusals to deploy a moved parameter.

**It did not find that commit's lost updates to small objects**, in that run or in six more of 20 s that did little
else, with objects of 3, 61 and a million states. Nor did its two frozen clocks show a stale read. So that these
rules hold now is weak evidence about those two defects. Bits were not flipped on that commit.

**One rule became looser in its own place.** "`overloaded` means too much work" now passes over an answer that
names a `limit`, since a full disk may rightly turn away a lone request. A new rule takes all such answers, and
demands that the limit was reached. "Only bad requests are rejected" likewise hands one message's rejections to a
rule that demands a version which cannot take it. Corruptions pin both.

The second version found two things, neither of which left a wrong state:

- **`from_receipt` was false.** A request's only send, if a fault hid its outcome until its receipt gave it, was told
  that an earlier send had settled it and that it had changed nothing. It showed first as a rival's answer that
  differed from an unused id's. The first guess was that the rule was too strict, until the field's description was read.
  The system was fixed, and a new rule pins it.
- **The scrubber leaves out the stamp.** Every other sort of file came back after it was deleted under a running node.
  The first response was to narrow the promise, and the check with it. A review refused that. Both stand as they
  were, and a running node now checks its stamps every second.

## Results

[The table](../docs/checked-from-outside.md) has the latest runs. They say
nothing of speed. With the first version, three things turned up, the first at 9230d24 and the others at b05b22c:

- **An idle cluster said `overloaded`.** A send whose own short deadline passed was told so, naming its
  gateway's group, even if it was the only request there and was waiting for a dead controller. Nothing
  was applied, but the cause was false. It showed because the check had begun to count that answer, for
  the sake of overload, and found 36 in a run without any. Such a send now ends `unknown`, and a rule pins it.
- A node that answers before a request's body has arrived closes the connection without saying so.
  The client's next send on it gets no answer, and must count as `unknown`. One restart of the whole
  cluster left 5,094 sends unanswered, most likely for this reason. Such an answer now says
  `Connection: close`.
- The feed can show a refused `deliver` for a letter that had already ended. It changes nothing, but
  no document mentioned it. [audit.md](../docs/audit.md) now does.

After the last fixes, three of the runs were repeated on 26275e6, once each and with the same seeds. The homed
one had a crowd of 3,000 a second rather than 10,000, because the machine was shared. The run with sixteen
controllers was not repeated. Those three, and one with a crowd of 8,000, ran again on 331a3a3 and, after one more
fix, on aad67ff. In the last run on separate machines the directory's replicas had one core each rather than two.

Two things showed in the nodes' logs, and broke no promise:

- **Damage is found only when it is read.** Two flipped bits in old history were noticed 53 s and 117 s after
  their disks came back, and then repaired. [operating.md](../docs/operating.md) had said that such a node is
  `NOT READY` from the start, and now says what happens.
- **A replica can say that it is ready just before it has caught up.** After 80 s away, the two that had not
  been restarted did so about 0.7 s before they finished catching up from a peer's checkpoint. No answer was stale.

A cluster that was killed whole served again after 6.4 to 7.9 s, as documented. A revoked token last
worked 5.4 s after its revocation, against a limit of 10. One firm was stopped at exactly 200,000 timers.

**The self-test also found a hole in the judge.** A lost letter went unnoticed if the request that posted
it had never been answered, because the check learnt of such letters too late to wait for them. They were
about one in forty, and in the three records that were searched all had ended. The check now asks for those
receipts first, and a letter that is 30 s old must have ended whether or not anybody waited. The same record
and the same corruption then passed.

## With backups, halts and restores, on f2a0613a

A model that wrote none of the code made these runs, of a release build. Up to four clusters shared four cores, on a machine whose load
was 50 to 220. **So verdicts about time are weak.** No run lost data or gave a wrong result. Every run is here.

| Seed | Check | Links | Transactions | Faults | Seconds not timed | Rows broken |
|---|---|---|--:|---|--:|---|
| 813301 | cells | none, spread | 52,421 | 9 | 215 of 279 | none |
| 813305 | cells | 30ms, homed | 8,624 | 2 | 89 of 119 | O1, and so B13 and L2 |
| 813310 | cells | 30ms, spread | 73,618 | 11 | 161 of 272 | F3b and F6b, and so B10, O6 and L2 |
| 813312 | cells | 30ms, homed | 67,821 | 5 | 29 of 138 | none |
| 813302 | witness | 30ms, spread | 12,060 | 27 | | F6b, and so L2 |
| 813306 | witness | none, spread | 21,807 | 23 | | none |
| 813307 | second | 30ms, spread | 40,895 | 6 | 177 of 232 | O1 and F6b, and so B13 and L2 |
| 813303 | halts | none, spread | 23,296 | 19 halts, 72 kills and pauses | 148 of 177 | R5 |
| 813308 | halts | 30ms, spread | 42,563 | 22 halts, 102 kills and pauses | 133 of 237 | R5 |
| 813311 | halts | 30ms, spread | 49,933 | 25 halts, 111 kills and pauses | 56 of 207 | R5 |
| 813304 | restores | none, spread | 14,710 | 4 restores, 2 restarts while closed | 87 of 149 | R5 not counted |
| 813309 | restores | 10ms, spread | 94,156 | A restore, then 10 others | 89 of 254 | none |

The second check is the cells' forerunner, which is not in this repository. It was taught `Hopwire-Seen` and N1. For the halts and restores it also put
three in ten keys in quotes (N2), and learnt the faults below, which `outside/check` then lacked. Its model replayed the whole feed, as in any run.

**Halts** alternated with `open` every few seconds, while replicas of the directory and of two controllers were killed, paused or frozen with their clocks.
No send or member's request that lay wholly between them was served, and no send that was first made there was ordered before `open` (R4).
To see these rules fail, one record was told that each halt had returned 2 s sooner. Each was then broken, 7,033 and 7,537 times.

**R5 is broken as worded: a delivery that is under way still commits after `halt` returns.** The documents and the command excuse only sends.
Such deliveries came up to 2.5 s of cluster time above a cut that was read after the halt, and sends up to 3.8 s. Each letter still arrived once.
The judge demanded less than R5: that no letter which fell due above that cut be delivered. Seed 813308 broke even that, 23 times, all in one halt.
Just before it a directory replica had been frozen, and cluster time fell 2.6 s behind the recorder's clock, while other nodes' clocks ran on.
By those, all 23 were due before `halt` was called, so they were probably under way. That was not shown. Seed 813311 was added, with no frozen clocks, and kept that rule.

**Restores** happened under the running clients, at the same addresses. In three, every node was killed under load and all disks were given: each was proven whole.
In two, the cluster was halted and backed up, and one controller's disks were withheld. Every answer from before was in the last cluster's feed, and resends, old cuts, letters
and revocations held. No restore dropped a transaction, so R11 was not tried above a cut, and nor was `backup --follow`.

**Seeds 813305 and 813307 did not heal within 45 s.** They ran side by side and failed in the same minute, at a load of about 160. In each, controller 2 changed its
leader every few seconds until the clients stopped. Audits and digests then passed. Seed 813312 dealt those two faults again, mostly with the cores to itself, and healed each time.
That looks like starvation, but no older build was run beside them.

**In seed 813302 one lone send was told `overloaded`,** naming a controller whose three replicas were being killed, where `unreachable` is the true cause.
It applied nothing. Seed 100013 had shown that twice, on f842873. Seed 813310's breaches came within 7 s after the override of an old controller had healed.

The cells' tightened O14 held, but none of over 600 tries to set a quota was `overtaken`, so only its unit test reaches the excuse.

**The tests that changed between 36a878ec and f2a0613a** were read again, and each is at least as strict. O14 excuses a subset of what it did. The test of a command's version
keeps 0 and adds 7. `old_disks_that_nothing_betrays…` has the same assertions round a shared setup. `what_old_disks_lack_is_above_the_cut` can pass only by its last
assertion's panic, and the test of `--module` is new. The witness's module is byte for byte what this build makes of its unchanged source.

## On the joined tree

**No data was lost and no result was wrong. One fault is open: three sends were told `overloaded` against F6b.** The tester wrote none of the code.
The build was the development one, on four cores of a machine whose load was about 100, so these runs say little about time.

| Run | Commit | Seed | Transactions | Faults | Verdict |
|---|---|---|---|---|---|
| Witness, `--reshape`, 100 s: 10 splits, 6 joins, 6 drains | `334c3486` | 814201 | 18,123 | 15 | **F6b violated once,** and L2 with it. The rest held |
| The same with links of 30 ms: 6 splits, 4 joins, 4 drains | `334c3486` | 814203 | 2,897 | 9 | **F6b violated twice,** and L2 with it. The rest held |
| Witness, `--reshape`, 50 s: 6 splits, 4 joins, 4 drains | `e882f354` | 814206 | 7,315 | 4 | Held. It had neither of the faults under which F6b broke |
| Witness, six nodes, 170 s | `e882f354` | 814204 | | 5 | None. The check itself crashed |
| The same, with the check mended, and only 110 s for want of time | `e882f354` | 814204 | 21,584 | 16 | Held |
| Cells, 120 s, `--rate 200` | `334c3486` | 814202 | 43,941 | 5 | Failed, by a mistake in the check's program |
| The same, with the program mended | `e882f354` | 814202 | 30,574 | 4 | Held. 45 of 139 s could be timed |
| Cells, 100 s, `--faults forgetting,rot --rest 2 --rate 150` | `e882f354` | 814205 | 37,225 | 4 | Held. 38 of 109 s could be timed |

The witness had `--processes 2`, and the cells `--controllers 3`.

- **F6b.** Each send was a `sweep`, its caller's only request at that node. It got `overloaded`, naming controller 0, when its deadline of 2 s passed, and was `aborted`.
  All three came during `kill_majority` or `kill_region`, with a drain under way, and only one during a split of that controller. So `unreachable` may have been the true cause.
  `Blame::of` says `overloaded` if one replica lags and at most one is suspect, but that is a guess. The machine may also truly have been overloaded.
- **The cells' first run** had 1,750 transactions that the model did not expect, and its feed has exactly 1,750 refusals with `forbidden`. The program made bounded adds to other firms'
  tallies without `@shared`, which promise 10 forbids. `678c1436` adds that word and changes no judge, so the check is as strict.
- **The crash.** `mute_lane` passed an argument that `Faults.cut` had lost in the join. It has it again. On six packed nodes that fault can still cut nobody, as it did here,
  since every node may share a group with the lane's.

### The restore

The scripts of [the earlier test](trying-to-break-the-restore.md) were fitted to packed nodes, and are not kept. Thirty clients paid on six nodes while controllers split, a node was drained,
and nodes and the backup were killed or paused. Some nodes were emptied, and some clusters dropped what they had archived. Then every node got `kill -9`, in 8 crashes of 11 just after a split was asked for.
Seeds 1 to 6 and the chains ran on `334c3486`, and 7 to 11 on `e882f354`.

To judge a restore, it was started and opened, every key was sent again, and every recorded read was repeated. Answers at or below the cut had to be the same,
each balance had to follow from the clients' record, and the audit had to pass with the right total.

| Tried | Count | Seen |
|---|---|---|
| Judged: all disks, subsets, one or two regions, and a following or an old backup, alone or with disks | 35, after 11 crashes with 34,835 answers, at least 24 splits and 13 moved controllers. 117,090 keys sent again | All right. Every restore from all disks was proven whole |
| Judged: a restore of a restore, three deep, under load. Two of the three chains began on `383fbcbf` | 9, with 17,234 keys | All right |
| Counted against the feed of the restore from all disks: 14 mixes of sources for each crash, `--at` among them | 154 | 5 were refused, each of two disks, for lack of a controller. 65 were called whole, and no answer lay above their cuts. 142 had the same count up to their cut. 7 had one fewer: 4 of those were judged, and were right |

A first try looked for each key in the restored files' bytes, as the earlier test did, and called nearly all of them lost. It was wrong: the same restores gave every answer back.

**Not tried:** most of the cells' 77 faults, any of the cells' with link delay, `--ext4`, a crowd, a release build, and TLS. For the restore: damaged disks and `--salvage`,
disks of different ages, nodes that had joined, destroyed objects, and histories of more than 8,300 transactions.

## Every fault of the cells, on 35bfb3a4

**All 83 faults were dealt, and no run lost data or gave a wrong result.** A model that wrote none of the server made these runs, of a release build. Up to four clusters shared
four cores, on a machine whose load was 130 to 280, so **verdicts about time are weak.** Most faults met only one link delay and one layout.
The cells had `--once --controllers 3 --rate 100`, and rests of 1 or 2 s. Every run is here.

| Seed | Faults | Nodes | Links | Transactions | Seconds not timed | Rows broken |
|---|---|---|---|--:|--:|---|
| 815201 | `shapes`, `halts`, the three with `--gone` | apart | none | 52,921 | 242 of 268 | none |
| 815202 | `forgetting` | apart | 30ms | 52,548 | 317 of 357 | none |
| 815203 | `seats`, `crossings`: 6 of 9 | apart | 100ms | 57,173 | 281 of 345 | O1, O11: a |
| 815203 | The same: 7 of 9 | apart | 100ms | 58,464 | 264 of 345 | O1, O2, O11: b |
| 815203 | The same: all | apart | 100ms | 40,812 | 551 of 608 | none |
| 815204 | `rot`, `space` | apart | none | 43,445 | 191 of 204 | none |
| 815205 | The other `overrides` | apart | 30ms | 47,836 | 212 of 307 | none |
| 815206 | `outages` | 6 | none | 81,165 | 157 of 321 | F11a, which is known to be lost |
| 815207 | `links`, `syncs` | 6 | 100ms | | | Not judged: c |
| 815207 | The same | 6 | 100ms | 82,781 | 213 of 390 | **O4, P8d, F6b** |
| 815208 | `clocks` | 6 | 30ms | 34,047 | 211 of 250 | none |
| 815209 | `shapes`, `halts`, `override`, `traffic` | 9 | 30ms | 40,385 | 362 of 383 | none |
| 815210 | The witness, `--reshape`: 14 faults, 12 splits, 5 joins, 5 drains | 9 | 30ms | 5,320 | | **F6b,** six times |
| 815211 | `hasty_deploys`, with `--self-test` | apart | none | 4,685 | 14 of 28 | none, but: d |

In 815207, requests were slow or failed until 13 s into `throttled` and 6.6 s into `node_link`, where 5 are allowed. Letters were late under `node_link` and `one_way`. That was not traced.

| | The check's own mistake | What was done |
|---|---|---|
| a, b | Machines that replaced at once shared one `cluster.toml`, and overwrote each other's lines. In a, `replace` was run again and refused its own data. In b, a node started under its retired id. The digests failed for want of that node | Each has its own copy, and is started with `hopwire node` once `replace` says so |
| c | On six nodes one side of a partition was empty, which `nft` refused | That rule is left out |
| d | Three of 24 corruptions were not caught. R4's halt lay before the first request. Those of O1 and P13 fall in the first 6 s, of which too little was timed, which is the likely cause | R4's is aimed properly. The other two are unchanged |

**What changed in the check.** Nobody but its author has read these changes yet.

| Change | Why |
|---|---|
| Readiness follows `/v1/placement`, and also demands each group's full size | It had gone by the nodes' names |
| A node that is declared gone has a successor. It still comes back, for 4 s, where clients reach it | A retired node is never ready |
| Faults that strike one node of each group choose nodes that share none | Otherwise packed nodes would lose more disks than is promised. With one replica on each, nothing is left out |
| `dead_then_restart` demands that every probe settles | It demanded both that and `unreachable`, and so could not pass |
| `closed` is a right answer after a halt, or a cold start with a gap of over 50 s, until `open` | It was always wrong |
| `rolling` restarts all five of the directory. R4, R6, P6f, N1, F13a and C3 are judged | They were not |

### Growing, and losing machines for good

[`lab/measure/growth`](../lab/measure/growth) ran on the same build and cores, with `--rate 500 --scale 0.005`, members, TLS and links of 30 ms. The benchmark's check found nothing wrong in any.

| Change | Done after | Requests checked | Cold requests that did not settle |
|---|---|--:|---|
| Three nodes to nine, and back to three others | 18 s, and 62 s | 100,677 | 5.7%. Two other clusters had the same cores, and the cause was not traced |
| One machine of nine killed | 70 s | 55,759 | None. The worst took 1.6 s |
| Two of a controller's three killed | 77 s | 60,788 | 32%. Their controllers stop until `replace_after` has passed |

A first growth reached nine nodes in 45 s, and ended because the script gave `drain` a `--json` that it lacks.

### Again, on 7e631c65

Only two short runs followed the later changes of protocol. Neither lost data or gave a wrong result, but **in both, a node that had just joined aborted,**
in `Directory::apply`, on an index beyond its placement's nodes. No run of `35bfb3a4` showed that.

| Seed | Run | Transactions | Rows broken |
|---|---|--:|---|
| 815212 | The cells, `--nodes 6 --faults split_and_forget,drain_and_forget,override` | 25,174 | O2, by one abort |
| 815213 | The witness, `--reshape --seconds 45 --processes 1`: 6 faults, 7 splits, 5 joins, 5 drains | 9,841 | O2, O1 and F3b, by two aborts |

## After the join's last fixes

**No run showed lost data, a wrong result or a crash, but one has no verdict on its data.** A model that wrote none of the server made these runs, of release builds. Up to five clusters shared
four cores, on a machine whose load was 150 to 460, so **verdicts about time are weak.** The cells had `--once --controllers 3 --rate 100`, and mostly `--rest 1`. The witness had `--processes 1`. Every run is here.

| Seed | Commit | Faults | Nodes | Links | Transactions | Seconds timed | Rows broken |
|---|---|---|---|---|--:|--:|---|
| 816301 | `7e631c65` | `hasty_deploys`, with `--self-test` | apart | none | 8,099 | 20 of 32 | none, and all 24 corruptions were caught |
| 815212 | `57e9e0d7` | As above, where a node aborted | 6 | none | 16,897 | 13 of 103 | none |
| 815213 | `57e9e0d7` | As above, where two aborted | 9 | none | 4,825 | | **F6b,** three times |
| 816307 | `57e9e0d7` | `forgetting` | 6 | none | 44,224 | 47 of 407 | none |
| 816302 | `57e9e0d7` | `overrides` | apart | none | 40,498 | 48 of 542 | none |
| 816306 | `57e9e0d7` | `rot`, `halts`, `all_killed` | 6 | none | 35,246 | 37 of 194 | none |
| 816305 | `57e9e0d7` | `seats`, `crossings`: 8 of 9 | apart | 30ms | No feed | 70 of 685 | **O1, F9** |
| 815207 | `57e9e0d7` | `node_link`, `one_way`, `throttled` | 6 | 100ms | 35,299 | all 124 | none |
| 816309 | `57e9e0d7` | `crossings`, and four of `seats` | 6 | 30ms | 91,462 | 262 of 303 | **O1, O2, O10, O11** |
| 816311 | `3dc41ebd` | The witness, `--reshape`: a lost region, an emptied disk and a harmed move, with 4 splits, 3 joins and 3 drains | 9 | 30ms | 2,525 | | **F6b,** twice |
| 816313 | `3dc41ebd` | `many_frozen`, `few_walls`, `cold_leap_forgotten`, `old_directory_override`, `vote_then_forget`, `replace_dead` | apart | none | 36,792 | 38 of 246 | none |
| 816312 | `3dc41ebd` | `shapes`, `region` | 6 | 100ms | 61,748 | 116 of 368 | **O3, F9** |

- **Seed 816305 did not heal.** `replace_dir_down` paused one of the directory's nodes for good, and restarted two more 2 s later. The directory then [waits for `--gone`](../docs/operating.md#when-a-group-is-stopped),
  as both `hopwire status` and `replace` said. The fault never gives that word, and is unchanged, so it can fail again. Without a feed the model was not run.
- **Seed 816309 did not heal either,** by the check's own mistake. It was added to judge the data under most of those faults, and the model found that right. But in `moved_while_away` the last of the six founding addresses went,
  and `replace`, the audit and the digests were still given only those. So each exited with 4, unable to connect. That is not mended.
- **F6b is still broken with `--reshape`.** Three lone sends were told `overloaded` at their deadlines, within 2 s of each other. The cores were truly overloaded, and the cause was not traced.
  It has no case, since it comes by chance. In the same run, a drain that fell among splits took 194 s, where another took 15.
- **Seed 816312 broke two rows about time.** From 5.3 to 8.7 s after a region was killed, 28 of 292 probes were slow or `contended`, and so were 14 of 68 on busy objects.
  `split_behind_its_back` took 34 s to heal. Neither was traced.
- **O4 and P8d held with links of 100 ms,** in a run that mostly had the four cores to itself. It had only the three faults that had broken them, and so other draws. That does not show a fix, so the known issue stays, with no case.
- **Growth settled every request.** `lab/measure/growth --rate 500 --scale 0.005` on `57e9e0d7`, beside one other cluster, reached nine nodes in 28 s and three others in 43 s.
  All 83,545 cold requests settled, the worst in 2.04 s, and none of the 91,157 that were checked was wrong.
- **The self-test** had the default rest of 7 s this time, and more of it could be timed.

The list of promises lacked twelve that the documents make: P9e, P14, F15, F16, D8, D9, L9, O22, R15, R16, C17 and C18. The check reports under none of them yet.

### The restore's new cut

Twelve clients paid, read, posted letters and read at old cuts with the witness's program, until every node was killed. The scripts are not kept. Each restore was started, and had to meet these demands:

- Every recorded read is the same at or below the cut, and `abandoned_history` above it.
- Each key, sent again, gets its first answer if that was at or below the cut, or was kept. A kept one has the new form of its identifier.
- Every balance and count of writes follows from the receipts, both before the cluster is opened and after the resends.
- Each letter is delivered once, and the audit passes with the right total.
- If it is *proven whole*, no answer lies above the cut.

**All 40 restores met them,** with 29,588 keys and 4,682 reads. Nine were on `7e631c65`, and the rest on `57e9e0d7`. Five were proven whole. The sources were:

- One controller's disks 2 or 3 s older than the other's, with no directory, an old one or the latest. Some were restores of restores, three deep.
- The original folders of replicas that had died early.
- Copies of running nodes, made one after another amid a split and a drain.
- All disks or four of six, after a crash just as a split was asked for, and copies of all with `--stopped`.
- A following backup, alone or with some disks, and an old one with one controller's.

Four more met them on `3dc41ebd`, with 2,195 keys each: live copies with and without a backup, four disks of six, and copies with `--stopped`. The last two were proven whole.
Five others were refused, as documented, because the script had put no `cluster.toml` beside its copies.

**Keeping was tried only weakly.** Two restores kept anything above the cut, 139 transactions in all, and both had only payments within one home. The other 35 that were not whole kept nothing.
In the 30 whose reports were read, some controller's sources were seen to be short, and nothing is kept beyond their end, even if it is whole. The documents had not said so.

### Four changed tests

- `rules::a_voter_commits_on_anothers_word_unless_that_one_has_started_again` has the same assertion. It now first waits, for 200 ms at most, until node 2 has admitted the new incarnation, and fails if it has not.
  That is as strict for the rule, which is about an admitted restart. It no longer demands admission within 50 ms. It was read, and not run.
- `frozen::a_copy_of_the_crashed_folder_is_not_proven_whole_and_yet_all_of_it_is_kept` keeps its other assertions. Its last part demanded a proof from files with an original's times, and now forbids one. That is stricter.
- `93a46ea8` demands of a split's child, as of every other group, that it goes on or says why not. That is as strict, and what C12 promises. It was only read.
- `0e6e9dc7` takes the fewest stranded requests of eleven looks, in both censuses. That is as strict for a leak that stays. It is looser for a peak that grows but drains within each second, which one look could catch by chance. It was only read.

## Under a crowd

Python cannot load a cluster, so `--crowd` runs the benchmark beside the check's own clients. Modelling its
million transactions was not tried. They share controllers, logs and queues with the modelled ones, but no
objects. The feed's follower could not keep up with them, so it now leaps to the head, and the spans that it
left are read afterwards. A rate that overloads 32 cores would make the audits too long, so `--starve`
shrinks one controller instead.

**Not explained:** with three checks and other work on one machine, at a load average over 100, sixteen
controllers that were offered 8,000 a second settled about 1,000 throughout. The generator ran late too. On a
quieter machine the same commit settled 7,937. How much of that was want of processor was not measured.

## Are the changed rules as strict?

Three existing rules changed along with the crowd. Somebody who had not written the changes reviewed them.

- **Letters of unanswered posts: stricter.** The old condition stands, and more letters must now have ended.
- **Feed pages sorted by where they start: as strict.** Only spans that no page claimed to cover are read
  late. So what a page skips is still missing, and a repeat, or a `next` that goes back over a transaction,
  still breaks the strict order.
- **The audit's counts: looser, and mended.** Whatever the feed gave of other programs was added to the
  count that was due, even in a run with no crowd. So a transaction that nobody sent passed if the feed and
  the audit agreed on it. A new corruption tells that lie, and the rule missed it. The allowance now applies
  only with a crowd, and it is caught. With a crowd the gap remains: the benchmark's transactions are counted
  by the feed and the audit, and only the benchmark's own check ties them to what was sent.

The audit's counts are compared only on a cluster of the check's own, so not on separate machines.

## False alarms

Each was the check's own mistake.

- 134 "lost" receipts had never been asked for: the list of requests was made before the last were sent.
- "An older version delivered a letter", 219 times. New versions are made by overwriting a number in
  the module, and the compiler had already encoded that number into the letter's arguments.
- A 404 for a delivered letter was called stale, because the judge knew of no request that destroyed
  it. It now takes the request that posted the letter.
- An operator's letter has no `member`, and the model gave it one, 109 times. Only firms had posted before.
- "A node exited by itself", once. It was stopped at the time, and the shell that had started the check in the background
  ended just then, which hangs up on stopped processes. Keep that shell alive.
- "A node exited by itself" again, on a very busy machine: its port was still in use. The check had restarted it once the killed
  process had no command line and one thread, but that thread closes the files later. It now waits until the thread has gone.
  With a stand-in for a node, the port was still taken after 25 kills of 25, and is now after none.
- The refused `deliver` above was called a transaction that nobody sent. The judge now allows one
  only if it has no entries and the letter had ended before it, and a corruption pins that.
- The first run of `fall_far_behind` (seed 36, on 331a3a3) gave up because c0-b "would not take its cuts". The
  fault paused a replica, and only then asked every node to cut off another. The seed draws controller 0 for the
  pause, and c0-b answered nobody from then on, while the other live nodes did. The cut is now made first and
  lifted last. Somebody who had written neither version checked that this is as strict: the same three replicas
  are away for the same 80 s, and the judge is unchanged. It then passed on aad67ff, with the same seed and crowd.

## What is weak

The modelled clients wait for their answers, so their load falls just when a fault bites, and is 200 to 900
transactions a second. Only the crowd is open loop. Faults come one round at a time, so recovery from one is
seldom interrupted by the next. Runs last minutes, and so histories stay small.
