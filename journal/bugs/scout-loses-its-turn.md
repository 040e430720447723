# A transaction loses its turn while its scout is away

**Status.** Fixed.

**Found by.** A reader of the code for commits and lanes who had written none of it.

**How it showed.** With homed placement and no fault, taking the next ticket and paying the account that it names is told
`contended` for ever.

**Cause.** A transaction that was scouting had no place in any queue. Others took tickets meanwhile, so its next run wanted
another account.

**Fix.** When a scout comes back, the lane notes which of the objects that led to it have changed. From then on the transaction
keeps its place on those, [as a speculation does](reader-of-a-hot-pointer.md), and for no longer (`keep_place` in
`crates/lane/src/lane/speculating.rs`). When its next scout is back it runs in that place, and those behind it speculate again.

**Test.** `one_whose_ticket_names_an_object_in_another_region_keeps_its_turn`, in `crates/sim/tests/sim/starvation.rs`.

**Cost.** The others wait for its scout and its grant, and run once more. A first scout holds up nobody. One that sends scout after scout
keeps its place until the lane returns it, and the others then take over a second
(`those_that_never_finish_scouting_do_not_starve_the_writers_of_their_pointer`). A linked queue is no slower.
On links of 30 ms five such transactions a second all settled, and of fifty a second about 20: each has the counter for a round trip.
