# Two gaps in the balancer's handling of an overload

**The first is fixed. The second is open, has not been run, and has no test.** Both were found by reading `a0dd6e28`. Neither loses anything, or holds up a repair, a drain or a split.

## A pulsing load

No copy begins in a round in which its controller's work is over 1.25 times the smoothed figure. But such a move then does not count as due, and levelling begins only after five rounds in a row in which some move is.
By the arithmetic, one second in every four or five that is half as high again as the others is enough to restart that count for ever. It must be so for every controller that could move.
A new machine then stays empty, and a node near its limit sheds only leads. An overload does not wait for the count.

`is_rising` is now tested in `Levelling::make_moves`, where the order is given, and not in `best_move`. `new_machines_are_filled_under_a_load_that_pulses` is the test. The runs on separate machines did not have this change.

## Leads for a slow machine

`leads.rs` chooses the replica that leads least among those that do not keep lagging. It looks neither at cores nor at `has_lagged_alone`, so a slow machine that has just been relieved is its first choice.
Its own changes end under a steady load, since each lowers the larger of two nodes' leads. But levelling goes by another measure, and may move the lead off that machine again. So the two can take turns for as long as the overload lasts.

The mend is to leave out the nodes that have lagged alone. That may slow the relief of a large new cluster, so it should be measured there.

## What the same reading found sound

| Change | Why |
|---|---|
| A move waits for a lost region, `2ae02035` | The wait ends when the region returns, or when a member or the newcomer is given up, revoked or drained by force. A member's full disk in another region is still mended. Meanwhile that controller cannot be split by hand, and a drain of its members without force waits |
| Splits side by side, `a0dd6e28` | A controller has one order at a time, and each half must be measured and found large before it is split again |
| Each transaction counts once in the sample, `35679036` | The sample only chooses the key, and an empty one gives the middle of the range. Every object is still checked for being misrouted |
| Two widening batches in a lane, `43d12e37` | It only delays the next batch until one ahead has ended, and the rule for seals is unchanged |
