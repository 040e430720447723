# A handler that read at a rolling time starved in a lane

**Status.** Fixed, for a cut that lies before the request. A span of under a second or so is [another matter](bug-past-time-called-future.md#what-is-left).

**Found by.** A tester of the core.

**How it showed.** With homed placement, a payment read its own object as of `now()` less a day, and then changed it. Three clients got 1 commit and 27 to 30 `contended`,
and 1 of 20 timers had arrived after 41 s. With the time rounded to the hour, all settled.

**Cause.** A lane gave each run a new `now`, and keeps a past version by its object and its exact cut. So each run scouted for a copy that the next could not use.

**Fix.** Before it scouts for a cut, a program that has called `now()` is run once more with a date beyond the scout's return. If that moves the cut, the scout goes for the later one, and the transaction keeps that date for its batch.
Those that come together share a date. Each controller then committed 23 to 31 of those sends with no `contended`, and all the timers had arrived after 2 s.

Letting a past version answer for every cut at which it holds was passed over. An object that is hot now was probably hot a day ago, so its versions then last for less than a scout's trip.

**Test.** `past_times::timers_that_read_a_day_before_their_now_all_arrive_through_a_distant_lane`, on real processes, which failed before.

**Cost.** One more run for each such scout. Others that join its batch wait for its date, which is put off by half a second at most.
