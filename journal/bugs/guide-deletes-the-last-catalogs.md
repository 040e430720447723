# The guide had the operator delete the only copies of the catalog

**Status.** Fixed.

**Found by.** A tester of the fix for [an accepted loss in the directory](accepted-loss-of-a-deployment.md), by following the guide.

**How it showed.** With all three directory machines gone, the guide said to restart the other nodes without their file `catalog`. The modules and the issued tokens were then lost, and a revoked founding token worked again.

**Cause.** A node dials the directory where its catalog says that the seats have moved. If those machines were gone, deleting the file was the only way to make it look elsewhere.

**Fix.** After an accepted loss the directory's replicas go on dialling every node that has no connection to them. A node lets them in, hands over its copy, and is told that
[the old moves are void](salvage-seats-dead-machines.md). It needs neither a restart nor a new configuration for that. The guide now says never to delete the file.

**Test.** `processes/ways_out.rs`: `the_directory_goes_on_with_the_nodes_copies_after_all_its_machines_are_gone_for_good`.

**Cost.** Once a loss has been accepted, each directory replica dials a node that is down up to twice a second.
