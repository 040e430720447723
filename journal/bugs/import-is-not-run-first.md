# An `import` after a statement ran after it

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** `log.push("index"); import "./a";` ran the statement first. In a TypeScript module every imported file runs before the file's own statements.

**Cause.** The AssemblyScript compiler runs an imported file when it reaches the import.

**Fix.** `lib/modules.js` moves a file's imports, and its exports `from` another, to its top, in their order.

**Test.** "imported files run first, wherever the import stands", in `sdk/assemblyscript/test/scopes.test.js`.

**Cost.** A module that is already deployed keeps its old behaviour until it is built and deployed again.
