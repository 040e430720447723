# Checked from outside

## The problem

The simulator, the model check and `hopwire chaos` were written with the implementation in view. If
their authors misread a promise, the code and its tests can be wrong together. So
[outside/](../outside/README.md) was written from the documents and the running system alone, in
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

The first version passed on commits that [give wrong answers](../README.md#do-not-use-these-commits). Its one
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
three in ten keys in quotes (N2), and learnt the faults below, which `outside/check` still lacks. Its model replayed the whole feed, as in any run.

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

## What is weak

The modelled clients wait for their answers, so their load falls just when a fault bites, and is 200 to 900
transactions a second. Only the crowd is open loop. Faults come one round at a time, so recovery from one is
seldom interrupted by the next. Runs last minutes, and so histories stay small.
