# A file that was imported only for a type was run

**Status.** Fixed.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** The file's statements ran, which in TypeScript they never do. If the import closed a cycle, files ran in another order, so
a sound program [read a constant as 0](bug-global-is-zero-before-it-is-set.md), or failed to build.
[Running imports first](bug-import-is-not-run-first.md) had made that more common.

**Cause.** TypeScript drops an import of which no name is used as a value. The compiler ran every one.

**Fix.** `lib/order.js` drops the same imports. A file with an `@object` still runs, since messages enter there. If code of a file is needed
before the file has run, and the file has anything to run, the build fails and asks for a bare `import`.

**Test.** `sdk/assemblyscript/test/order.test.js`, which compares each form of import with TypeScript and Node.js.

**Cost.** A few sound programs need that bare `import`. A module that is already deployed keeps its old behaviour until it is built and deployed again.
