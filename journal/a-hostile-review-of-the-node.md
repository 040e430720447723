# A hostile review of the node

A process used to be one replica on one thread. It became a node: many replicas, gateways and lanes, on a pool of
threads. Someone who had written none of it then read it against [the promises](../docs/promises.md), and against the code
that it replaced.

**Decision.** Liveness stays by node. A node whose replica has stopped speaks for it: it tells the group so at every
round of pings, and passes that replica's requests and reads to the next one. And a node counts as lag only what less
work would cure.

| Finding | Before | After | Test |
|---|---|---|---|
| A leader stops for damage, and its node runs on. Its followers sleep on | No leader until it starts again, which can be ten minutes | A send commits within 1.5 s | `stopped::its_sleeping_followers_…` |
| Whoever took that replica for the leader goes on asking it, since its node answers pings | `unknown` after 5 s, even with a new leader | Passed on, and the hint is corrected | `stopped::`, the other two |
| A follower relays for a gateway, and its own detour to the leader is that gateway, which drops what it had sent itself | 273 ms a send, and the outcome is lost | Under 150 ms | `detours::a_gateway_may_be_the_detour_…` |
| One controller loses both followers. Until its leader resigns, the wait counts as lag everywhere | Of 1,000 sends a second to *another* controller, 787 and then 400 got in | All | `arrears::nobody_is_held_back_…` |
| A heavy member counts as light after any cheap job, such as one dropped for its age | Its whole queue is taken for the node's lag | None of it is | `queue::tests::a_heavy_members_…` |
| One failure of the compiler bars a program until a restart. Each run that waits for it also queues a request at every tick | Found by reading. The engine cannot be made to fail | Tried again after 1 s, and queued once | `compiling::tests` |
| **Not mended:** two disks of one group take 400 ms to sync | Sends to another controller fall from 1,000 a second to about 230 | The same. The promises now say so | |

The figures are from the simulator, with 30 ms between regions.

## Why the tests had missed them

The first three come from one change. A replica's death used to be its process's, which everyone noticed. The simulator
did stop replicas, but started them again at once, and a replica that starts wakes its group. The real server gives up
after five tries.

The fourth and the last come from another. Each controller used to bar only the work that needed it. Now a gateway has
one threshold, since nearly every transaction passes through the slowest node. The test that one controller's trouble
spares the others went with the old mechanism, and nothing took its place. Mending the last would need a threshold for
each copyset, and a guess at where a program will go.

## What was sound

The review began by looking for races, and found none that bears on an answer. These were the wrong guesses:

- *A turn could use a time from before its inputs came.* Every turn takes its inputs first, then the node's knowledge, and
  then the clock.
- *A replica that starts again could be told of its predecessor's syncs.* Its log is read only after those were reported,
  and its mailbox is emptied under its lock.
- *A read could pass with a token that was revoked after it was checked.* The HTTP layer checks again once the read is done.
- *The lock table could keep a stale version, or lose a pin, across a change of leader.* A commit pins its rows until it is
  applied, and a new leader starts from the state machine alone.

## The tests that changed with the code

Each fault test that had been adapted was compared with its original. Three scenarios had a new way of making their
request late. With the rule that each guards taken out, each still fails. Four checks had lost something, and have it back:

- The Python client's tests killed two nodes that led no controller. The originals killed two leaders.
- The storms excuse a lane whose drawn patience is too short. That also excused the usual patience, over slow disks.
- A scenario on three nodes had lost its bound on time. It is now 130 ms and not the 100 first intended, since a region with one
  node must ask a far one the time.
- Nothing checked any more that data which is set aside again and again cannot fill the disk.

## Suspected, and not shown

- A replica whose share of the log's memory does not outlast one snapshot sends its peer snapshots for ever. The simulator
  reached that with 2 kB for a node, and now draws at least 10 kB for each group.
- Mailboxes have no bound. One behind a turn that hangs on a disk grows until admission or a new leader stops the flow.
- A survey locks each replica and lane in turn, on the task that answers pings. So one long turn makes the pongs late.
- A resend that is answered in a busy replica's own turn is not charged to its caller's quota.
