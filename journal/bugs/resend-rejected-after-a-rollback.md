# After a rollback, the resend of a committed send was told `rejected`

**Status.** Fixed.

**Found by.** A tester of the transaction core, on real processes.

**How it showed.** Version 2 added a kind, a send to it committed, and the operator rolled back to version 1. The resend got 404 `unknown_kind`, which says that
nothing was applied. Its receipt still said `committed`.

**Cause.** A call that does not fit the version in force is rejected at the gateway, unless it may have fitted another. That was taken to need its kind in two versions.
After this rollback only one version has the kind, and it is not the one in force.

**Fix.** The key is looked up whenever a version that is not in force has the kind (`Catalog::had_another_version`).

**Test.** `deployments::a_resend_gets_its_answer_after_a_rollback_to_a_version_without_its_kind`, in the simulator.

**Cost.** A send to a kind that was rolled back needs its controller in order to be rejected.
