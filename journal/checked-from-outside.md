# Checked from outside

## The problem

The simulator, the model check and `hopwire chaos` were written with the implementation in view. If
their authors misread a promise, the code and its tests can be wrong together. So
[outside/](../lab/outside/README.md) was written from the documents and the running system alone, in
another language, with its own client, program and judge.

## Two workloads under one command

A second check was written later, with an open-loop load, timed probes, and faults that overlap. Both are now workloads of
`outside/check`, with one set of options and one table of verdicts, by the rows of [the list](../lab/outside/promise-list.md).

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

The first version passed on commits that [give wrong answers](../docs/upgrading.md#do-not-use-these-commits). Its one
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

- **Seed 816305 did not heal.** `replace_dir_down` paused one of the directory's nodes for good, and restarted two more 2 s later. The directory then [waits for `--gone`](../docs/faults.md#when-a-group-is-stopped),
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

## After the mends to readiness and to stranded followers

**No run showed a wrong result, a crash, or a loss within the promised faults.** Two went beyond those faults, and have no verdict on their data. A model that wrote none of the server made
these runs, of a release build of `b3ef9b7c`, or of `3dc41ebd` where starred. So none has `b399fe13`, which was only read. Up to five clusters shared four cores, at a load of 140 to 300, so **verdicts about time are weak.**
The cells had `--rest 1`, and `--controllers 3 --rate 100`, or 2 and 30 in the first three runs and the last. The witness had `--processes 1`. Every run is here.

| Seed | Faults | Nodes | Transactions | Seconds timed | Rows broken |
|---|---|---|--:|--:|---|
| 817400* | `replace_dir_down` | 6 | 8,050 | all 32 | none |
| 817404* | Three of `seats` | 6 | No feed | all 221 | O1: a |
| 817404 | The same, mended | 6 | 13,301 | 46 of 131 | none |
| 817501 | `forgetting` | 6 | 46,658 | 83 of 387 | none |
| 817502 | `rot`, `shapes`, `rolling`, `all_killed`, `dead_then_restart`: 3 of 15 | 6 | No feed | 17 of 179 | O1: b |
| 817502 | The same, mended: all | 6 | 110,694 | 172 of 591 | **F11b** |
| 817503 | Four of `seats`, with links of 30 ms: 3 dealt | 6 | 23,560 | 50 of 220 | O1, O11: c |
| 817503 | The same, mended: 7 dealt | 6 | 33,607 | 52 of 398 | none |
| 817504 | The witness: 9 of rot, kills, and empty, old and damaged disks | 3 | 18,347 | | none |
| 817505 | The witness, `--reshape`: 3 faults, 4 splits, a join and a drain | 9 | 4,053 | | **F6b,** six times, and **C3** |
| 817506 | `halts`, and some `overrides` and others: 4 of 9 | apart | 12,769 | 23 of 290 | **O1** |
| 817507 | `shapes`, four of `rot`, `rolling`, `all_killed` | 6 | 47,544 | 18 of 463 | **F11b** |
| 817508 | A temporary fault that replaces every founder in turn | 6 | 17,609 | all 55 | none |

- **F11b.** `all_killed` put the wall clocks 100 s ahead. Nodes were ready after about 8 s, but the cluster resumed closed, and `open` waited for the leap. So it served after 30 and 31 s. The judge is unchanged.
- **C3.** A drain had not ended after 240 s. That was not traced.
- **Seed 817506 did not heal in 45 s** after `old_controller_dir_refilled`. Its 14 nodes ran at as little as 10% of their usual speed, and leaders kept changing. Want of processor time is the likely cause, but was not shown. The model found its data right.

| | The check's own mistake | What was done |
|---|---|---|
| | `replace_dir_down` never gave `--gone` | It does after 15 s, if two more nodes have restarted and `/v1/cluster` says that the directory needs only the lost one. The 50 s are as before |
| | Commands knew only the founders' addresses | They get the present URLs. `replace` gets them only if its configuration lists no node that runs |
| a | On packed nodes, `replace_concurrent` erased three of the directory's five disks | It chooses nodes that share no group, which on six nodes may be only one |
| b | On packed nodes, `wreck` destroyed both manifests of two replicas and emptied the third. D3 needs one to survive | Each group loses one replica's manifests and one disk, at most |
| c | On packed nodes, `moved_while_away` replaced the absent node too, and then started it under its revoked id | That node is not replaced |

The last three change nothing with one replica to a node. Nobody but their author has read these five changes yet.

### Trying to break the two mends

`e64cbba4` only withholds readiness, and no vote rests on the changed function. It was read, and has no new test. No suspicion of `443af71e` held:

| Suspicion | Test | Seen to fail |
|---|---|---|
| Skipping to a checkpoint amid other faults loses an entry | `nothing_is_lost_or_changed_while_replicas_are_stranded…`, which passed 2,300 seeds | In 17 seeds of 300, if the log is dropped |
| The checkpoint replaces the last copy of a block | `a_stranded_replica_keeps_a_block…` | If holes are not filled from the former file |
| A power cut meanwhile, and then emptied peers, lose a receipt | The simulator's `a_follower_that_was_stranded…` | If the node never says that it is stranded |
| A follower with a full log is never introduced, and so ignores the checkpoint | `a_stranded_follower_whose_log_is_full…` | No |

### Three more changed tests

These were only read.

- `a48b2f39` is as strict: neither the fewest nor the most may grow. The peak leaves out the first of eleven looks, but the other ten span the period.
- `e8040011` is as strict. No assertion changed, and a copy that fails now fails its test.
- `0e9953c1` is as strict about the promises, since every storm is judged. It is looser than the original about orders to move, which have four storms in which to be taken.
  An order that hangs counts as having met a fault, and one whose placement could not be read leaves no line to judge. [The last of these is mended.](history/join.md#how-it-ended)

## Sends that share a request

Clients now gather sends by default, so both workloads send a share through `/v1/sends`. Each answer is judged as a lone send's, with one exception:
the witness records a gathered send as ending with its request, so it cannot tell whether that send's `overloaded` came after its deadline.

The first run of the cells broke P10a, P11 and O16, twice each. Some sends were missing from its record, since the caller did not catch the error for an answer that breaks off between chunks.
It also broke O13, because listed objects had gained a `time`, which is now checked too. With both mended, the same seed broke nothing.

## With queries, indexes, streams and the late date

**No run showed lost data, a wrong result, a leak or a crash.** They found two wrong refusals, and one did not heal. A model that had written none of the server made these runs, of release builds.
Up to three clusters and two builds shared four cores, at a load of 90 to 310, so **verdicts about time are weak.** The cells had `--nodes 6 --controllers 3 --rest 1` and `--rate 100`, or 60 on links of 100 ms.
The witness had `--processes 1`. Every run is here, but for two trials while [the members](../lab/outside/README.md#the-members) were written. The new promises are rows Q1 to Q9 of the list.

| Commit | Seed | Workload | Links, ms | Faults | Transactions | Rows broken |
|---|---|---|--:|--:|--:|---|
| `1b5f7ff5` | 920101 | Witness: clocks, pauses, cuts, kills and disks | 0 | 19 | 10,507 | none |
| | 920102 | Witness, `--reshape` | 30 | 3 | 1,682 | **F6b,** four times |
| | 920103 | Witness | 100 | 15 | 2,537 | none |
| | 920104 | Witness, on three nodes | 0 | 20 | 26,160 | none |
| | 920201 | Cells: clocks, deployments, pauses and cuts | 30 | 10 | 44,525 | none, after a |
| | 920202 | Cells: `forgetting` | 0 | 6 | 47,865 | none, after a |
| | 920203 | Cells: `links`, clocks and deployments | 100 | 9 | 51,594 | none |
| | 920301 | Members, `--restore` | 0 | 4 | 4,541 | **Q1:** b |
| | 920302 | Members, `--reshape --restore` | 0 | 7 | No feed | **O1:** c |
| | 920303 | Members, `--restore` | 30 | 18 | 5,071 | **Q1:** b |
| `bcc56852` | 921101 | Witness, as 920101 | 30 | 7 | 978 | none |
| | 921102 | Witness, `--reshape` | 0 | 4 | 1,284 | **F6b,** six times |
| | 921201 | Cells, as 920201 | 30 | 3 | 5,188 | **O1, F9:** d |
| | 921202 | Cells: `forgetting` | 0 | 6 | 14,751 | none |
| | 921301 | Members, `--reshape` | 0 | 5 | 1,061 | **Q1:** b |
| | 921302 | Members, `--restore` | 0 | 14 | 3,331 | **Q1:** b |

- **a. The cells' judge was wrong.** GETs and histories had gained a `time`, so it broke P5a and P10a for each. It now demands the same answer as before, with the right time. The same records were judged again. Nobody but its author has read that change.
- **b. A query at a date could not read at that date.** `at=T` is the cut a nanosecond before T, and `db.at(T, id)` means that same cut. But the VM compared T itself with the query's time, and refused it as `future_identifier`. It needed no fault.
  The VM now compares the cut's time, as it does for an identifier. With that, seed 920301 broke no row on a debug build, and its self-test caught all 25 lies.
- **c. A restore called a drained node's disk damaged,** so that run has no verdict on its data. A node sets a replica's store aside with a copy of its log, and then drops the original log. This one retired in between, and the
  restore found a log with no checkpoint. The first guess, that a log had been trimmed beyond its checkpoint, was wrong: both copies had the same entries. Without that folder the restore was proven whole.
  A restore now passes over a log that has no store, if the same disk has an equal log with one. The same disks are then proven whole. Having the node finish before it retires would not have covered a crash.
- **d. A starved cluster did not heal after `deploy_and_forget`,** and took 40 s after each of two other faults. Its nodes ran at 16 to 57% of their usual speed, and kept losing the time. Its data was right.
  To see whether the later commit was to blame, those three faults then ran on both commits side by side. `bcc56852` healed from each within 1 s, and `1b5f7ff5` within 8 s. So want of processor time is the likely cause, but that mends nothing.

The members' first trial called 73 letters lost. All were waiting for a `retry`: its operator had read only the first page of the refused letters, which may be empty.

### Again, after the last fixes

These too showed no lost data, wrong result, leak or crash. The last is of a debug build of `bcc56852` with the fixes for b and c. **`69048551`, which has all the fixes together, was not run.**

| Commit | Seed | Workload | Links, ms | Faults | Transactions | Rows broken |
|---|---|---|--:|--:|--:|---|
| `e7cf2b58` | 922101 | Witness: pauses, cuts, kills, disks and rot | 30 | 8 | 3,214 | **F6b,** five times, and **D6:** e |
| | 922102 | Witness, on three nodes | 100 | 10 | 1,882 | none |
| | 922201 | Cells: `forgetting` and `rot` | 0 | 7 | 21,857 | none |
| | 922202 | Cells, as 920201 | 30 | 8 | 27,525 | none |
| | 922301 | Members, `--reshape --restore` | 30 | 5 | 1,257 | **Q1:** b |
| Fixed | 923302 | Members, `--restore`, on three nodes | 100 | 12 | 850 | O1: f |

- **e. The witness waited for repairs of copies that were no longer in use.** The balancer had moved replicas off both of the nodes named, which later deleted the copies that they had set aside. The audit passed, and the replicas' digests agreed.
  The check now flips no bits in `set-aside`, and excuses a file only if its own replica has been set aside since the harm. In the same run a restarted replica of the directory followed its leader for 31 s before it was ready. That was not traced.
- **f. The check asked for three nodes of a cluster that it had restored with six.** That is mended. The restored cluster was then started separately, and its feed agreed with the whole record. It had no audit, and the streams were not read to the end.

## With restores from backups, the archive and upgrades

### How a restore that loses something is judged

A restore from a backup may lose the last seconds, so the final feed no longer judges the whole record.

| Option | |
|---|---|
| Halt first, so that nothing is lost | It tries nothing above a cut, which is where a restore decides |
| Teach the witness's model about eras | It would judge the most, but nearly every rule assumes one past. Not tried |
| **The members, with the first cluster's feed followed until it dies** | The two feeds must be equal up to the cut, hashes included. What was said above it is set apart, and the usual judge has the rest |

The first trial killed the backup together with the nodes, and only 26 answers lay above the cut. Now the backup, or one controller, goes first, and hurried clients make 100 to 200 more.
The self-test has 14 more lies, and catches all 39.

| The check's own mistake | What was done |
|---|---|
| A restored cluster had the default ports, so two runs could meet | It is given free ones |
| In seed 930304, 31 reads got 401 from one address, after the first cluster had been killed and before the second began. Another cluster on the machine had evidently taken that port | The clients stop before the ports are freed, and go on once the restore has started |
| Queries were set apart by the date that they asked for, so the self-test's wrong date escaped | They go by the cut that they were answered at |

### A deleted `origin` is not written again

Seed 930304 deleted `origin` under a running node, which had not written it again two minutes later. That breaks D5. Only a start writes that file, and by the code the same goes for `gone`.
Nothing is lost: without `origin` a restore takes the disk for a copy, which is the safe side. [Both are now written again](bugs/notes-of-a-start-are-lost.md).

### The runs

A model that wrote none of the server made them. Those of `4a9b54ea` are [below](#on-4a9b54ea), at a load of 80 to 210. The breaches of F6b, P8d and F13 there were not traced.
These came before, while the check was being written:

| Commit | Seed | Workload | Transactions | Rows broken |
|---|---|---|--:|---|
| `179bcf9f` | 930101 | Witness, 30 ms | 5,132 | none |
| | 930301, 930302 | A backup in a folder, and one in S3 with `--restore --reshape` | 6,340, 6,333 | none |
| `a9b41191` | 930303, 930305 | A backup in a folder, with the self-test | 9,666, 3,545 | none |
| | 930304, 930306 | In S3, with `--restore`, on 12 nodes | 28,134, 6,329 | Q1 to Q3 in the first, by the port above |
| | 930307 | Members, with small indexes, 30 ms | 1,732 | none |
| | 930308 | In a folder, with `--restore`, on 17 nodes | 4,295 | none |
| | 930201 | Cells: `forgetting` | 27,320 | none |
| | 1 | Witness, as `scripts/test` runs it | 4,188 | none |
| `cff33e02`, debug | 930309 | In a folder, through an upgrade | 34,634 | none |

### A restarted follower saved nothing

In seed 931301 the backup's cut stayed 42 s before the crash. Six runs of 2 to 10 s had been killed without moving it, amid faults, splits, a drain and a pause of the S3 server.
The last follower then had 11 s without faults, while clients' requests mostly took under a second and replicas still moved. It wrote the manifest 5 s in, but no history or catalog, and printed nothing.
The token had been revoked 10 s before the crash, so it came back. A restore without the directory's disks warns of that.

On a copy of the same disks and bucket, with no load, a follower caught up in 3 s. The check did not find the cause. One guess is that the copier drops all its fetches whenever a range moves,
and that a start in S3 takes several requests in turn. Seeds 931303 and 931305, also in S3, kept the 5 s.

## On 4a9b54ea

A release build of `4a9b54ea` had 16 runs, with 128 faults and 229,652 judged transactions. **No running cluster lost data, gave a wrong result, leaked or crashed. One backup fell 42 s behind,**
and the restore from it lost those seconds. Three clusters shared four cores of an overloaded machine, so verdicts about time are weak.

| Row broken | What was seen |
|---|---|
| R17, R9 | A backup to S3 that was restarted after splits, drains and faults saved nothing in the 11 s before the crash, and gave no warning. The restore was sound up to its cut, but took a token that had been revoked since. [Details](#a-restarted-follower-saved-nothing) |
| F6b | A light caller got `overloaded` amid splits and faults. Nothing was applied |
| P8d, F13 | With links of 100 ms, letters were late for up to 13 s into a partial cut. While two wall clocks were wrong, 4% of probes were slow or undecided |
| F11a | The cluster stops at once without the directory's quorum, as its successor F11c says |

Each is `lab/outside/check --hopwire FILE --seed SEED`, with these options. `NEW` is the same commit with the next protocol (`lab/outside/next-protocol.patch` at `c4310433`), and small indexes are `HOPWIRE_INDEX_MEMORY=40KiB`.
`--reshape` sets `drop_local_copies`.

| Seed | Options | Faults | Transactions | Rows broken |
|---|---|--:|--:|---|
| 931101 | `--workload witness --processes 1 --upgrade-to NEW --crowd 200 --seconds 380` | 14 | 23,041 | none |
| 931102 | `--workload witness --processes 1 --controllers 60 --link-delay 30ms --seconds 120` | 13 | 3,813 | none |
| 931103 | `--workload witness --processes 1 --reshape --seconds 90` | 10 | 5,132 | **F6b** |
| 931104 | `--workload witness --processes 1 --link-delay 100ms --seconds 120` | 12 | 2,271 | none |
| 931105 | `--workload witness --processes 2 --seconds 80 --faults kill_lane,pause_lane,mute_lane,kill_lane_and_controller,chase_lane,lose_the_only_other_copy` | 8 | 10,692 | none |
| 931106 | `--workload witness --processes 1 --reshape --link-delay 30ms --seconds 70` | 7 | 3,035 | none |
| 931201 | `--workload cells --nodes 6 --controllers 3 --rest 1 --rate 100 --faults forgetting --link-delay 30ms --seconds 150` | 6 | 31,632 | none |
| 931202 | `--workload cells --nodes 6 --controllers 3 --rest 1 --rate 60 --faults links,syncs,clocks --link-delay 100ms --seconds 150` | 6 | 58,534 | **P8d, F13** |
| 931203 | `--workload cells --nodes 6 --controllers 3 --rest 1 --rate 100 --faults power_cuts --ext4 --seconds 100` | 4 | 20,042 | none |
| 931204 | `--workload cells --nodes 6 --controllers 3 --rest 1 --rate 100 --faults rot,outages,halts,traffic --seconds 130` | 6 | 43,749 | **F11a** |
| 931301 | `--backup s3 --reshape --link-delay 30ms --seconds 90` | 8 | 2,553 | **R9, R17** |
| 931302 | `--backup folder --restore --reshape --seconds 70` | 9 | 6,562 | none |
| 931303 | `--backup s3 --link-delay 100ms --seconds 70` | 6 | 1,161 | none |
| 931304 | `--backup folder --link-delay 30ms --seconds 80`, small indexes | 4 | 4,451 | none |
| 931305 | `--backup s3 --restore --reshape --seconds 60` | 7 | 5,168 | none |
| 931306 | `--restore --seconds 70`, small indexes | 8 | 7,816 | none |

## After the redesigns of admission and orders, on 66c7aeff

These shared three cores of a machine with a load of about 100. The cells had `--controllers 2 --rest 1 --rate 60 --once`, and the witness `--processes 1`.

| Seed | Workload, and faults or options | Faults | Transactions | Rows broken |
|---|---|--:|--:|---|
| 941201 | Cells: `clocks,halts,crossings` | 9 | 61,808 | none |
| 941202 | Cells: `seats` | 7 | 53,451 | none |
| 941203 | Cells: `overrides` | 11 | 65,148 | none |
| 941204 | Cells: `shapes` | 5 | 36,409 | none |
| 941205 | Cells: `forgetting` | 11 | 67,798 | none |
| 941206 | Cells: `space,rot` | 11 | 67,334 | none |
| 941207 | Cells: `outages` | 13 | 80,046 | **F11a**, as is known |
| 941101 | Witness: `--reshape --link-delay 30ms --seconds 90` | 11 | 5,327 | **F6b**, twice |
| 941102 | Witness: `--seconds 240` | 24 | 51,848 | none |
| 941301 | `--backup folder --restore --reshape --seconds 70 --self-test` | 7 | 14,409 | none, and all 39 planted lies were caught |
| 941302 | `--backup s3 --reshape --link-delay 30ms --seconds 70` | 5 | 1,692 | none |

So the changed `leap` has been dealt, and the data was judged after `replace_dir_down`. F6b again broke only amid splits. One cause may be that a vote which a split bars is given the failure `overloaded`
(`Decision::Misrouted`, in the gateway's `voting.rs`). That was a bug, but [not the cause of these](bugs/split-is-called-overload.md).

## On e6a555b3

A release build of `e6a555b3` had 19 runs, with 161 faults and 507,617 judged transactions. **Its judges found no lost data, wrong result, leak or crash.**
Up to six clusters shared an overloaded machine of 32 cores, so verdicts about time are weak.

| Row broken | What was seen |
|---|---|
| F6b | Four times a light caller got `overloaded` at its deadline. Nothing was applied |
| F11b | A cluster that restarted as a whole once served after 15 s, and not 6 to 8. On a quieter machine five such restarts were in time |
| B2 | After time had leapt by two days, the benchmark that ran beside the check [called 22,853 things wrong](bugs/bench-across-a-leap.md). Every example that it gave was a refusal, of an id that it had dated before the leap |

Each is `lab/outside/check --hopwire FILE --seed SEED`, with these options. `WITNESS` is `--workload witness --processes 1`, and `CELLS` is `--workload cells --controllers 2 --rest 1 --rate 60`.
`NEW` is the same commit with a trial of a next protocol. `--reshape` sets `drop_local_copies`.

| Seed | Options | Faults | Transactions | Rows broken |
|---|---|--:|--:|---|
| 961101 | `WITNESS --upgrade-to NEW --crowd 200 --seconds 240` | 9 | 59,808 | **B2**, by the benchmark's own check |
| 961102 | `WITNESS --controllers 60 --link-delay 30ms --seconds 120` | 9 | 2,672 | **F6b** |
| 961103 | `WITNESS --reshape --link-delay 30ms --seconds 90` | 9 | 2,942 | **F6b** |
| 961103 | `WITNESS --reshape --link-delay 30ms --seconds 90`, on a quieter machine | 12 | 5,862 | none |
| 961104 | `WITNESS --link-delay 100ms --seconds 120` | 12 | 2,517 | none |
| 961105 | `WITNESS --reshape --seconds 90` | 7 | 7,402 | **F6b** |
| 961201 | `CELLS --once --faults overrides` | 11 | 50,557 | none |
| 961202 | `CELLS --once --faults forgetting --link-delay 30ms` | 11 | 80,937 | none |
| 961203 | `CELLS --faults links,syncs,clocks --link-delay 100ms --seconds 150` | 3 | 6,974 | none |
| 961204 | `CELLS --once --faults shapes` | 5 | 46,878 | none |
| 961205 | `CELLS --once --faults seats` | 7 | 59,806 | none |
| 961206 | `CELLS --faults power_cuts --ext4 --seconds 100` | 5 | 20,378 | none |
| 961207 | `CELLS --once --faults outages` | 13 | 55,535 | **F11b** |
| 961207 | `CELLS --faults all_killed --seconds 70`, on a quieter machine | 5 | 13,485 | none |
| 961208 | `CELLS --faults rot,space,halts,traffic --seconds 150` | 9 | 39,046 | none |
| 961301 | `--backup folder --restore --reshape --seconds 70 --self-test` | 8 | 6,487 | none |
| 961302 | `--backup s3 --reshape --link-delay 30ms --seconds 70` | 11 | 3,727 | none |
| 961303 | `--backup s3 --link-delay 100ms --seconds 70` | 10 | 737 | none |
| 961304 | `--backup folder --upgrade-to NEW --seconds 120` | 5 | 41,867 | none |

Later runs are in [the entry on the books](the-books-from-outside.md#the-runs).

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
