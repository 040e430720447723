# Grey failures

A node that is dead is easy to leave. [The runs on real machines](history/faults-on-real-machines.md) found
two ways of being half alive that the others put up with.

## A leader with a slow disk

Held to 20 operations a second, a leader kept the lead for 5 to 12 s, and then got it back while its
disk was still slow. The rule was that a write had waited over 250 ms at every heartbeat for 1.5 s.

**Lowering those limits was not tried.** The wait was measured by the replica's own thread, so it
includes the time until a busy thread looks. A lower limit would unseat leaders for being loaded, and
a change of leader under load costs more than any slow disk has.

What is measured has changed instead (`consensus/src/slow_disk.rs`, `group/resigning.rs`):

- **The log's thread times each sync.** Followers tell their leader in the replies to its heartbeats.
  All three write the same bytes, so the times can be compared.
- **The leader's usual sync is set against its followers' worst**, over the last second. Usual is the
  mean without the two slowest. It must be 50 ms, and twice the worst of both, at three heartbeats in
  a row. The wait is there because followers sync later: if all disks slow, the leader's does first.
- **The leader names its successor and steps down.** An orderly handover would wait for the slow disk,
  and a silent step down costs an election's timeout. What its disk still held back is lost, as in a
  crash, and gateways send it again. A leader whose disk has stalled now does the same.
- **The lead returns only to a quick disk**, and not within 15 s.

In the group's own simulator, on 30 ms links, the worst of ten seeds
(`cargo test -p hopwire-consensus slow_disks -- --nocapture`):

| Each sync takes | Until another leads | Of that, with no leader |
|---|---|---|
| 60 ms | 1,482 ms | 154 ms |
| 100 ms | 1,452 ms | 154 ms |
| 200 ms | 1,449 ms | 154 ms |
| 450 ms | 1,804 ms | 154 ms |

The old rule never replaced a leader at 60 or 100 ms. There is no election in a minute when all disks
slow at once, when each sync anywhere takes 1 to 256 ms at random, when the leader's disk stops for
700 ms every 3 s, or when the leader runs only once in 300 ms.

Once on real processes, on one busy machine: `hopwire bench --controllers 4 --link-delay 30ms --scale
0.01 --rate 2000 --seconds 25`, with 100 ms added to each of one leader's syncs partway through. Its
group had a new term 1.5 s later, and no group had any other election. Every request settled within
2 s. It has not been run on separate machines, nor on real processes under overload.

A disk with fewer than three syncs in 3 s is not judged. At first its last five counted for ever, which
would have kept the lead from an idle group's preferred seat until the load came back.

## A link that fails one way

A node was trusted for as long as anything came from it. So in one run everything that hopped over a
clogged link was stuck for 20 s, while the way back was busy. Three things now deal with that. Each has
a test that failed without it; none has been run on real machines.

- **Only a pong shows that a node hears** (`controller/src/hearing.rs`). A second after it was given
  work it is pinged, and after three pings unanswered it is avoided until it answers one: 1.9 s in all.
  The existing test for silence takes 450 ms, but holding every busy link to that would cost seven
  pings a second on each, and would take a loaded node for a deaf one. This ping waits for company.
- **A program that is lost twice starts in another region.** Writing the test showed a case that no
  ping of the gateway's can find: the last stop cannot send the program home. Every launch took the
  same way, and the client never got a commit. It now takes 1.5 s, each time, if there is no
  [way round](bugs/broken-link.md). Moving at the first
  relaunch would be quicker, but an overload causes those too, and would then cross the regions.
- **A connection that trickles is reset** (`node/src/peer/clog.rs`), once its socket has been full for
  3 s and has taken under 1 MB a second. TCP itself gives up only if nothing moves. The patience doubles
  each time, since on a link that is merely slow a large message would otherwise never arrive.
