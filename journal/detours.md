# One failure detector, and detours

**Decision.** A node pings the peers that it uses, once for all its replicas. If one stops answering, it is also pinged through
third nodes, and if that works, *everything* for that peer is forwarded the same way. No other layer knows.

| Option | |
|---|---|
| Each layer finds its own way round, as before | Four mechanisms: a funnel, aides, relief and company. A broken link between two regions still made one of them refuse everything after 5 s |
| Move leaders away from a broken link | Helps votes only. Reads, letters, time and the catalog would each need their own rule |
| **Forward unread, through a third node** | One mechanism. In the simulator a send across a broken link takes under 150 ms |

## The problem

With a thousand replicas in a process, heartbeats for each group would be most of an idle node's work, so liveness had to be by node.
And one simulator seed had failed for a long time: a node that could not reach the directory directly lost the time, though a neighbour reached both.
Forwarding cured that seed with no change to the clock.

## The same forwarding saves packets

Replicas are placed in *copysets*: groups that share one node share all three. A gateway sends a prepare for a far leader to the follower's node in
its own region, which forwards it. So a node writes to two far peers, however many there are, and those writes are full. A resend goes directly.

## What failed

- **Silence was timed at first,** so a node that had itself been paused blamed everybody. It is now counted in rounds.
- **Hearing a peer does not show that it hears us.** Only a pong does, so a deaf peer is suspected too, a little later.
- **A relay whose own detour was the gateway** dropped what it was given, as a message that had come back. A [review](a-hostile-review-of-the-node.md) found it.
- **Liveness by node cannot see one replica stop.** The node now stands in for it.
