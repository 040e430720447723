# An `@object`'s method ran before its file had

**Status.** Fixed. It was caused by a fix, and never released.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** A program named `Tariff` only in `Ref.named<Tariff>(..)`, and asked the stored tariff for its fee while it started. The
tariff's file had not yet filled its array of parts. The fee was 0, and the charge committed.

**Cause.** Commit 3205099 [dropped imports that give only types](import-of-a-type-runs-its-file.md), and ran files with an `@object` last.
An `@object` can exist although its file has not run.

**Fix.** That is undone: every imported file runs first (`lib/modules.js`). In a cycle of imports one must still come second, so there
every global that can change traps until its declaration has run (`lib/globals.js`).

**Test.** "a method of an object that was not made by `new` runs after its file", and the tests of "a cycle of imports", in
`sdk/assemblyscript/test/order.test.js`.

**Cost.** The older bug is open again. In a cycle, each use of such a global takes four more instructions.
