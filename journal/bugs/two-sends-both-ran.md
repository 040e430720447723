# Two sends of one key were both told that they ran

**Status.** Fixed.

**In the joined node.** Fixed in another way: see [its dates](../dating-requests.md).

**Found by.** [The second hostile review](../a-second-hostile-review.md), by people who had written none of the code.

**How it showed.** Two sends of one key were both answered `from_receipt: false`, though only one had changed anything.

**Cause.** A gateway that has lost a lane's reply looks for the receipt, and takes it for its own if it bears the send's time. Sends that were
dated together could bear the same.

**Fix.** No two sends bear the same time (`gateway/send_times.rs`). Time is cut into slots with a nanosecond for each node, and a gateway gives each slot
once. A process that restarts could repeat a slot only if its predecessor never answered that send. Naming the send in the record would have
done too, but would have changed the format of exports.

**Test.** `wrong_clocks::no_two_sends_bear_the_same_time` in the simulator, and
`no_two_sends_bear_one_time_on_any_gateways_whatever_their_clocks_do`.

**Cost.** None.
