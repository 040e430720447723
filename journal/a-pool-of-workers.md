# A pool of workers

**A node's threads are all alike, and wait in one epoll set. Whichever is woken reads the socket, runs the turns that
follow, and writes what is due.** It calls for a second only if work is still waiting after 250 µs (`server/src/pool.rs`).

| Design | Overhead µs at 1,000 a second | At 8,000 | At 40,000 | p50 ms at 8,000 | p99 ms at 40,000 |
|---|---|---|---|---|---|
| **The reader does the work** | **589, 714** | **186, 223** | 79, 70 | 6.6, 6.8 | 19, 12 |
| The same, waking another worker whenever work waits | 784, 709 | 373, 369 | 103, 119 | 7.4, 6.5 | 21, 10 |
| One thread reads, and hands over to the pool | 820, 950 | 213, 242 | 72, 73 | 7.9, 9.0 | 74, 100 |
| Tokio's threads, with the work inside each link's reading task | 934, 985 | 267, 276 | **54, 58** | 10.8, 10.8 | 42, 19 |
| The same, with no throttle on writes | 660, 678 | 446, 440 | 223, 86 | 1.1, 1.0 | 5, 37 |

These are from a throwaway program around the real transport: six processes of 32 threads on one 32-core virtual machine,
with no link delay and a 1 ms [throttle](packets.md). A transaction is 16 steps of 12 µs, each followed by 850 bytes to a
random node. Overhead is all other CPU, for each transaction. There were two runs of 3 s, while builds kept about ten cores busy.

Tokio was cheapest under load, where it never shares out what one link has brought. That is also what rules it out: a long
program would leave its link unread, heartbeats and all.

## The problem
A process used to be one replica on one thread, with its sockets. That was chosen to make few wake-ups, and the alternatives
were never measured. One replica could not use a second core, whatever it did delayed every message on its node, and 192 cores
settled about what 32 did. Now a node holds many replicas, and any thread may run any of its tasks.

A wake-up is what costs. In the kept design at 8,000 a second, waking a thread and switching to it were about half of the
overhead, and the transport's own code was a few per cent. So a message changes threads nowhere on its way through a node.

## How it behaves
- **Linux wakes the thread that began to wait last.** So a lightly loaded node keeps to a few warm threads. Six real nodes at
  8,000 a second cost 770 and 713 µs a transaction with 5 cores each, and 804 and 741 when each believed that it had all 32.
- **A long turn holds back nothing else.** The other workers still wait on the sockets. Before a turn, a worker sets the alarm
  for the next tick if anything is left waiting, and one worker is kept from programs altogether.
- **Clients have [threads of their own](serving-clients.md),** so no flood keeps a peer's message waiting. Tokio remains there,
  and for handshakes. A connection to a peer leaves it once the other end has proved itself.
- **A replica that meets damage starts again alone** (`server/src/replicas.rs`). A failed sync ends the node, since the log is shared.

**Where it does badly.** It cannot tell a worker that is busy from one that is waiting for a core, and wakes another for both.
With 36 nodes on 32 cores, offered 40,000 a second, it settled 25,900 when each node was told of one core, and 11,900 when each was
told of 32. Give nodes that share a machine their share with `--threads`, as `hopwire dev` does.

## A wrong guess
A busy link could be left unwatched and read at each tick, since what it brings cannot leave before then anyway. That should have
saved most wake-ups for nothing. On real nodes at 8,000 a second with no link delay it saved 17% of the CPU, and added 1.8 ms to a
p50 of 10.8: the work no longer ends before the tick. With 30 ms links it saved nothing, and added 2 ms. It was dropped.

## The injected delay
Waits are judged in round trips of the link, so a sloppy delay would blur every result. Tokio's timers were 1,164 µs late at the
median, and a `timerfd` rounded up to 250 µs was 200 µs late. That, and a clock that counts suspension, tie the node to Linux.

A batch closes when it would have been written, and is held at the sender for the delay (`server/src/peer/queue.rs`). So a node
that is killed takes its last 30 ms of messages with it. News of a closed connection is delayed too, or failover would look faster
than distance allows. The probe that measures the link shares the delay, but no worker and no throttle, so load does not flatter it.
