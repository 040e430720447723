# `hopwire chaos` passed a wrong feed

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** `hopwire chaos` passed a change feed that repeated, was out of order, showed half a transaction, or invented one.

**Cause.** The checker put the pages in a map, which lost order and repeats. It looked only for what clients had been told, and
did not keep a transaction's object, key, caller or arguments.

**Fix.** `crates/check/src/checker/feed.rs` now demands three more things.

- Identifiers rise strictly, from each page's `after` to its `next`, and from page to page.
- Each transaction is the one that settled a key, with the message and arguments of a send that could have, or is the delivery
  that ended a letter, or a courier's late try. All sends show one caller. The record does not hold the token's name, so which
  caller that is, only [the check from outside](../../lab/outside/README.md) judges.
- The entries under each identifier are the same in the feed as in the histories, those of letters too.

On a cluster of the run's own that covers every transaction. With `--url` there may be other traffic, so it covers those that are
addressed to one of the run's objects, or change one. The simulator's stand-in for the feed now gives the calls too, so every seed
is held to the same. It leaves out the empty requests by which the simulator itself uses a lapsed key again.

**Test.** `feed::*` in `crates/check/tests/checker`. They alter a sound record's feed in one way at a time.

**Cost.** None.
