# A node served a copy of its cluster

**Found by.** A tester of a cluster's surroundings, on real processes.

**How it showed.** The founders' folders were copied, given other ports and started. A real node that had joined then started before the real founders. It confirmed
payments in the copy, and the real directory later stopped for lost commits.

**Cause.** A node whose catalog was not yet current admitted a caller at another address whenever the listed address was silent.

**Fix.** It [refuses such a caller](../whom-a-node-hears.md), whatever its catalog's age. Letting the caller show a newer catalog fails in the model, since a copy can write one.

**Cost.** A machine that has moved is not heard until the catalog or the file says so. Three tests of the transport demanded the opposite, which is this bug.
`a_machine_at_another_address_is_heard_only_once_it_is_listed_there` replaces them.

**Test.** `admission::a_node_turns_away_a_copy_of_its_founders_while_the_real_ones_are_down`.
