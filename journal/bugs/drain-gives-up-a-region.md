# A drain without force put groups into two regions

**Fixed.** Found by a tester of the core, on real processes.

**How it showed.** Six nodes lie in three regions, and north-1 is drained. With north-2's disk nearly full, the drain was accepted, and its controllers and the directory ended in two regions.
The loss of one then stopped the cluster. With north-2 paused for 15 s after the drain began, they left the region until it woke.

**Cause.** `--force` only skipped a check when the drain was asked for, and that check took a full disk for an heir. The balancer never knew whether a drain was forced, so it took any working node.

**Fix.** The catalog says which drains are unforced. Such a node keeps a replica sooner than have it move to a worse layout, and a stalled move goes back to it.
A full disk is no heir. `drain --force` forces a drain that is under way.

**Passed over.** Storing nothing, and waiting whenever the region has another node. A forced drain would then wait too.

**A wrong first fix** left the directory alone while such a drain waited. A tester of the fix found that this held up every other drain. The directory now chooses its nodes with that one kept:
`a_drain_that_waits_for_its_region_holds_up_no_other`.

**Cost.** An unforced drain waits for as long as its region has no heir. The catalog and the log's command have one more flag.

**Tests.** In the balancer's `plans`: `a_drain_without_force_waits_for_its_region_whenever_its_heir_fails` and `a_full_disk_is_no_heir_to_a_drain`.
