# A drain ended its node if a controller split meanwhile

**Status.** Fixed. The release `c4310433` does not have the bug.

**Found by.** [The check from outside](../the-books-from-outside.md), in the cells' fault `reshape_amid_faults`, with the seed 442288.

**How it showed.** The node that had taken `PUT /v1/nodes/NAME/drain` aborted with `index out of bounds: the len is 5 but the index is 5`. A split had been ordered under a second before. Nothing was lost, and the cluster went on without that node.

**Cause.** The route reads the map, and then asks every node for its status, several times if one is silent. It then looked up the parent of each controller whose size a node had reported.
A child that was born during the survey is in the statuses and not in that map. The route's own unit tests never had a status that was newer than the map.

**Fix.** The route asks the map whether the controller is one of the founders, which it can answer for any number. The other routes that survey the nodes start from the map's controllers, so they cannot meet one that it lacks.

**Test.** `a_drain_is_answered_though_a_node_reports_a_controller_that_was_split_off_meanwhile` in the server's tests, which panics at the same line without the fix.

**Cost.** None.
