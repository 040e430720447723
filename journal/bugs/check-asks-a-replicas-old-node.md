# The benchmark's check went on asking a replica's old node

**Fixed.** It was found [at full size](../where-the-time-goes-at-full-size.md#the-phases), where half of the generators ended their checks after 397 s, and the last after 519 s.

The check chose each controller's nodes once, as it began, although it reaches the last controllers minutes later. A node whose replica has moved still answers, but it passed pages on at only 8 MB a second.
A `Reader` (`lab/bench/src/drive/nodes.rs`) now looks at the latest map before each page. That map also has the controllers that were split off, which it used to leave out.

The test is `a_reader_asks_the_node_that_a_replica_has_moved_to`.
