# What TLS costs

**The problem.** TLS and tokens may cost a tenth of the sustained rate. They [cost 12.8%](history/measurements-of-the-old-node.md#what-tls-and-the-later-features-cost),
though the CPU for a transaction rose by only 3%. [Access](access.md) has the earlier work. This entry looks for
the rest. **It found no change to the product that was worth keeping.**

All figures are from 16 cores of an Intel VM. Builds ran on its other 16, and moved the limit between
about 20,000 and 30,000 a second from one minute to the next, so only neighbouring runs can be compared.
Unless said, there were 6 controllers at scale 0.03, `skewed`, 30 ms links and `--accept-overloaded`, in
runs of 3 s that took turns.

## Taking it apart

The comparison changed two things at once. Two runs at 19,000 and two at 21,000, which all kept up:

| | Servers, µs a transaction | | The generator's |
|---|---|---|---|
| Plain | 559, 542, 516, 490 | | 76 |
| Members' tokens | 549, 560, 487, 506 | 0% | 75 |
| TLS | 544, 574, 520, 535 | +3% | 80 |
| Both | 567, 590, 509, 524 | +4% | 81 |

So tokens take no CPU that we can see. `perf` puts 3.2% of all busy samples in rustls and ring, and 1.4% in the
cipher itself. On the busiest leader's thread it is 1.9%, so that thread is not where TLS is dear.

## Why a run fails

- **By refusals, hardly ever by late answers.** A bar stands for a second, a line at the door closes, and
  from then on what is barred is `overloaded`.
- **The machine is nearly full at every rate.** Plain nodes took 10.4 cores at 13,000 a second, 10.5 at
  19,000 and 10.8 at 25,000. A busier node does not work longer. It takes larger batches, and answers later.
- **A run fails when the busiest leaders cannot get a core.** In failed runs the first of them ran for 71 to 92%
  of the time, and waited to run for most of the rest. The machine was 9 to 14% idle, against about 20% before.

That is why we no longer expect 3% of CPU to be 3% of the rate. Much of the work is for each turn and each write,
and TLS adds to just that part, in the generator too, which shares the cores. The loss comes out of the remainder.
**This is an inference.** We did not add a known amount of CPU to plain nodes, to see what rate it costs.

## Fair shares: less than we guessed

We suspected admission. A bar holds back only the callers with most under way, so with members a few
large firms might do all the waiting, and be refused sooner than one operator would.

To see that through the noise we made the hiccup ourselves. At 9,000 a second on 12 controllers, every
replica was stopped for 60 ms in each 100, for 1.2 s. Cold requests refused:

| | Members | The operator |
|---|---|---|
| As it is | 1,640, 424, 517, 1,664 | 885, 95, 640, 1,629 |
| A cut takes at most 23% of the worst rank, not half | 567, 568, 164, 528 | 436, 1,642, 374, 166 |
| At most 11% | 760, 305, 497, 143 | |
| Seniority: a rank halves for each third of a second in line | 81, 0, 0, 0 | |
| As it is, later | 1,395, 478, 818 | 2,067, 567, 1,514 |
| Seniority only for unusual waits (`73fef92`) | 475, 0, 104 | 0, 0, 0 |
| As it is, later still | 1,177, 1,041, 978 | |
| That seniority, but halving a rank at most | 967, 1,292, 60 | |

**Members are refused about as often as the operator.** After a shorter hiccup their p99.9 was longer in five pairs
of five, by 9% or more, but in five more pairs by only 5% on average. So shares may be a part, but do not seem the main one.

- **Gentler cuts** may help, by less than the runs differ. They would also be slower to stop a flood.
- **Raising the bar faster,** in two ways, was worse. Each refused requests in two runs of five, after a hiccup of
  0.5 s that otherwise cost none.
- **Seniority works, and was taken out.** Its first form fought the gates in a real overload: offered 45,000,
  it settled 6% and 9% less, with 5,262 and 2,566 withdrawals for 149 and 47. The second form cured that.
  But it lets a firm keep 3.5 times its share for seconds, which the door's tests forbid. And it
  helps the operator at least as much, so it would not close this gap. It is the thing to try again if
  hiccups matter more than a quick refusal.

## The measure

`lab/measure/cost` had three faults. Only the plain cluster got the opening climb, and so a warmer start.
A rate was the mean of a few turns, some of them strides of 10%. And the generator took a thread for each 2,000
a second, as if it had a machine of its own, where beside its own cluster it takes one for each 4,000. Halving
its connections should favour TLS a little. The script now treats both alike, averages every step, and says why a run failed.

    lab/measure/cost --controllers 6 --scale 0.03 --pairs 1 --budget 160 --rate RATE

| | `--rate` | Without | With | |
|---|---|---|---|---|
| Both | 24,000 | 22,185 | 19,463 | **-12.3%** |
| Both | 24,000 | 25,412 | 22,463 | **-11.6%** |
| Both | 18,000 | 25,963 | 26,300 | +1.3% |
| `--only tls` | 21,000 | 30,170 | 27,193 | -9.9% |
| `--only members` | 21,000 | 28,602 | 26,863 | -6.1% |

The third flatters TLS: by mistake another cluster started during one plain run, which failed. The last two had
a budget of 150 s. With about ten steps each, on this machine, **these do not show the aim met.** An earlier,
rougher staircase of eight steps put TLS alone at 0%, members alone at +6% and both at -3%. So members alone are
within the noise, though in the last row they twice failed at rates that plain had passed, with no more CPU.

On all 32 cores, with nothing else running, [three runs](history/measurements-of-the-old-node.md#what-tls-and-the-later-features-cost) gave
-5.2%, -16.7% and -11.9%. The aim is missed.

## Not tried

- **Records of our own,** sealed in place with the keys that rustls agreed, or by the kernel. The first could save at most
  the 1.8% that is not the cipher, and some copying, for the risk of writing a part of TLS ourselves.
- **Generators on other machines,** as members' are. On one machine the clients' TLS is charged to the servers.
