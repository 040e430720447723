# The missed aims for bad days and hot objects

**Finding.** This lists each such aim that is missed or was not measured, and the entry that has its cause and what was tried. It adds no measurement.

## Missed

| Aim | Cause | What was tried |
|---|---|---|
| 90% settles in an overload | Queues on the largest firm's nodes, votes that were withdrawn, and [a weak node's work going to only two others](stepping-aside.md#what-is-left) | [A truer lag, longer ticks and timeouts](lag-that-tells-the-truth.md), and [a leader's ration](a-leaders-ration.md) |
| In time 3 s after a region is lost | [The other two regions could not carry the load](lag-that-tells-the-truth.md#figures) | The same entry |
| In time while a region returns, on 36 machines | **Not traced** in [that run](the-target-on-a-new-cluster.md#run-c-by-phase). [A later one](the-target-for-ten-minutes.md#by-phase) was late for 5 s, as leaders changed. On one machine the aim [is met](stepping-aside.md#figures) | Stepping aside |
| The stampede | [Receipts crowd out trades](bad-days.md#what-is-left). What a receipt costs has not been profiled | [Many receipts in a request, and clients that hold back](many-receipts.md) |
| A new cluster is in time within 20 s | [The largest firm's controller is split slowly, and its parts stay on its nodes](the-target-on-a-new-cluster.md#run-c-by-phase) | The same entry, and [the balancer's](a-balancer-that-rests.md#measured) |
| A split's p99 is under 1 s | [Its steps take 810 ms with no work at all](a-quick-birth.md#what-trades-see) | The same entry |
| Under one change of the map a minute, in an overload | [The lead of a full controller goes from node to node](a-leaders-ration.md#what-is-left) | **Nothing** |
| Clients that ignore `Retry-After` cost the others nothing | [They fill the HTTP threads](bugs/impolite-flood-fills-the-http-threads.md), and [a flood's queue closes only after some seconds](stepping-aside.md#what-is-left) | Refusing [before the program runs](a-steadier-lane.md). **Nothing** for the HTTP threads |
| A median of 280 ms for `queue` | [A pop waits a round trip for its grants](a-steadier-lane.md#measured). That was found by reading | Only what was done for all lanes |
| 30,000 a second on one rewritten object, and 37,500 for `giant` | [One lane is bound by its thread](a-crowded-lane.md#what-is-left) | [Reserving less, and the designs that lost](a-crowded-lane.md) |
| 20,000 letters a second among many objects, over a whole backlog | [The window takes time to grow](letters-in-batches.md#measured). After that the aim is met | Two sizes of window |
| A quicker transaction on one controller, and a shorter wait for every trade | [The crossings that remain](the-wait.md#what-is-left) | **Nothing** was built |
| A loop over hashed ids is not quadratic | [Each hop carries all that was read](ten-thousand-objects.md#a-loop-over-computed-ids) | Reading ahead, which mends only numbered ids |

## Not measured

- How far the sustained rate falls when one node in nine gets half of its cores.
- Whether any workload still does better with the balancer off.
- Whether four unrelated books settle three times as many as one, [since their side lanes were mended](a-crowded-lane.md#four-books-after-the-mend).
- Most of the bad days on eighteen or more nodes of one machine.
