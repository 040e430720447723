# On long links, cutting off one leader stalls every controller

**Status.** Open.

**Found by.** [The check of the promises from outside](../../docs/checked-from-outside.md), on `23f71df`.

**How it showed.** With links of 100 ms and homed placement, one controller's leader was cut off. [F1](../../lab/outside/promise-list.md) promises a pause of about a second, for that controller alone,
and the check allows 2.5 s. Probes failed on all three controllers until 4.8 s. Nothing was lost, and no answer was wrong.

- In seed 12008, another replica led after about 1 s, and no other leader changed. Yet 98 of 686 probes, and 40 of 178 of busy objects, were slow or `undecided`. From 2.7 to 6.5 s,
  191 of 4,278 light callers got `overloaded`, naming another controller, which breaks F6b. A link that flapped had been mended 4 s before, and the load was 169 on 32 cores.
- Seed 12014 had only faults of one node, and a load of 73. From 2.6 to 4.8 s, 67 of 632 probes failed, nearly all as `contended`. Killing or pausing a leader in that run failed none.

**Cause.** Not known.

**Fix.** None. It was found at the very end of the work, and no mend was tried. Resend with the same key.

**Test.** The case `commit/a_leader_that_is_cut_off_stalls_every_controller` is expected to fail. It runs `outside/check` with the options of seed 12014, and a seed does not fix the interleaving.
In its one run, on `2222cca`, it failed, **but not at a cut.** F1 was broken after c1-b was killed: 37 of 1,100 probes were `contended` on all three controllers, from 9.2 to 10.8 s,
and 19 of 325 probes of busy objects failed between 2.5 and 10.9 s. So a kill can break F1 too. Whether the cause is the same is not known.

**Cost.** None so far.
