# Dropping imports of types broke sound builds

**Status.** Fixed. It was caused by a fix, and never released.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** The compiler crashed if a `const enum` was imported alone from a file that used it. A top-level arrow function that took
a `Ref` was refused, with an error in generated code. And an enum's computed member trapped if it read an earlier one through an interface.

**Cause.** Commit 3205099 [dropped imports that give only types](import-of-a-type-runs-its-file.md), so a file was compiled in the middle of
its own code. It also counted an enum's members as set only after the last.

**Fix.** Every imported file runs again. A computed member [is refused, with a reason](enum-is-worked-out-too-early.md).

**Test.** "a `const enum` may be imported alone from a file that uses it" in `sdk/assemblyscript/test/order.test.js`, and
"a top-level arrow function that takes a `Ref`" in `scopes.test.js` beside it.

**Cost.** The older bug is open again.
