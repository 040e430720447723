# Three bounds that the last release met

**Status.** Open. `c4310433` met each of these bounds, and a later change gave it up for another gain. Nothing is lost, and no answer is wrong.
Each test had been loosened with the change. [A second reader](../tests-changed-since-the-release.md) put the old bound back, as a test that is expected to fail.

| Bound | Now | Given up for | The test that is expected to fail |
|---|---|---|---|
| A caller at 3.5 times its share is refused at once from 2 s on | From about 4.1 s on | A lost region's backlog gets in | `a_caller_that_stays_over_its_share_is_refused_at_once_after_two_seconds` |
| A send settles within 400 ms after a pause of the directory's majority | 923 ms | No date lies beyond the directory's log | `service_is_back_within_400_ms_after_a_pause` |
| The balancer makes one move at a time for each six nodes | One for each two, while admission is open | New machines are filled in time, with few links | `one_move_is_made_for_each_six_nodes_though_no_request_is_held_back` |

## The queue

A request used to wait for up to 1 s, and the first that waited in vain closed its caller's queue. It now waits for up to 1.5 s, and the queue closes 2 s after that.
In the test the queue takes 0.6 s to grow so long, which explains the second that an earlier reader could not.

A queue that drains could be told from one that grows, and only the second be closed early. That was not tried.

## A pause of the directory

The woken witnesses used to date requests 4 s beyond a log that had no leader, [which could refuse sound disks after a power cut](../dates-within-the-log.md). Service now waits for an election, and that waits for a whole timeout.
Replicas that find that they were paused could elect at once. That was not tried.

## Moves at once

[Filling now waits for the best target](../a-balancer-that-rests.md#what-failed), which was too slow under the old bound. That bound still holds, and is tested, while requests are held back.
A drain was no quicker for the new bound, so drains could keep the old one. On real processes all requests were in time during a drain, but that was on nine nodes. No larger cluster has been measured.
