# The audit called a sound record unsound, once the directory had lost a module

**Status.** Fixed.

**Found by.** The check of the promises from outside, by following the guide as an operator.

**How it showed.** After a loss was accepted in the directory, every audit found that a program "was not deployed", and exited with 6.

**Cause.** The nodes had dropped the module. The audit took a transaction that it could not run for one that was wrong.

**Fix.** The module is now [salvaged from any node that has it](accepted-loss-of-a-deployment.md). If none has, the audit of a cluster ends without a verdict, and names the module. Deploying that module
brings it back. An export is written only with all its modules, so one that lacks any is still unsound.

**Test.** `lost_deployments::what_no_node_has_is_said_to_be_lost_until_it_is_deployed_again`, on real processes.

**Cost.** A cluster whose record names a program that never existed gets no verdict, where it was called unsound. It is never called sound.
