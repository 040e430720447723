# A program was lost on one idle broken link after another

**Status.** Fixed.

**In the joined node.** Fixed again, once for the node: see [its peers and ways](../replacing-nodes-and-choosing-routes.md).

**Found by.** The simulator's [demand for progress during a fault](../progress-during-a-fault.md).

**How it showed.** With the links between two controllers cut, a transaction timed out after 5 s, seconds after the cut, though both
reached a third node. The simulator's [demand for progress](../progress-during-a-fault.md) found it in about one fault of 500.

**Cause.** An idle link is found broken only by losing something. A lost program is launched again after 0.5, 1.5 and 3.5 s, and from
the third launch in another region. So each launch met a link that nobody had used yet, and was lost as well.

**Fix.** A node keeps the first 8 programs, hand-overs and lane's replies that it sends on a link whose knock is due or unanswered
(`controller/src/ways/`). If a bearer answers in the link's stead, they go again by the bearer. The network may duplicate any message, so
no rule changes. Other messages are sent again by their own senders.

**Test.** `broken_links::the_first_program_to_meet_idle_broken_links_is_held_up_only_once`, in `crates/sim/tests/sim`.

**Cost.** Up to 8 messages a second on each link are encoded twice. A node keeps at most 4 MiB of them, until the link answers or
is given up. A program beyond those limits is lost as before, and launched again.
