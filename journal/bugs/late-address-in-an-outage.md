# A late change of address was taken during an outage

**Fixed.** Suspected by a tester of [whom a node hears](../whom-a-node-hears.md).

**How it showed.** A node was moved twice. A late copy of the first `PUT /v1/members/NAME` then reached a node that was out of touch with the directory.
That node and its peers listened for the machine at its former address, where a snapshot might run.

**Cause.** Only the directory checked `Hopwire-Seen`, and [such a PUT](one-new-address-after-an-outage-stops-all.md) does not reach it.

**Fix.** The node demands the header, and makes the directory's check against its own catalog. So does each peer that it tells.
Of two PUTs in one outage the later to arrive still wins, so that a mistyped address can be corrected.

**Cost.** The message between nodes has the URL and the version too.

**Test.** `admission::a_late_change_of_address_is_refused_during_an_outage_too`.
