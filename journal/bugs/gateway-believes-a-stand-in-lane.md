# A gateway went on believing a lane that had only stood in

**Status.** Fixed.

**Found by.** The simulator's `the_loss_of_any_lanes_node_costs_only_time`. A change in when nodes become ready shifted its timing, so that it stopped another node than before.

**How it showed.** After the loss of a leader that hosted a program's main lane, four sends to busy objects took up to 2.75 s, where the test allows 2.5. Each was returned as blocked by three or four lanes in turn, after half a second in each.

**Cause.** While the host had no leader, a lane on the next host stood in as the main one, and dealt the busy objects out to side lanes. The true main lane then came back and took the objects.
But a gateway answers each piece of a lane's news with its use of the side lanes, which keeps that lane busy and brings more news. So one gateway went on sending to side lanes that could not have the objects, for 2.5 s.

**Fix.** A gateway believes only the lane that it would now use as the main one, and forgets what any other has told it.

**Test.** The same scenario, unchanged, failed before `6f75a241` and passed with it. The shift in its timing has since been undone, so it may no longer reach this bug, which then has no test.
