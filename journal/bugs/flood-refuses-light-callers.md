# One member's flood gets light callers refused

**Status.** Partly fixed. On a machine that is starved of processor time, a flood of transactions that each touch hundreds of objects can still
fail some of a light firm's.

**Found by.** The check of the promises from outside.

**How it showed.** In [the check from outside](../checked-from-outside.md), on a busy machine, a member with
no quota sent a flood that burnt fuel, and up to a third of light callers' requests got `overloaded`, for 11 s. That was in three
runs of six.

**Cause.** Admission counts requests, and lowers its bar until the lag ends. A run of a few million fuel was too short to be followed by a
pause, so one of them open at each gateway filled every turn of the replica. On a slow machine such a turn is itself more than the lag
allowed. The bar then fell below one request for each caller, where it bars everybody alike. Besides, a sudden flood won every race for room
under the door's ramp, for longer than a request waits there.

**Fix.** While a replica is behind or has a bar up, and light callers are about, every heavy run or read of a member ends the turn, and heavy
callers then pause (`Backlog::is_long`). A caller with next to nothing inside may pass the ramp, up to twice its room.

A leader judges about 8,000 objects' worth of large prepares in a turn, and their payers take turns (`owner/large_votes.rs`). One that waits counts
against its payer's memory, and is dropped when its coordinator would have withdrawn. A lane begins no transaction whose request has timed out.

Left: only fuel that a program burns counts as heavy for this. Followers enter votes in the order of the log. Requests that `fuel_quota` turns away end so
soon that their caller keeps a low rank, and still cost a hop each. Neither has been tried. What a lane has run once it may run again, for
about a second, after its request has timed out: others have built on it. And before the join a run had its replica's thread. In a debug build the longest takes about 200 ms of a core, so with
four times as much work as cores its replica is silent for longer than an election takes. Floods of such runs, and of 7 MB programs, unseated
leaders then, and not with three times as much.

**Tried since the join.** The joined tree has no pause outside lanes, and [interrupts long runs](long-runs-take-every-thread.md) instead. The case passed on one core of a busy machine, and failed once
other work took most of that core. Two pauses were tried, beside one or two busy loops. Each figure is of one run, at loads of 200 to 300 on 32 cores.

| Rule | The light firm's payments that settled | Why it was not kept |
|---|---|---|
| None | 4 to 39%, in ten runs | |
| No heavy member runs while any node lags by 80 ms | 90%, 92% | One slow disk anywhere would stop every heavy firm for as long as it lasted |
| A heavy member with over four jobs waiting pauses for up to 200 ms after each, while its own node lags | 50%, 38% | Too little. Most of the failures were `unreachable` |

Ranking a caller at admission by its requests' cost, and not by their number, has not been tried.

**Test.** `a_flood_of_heavy_runs_through_many_gateways_does_not_get_light_callers_barred`, a model in which 6,737 light requests were barred
and none is now, and `a_flood_that_fills_the_ramp_keeps_no_light_caller_waiting`.
`a_burst_of_large_prepares_is_judged_over_many_turns_and_keeps_no_other_caller_waiting`, in the simulator, and
`a_transaction_whose_request_has_timed_out_is_not_begun`, in `crates/lane`.
[`commit/a_heavy_flood_gets_light_callers_refused`](../../lab/cases/commit/a_heavy_flood_gets_light_callers_refused.py) is still expected to fail. With
twelve nodes on part of one core, in five runs each, the light firm had 15% of its payments settled before, and 78 to 100% after.
Since one core is enough on a quiet machine, the case now takes processor time away step by step until the firm is harmed, and then checks that it is served without the flood.
On a release build 84% settled on one core beside three busy loops, and all of them once the flood had ended.

**Cost.** On a strained replica, members whose runs take over 500,000 fuel get about a quarter of its time between them. `PROTOCOL` 14: a hand-over has its request's deadline.
