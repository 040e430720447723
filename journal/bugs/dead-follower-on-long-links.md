# One dead follower made its controller unreachable for its region

**Status.** Fixed. It came back in the join, where a short group's vote took three round trips and a half, and 30 of 2,200 requests failed. That is [mended too](../stalls-that-seeds-found.md).

**Found by.** The check of the promises from outside. The simulator found the same with a short wait for votes, in seeds 1771 and 2282 of `--no-storm`.

**How it showed.** With links of 100 ms, one follower was killed. Of 60 payments through the other nodes of its region, 56 were told `unreachable`,
and that did not pass with time. The other regions were served.

**Cause.** A group that is short of a replica [applies nothing until the directory has logged its landmark](old-disk-beside-an-empty-one.md).
From the dead follower's region a vote then takes three round trips, and not two. That was 600 ms, just as long as it was waited for, so every try was withdrawn.

**Fix.** [The longer wait for votes on long links](hot-objects-on-long-links.md), and the commit of a sole participant's late Yes, mended the case itself:
all 60 now commit, in 1.0 s. But that wait was only a multiple of `withdraw_after`. It is now four round trips at least, whatever that is set to (`Context::vote_patience`).

Hot objects still failed, up to 397 of 1,100 requests in the simulator. A lane dates its next batch by how long the last took, but believed no more than 500 ms,
where vote and seal now took 1 s. Every other batch that called `now()` missed its time, and the lane fell behind. It now believes six round trips, up to 1.2 s (`Votes::longest`).

**Test.** `a_dead_follower_costs_no_request_for_a_hot_object`, `a_dead_follower_costs_its_region_no_payment` and `nor_does_it_if_votes_are_to_be_waited_for_only_briefly`, in `crates/sim/tests/sim/long_links.rs`.

**Cost.** The least wait for votes costs nothing with the default timeouts, which are longer. On links of over 40 ms, after one slow batch, the next few
that call `now()` may wait up to 0.7 s longer for their time.
