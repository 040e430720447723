# A send was turned away by its own launches

**Found by** the simulator, in fresh seed 927897274440 at `1bf08f20`. A tester of the seeds traced it, and tried both fixes there.

**How it showed.** An idle cluster told a lone program that prefetches `overloaded`. The seed gave each node two places for a caller's jobs, and two for gatherings.
With the usual 32,768 it takes a flood. Nothing was applied.

**Cause.** There were two flaws.

- A full queue dropped a fetch that was only a hint, and told nobody. The gathering waited for it, and kept its place.
- The gateway launched the slow program again, until a launch found no place. That refusal ended the wait for the earlier launches, which had the places.

**Fix.** A hint that finds no place is refused at once, and the program goes on without it. A launch that finds no place does not end the wait while another is away,
for as long as a gathering can last.

Refusing every job that finds no place was not built: a dropped run is launched again, but a refused one fails its send. Nor was the rule merged with that for launches which find no memory,
since that one has no limit of time.

**Cost.** In a real shortage, `overloaded` can come up to 1.2 s later, by the default timing.

**Tests.** `memory_shares::no_program_waits_for_a_hint_that_a_full_queue_has_dropped` and `a_lone_program_is_not_turned_away_for_the_places_of_its_own_earlier_launches`. Each failed without its fix.
