# A node is a set of tasks

**Decision.** A node is a set of state machines with mailboxes, and any thread may give any of them a turn. Programs
run beside them, and never wait for one: a program that finds a replica in its turn is queued *at* that replica, which
reads the object for it.

| How a program reads | On six machines of 8 cores, offered 50,000 a second |
|---|---|
| On the replica's own thread, as before | Not built again. One controller was one core, and topped out at 20,000 a second |
| On any thread, waiting for the replica's lock | 37,000 settled, with the machines 55% busy |
| **On any thread. If the replica is in its turn, the read joins its mailbox** | All settled, with a p50 of 100 ms |

## The problem

A process used to be one replica on one thread, with its own connections, log and caches. 192 cores settled about what 32 did.
The code showed it too: gateway and controller shared one `Context` of 23 fields, which was in 133 signatures, and 29 files
imported each other in a circle. Nothing could be moved to another thread, since everything could reach everything.

## What was built

A task gets two things for a turn. `View` is what the node knows: the time, the catalog, which peers seem alive. It is read
without a lock, and stands still for the turn. `Outputs` collects what the task wants done. So `gateway` and `controller` are
separate crates that cannot import each other, and talk by the same messages whether or not they share a node.

A task is in the ready queue at most once, and takes all that has arrived. So batches grow with the load by themselves, and the
old node's rests between turns could go. The simulator runs the same scheduler from one thread, and picks among ready tasks at random.

## What failed

**Waiting for the lock looked harmless.** A read holds it for a microsecond or two. But a replica's turn holds it for as long as its
batch takes, which under load is milliseconds. Every transaction needs the largest firm's controller, so within one such turn all the
threads were asleep on its lock. They woke together, the next batch was larger for the wait, and so on. On one large machine this hid
among spare cores. On machines of 8 it showed as a queue of programs 60 to 200 ms long, on a node that was half idle.

Now a flag says that the replica is in its turn. A program that sees it is suspended, as for a hop, and the replica does the read at the end of
its next batch. At 8,000 a second that happens to one transaction in five. A program that has already read a great deal does wait, since
suspending it would cost more.

**We guessed that the allocator would not matter** once the data path allocated less. But what one thread allocates another now frees.

| Allocator | Share of the profile | User time of a node at 50,000 a second |
|---|---|---|
| mimalloc | 15% | 3.25 cores |
| **jemalloc** | 5% | 2.65 cores |

**Messages are not read in place,** though the design asked for that. They are decoded into owned values on the thread that
read the socket, which keeps `unsafe` and lifetimes out of every task, and is outside the serial part.
