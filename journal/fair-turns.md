# Fair turns at a replica

**A turn is rationed by fuel, in which bytes count too. Callers take turns by what they have burnt, and a
member's long run is followed by a pause.** A member's fuel quota is kept by the replica that burns it.

One member kept 90 heavy sweeps open on one controller, whose six processes had two cores. Another firm
paid, one payment at a time, for 20 s. Each figure is one run, on a machine that was busy with other work.

| Option | The other firm's commits | Its median wait |
|---|---|---|
| Nobody else is sending | 370 | 3 ms |
| 128 programs a turn, first come first served | 21 | 830 ms |
| Fuel and fair turns, with a pause only where a light caller has just run | 95 | 158 ms |
| **The same, with a pause on every replica** | **300** | **6 ms** |
| Interrupt a long run, or give it a thread | Not built. A program's runs share one instance, so it means rebuilding the node | |

## The problem

A replica runs programs on the thread that sends its heartbeats. `69fa05c` let a turn run 128, which is a
few milliseconds of payments. But a program may burn 50 million fuel, and a payment burns 15,000. With 900
sends of a million loops each open, the controller was `unreachable` to everybody.

## What a run costs

The machine reports the fuel that it burnt, unwinding included. The replica adds 2,000 for each object,
2 for each byte of program that it ships, and 32 for each byte that will be stored. On the benchmark's
traffic a payment's stop came to 15,000 and a trade's to 33,000, so a ration of 4 million is about the 128
programs that it was. These prices decide no verdict, so they can change.

The caller that has burnt least goes next. That is start-time fair queueing.

## What failed

**Fair turns were not enough.** A run cannot be interrupted, and a transaction needs about five turns, each
of which had a sweep of 20 ms in it. So after a long run, heavy callers wait three times as long as it took.

**I first paused only where somebody else had run lately,** to waste nothing. That gave 95. The other
firm's programs ran on one replica, so the other two saw nobody and swept flat out, and every vote waits
for one of them. Now the pause is unconditional. The price is that a member that sends sweeps one after
another waits 97 ms for each, and not 30.

**Then it paused too much.** It went by a run's whole price, so an add to a 250 KB object counted as a long
run, and eight clients made 112 such adds in 15 s where the old code made 754. Now only the program's own
running counts toward a pause, and only a member's.

**Admission would have barred the wrong firm.** It takes a long backlog for overload, and answers by
limiting each caller's open requests. The heavy member has 90 open, and a large honest firm hundreds. So a
heavy caller's queue is not counted while light ones are being served. This was reasoned, and not measured.

## Three ways round the ration

- **Applying.** An entry in a history holds its whole object, so an add of a few bytes can store 250 KB,
  and applying was rationed by the bytes of the log (`02a2e0b`). A follower that was paused through 1,500 such adds was
  then silent for 3.6 s. Now a turn stops after the entry that brings it to 16 MB stored, and the longest
  silence was 0.09 s. One entry is still applied whole.
- **Second runs.** A leader runs a program again when it finishes at a hot object, and that passes no
  backlog. Beyond 25 million fuel in one turn it now votes No. I thought that enough, but on two busy cores
  the other firm was still told `unreachable`. So a member's long program is no longer sent to finish there:
  it is put to an ordinary vote. Second runs burn no quota.
- **Letters.** The cluster delivers them, so they were nobody's. They now take the turn and the fuel of the
  member that caused them. But none is refused for a quota, since it would only be tried again at once.

## The quota

A quota kept at gateways would need each run's fuel brought home, would miss runs that are lost, and would
be multiplied by the number of gateways, which a member chooses. So each replica has a leaky bucket for each
member. It refuses only at a program's first stop there, and after looking for a receipt. So a program dearer
than the quota still ends, and a resend still gets its answer.

The built-in quota is 1,000 million a second on each node. The benchmark's largest firm sends 8,000 a second.
At two stops of 33,000 on its own controller that is 530 million, over three replicas. That is arithmetic:
with members' tokens I ran only 6,000 a second in all, and none was refused. The default is about what one
thread can burn, so it is the fair turns that protect others, until an operator sets less.

## How it got past the checks

Every load test used Tallyhall's trades, which all cost about the same, so programs and work were the same
number. The test of fairness flooded with *more* requests, never dearer ones. In the simulator a program takes
no time. And the one test of a program that loops for ever sent it once.
