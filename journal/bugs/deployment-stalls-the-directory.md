# Deploying a module that is slow to check stalls the cluster

**Status.** Fixed.

**Found by.** The tester of [the fix for old modules](old-modules-stop-running.md).

**How it showed.** An operator deployed a valid module of 250,000 functions with 1,000 parameters each. Other programs were `unreachable` for 19 to 24 s,
in a debug build on a busy machine. `89f71486` stalled for 4 s.

**Cause.** The directory's leader inspected the module in its turn. It was deposed meanwhile, and each successor was asked again.

**Fix.** The node that takes the request inspects the module, on a thread of its own and one at a time (`server/src/api/inspector.rs`). The command carries the result,
and the directory only compares schemas. Nodes trust each other, as followers already did their leader.

A limit on the work was not chosen: it would refuse modules that the released interpreter accepted, and leave the directory to stall for just under the limit.

**Test.** `a_module_is_checked_by_the_node_that_is_asked_to_deploy_it`. In one run of the tester's case, another program went unserved for 0.3 s, where it had for 20.1.

**Cost.** `Command::Deploy` carries a schema. An invalid module is refused without the directory. A deployment is answered only once its node has compiled it,
so for a module this slow the command still ends with its outcome unknown. Run it again.
