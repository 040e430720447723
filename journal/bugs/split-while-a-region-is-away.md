# A controller was split while a region was away

**Fixed.** [The run at full size](../where-the-time-goes-at-full-size.md#the-phases) found it. The last node of a returning region was not ready after 83 s, since it had to be sent a controller that was split during the outage.

## The cause

A replica that misses a split, and is then brought past it by a checkpoint, never makes the child. It is sent all of the child's files.

The balancer already split nothing while a region counted as lost. But that takes four rounds, and the loss overloads the others at once, in which case a split is ordered after two.
It also began to split again 30 s after the return, whether or not the returning nodes had caught up. The run's samples were not searched for which of these two it met, or whether the order came just before the loss.

## The fix

A split is ordered only if each of the controller's nodes is ready, and has reported in that very round. A move for the sake of load needs the same of the group's nodes, and a report from its target.
A split that is ordered within about a second of the loss still goes ahead, and so does an operator's.

The tests are `nothing_is_split_in_the_rounds_before_a_region_counts_as_lost` and `a_controller_is_not_split_while_one_of_its_nodes_catches_up`.
