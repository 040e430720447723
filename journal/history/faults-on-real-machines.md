# Faults on real machines

One machine cannot lose its power, step its clock or fill its disk for just one node, and its
`kill -9` tells every peer at once. So these runs used 18 virtual machines of 2 cores (5 controllers
and the directory) in three sites, and a 4-core client machine in each site. The nodes measured the
link at 60.5 to 60.7 ms a round trip (p99 72 to 74). The processors were AMD EPYC, differing by up to
a factor of two between machines, and the network was a tunnel that uses the machines' own cores.
Each row below is one run, and every run with faults is listed.

## Is anything lost?

`hopwire chaos --url ... --hot 100 --cells 2000 --clients 512 --rate 3000`, with the faults done from
outside. A power cut drops whatever was not synced.

| Run | Faults | Commits | Exchanges | Violations |
|---|---|---|---|---|
| A, 300 s, `1ffd26b` | Power cut of a leader, of a site, and twice of everything, once with clocks 12 hours apart. A site cut off, both ways and one way. A leader that cannot send, and one that cannot hear. A leader paused, and a site. Nine clocks stepped by +5 or −7 hours, and back. A leader's disk filled, and another's held to 20 operations a second. A leader cut off and then without power | 305,411 | 1,037,149 | 0 |
| B, 130 s, TLS | A leader's machine destroyed, and replaced at another address. A leader and a directory replica cut off and replaced; then both come back, their successors lose power, and one of the old two restarts. A slow disk. A power cut of everything | 118,527 | 494,666 | 0 |
| C, 300 s, TLS, all the changes below | The same faults and seed as A | 341,843 | 1,193,008 | 0 |
| `1ffd26b` without the sync in `OpenSegment::append`, 22 s | One power cut of everything | 11,770 | 101,840 | **60,920** |

The last row shows that these runs can see a missing sync. The node with the full disk exited, naming
the file, and was ready a second after it was started again. A replacement was ready in about 5 s.

## What does a fault cost?

`skewed` at 3,333 a second, which is the full job's rate per controller. These machines settled 17,700
of 18,000 offered, so this is a light load. Yet leaders showed 100% of their processors from outside,
because a node that has time to spare sends more and smaller packets. [The benchmark's
guide](../../docs/benchmark.md#faults) defines the figures. The same faults at the same times in each run:

| Run | Leader killed | Leader paused | Leader cut off | Region cut off: 90% of the rate back |
|---|---|---|---|---|
| 1. Client fixes, no admission control, no TLS | 100.00%; 1.2 s; 156 → 504 ms | 100.00%; 1.2 s; 186 → 214 ms | 100.00%; 1.4 s; 754 → 160 ms | 1.1 s |
| 2. TLS and admission control | 99.30%; 1.2 s; 381 → 346 ms | 98.13%; 1.5 s; 97 → 758 ms | 98.10%; 1.6 s; 745 → 471 ms | 1.1 s |
| 3. The gate ignores a shrinking queue | 100.00%; 1.2 s; 111 → 309 ms | 97.52%; 1.6 s; 864 → 110 ms | 100.00%; 1.7 s; 222 → 344 ms | 1.4 s |
| 4. The gate bears a short queue | 100.00%; 1.2 s; 139 → 180 ms | 100.00%; 1.3 s; 183 → 167 ms | 88.71%; 1.7 s; 141 → 181 ms | 1.0 s |
| 5. Segments capped | 100.00%; 1.3 s; 146 → 183 ms | 100.00%; 1.2 s; 176 → 131 ms | 100.00%; 1.8 s; 200 → 146 ms | 1.2 s |

A leader's cell gives the share of those that needed it that settled within 2 s, when doubt was last
seen, and the p99 of the rest before and after. Run 5 meets the aims for settling, for doubt and for
a region. **It misses the aim for the rest** after the kill, at +25% against 20%. That figure moves by
as much either way in every run, because the p99 of a quiet second is anywhere from 90 to over 200 ms.

![Rate and p99 through run 5](../plots/faults-on-18-machines.svg)

On one machine with a load average near 100, `hopwire bench --link-delay 30ms --controllers 6 --scale
0.025 --seconds 16 --fault ...` with run 1's code settled everything within 2 s under all three faults.

## What these runs changed

**A client waited out a silent node.** It took 6 s, and tried the node again every 2 s. It now pings,
leaves after 0.8 s, and lets probes find out when the node is back. At first one good probe was
enough. But a region that returns answers clients before it has dialled its peers again, and its
return then cost as much as its loss (p99.9 of 2,048 ms). With 2 s of probation that is 205 to 1,212 ms.
A client with one URL still waits: hanging up on a busy node would only add resends.

**A client's timeout left holds behind.** In run A `hopwire status` listed attempts in doubt in 200 of
300 looks, even between faults. A gateway dropped an attempt when its client's time ran out, so the
holds stayed for the 0.8 s until the participants inquired. It now sees the attempt through, and run C
listed doubt in 17 of 291.

**A slow disk kept the lead.** Only a write that stalled for 1.5 s counted. Now a leader also steps
down when its writes have waited over 250 ms for 1.5 s and both followers are quick. That took 12 s in
run B and 5 s in run C, where most of the slow syncs took 50 to 200 ms. In C the lead also went back
while the disk was still slow, because it returns to any preferred seat that keeps within 500 ms. A
lower limit would only make it flap more. That rule has since been [replaced](../grey-failures.md).

**A replaced machine could have voted again.** We found this by reading, while planning run B. Peers
preferred the new address but accepted the old. With its successor down, the old process would have
been admitted as a new life without rejoining, and voted from its old log. The handshake now refuses
it. A node that has lost its own disk does not know of the move at first, so one process under each
name is still an assumption.

**Admission control turned failovers into overloads.** It arrived between runs 1 and 2. A failover
leaves a queue of some 100 ms; the gate read that as overload, and refused clients paused for longer
than they would have queued. Ignoring a queue that is already shrinking (run 3) was not enough. The
gate now bears a queue until it reaches 250 ms or has lasted a second. Offered 36,000 a second, the
cluster then settled 27,600, but 1% of the refusals took over 1.8 to 2.9 s to come. We did not run that
rate with the earlier gate.

**One link trickled for 20 s.** In run 4, after a leader was cut off, everything that hopped from
`c2-a` to `c4-a` was stuck until its clients left the region. The sender dropped 25,395 messages from a
full queue, and never suspected the receiver, which it could still hear. `ss` showed the socket limited
by the receiver's window for 20.3 s, with a window that was hardly ever zero. Segments there may be
60,000 bytes, and a new socket's buffer holds two. Our reading is that TCP waited for room for a whole
segment, and sent only at each 200 ms probe. Segments between nodes are now capped at 16,000 bytes.
In run 5 no link was limited for more than 2.2 s in all, and nothing was dropped. But the trickle came
in only one run of four, so one clean run does not prove the reading.
Nodes have since learned to [notice such a link](../grey-failures.md).

## Wrong guesses

- Seconds with a p99 of several hundred ms, between faults, looked like checkpoints stalling the log.
  On the node we looked at no sync took over 26 ms, and a sampler on twelve saw no pause of a machine
  or of a replica's thread that could explain them. Capping segments did not remove them. The cause
  is still unknown.
- Run 1's check called nearly every request wrong. We had deployed a newer Tallyhall, with other
  rules for fees, than the benchmark was built with. Its waits are valid, but it was not checked.
