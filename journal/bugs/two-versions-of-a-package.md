# Two versions of a package were built as one

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** A program used `fees` 2.0, and its dependency `rules` used `fees` 1.0, laid out as npm does. `rules` ran 2.0, and a charge of 1100
was committed in place of 1010. Likewise a package named `date` lost to the compiler's library, and a file that was imported by two paths
was built twice, with two sets of globals.

**Cause.** The AssemblyScript compiler knows a package's file by a name such as `~lib/fees/index`, and reads each name once.

**Fix.** `lib/imports.js` follows every import as TypeScript would. The build fails unless files and names match one to one.

**Test.** "two versions of a package does not build" and the three after it, in `sdk/assemblyscript/test/scopes.test.js`.

**Cost.** Such a program needs `npm dedupe`, or one of the versions under another name. The check does not read a package's `package.json`: as for
the compiler, its entry is `index.ts`. A module that is already deployed keeps its old behaviour until it is built and deployed again.
