# Some sound programs did not build

**Status.** Fixed. `throw Error(text)` without `new`, and an inherited default that names anything, stay refused, as the SDK's README says.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** A generic function with `if (x instanceof Array) return x.length` did not build for an interface. Nor did a file with its
own default export and an `export *` of another that has one. An import from `"."` or `".."` crashed the compiler if it meant the program's
folder, and elsewhere took `rules.ts` for `rules/index.ts`.

**Cause.** [A fix](instanceof-is-false.md) made every `instanceof` of an interface a test at run time, so a dead branch was compiled.
[Another](export-star-beats-own-export.md) counted defaults among what `export *` gives. The compiler took a folder's name for a file's.

**Fix.** `instanceof` is a constant again if no class is declared to be both types (`lib/instances.js`). A file's own default wins, and a path
that can only be a folder means its `index.ts` (`lib/modules.js`).

**Test.** "`instanceof` is a constant in a generic function" in `sdk/assemblyscript/test/constructs.test.js`, and the tests of defaults and
folders in `scopes.test.js` beside it.

**Cost.** None.
