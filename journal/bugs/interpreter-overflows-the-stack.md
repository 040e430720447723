# The interpreter overflowed a worker's stack

**Status.** Fixed.

**Found by.** A tester of the work on speed, a quarter of an hour after [a change, since undone, that had every deployment use the interpreter](../deployments-under-load.md#the-wait-for-the-compiler).

**How it showed.** One client sent a message over 300 objects while the operator deployed a version. Two nodes of three aborted with `thread 'worker' has overflowed its stack`, in 2 runs of 2 on a trial build.

**Cause.** In optimised builds Wasmi goes from one instruction's handler to the next by a call, which it expects the optimiser to make a jump. In a trial build it stayed a call, so each instruction took a frame.
Debug builds use a loop instead, so no test could show it. The same interpreter has always run modules that are slow to compile, and machines that may make no native code. We did not find out whether a release build had the fault.

**Fix.** Wasmi's feature `portable-dispatch`, which uses the loop in every build.

**Test.** None of the debug build's tests can fail without the fix. `lab/outside/check --workload witness --reshape` on a trial build showed it 24 times in 90 s. With the fix, the finder's script passed through six deployments.

**Cost.** Interpreted programs may be slower. That was not measured.
