# After a loss was accepted in the directory, a replaced program ran again and objects were misread

**Status.** Fixed.

**Found by.** The check of the promises from outside, by following the guide as an operator.

**How it showed.** The directory lost a deployment under which transactions had committed, and the loss was accepted. An object of a lost kind read `"fields": null`.
A resend of a committed request was `rejected`. The replaced version ran again, on objects with fields that it did not know. A lost revocation let its token work again, and lost quotas and moves were undone too.

**Cause.** Every node still had all of that in its copy of the catalog, and [replaced the copy](revocations-unheeded-after-an-accepted-loss.md) with the directory's poorer one.

**Fix.** Two rules (`directory/src/catalog/salvage.rs`).
- A node gives up its copy only for a catalog that has all of it. Until then it sends what that lacks, and the directory logs it: tokens and revocations, modules, and the later of each setting.
  A command that was given since the acceptance is never undone. No time is told until two replicas of every controller have given up their copies.
- Those replicas also say which deployment their controller last logged. If no copy knows of it, every program is withheld until it is deployed again, or a copy turns up. A send then gets `unreachable`, and is told why.
  So does a resend whose version is still lost, and a read or a feed that could not show every field. The catalog's version is raised above that deployment, so that none is used twice.

What is on no disk and in no copy is gone. That is the loss that the operator accepted, and the guide says to give the latest commands again.

**Test.** `lost_deployments.rs`, both in the simulator and on real processes, and the two in `salvage.rs`.

**Cost.** The directory's log, its checkpoint and the cached catalog changed (format), and so did polls (protocol). The catalog grows by a number for each deployment. After an accepted loss, time waits about half a second for each MiB that is salvaged.
Without a copy, programs that the lost deployment did not touch are withheld too.
