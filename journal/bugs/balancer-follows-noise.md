# The balancer followed the noise of busy hosts

**Fixed.** [The run at full size](../where-the-time-goes-at-full-size.md#smaller-things) found it. The balancer ordered 46 moves while the objects were loaded, when the average machine used 1.4 of its 8 cores.
That helped to leave one node with 11 replicas. Under the trades it had 12 moves under way on average. Earlier, on three nodes, it had been seen to move the lead of one full controller every 6.5 s.

## The cause

A machine counted as slow after a few seconds in which its host withheld time, or in which it lagged. Its cores were then divided by up to four, so that its share looked large, and its replicas were moved.
The spell was over before the copies were. The node then looked empty, and was filled. Controllers that were idle weighed nothing, so any number of them could be put on one node.

The leader of a full controller looked slow in the same way, since it spends far more time on a byte of log than its followers. So did the next leader.

## The fix

A machine is judged by its better rounds over a minute or more (`crates/balancer/src/speed.rs`), and a node is relieved only if it has clearly more than its share (`strain.rs`). No node is given over one and a half times the usual number of replicas,
and the lead of a controller whose thread is full stays where it is. [The design](../spreading-at-once.md) has each rule's gain.

**It costs this:** a machine that has become slow for good is relieved after a minute, or after four if it has stepped aside, where that took about ten seconds.

The tests are `a_light_loading_moves_nothing_whichever_machines_are_short_of_cores`, `the_lead_of_a_controller_whose_thread_is_full_stays_where_it_is` and `a_node_whose_controllers_are_idle_is_given_no_more_than_half_as_many_again`.
