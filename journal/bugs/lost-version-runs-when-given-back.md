# Deploying lost versions again let a replaced one deliver timers

**Status.** Fixed.

**Found by.** A tester of the fix for [an accepted loss in the directory](accepted-loss-of-a-deployment.md), by following the guide.

**How it showed.** Version 1 had posted a timer that closes an empty purse. Version 2 added euros, and 70 were paid in. Both deployments were lost. The guide said to deploy them again, oldest first.
In between, version 1 delivered the timer, and destroyed the purse.

**Cause.** The feed and the audit need every old module, and the only way to supply one was to deploy it, which puts it in force.

**Fix.** `hopwire deploy --give-back`, or `POST /v1/modules`, hands a module to the directory and changes nothing that is in force or withheld. The guide, the audit and the `unreachable` answer all say
to deploy only the latest version, and to give back the rest. A deployment is still the operator's word that this version is the newest, as in a rollback. Nothing that is left says which one was.

**Test.** `processes/lost_deployments.rs`: `a_version_that_is_given_back_is_not_put_in_force`.

**Cost.** One more route, and one more command in the directory's log (format and protocol). A module that is given back counts as a past version, against which later ones are checked, [if the current one passes](given-back-module-blocks-deployments.md).
Nor can the directory know when all that was lost is back, so [a read of a kind that no program has](unknown-kinds-after-a-lost-deployment.md) is answered `unreachable` from then on.
