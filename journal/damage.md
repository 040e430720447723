# Damage costs what is damaged

**A replica repairs the damaged part in place, and keeps everything else.** A block of any file comes from the peers or
the archive. A run of an index that they lack is made again from the history. Every file corrects one flipped bit by itself,
and a log that has lost more keeps what follows the gap and fetches the rest. A scrubber looks for all of this in
the background. [The promises](../docs/promises.md#damage) say exactly what is survived.

| Option | Three replicas, each damaged somewhere | One damaged, one empty, one behind | |
|---|---|---|---|
| Set the disk aside, and catch up as an empty one | The group never comes back | Commits are lost | What we had, since `a71db61` |
| The same, but only once both peers are ready | They wait for each other | They wait | Rejected on paper |
| Fetch the block from a peer that finds its own sound | Fails if all three are hit in one block | Survived | Rejected on paper: our reproduction does just that |
| Parity on each disk | Survives a bit, but not a lost file | The same | Rejected on paper: every write would pay |
| **Fetch unchecked bytes from both peers, and check each block here** | Survived | Survived | Built (`37f2303`) |

## The problem

Any bad checksum had one cure: move the data aside and start empty. That turns one bit into a lost disk, and a group
can bear only one lost disk. Nothing read old history, so the bit could lie for any length of time in a replica
that said it was ready. Two reproductions showed what follows.

- A leader had one bit flipped. It committed 100 payments with one follower, which then came back empty. Sending
  that follower its history, the leader met the bit and set its disk aside. The payments were debited on another
  controller, and never credited on this one.
- Bytes 40, 140 and 240 were flipped, one on each replica. An audit read them, and all three started empty.

Now the first ends with both balances right, and the second with a sound audit. In both the scrubber can get there first,
so the tests also turn it off, or do the harm where no peer can be reached.

## How it got past the checks

- **The assumption excused it.** We promised to survive one bad disk in a group "until that replica is ready
  again". `hopwire chaos` kept to that, and a replica with unread damage was ready at once.
- **Chaos flipped one bit, in a node that was down,** and only as one choice among many. Two that lay unread on
  one group, or one beside an empty disk, needed more luck than a short run has.
- **The simulator's disk could not be damaged.** It could be old, empty or short, which were the cases we had thought about.
- **A test pinned the defect.** It flipped a bit in old history, and waited for the replica to be restored from a peer.
- **The store's tests stopped at "damage is reported".** Nobody asked what the report would cost.

## What is repaired, and how

**Blocks.** Replicas [cut the same files](sealed-segments.md), so the damaged replica asks both peers for a block by its
name, and they send whatever they have, sound or not. It tries each copy, then the majority of each bit, each of those with one bit
corrected, and then the beginning of one copy with the end of another. A guess counts only if it passes both the CRC of the stored
bytes and the hash of the plain ones. That needs no leader, and a peer that is itself damaged still helps. A copy that
another version of zstd compressed is compressed again, and put at the end of the file if it no longer fits. An export waits at
damage until it is repaired, so none is passed on.

**Runs of the indexes** are fetched in the same way. But it is usually a merge that finds a run's damage, and by then the peers
have merged theirs away. So once a peer has none to give, the run is made again from its segments, by the code that first made it.

**The manifest and the log** differ too. The manifest is kept twice. But a bit flipped in the log's *last* batch looks like a
torn write, and the entry in it may be flipped on all three replicas: a quiet directory's log is mostly one
deployment. A CRC tells which bit flipped if only one did. A torn megabyte would pass that test one time in 500, so a
second hash confirms the correction. A running node that finds its log damaged copies out what is sound, and
[only the groups that were hit](one-log-for-a-node.md) write theirs again from memory.

**A gap in the log** is filled backwards from the first entry after it, from any log that Raft's matching rule says
is the same, or from a peer's checkpoint. Meanwhile the replica neither votes nor stands, but reports the true end of
its log, so that no peer that restarts elects a shorter one. If both peers are sure that they never had the later
entries, those were not committed, and are dropped. Without that rule, damage near the end of a leader's log in a power cut would stop
a group whose other two disks were perfect. A peer that came back empty cannot be sure, and then the group stops and says so.

**Damage in the middle of a vote or a commit** leaves the replica's memory half changed. Making every such step
resumable would have touched all of the controller. Instead the replica starts again inside its process, on the same
disk, and applies nothing until that part is repaired. Reads and travelling programs only wait, or go elsewhere.

## What we got wrong

- **We first meant a replica that awaits a repair to sit out, as one with a gap does.** On paper that deadlocks. It may have
  the longest log, so that nobody else can be elected, while the bytes that it needs are ones that its peers will write
  only after an election. So it votes, and may lead until a peer can.
- **Starting again made it wait for both peers,** as every start does. A scenario with one link cut then committed nothing.
  But the process has had the disk all along. If the log still has that replica's last entries, one peer will do.
- **Summaries that were made again could end a block elsewhere than the manifest said.** The next start would have cut the
  two files at different places, with every checksum good. We saw it while explaining another test's failure.
- **Joining two copies tried only their first 16 differences,** which is no use if one has lost a page.
- **In the simulator, rot that nobody read outlasted the faults,** since it has no scrubber. Seed 255 met some in the calm,
  started a replica again, and lost a request. That is allowed, but it is not calm, so healing now includes a scrub.

[A second hostile review](a-second-hostile-review.md#damage) then found eight defects in it.

## What we ran

All but the store's own test is from before sealed segments, when history was one file of checksummed entries.

`hopwire chaos --faults kill,pause,partition,disk,rot --seconds 30 --controllers 2 --rate 500`. The new fault flips a bit
in half the files of each running replica of a random group. It knows nothing of their formats. The old code is `ed27496` with
only that fault added, less its wait for the scrubber.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Old code | A group is lost | A group is lost | Passes | Passes | Passes | A group is lost |
| Disks that it set aside | 5 | 5 | 1 | 1 | 8 | 3 |
| New code | Passes | Passes | Passes | Passes | Passes | Passes |
| Bits flipped in that run | 30 | 25 | 7 | 13 | 13 | 18 |

Each of the three failures followed a restart of the damaged group. None was the silent loss of the first reproduction,
which needs a lagging peer as well. Three more runs of a minute, with only `rot` and `partition`, passed on the new code, with
306 flips and 159 findings. Three of those made a replica start again. Findings are fewer than flips because files are
replaced or emptied first, and the stamp and the cached catalog are read only at a start.

| | |
|---|---|
| Simulator, seeds 0 to 9,999, two in seven with rot and gaps | 4,113 reads met damage. Gaps were narrowed by entries 26,377 times, closed by a checkpoint 3,155 times, and given up 80 times. One seed failed, 4944, which has neither fault: a node spins on a generated program |
| Consensus alone, seeds 0 to 19,999, with holes in logs | Clean |
| The real store, ten groups with a byte spoiled in every file of every replica, half of them with only two replicas | Every answer right, and all files equal again |
| Eleven planted bugs | Ten were caught. The other, applying while a repair is awaited, got a scenario that catches it |

## What is left

- What the scrubber costs at full load is not measured.
- If both manifests are beyond repair, the history is fetched again, though it may be sound. [It stays meanwhile](bugs/start-cuts-off-history.md).
- Damage that nobody can repair costs a whole block of 64 KB, where it used to cost one entry. If that is in a segment
  that has no runs yet, a replica that restarts can answer nothing, since it reads those segments to find its heads.
- Two replicas that each lose more than a bit of the same last batch are two old disks.
