# A restore replayed the directory's log from the wrong protocol

**Status.** Fixed.

**Found by.** A tester of the operator's tools.

**How it showed.** A cluster was upgraded before its directory's first checkpoint. A restore from all its disks was then not proven whole.

**Cause.** The restore made its own founding catalog, at the protocol of its build. The upgrade's two commands then changed nothing, and the catalog's version fell behind the nodes'.

**Fix.** It takes the founding catalog from the same function as a node. Without `cluster.toml` it can still only guess, and then withholds the proof.

**Test.** `a_log_is_replayed_from_the_protocol_of_its_founding`.
