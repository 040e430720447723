# Catching up

**The sender offers its whole checkpoint, as a manifest and then files. The receiver reads the manifest, and asks for the first
chunk that it lacks.** So a laggard gets only what it missed, an empty replica gets nothing that its leader has dropped, and an
interrupted transfer resumes, even after a power cut and from another peer.

| Option | For an absence of a minute, after a day | Why not |
|---|---|---|
| Keep more log in memory | 500 MB of memory | Any limit is some outage's length |
| Read old log back from the disk | 500 MB sent, and every command applied again | The follower must apply faster than a leader that is nearly full |
| Send the missing history, and all the leader's indexes | 360 MB, and 25 GB | Still in proportion to history |
| Send the history after the offset that the receiver names, and let it index that | 360 MB | Built first (`0650a44`). An empty replica needed all of history before it could vote, and nothing resumed |
| Adopt the manifest at once, and fetch the files afterwards | | Two such replicas would be a majority that holds nothing. One lost disk would then lose commits |
| **Send the files that the receiver lacks, indexes included** | 140 MB of history, and the runs merged since | Built |

The figures are estimates from the busiest controller's rates: about 8 MB a second of log, and 6 of history before compression.

## The problem

On [sixty controllers](history/results-sixty-controllers.md#faults-at-40000-a-second), a region that had
been away for 15 s cost transactions for a minute after it came back. The busiest controller writes 64 MB
of log in six seconds, and keeps no more. So its returning replica needed a snapshot, and a snapshot was
the whole archive: every block of history and every run of both indexes, of which it lacked a few per cent.
After a day at that rate it would have been half a terabyte.

## Why it works

Replicas [cut the same files](sealed-segments.md), and each has a digest. A file whose name and digest the receiver has
is not sent. The others are written under names that say exactly which bytes they are, and synced a chunk at a time, so
only a file's last chunk need be sent again. One manifest then adopts them all. The replica may go on applying meanwhile.

A segment's digest covers every segment before it, so one comparison says that the receiver's history is the beginning
of the sender's. A difference is damage. At first the disk was then set aside, [which could lose commits](damage.md). Now the
transfer starts again, and a difference that keeps coming back stops the replica.

A new replica gets every receipt and tombstone before it votes. Letting those follow would need a state in which a replica
votes in Raft but cannot judge. They are a seventh of the history's size, and sending and receiving cost 1.6 s of CPU for
each GB. With eight chunks of 1 MB in flight over a 60 ms round trip, a replica of 12 GB
[was sent 2 GB, and was ready in 19 s](history/results-long-runs.md#filling-an-empty-replica).

## What the first design gained

    lab/measure/catch-up OLD NEW --history 130 --pause 45 --after 25

That is three controllers at 8,000 a second with 30 ms links. The two versions ran at the same time on eight cores
each, three times, and changed cores once. The follower had 435 MB of 568, and every request was in time.

| | Caught up after, s | Cold p99, ms |
|---|---|---|
| The whole archive (`942e268`) | 11.2, 11.7, 11.7 | 215, 219, 219 |
| The difference (`aad67ff`) | 3.1, 3.6, 3.6 | 215, 218, 218 |

The first grows with the history, and the second only with the absence. With a pause of 25 s the log sometimes
still reached back, and the old version then took 2.6 and 3.2 s by replaying it.

On twelve controllers and 39 machines, a region was cut off for 20 s at 40,000 a second. Its busiest
replica had about 1.5 GB of history, and took the rest in 4 s. One second of the return had 5% late.

## What a reader found in it

Somebody who had not written it planted 24 bugs. The tests caught 13, and ten more once they were
sharpened. The last is a missing sync, which only a cut of power can show. They also found:

- A block with good checksums and an empty object's name made the index's library panic.
- An import lays large runs on top of small ones, which would never have been merged. The rule that mended
  that let one huge merge hold up all the small ones.
- Merging waits for the writer to be idle, which on a fast link it never is: 715 MB left 88 runs. Merging at
  every block left 17, and took twice as long. It now merges only above 64.

## The run that was to confirm it found two more faults

In that same run we emptied a follower of the busiest controller. After 8 s, **no transaction that needed
that controller settled, for the 33 s to the end**, and its leader grew to 1.5 GB.

**The leader kept all the log that piled up during a transfer.** That was deliberate, for otherwise a follower
would have needed another whole snapshot as soon as it had one, for ever. But a day's history would take
hours to send, and the leader would have died of it. A second snapshot is now only the difference, and each
is shorter than the last if the link is faster than the history grows. So the leader keeps 96 MB more at first.
[Shorter proved not to be enough](what-a-long-run-showed.md#snapshot-after-snapshot).
The released node kept at most 96 MB more, and [twice the checkpoint](bugs/one-snapshot-after-another.md).

**Admission could not see slow commits.** The counters said that the leader had gone on voting Yes, about
30,000 times a second, and that the votes had been withdrawn. We tried to make it happen again:

| Beside the emptied follower | Result |
|---|---|
| Four controllers at 25,000 a second | All within 2 s |
| At 31,000, which filled the other follower's thread | Its gate held back 3% of one region |
| The leader's link capped at 300 Mbit/s | The same, 17% |
| Twelve controllers at 40,000 again, on other hosts | All within 2 s. 550 MB took 17 s |
| The other follower's disk capped at 12 MB/s | **The same collapse:** 58% of all settled, against 57% |

Our first guesses, the leader's processor and its link, were both wrong, or at least not enough. The gates
watch probes, and no probe waits for a disk. With one useful follower, commits fell 5 s behind while the leader
admitted all that it could judge. Whether a disk was the cause the first time, we do not know. A log thread
that gets no processor would look the same, and that leader's machine was the busiest.

So a leader now times its commits, and what they take beyond a round trip and 200 ms counts as lag, at its
followers too (`abc2ee9`). With that disk capped, one run of 20 s each:

| | Cold within 2 s | Entries not yet committed | Votes a second | The leader's log grew by |
|---|---|---|---|---|
| Before | 58% | 170 to 510, and never fewer | 18,000 to 34,000 | 173 MB |
| After | 66% | Back under 20 between stalls | 750 to 21,000 | 73 MB |

About half of the traffic does not need that controller, so of what does, about a sixth settled before and
a third after. **That is a recovery, not a cure.** A disk so slow stalls for seconds at each checkpoint, and
the gate takes seconds more to open again.

**It costs something on disks that are always very slow.** In the simulator, at 1,000 a second on one controller,
syncs of 70 ms lose nothing. At 100 ms only 600 a second settle, and at 150 ms 550, where all did without the
rule. A slack of 400 ms made those 1,000 and 750. We kept 200: a gate steering to 500 ms leaves a vote
almost no time before it is withdrawn, and such disks are a hundred times slower than [sizing](../docs/sizing.md) asks.

Its first form failed 2 seeds of 20,000. A quiet follower probes once a second, so it believed arrears that had
long been made good, and turned away the first request after a fault. The probes' own readings already had a
rule for that, four lines away.

## What is left

- The leader sends the files. The other follower has more time.
- A long run that was merged during the absence is sent whole, though the receiver has most of its parts.
- None of this has run on sixty controllers.
