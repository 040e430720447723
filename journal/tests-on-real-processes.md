# Tests on real processes

**The problem.** A simulator cannot show that the sockets, threads, files and signals around the
controller keep its promises. That takes real processes, a dozen for each test, with several
clusters starting at once, on anything from 2 cores up. Such tests are known for three things:
ports that collide, processes left behind, and passing whatever the system does.

## Ports
A node must know its peers' ports before any of them starts, and must get its own back after a kill.

| Option | Verdict (reasoned, not measured) |
|---|---|
| Bind port 0, note the port, close it | It is in the range that outgoing connections use. Nodes dial each other all the time, so a dead node's port can be taken |
| Hand listening sockets to the children | A killed node's port would go on accepting, which no crash does. And `command` in `dev.json` would not work by itself |
| Lock files | They need a folder that all users agree on, and cleaning |
| **A port outside that range, with the UDP port of the same number held as its lock** | Chosen. The kernel arbitrates, TCP stays free, and the lock ends with its holder |

A program that knows nothing of the lock can still take a dead node's port. The node then says so
and stops, and a cluster that resumes moves that node to other ports.

## Children
`PR_SET_PDEATHSIG` fires when the *thread* that spawned the child ends, which is wrong under a
thread pool, and it needs `unsafe`. A child that watches its standard input cannot do so while it is
paused. So the nodes join the process group of a one-line shell script, which waits on a pipe from
the parent and then kills the group. A test pauses one node, kills `dev` with SIGKILL, and sees
every port come free.

## Can they fail?
Every fault test passed the first time that it ran, which proves little. So six bugs were planted,
one at a time, each against the tests meant for it:

| Planted | What a test said |
|---|---|
| A leader does not validate reads | An account is overdrawn |
| A read at a cut ignores pending writes | Money is not conserved at a cut |
| Receipts are never consulted | A resend got another answer; a refused key committed |
| A restarted replica rejoins after hearing one peer | Two replicas without the payment answered with the old balance |
| The log is acknowledged and never written | After every node was killed, payments never resumed |
| Participants never ask about an attempt in doubt | Objects stayed held after their coordinator died |

One test did not notice its bug: reading from each node just after an acknowledgment passed with
pending writes ignored. Probably the outcome reaches the replicas before the read does on loopback.

Two gaps showed, and got tests:
- Without read validation money was *still conserved*, because tallies are appended as deltas. Only
  the overdraft gave it away. Rivals now also rewrite a plain field, and no update may be lost.
- The first disk tests were too short for a checkpoint, so they only tested catching up from the
  log. `checkpoints.rs` writes until every replica has one, and demands that a restore was counted.

**What they cannot show.** SIGKILL leaves the page cache alone, so a missing `fsync` passes here.
A failing disk is stood in for by `RLIMIT_FSIZE`, which gives `EFBIG`. A full one is a small tmpfs.

## Time
No test asserts a speed. They wait for a count of commits or for a state, and 90 s only turns a hang
into a failure. One cluster runs for every four cores, and six at most.

`cargo test -p hopwire --test processes`, on a 32-core machine busy with other work (load 40 to 70):
51 tests took 29 to 36 s in each of five runs. The first 44 took 121 s under `taskset` on two cores.
`hopwire dev --controllers 60 --link-delay 30ms` had its 183 processes ready in 8.7 s there, in the
debug profile.
