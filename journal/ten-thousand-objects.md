# Ten thousand objects

**Decision.** A transaction may read 10,240 objects. A program names those that it is about to read with
`prefetch`, which is only a hint. At the first of them that is not at hand it is suspended, and its host
asks every owner for copies at once. It then reads them one by one, as it always did.

| Option | For 10,000 accounts on 12 controllers | Against it |
|---|---|---|
| Only raise the limit | About 9,000 hops, each carrying all that was read so far | Quadratic. Not built |
| Reorder the reads, and hop to each controller once | 11 hops, one after another | The whole program travels 11 times, and with homed placement 11 crossings add up. Not built |
| A call that opens many, and returns their handles | One suspension | A second place to suspend. What it reads, and where a limit cuts it short, become part of the verdict, so the lane, the audit and `hopwire test` must each do the same. Not built |
| **A hint, and copies brought to the program** | One suspension, and one question to each controller | Each id is parsed twice, and a copy may go unread |

## The problem

The limit was 1,024, and had been since the first VM (53c5767). A payroll met it. It was a limit on hops in
disguise, and it hid work that grew with the square of the objects:

| Where | What | Now |
|---|---|---|
| `open` | Searched the footprint, and charged 4 fuel for each object in it: 200 million for 10,000, four times a transaction's fuel | A table beyond 16 objects, and 50 fuel |
| Resuming | Searched it once for each object, to refuse duplicates | The same table |
| Both SDKs | A linked list of the objects in hand | A table by handle |
| `fuel.rs`, `hop.rs`, the audit | Searched the claims for each read, the hot objects for each claim, the record for each missing entry | Paired, a set, sorted |
| The lane | Lists of its reads at a cut and of what it created | A map, a set |
| A leader's grants | Searched the lane's pending batch for each object | Indexed once a batch |

Arguments could be 64 KiB, which is 2,500 of the benchmark's ids. They can now be 512 KiB. The number of JSON
values stays at 65,536, since that is what bounds the memory for parsing. Fuel, the program's memory and the
4 MiB that it may read did not change. A test runs 10,000 ids of 48 characters within them. Objects that
average over 400 bytes meet the 4 MiB first.

**How it got past the checks.** It was a documented limit, and the one test of it was satisfied. Nothing
ran near it on a cluster: the widest transaction that the benchmark sent had 200 objects.

## Why a hint

The verdict must not depend on where a program was suspended, because the audit runs it again in one place.
With a hint there is nothing to prove. The footprint is filled only by `open`, in the program's own order, and a
copy is just another way for that read to be answered. The audit and `hopwire test` did not change for it. Nor did
the lane: the scout that it sends for the first missing object carries the hint, and gathers at its first stop.

It also leaves the host free to do less. An answer is cut short when it has used its share of 8 MiB, and the
rest is gathered when the program gets there. A silent replica's sibling is asked after 200 ms, and after
twice that the program goes on with what has come. Only the controller that it is waiting for can stop it.

And it leaves the host free to guess. Raising the limit alone would have turned a prompt refusal of the plain
loop into thousands of ever larger hops. So after eight hops, if the object wanted is in a list of 256 ids or
more, in the arguments or in a field, the host prefetches the rest of that list.

A copy comes with its object's mark, so a doomed vote is still skipped. Whoever sent copies takes part in the
vote. Serving them takes the payer's turn and counts against its quota, at both ends. One run may be sent about
32 MB, after which it hops, and the programs waiting at one replica may hold about 250 MB.

## What was measured

In the simulator, on 12 controllers and 30 ms links, paying 10,000 takes one gathering, one resumption and one
vote. The plain loop takes 8 hops. Seeds 0 to 1,500 gathered 21,153 times, and sent questions again 34,763 times.

On processes, at scale 0.2 with 30 ms links. The machine's 32 cores were shared with builds and other clusters,
so each line is one noisy run, and the check found nothing wrong in any:

| Traffic | Beside it | Load average | Its p50 / worst, ms | Cold p99, ms |
|---|---|---|---|---|
| `skewed`, 2,000/s | `payroll:0.5` | 39 | 107 / 137 | 66 |
| `skewed`, 8,000/s | `payroll:0.5` | 36 | 116 / 207 | 101 |
| | `payroll:0.5` | 44 | 200 / 274 | 140 |
| | nothing | 50 | | 205 |
| | `payroll:0.5`, twice | 87, 89 | 338 / 778, 465 / 803 | 4,031, 2,392 |
| | nothing, twice | 85, 85 | | 332, never |
| `fills`, 3,000/s | nothing | 41 | | 246 |
| | `bonus:0.3` | 36 | 424 / 449 | 334 |
| | `bonus:0.3` | 62 | never | never: 25% in time |
| `fills`, 6,000/s | `bonus:0.5` | 45 | 1,557 / never | never: 59% in time |

## What failed, and what is left

- At first any controller that was asked could fail the program, although it might never read there. A hint had
  become a dependency.
- At first each gathering threw away the copies of the last. With large objects on one controller and many
  small ones elsewhere, its share of the room shrank each time, and 21 objects took seven gatherings. Keeping the
  copies made it two.
- `bonus` rewrites the very 10,000 objects that all of `fills` rewrites. While the lane holds them, the whole
  of the traffic goes through the lane, and what met it is marked hot for 5 s more. If that is beyond the lane's
  ceiling, it stays overloaded for as long as bonuses keep coming.
- A chain of 10,000, in which each object names the next, cannot be prefetched. It is allowed, and hops on after its
  request has timed out, in its caller's turns. Before, it was refused at 1,024.

## A loop over computed ids

A loop over `lot:1`, `lot:2` and so on has no list to read ahead in, and each of its hops carries all that it has read. Once it has read 256 objects, the host now looks for a number in the id that has moved
by equal steps, and prefetches three ids for each object read so far. With 30 ms links and six nodes, such a loop over 1,000, 3,000 and 6,000 objects took 0.28, 0.29 and 0.34 s. The first two had taken 0.48 and 2.3 s.
A loop over hashed ids, or along a linked list, still hops, and its cost is still quadratic.
