# A wrong module that was given back blocked every deployment of its program

**Status.** Fixed.

**Found by.** A reader of the fix for [lost versions](lost-version-runs-when-given-back.md) suspected it, and a test showed it.

**How it showed.** After a lost deployment, a build that had never been deployed was given back. It posted a letter with other parameters than the real versions did. No version could take
both letters, so each later deployment was refused as incompatible, for good.

**Cause.** The directory cannot tell whether a module that is given back was ever deployed, and checked each deployment against it as against any past version.

**Fix.** A past version binds a deployment only if the current version satisfies it. Every version that was deployed in the directory's own history does. What any other may have left behind is stranded already.
To refuse the module would be worse: if it is a real one, the feed and the audit need it.

**Test.** `catalog.rs`: `a_module_that_was_given_back_but_never_deployed_does_not_block_every_deployment`.

**Cost.** If the operator puts an older version in force, the letters of a newer one that was only given back no longer bind the next deployment.
A log in which a deployment was refused for this bug is replayed with that deployment in force.
