# Two survivors split the vote again and again

**Status.** Fixed.

**Found by.** The developers of [the rebuild](../history/the-rebuild.md).

**How it showed.** [The rebuild](../history/the-rebuild.md) had met it. Here one replica was dead, and the leader started again. Of 100 seeds
the worst had no leader for 7.7 s over 30 ms links, for 42 s over 60 ms, and for 91 s over 100 ms. Over 200 ms one had none after two minutes.

**Cause.** Replicas stand in turn, and the lost leader goes last. One that has started again does not know who led, so it and its peer
each took the first turn for its own. Only 50 ms of chance kept them apart.

**Fix.** A replica that stands forgets who led, so rivals count their turns alike. From its second candidacy on it also waits at
random, up to one, two and then three election timeouts (`consensus/src/election.rs`). The worst are now 1.3, 1.5, 5.8 and 14 s.

**Test.** `service::two_survivors_do_not_split_the_vote_again_and_again`, in `crates/consensus/tests/group`.

**Cost.** After two failed candidacies, the next comes up to 1.5 s later. A first election is as before.
