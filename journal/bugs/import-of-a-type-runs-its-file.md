# A file that is imported only for a type is run

**Status.** Fixed, by refusing. An earlier fix was undone.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** The file's statements ran, which in TypeScript they never do. If the import closed a cycle, files ran in another order, so
a sound program [read a constant as 0](global-is-zero-before-it-is-set.md), or failed to build.
[Running imports first](import-is-not-run-first.md) had made that more common.

**Cause.** TypeScript drops an import of which no name is used as a value. The compiler runs every one.

**Fix.** Commit 3205099 dropped the same imports as TypeScript does. But here a type is enough to reach a file's code, since a stored
object is made without `new`. That [committed a wrong value](object-is-used-before-its-file-runs.md),
[overflowed a buffer](runtime-buffer-overflows.md) and [broke sound builds](dropped-imports-broke-builds.md), which was worse.

So every import still runs its file, and the build compares that order with TypeScript's (`lib/order.js`). If they differ in a file that
has something to run, it fails, and says to write `import "./file";`, which runs the file in both.

A first version counted every file for which the compiler emits any start code. It refused two sound programs of the tests, whose
`@object` files had an empty `Map`. Literals and empty collections now count only in a cycle of imports, and only if some file does more. To tell other
harmless files from the ones that touch anything outside needs an analysis of every function that they call, and was not tried.

**Test.** `sdk/assemblyscript/test/order.test.js` compares each form of import with TypeScript and Node.js.

**Cost.** A file of constants that fills a `Map`, and is imported only for a type, needs that one more line.
