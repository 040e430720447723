# Five seats

**Decision.** The directory has five replicas where there is room, and they move like a controller's. Time always has five
*seats*, each with a witness, however many replicas there are. The replicas share them out, two each at most. A seat that moves
is, to everybody else, a witness that restarts.

| Option | Machines that time survives | When the directory's members change |
|---|---|---|
| Three witnesses, tied to the founding replicas, as at first | 1 | They cannot: a node that held one could never be drained |
| A witness for each voter | 2 | Majorities change, and a node with an old map counts by the old ones |
| Three seats below five nodes, and five from there on | 2 | The number of seats changes once, with the same trouble |
| **Always five seats: 2+2+1, 2+1+1+1, or one each** | 2, or 1 with three replicas | Nothing that a node counts by changes |

Only the first and the last were built. A commit waits as long as before: over 30 ms links, the worst wait at any instant was
60.64 ms with all up, and 60.87 ms with one dead (`directory::wait` in the simulator, three and five replicas).

## The problem
Every node needs [the time](time.md), and it came from the directory's three replicas. So any two of those machines stopped the
whole cluster, and none could be drained or replaced by the balancer. Order rests on any two majorities of witnesses sharing one.
That must hold between nodes whose maps are of any age.

## What was built
- **A reading names its seat,** so a node need not know who keeps it. The directory's log has each seat's keeper and ceiling.
  A new keeper is silent for a lease, and starts above the ceiling. That rule existed already, for a replaced machine that lives on.
- **Who takes a seat** (`clock/src/seating.rs`): a member with fewer than two, if its keeper has left, has been silent for 15 to 20 s,
  or has two while the taker has none. Never one of a bare majority that speaks. So with two of five long dead, a third can restart
  and time goes on.
- Silence is counted in the others' grants. Counted in time, the first grant after a long outage would make all the rest look abandoned.
- **An order is confirmed only once the members speak from all their seats.** Until then the old replica lives on, and renews its lease.
- **A starting witness follows the third earliest** of those that it hears. With three it followed the later of two. A machine that
  stood still may now hold two seats, and a third that joined them would be a majority.
- **Five replicas only if no region gets three,** where there are three regions. With nodes in the numbers 4, 1 and 1, three
  replicas survive the loss of any region and five do not. The balancer adds or removes two as that changes.

## A replica that was deleted
A deleted replica must never answer, or it vouches for an empty log to a peer with an old disk. A controller's is made from nothing
only when the directory says so. The directory's own cannot wait for that: after a power cut of all, the others need its answer first.
And a node with an empty disk and the founding map cannot tell whether it is a member that lost its disk, or one that was removed.

So the catalog is synced before a directory replica is made or deleted, and a retired node marks its folder. A node that has lost
even that makes one only after the directory has not answered for 4 s. By then it has asked other nodes for their catalogs. What
remains counts as the group's one empty disk, and [the promises](../docs/promises.md#assumptions) say so.

## How it is checked
- `lab/spec/src/seats.rs` lets seats move and restart among up to six machines, with one pause, and lets a node hold any readings
  that are in force: 8.5 million states at the largest. Order breaks without any one of four rules, or of the two assumptions about a pause.
  At first the model called "follow the third earliest" needless. It let a seat's ceiling keep up with time while the seat was silent, which no ceiling does.
- The real rule for taking seats is run from every seating, in every order, with up to two of five dead: 380,000 seatings.
  No machine gets three, a majority that speaks is never lost, and none is stuck.
- Most of the simulator's seeds have five replicas where there is room. Those that move replicas move the directory's too: 274 times in the first 600.

| Without | What the scenarios in `lab/sim/tests/sim/directory` saw |
|---|---|
| The ceiling and the silence going with the seat | An upper bound 12 µs below a time that had passed, beside a keeper that stood still |
| Waiting for the seats before the order is confirmed | With two of five dead, a move stopped time or lengthened the wait |
| Taking over a dead keeper's seat | With two of five dead, a move never ended, and a restart stopped time |
| Waiting 4 s before making a replica from nothing | Two founders with empty disks made again the replicas that they had given up |
| Making one at all | After a power cut of all with one empty disk, no time for as long as we waited |

**What failed.** The balancer first moved the directory as it does a controller, one replica to an order. In one seed of 1,800 it was still
moving it 22 s after the last fault. Now one order makes every change that is due.

## What is left
A move takes a lease, 6 s, however little there is to copy. The leader is not moved for the sake of load.
