# Sixty controllers

The job at full size: 183 machines of 2 cores in three regions, 20 million objects, 40,000 a second.
The figures are in [the results](results-sixty-controllers.md). This is how we got there, one
run for each step.

## The guess

We expected the all-to-all traffic to break first, since sixty controllers batch far worse than twelve.
It did cost time. But what set the limit was **one controller**. The largest firm sends a fifth of the
traffic and is bought from in another tenth, so its controller takes part in 12,000 transactions a
second while the average takes part in 2,700. Adding controllers does nothing for that.

## The steps

| Change | At 40,000 offered | What it showed |
|---|---|---|
| None (`1fc599f`) | 28,600 settled | The two largest firms' replicas were gateways too, and answered `overloaded` 800,000 to 1,000,000 times each at the busiest |
| Clients use any near node | 35,000, with no resends | The busiest leader's own thread was only 41% busy. The network tunnel took 92% of a core, for a packet from each of 183 gateways |
| A busy controller's prepares are relayed by its followers, and its outcomes wait for company (`5cb3909`) | 40,000 for 70 s, then 32,600 for nine minutes | One stumble, and it never got up |
| Gateways remember refusals (`e4aca83`) | Not run at this size | Not enough: twelve controllers, offered a quarter more than they sustain, still fell to half |

**Relaying had been tried and thrown out** an hour before, for a gain of 3% on one machine. It was then
switched on by how busy the *gateway* was. What matters is how busy the *controller* is, and that packets
are dear, which on loopback they are not. Each replica now stamps a passing program with whether it is busy.

**The long run failed in a way that no short one had.** At the edge of its capacity the busiest controller
fell behind for a moment and refused some work. Clients resent it. Each resend crossed the network to be
refused again, 21 million times at each replica, and that kept it behind: it changed leader nine times, and
one replica needed a snapshot. We had copied DAGOR's ranks and left out its other half, in which callers
learn the bar and refuse on the callee's behalf. Gateways then remembered
refusals, which was not enough; [they are now told the bar](../overload.md). The run was stopped
before its check, so it says nothing about right answers.

## The second attempt

On other machines, which were slower, and with admission rebuilt:

| Change | Result |
|---|---|
| [A funnel](../packets.md) for the busiest replicas, and one entry a beat | 20,000 kept up. At 30,000 a busy controller still fell over |
| [A ration for each turn, and fewer repeats](../staying-upright.md) | 30,000 kept up, and 40,000 nearly |
| The replica's thread at real-time priority | 40,000 kept up |
| Fat LTO (`69fa05c`) | 40,000 for ten minutes. Then 52,000 for 30 s |

**The bottleneck moved twice:** from the busiest controller's packets to its elections, and then to its
leader's one thread, where it is now. Its profile is flat: the kernel 17%, allocating and copying 16%,
the store 11%, encoding 9%, the interpreter 8%.

**The waits are another matter.** They are long on every controller, since all the machines are nearly
full of packets. More relaying and longer rests each moved the p50 the wrong way.

## Not tried

- Splitting a firm over several homes. It is the real cure, but it is the program's choice, and the
  benchmark's firms each have one. We did not change the workload to suit ourselves.
- Giving the peers' sockets, TLS and decoding a thread of their own. They are about a quarter of that
  leader's time, and its second core is half idle.
- Letting the replica with the most to spare lead. Seats are fixed, and processors differ by two.

## At 300 controllers

`cargo run --profile sim -p hopwire-sim --example census -- 12 60 300`, at `58ef57d`, with even traffic
over four controllers at the job's rate for each. A turn takes no time there, so nothing is batched.

| Controllers | Load | Messages a transaction | Sent a second by a node, idle / loaded | Peers of a node, idle / loaded | Messages a second on a link | A directory replica: messages and kB a second |
|---|---|---|---|---|---|---|
| 12 | 7,500 | 19.6 | 41 / 3,757 | 7 / 28 | 158 | 438, 27 |
| 60 | 37,400 | 21.1 | 40 / 4,309 | 7 / 130 | 41 | 1,587, 395 |
| 300 | 187,000 | 22.6 | 40 / 4,692 | 7 / 604 | 10 | 7,338, 8,860 |

Messages a transaction and idle traffic are flat. What would break at 900 machines and 400,000 a second:

1. **The largest firm's controller**, long before: it would need 120,000 a second and can do 17,000.
2. **Packets.** At ten messages a second on a link nothing shares a packet, and each node would send 9,400
   a second. The machines we used were near their limit at half that.
3. **The directory's bytes.** They grow with the square of the cluster, because each clock reply carries
   every controller's settled mark. 9 MB a second is bearable, but only just, and the marks could go
   out once a second at no cost.
