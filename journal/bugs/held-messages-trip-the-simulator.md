# The simulator took held messages for a storm

**Found by** a tester of the seeds, in seed 2764730025526 at `1bf08f20`: "it does not end", with a million events waiting.

**Cause.** The bug is the simulator's. A cut held 8,000 messages a second for 230 s, and the guard against messages that multiply counted them.

| Option | Result | |
|---|---|---|
| Let a cut hold no more than a connection does | The fault would be milder | Not built |
| Mark each held message, and leave it out of the count | The scripted scene still failed, at the cut's end: the pongs to the held pings were over a million | Taken out |
| **Allow one waiting event for each held message, and two for the 2 s after its cut ends** | | Built |

No message is dropped or moved, so a seed's story is the same. Without a cut that holds, the guard is as before. The allowance is at most ten million, and the limit on steps is unchanged.

**Test.** `broken_links::the_pings_that_a_cut_has_held_for_minutes_do_no_harm` tripped the old guard.

## A pause does the same

Seed 288543308652 at `a455f33f` tripped the guard again. Six nodes were paused for 218 s, and on waking answered every ping that had waited for them, all in one instant.
A message that reaches a paused node now earns the same two events for the 2 s after the pause. It earns none before, since it has already arrived. The seed then passed, in 29 million steps.

**Test.** `broken_links::the_pings_that_waited_for_a_paused_region_for_minutes_do_no_harm`.
