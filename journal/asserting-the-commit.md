# Asserting the commit's invariants

**Decision.** A replica asserts, in releases too, that it has synced what it says, counted what it commits, and applied in order. The assertions are in `crates/consensus/src/group/invariants.rs`.
They judge only the replica's own conclusions, and never what a peer says.

| Option | Against | |
|---|---|---|
| Leave it to the simulator's judges | A change for speed can break the order of syncing and sending on a path that no seed takes. The crate had three assertions | As it was |
| Assert only in debug builds | The builds that hold money would check nothing | Not built |
| Also assert what peers say, such as one leader for each term, or acknowledgements that never fall | A peer with an old disk breaks those without any bug. A panic stops the node, so one bad disk could stop its healthy peers | Not built |
| **Assert the replica's own conclusions, with a count of their own** | 7.7% more instructions in consensus alone | Built |

## What is asserted, and the bugs that were planted

Each bug was planted alone, and the storms and scenarios of `crates/consensus/tests/group` were run for up to 12 s. Each of the 18 tripped the assertion beside it.

| Assertion | Planted bug |
|---|---|
| An entry is synced before it is sent or acknowledged | A leader's append, a follower's acknowledgement, or its word to the other followers does not wait for the log (three bugs) |
| A vote is synced before it is sent | A vote waits for nothing |
| A term is synced before anything is said in it | A request for votes waits for nothing |
| A term is synced before it is claimed | A claim does not wait for the disk |
| A term never falls | A replica that rejoins takes the term of its last entry |
| Without a landmark, a commit is on the disks of three members | A full group commits on two |
| A landmark is on the disks of two members | It is asked for on one |
| A landmark is an entry of its own term | It is asked for under an earlier term's members |
| A commit of the directory is on as many disks as a majority has | The leader counts only itself |
| With more than three members, it is on three disks | A bare majority will do |
| A leader commits by counting only an entry of its own term | It commits any entry that a quorum has, which is the trap in figure 8 of the Raft paper |
| Only a committed entry is applied | All that is synced is applied |
| An entry is synced here before it is applied | All that is committed is applied |
| A leader serves only once it has applied all of earlier terms | It serves at once |
| A leader writes only in the term that it has won | A later term does not end its leadership |
| An entry leaves the log only once a durable checkpoint covers it | All that is applied may be trimmed |

A nineteenth bug, which was planted by mistake, let the commit index fall. It tripped the assertion that an applied commit is never taken back.
No bug was planted for the four that remain: that entries are applied in order, that terms never fall along the log, that no entry is of a later term than its replica, and that the log holds all that is committed or yet to be applied.

## What they miss

- The check of a message goes by the highest index that the disk has ever held in this run. So it misses an early acknowledgement of entries that replace a longer, synced end of the log.
  The library's own figure is exact about that, but lags when a later leader overwrites part of a write that is under way, and would then stop a healthy node.
  The check of applying first used only the same loose figure. With its planted bug, 22 storms then diverged without tripping it. It now uses both.
- A count of copies trusts the acknowledgements that the replica has recorded. It would not notice one that was kept from a peer's earlier run.
- The rules for who may be elected or granted a term are not repeated. They rest on what peers say, and [the model](the-model-check.md) checks them.

## Cost

`cargo run --release -p hopwire-consensus --example entry_cost` runs three replicas through 300,000 entries, with instant disks. Under `valgrind --tool=cachegrind` it took 14.38 billion instructions before, and 15.49 billion after.
That is about 1,200 more for each entry on each replica. The machine was too busy for wall times to show it: three alternate runs gave 6.5 to 7.5 µs an entry before, and 6.3 to 9.9 µs after. The cost in a whole node was not measured.
