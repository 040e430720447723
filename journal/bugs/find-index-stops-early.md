# `findIndex` stopped early if its callback shrank the array

**Status.** Fixed.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** It returned -1 without calling back for the removed elements. TypeScript calls back with `undefined` for each.

**Cause.** The library's loop ended at the array's new length, as is right for `forEach` and `some`.

**Fix.** It goes on to the old length, and so traps at a removed element, as `findLastIndex` does (`lib/library.js`).

**Test.** "traps at an element that has been removed", in `sdk/assemblyscript/test/holes.test.js`.

**Cost.** Such a program traps. A module that is already deployed keeps its old behaviour until it is built and deployed again.
