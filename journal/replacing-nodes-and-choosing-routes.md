# Replacing nodes, and choosing routes

**Decision.** No machine inherits a replica, and only one process speaks for a node. A way is chosen for each pair of nodes, by the pings that the
failure detector sends anyway.

## Replacing
The released tree gave a seat to another machine. Most of its bugs here came from two machines that each had a claim to one.
Now `hopwire replace` makes a new node, with the old one's name and region. The old node is renamed and revoked, and its replicas move like any others.

| Option | |
|---|---|
| Give the new machine the old ids, as the rebuild did | Every rule that counts disks would have to tell two machines apart |
| Let `replace` run before a stopped directory has agreed | Two machines then share a key. `--gone` lets the directory go on, and `replace` follows |
| **A new node** | It needs an empty disk and a working directory |

The lower layers' plan also deleted `Relocate`. It is kept, since it changes only the address of a machine that keeps its disk and its key.

## Connections
- Each process has a random id. Without TLS, whoever dials is called back at the address in the catalog, and must be found there.
- A newer process of a node closes the connections of the older, and nothing more is read from them.
- Strangers that say nothing make way for others, the oldest of the address with most first.
- Names are looked up on threads of their own, so a slow resolver parts no nodes.
- A link's queue has three shares, by the size of a frame, so large ones cannot shut out heartbeats.

## Ways
The released tree had 715 lines for each replica, with knocks of their own. Here it is `node/src/liveness/way.rs`, once for each peer.

| Fault | Rule |
|---|---|
| [A ring of one-way links](bugs/ring-of-one-way-links.md) | A ping that came by a detour is answered by that way and by our own. While we have none, the answer also goes with each probe |
| [No one bearer will do](bugs/half-connected-leader.md) | After five rounds, bearers are asked to use their own detours. An envelope is forwarded at most four times |
| [A link flaps](bugs/long-link-is-not-kept-avoided.md) | One that lapses twice within 8 s is gone round until it has been steady for as long |
| A link is congested | Its pong does not count if a detour has already brought back one that left two rounds later |
| [The third replica bears](bugs/third-replica-bears-its-groups-link.md) | A link that failed only once is used as soon as it is back. A bearer of a poor kind is replaced when a better one answers |
| [A follower is cut off from its group](bugs/half-connected-follower.md) | It says so in its pings, is not ready, and is passed over for reads and runs |
| [An idle link is broken](bugs/programs-lost-on-idle-links.md) | The first eight messages are kept until it answers, and sent again if a detour is found |

**A pause is not a lapse.** Each ping bears the number of rounds that its sender has made. A node that was paused has made none, so the numbers in its
pongs show no gap. A link that lost or held pings leaves one.

**The first lapse is forgiven.** The released tree avoided a link after one. That doubled the round trip for 10 s after any brief cut, and made the loss of the
bearer cost sends. Two of its tests that were expected to fail now pass. The price is that a link which begins to flap loses messages twice.

## What is left
- Nodes connect when they first have something to say, so the first request between two of them pays for a handshake.
- Bearers are chosen by region, and not by how quick they are.
- The simulator's drawn timings turn avoidance off, since their shortest waits leave no time for a detour.
- A node with a stuck replica answers no survey until that replica's turn ends. Surveys have a task of their own, which waits 100 ms at a time, so pings go on.
- Ways have been run in the simulator and on one machine, but not between real regions.
