# A file that is imported only for a type is run

**Status.** Open. A fix was tried and undone. A constant that such a cycle reads too early now traps.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** The file's statements ran, which in TypeScript they never do. If the import closed a cycle, files ran in another order, so
a sound program [read a constant as 0](bug-global-is-zero-before-it-is-set.md), or failed to build.
[Running imports first](bug-import-is-not-run-first.md) had made that more common.

**Cause.** TypeScript drops an import of which no name is used as a value. The compiler runs every one.

**Fix.** None. Commit 3205099 dropped the same imports as TypeScript does. But here a type is enough to reach a file's code, since a stored
object is made without `new`. That [committed a wrong value](bug-object-is-used-before-its-file-runs.md),
[overflowed a buffer](bug-runtime-buffer-overflows.md) and [broke sound builds](bug-dropped-imports-broke-builds.md), which was worse.

Nor is such a file refused. To refuse all that have anything to run would refuse every file of constants that fills a `Map`. To tell those
from the ones that touch anything outside needs an analysis of every function that they call.

**Test.** The tests marked `TODO` in `sdk/assemblyscript/test/order.test.js`, which are expected to fail. They compare each form of import
with TypeScript and Node.js. Beside each stands one that must pass, and allows only the fault that is known.

**Cost.** Keep shared types in files that run nothing, or whose top-level code touches only their own globals.
