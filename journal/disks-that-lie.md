# Disks that lie

## The problem
Raft is safe only if a replica remembers its votes and the entries it acknowledged. A replaced disk
remembers nothing. A restored one, or a log that silently lost its tail, remembers some of it and
looks exactly like a current disk. The promise is that such a node catches up before it votes or
answers, and since it cannot know that it is one, *every* start has to be treated as suspect.

Prototypes before the project, on a model of Raft with one bad disk at a time: plain Raft was unsafe
in 4,920 runs of 18,020. Guarding only against empty disks left 3,425. Asking both peers at every
start left 0 of 16,683. That model had no snapshots, no liveness check and no fence.

## The rules
They are in `crates/consensus/src/rejoin.rs`. A replica asks both peers for their term and last log
position, and takes no part until both answer. It adopts the highest term with the vote spent. It
elects only a log at least as new as the highest position reported, the *bar*. A peer answers only
after it has shut out the asker's earlier lives and forgotten their acknowledgements.

The price: with one replica dead, a second that restarts waits for it, or for the operator's word.
[Demoting the dead one](changing-members.md) has since cut that risk to the first 5 s.

## Fences: three options
The starting design has each peer *durably* fence the asker's earlier incarnations. That needs an
order among incarnations. The first two options were rejected on paper, and only the third was built.

1. **Count starts on the replica's own disk.** A restored disk counts the same number again.
2. **Ask the peers for the highest number they know, claim the next, and have them sync it.** It
   works until a peer is wiped, which wipes its fences too. It needs a tie-break for claims that
   were delayed, a way out for a life that a delayed claim has locked out, and a sync in each answer.
3. **Keep nothing on disk.** Each life has a random name, and a replica listens to one life of each
   peer. It admits a new one when that echoes a challenge, and then draws a new challenge. Whoever
   echoes was alive after the last admission, and so is later. A replica that starts has admitted
   nobody, so restarting or wiping it *strengthens* its fences.

The third costs two round trips at a start, as the second would, and 17 bytes a message. It rests on
two assumptions: the seed differs at every start, and peers reach only one process in each seat.

## The bar can deadlock a healthy group
The bar may rest on an entry that only the leader had. If that leader is then wiped, no log can
reach the bar, and the replica that holds the best remaining log may not stand. All three are up,
only one disk lied, and nobody is elected. So a replica that is below its bar and has no leader
keeps asking, and takes the newest answers. That is safe, as a sound disk never gives up a committed
entry. At first that let *two* lying disks lose an entry in silence. Now each
[saves how far it has reached](bugs/vouching-for-a-forgotten-log.md), and
[the directory remembers that too](bugs/old-disk-beside-an-empty-one.md), so the group stops.

## Does each rule earn its place?
`crates/consensus/tests/group` runs three replicas through 80 random faults a seed (crashes that lose
unsynced writes; empty, old, truncated and holed disks; cuts, pauses, stalls; lost, duplicated and
late messages), then demands that they heal. Each rule was taken out in turn, with
`SEEDS=0..3000 cargo test -p hopwire-consensus`, split over ten processes:

| Taken out | Seeds of 3,000 that fail | Mostly by | A scripted test fails too |
|---|---|---|---|
| Nothing | 0 | | |
| The second peer's answer | 193 | applied sequences differ | yes |
| Adopting the term | 7 | two leaders in a term | yes |
| The spent vote | 2 | two leaders in a term | yes |
| The bar | 533 | applied sequences differ | yes |
| The last position, for the commit index | 323 | applied sequences differ | yes |
| The fence | 6 | various | yes |
| The challenge (admit whoever greets) | 575 | a replica never catches up | yes |
| Letting a follower's progress go back | 7 | various | yes |
| Asking again below the bar | 11 | never heals | yes |
| An empty log is never elected | 0 | | yes |
| Syncing before acknowledging | 26 | applied sequences differ | no |

Random faults are poor at finding the fence and the spent vote, which is why each has a script. The
spent vote matters less than the prototypes' 115 suggested, probably because the fence and the bar
cover most of its cases: a winner's report includes its unsynced first entry, which bars any rival.

## What failed
20,000 seeds were clean and I believed it done. Then one planted bug, which could only cost
liveness, also produced one *divergence*. That could not be the plant's doing. 96,000 seeds of the
real code gave four more (36796, 75227, 83936, 85299, kept in the test).

A damaged log with a hole was dropped in memory, and was to be cleared on disk if its last position
had changed. When it happened to end exactly at the checkpoint, the position had not changed, and
the hole stayed on disk. The replica caught up, acknowledged entries, and counted as sound. At its
next ordinary restart it stopped reading at the hole, and so became a second lying disk. The check
now counts the entries that were kept. After the fix, seeds 0 to 149,999 are clean (135 s in ten
processes, on a busy machine). The lesson: 20,000 seeds can miss a bug that loses data.

Dropping what follows a hole was itself a mistake: it turns damage into an old disk, of which a group can
bear only one. Those entries are now kept, and [the hole is filled from a peer](damage.md).

## Ahead: a follower that commits by itself
A follower that has synced an entry in the entry's own term knows that two of three disks hold it,
because the leader syncs before it sends. It is not switched on. It is one condition in
`Group::handle_synced`, tried here to see how it sits with the rules above:

```rust
if self.raft.state == StateRole::Follower && self.raft.leader_id != 0 && last.term == self.raft.term {
    self.learn_commit(last);
}
```

| Variant | Seeds that fail |
|---|---|
| As above | 0 of 50,000 |
| Without the fence | 2 of 3,000 |
| In any term | 8 of 3,000 |
| With the leader sending before it syncs | 16 of 3,000 |
| Without the test for a known leader | 86 of 3,000 |

The last is a trap that the starting design does not name: a leader that steps down within its term
is a follower whose own entries are still syncing, and nobody else has them. The rule also needs a
report to include unsynced entries, as they may be synced and committed just after it is sent.
