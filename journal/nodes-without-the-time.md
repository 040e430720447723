# Nodes without the time

**Decision.** A node that holds the directory is ready only once it counts toward the time. A leader that cannot tell the time
hands over to a voter that can. Nodes measure each other's clocks by their pings, and status names one that drifts too far.

| Fault | Already so | Added |
|---|---|---|
| The link between two regions breaks | [Detours](detours.md) carry the polls, and every region serves | Only a scenario |
| A leader reaches its followers, and the directory by no way at all | Its own clients were refused | It hands over after 1 s |
| Every node is restarted in turn, as soon as the last is ready | A stall of 0.8 s, on real processes | Ready waits for the witness. The slowest send took 0.3 to 0.7 s |
| Everything loses power | Time is told 7.3 to 7.5 s after the start | Only a scenario |
| Two clocks are 2,000 ppm apart | A node dropped bounds that it had proved wrong, and told nobody | Status and the log name the machine |

The figures are from the simulator, with 30 ms links (`restarts::` and `timeless::` in `lab/sim/tests/sim`).

## Ready means counting
A restarted witness is silent for 6 s, but its node was ready as soon as its log had caught up. An operator who followed the
instructions restarted the next one meanwhile, and time stopped. Now the node waits until its seats speak. It does so only once
after a start: a replica that takes over a dead one's seat is silent there for 6 s too, and should not lose its clients for that.

The simulator's restart in turn stays under a second without this rule too, since old readings last almost as long as the silence.
What fails without it is a scenario in which two replicas return, say that they are ready, and two others are then lost.

The 6 s themselves stay. A process cannot know that its last incarnation is dead, and not running from a copy of the disk.

## A leader without the time
It can close no time for a reader, and deliver no letter, so its controller served no GET in any region. Its replica now tells
consensus that it is *hindered*, and so do followers in their heartbeats' replies. The lead goes to a voter that has not been
hindered for a second. That second matters: when the directory is lost, every node loses the time, and finds it again, within
moments of the others, and no lead should move for that. With no wait, one did.

## Drift
Counting the readings that contradict a node's bounds would have been less code. But there are no readings while time has stopped,
which is when the operator needs to know, and a count names nobody. So a pong carries the peer's own monotonic clock
(`clock/src/drift.rs`), and a node reports a peer whose round trips prove twice in a row that the two part faster than 420 ppm.
Twice, since a clock that stood still proves it once. Proof needs a gap as wide as the round trip. At 2,000 ppm that is under
a second within a region, and over a minute across 30 ms links. `hopwire status` blames the machine that differs from most others.
