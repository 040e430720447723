# A handler that refused with `job_stale` was tried for ever

**Status.** Fixed.

**Found by.** A tester, which was a language model, in [trying the worker from outside](../trying-the-worker-from-outside.md).

**How it showed.** The run neither moved nor listed a failure, until it was cancelled.

**Cause.** The worker takes that code to mean that its view of the run is old.

**Fix.** Once a step has begun to visit objects, `refuse` with that code is a trap, so the object is listed as a failure.
Letting the worker list the object after any such refusal would blame a sound object when a pause and a resumption fall around its step.

**Test.** The job `stall`, in `sdk/typescript/test/jobs`.

**Cost.** One more call in each refusal.
