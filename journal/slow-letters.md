# Slow letters

**Decision.** Each time a delivery times out, its next try gets twice as long, from 5 s up to 320 s. A letter whose turn came
over 5 s ago is *blocked*, and shows in `hopwire status`, `/v1/node` and the metrics.

| Option | |
|---|---|
| 5 s for every try (before) | A handler that needs 6 s is started and dropped for ever |
| One long timeout | Not built. A program that was lost would keep one of the courier's few places for minutes |
| Refuse a letter after some tries | Not built. It would turn a long outage into a lost message, and an auditor could not replay that verdict |
| **Double it** | The tries that were dropped take less time, all together, than the last is allowed |

## The problem

A program may make 1,024 hops, and with homed placement each can cross between regions. A client could ask for
30 s, and see a payroll of 300 wallets commit. Sent as a letter, the same handler was given 5 s. It was neither
delivered nor refused, every later letter of its line waited behind it, and status said that all was well. It has been so
since letters began, in `e7601f9`.

## What is shown

The leader lists its 20 oldest blocked letters, each with how many wait behind it and what last stood in its way: a
timeout, a contended object, an unreachable controller, or a vote in doubt that may have sent an earlier letter. None of
this is durable, so a new leader [goes by how long a letter has been due](bugs/elections-reset-a-slow-letter.md).

## When it is also contended

A handler that runs for seconds *and* reads something that is rewritten more often than that loses every vote of its own. At
first such a letter did not arrive until the object was quiet. Now it loses one vote and goes to its program's lane, which
reserves all that it touched and runs it without a hop. In the simulator, one of a hundred hops arrives within 12 s, while its
object is rewritten ten times a second.

## How it got past the checks

The probe's letters perform one step, so no delivery took more than a few hops. The tests of large transactions used
clients, who choose their own timeout. Nothing reported on letters that wait, so nobody watching could have seen it either.
