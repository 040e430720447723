# `export *` beat a file's own export

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** With `export * from "./standard"` and a `fee` of the file's own, `tariff.fee()` ran the standard one. A file also saw the private
names of a file that it passed on, and took them before built-in ones such as `parseInt`.

**Cause.** The AssemblyScript compiler copies starred exports over a file's own, searches them before the file's re-exports, and counts all their
file's names as in scope.

**Fix.** A name that is exported twice, as two things, fails to build. `export *` brings no name into scope. Both are in `lib/modules.js`.

**Test.** The tests with `export *` in their names, in `sdk/assemblyscript/test/scopes.test.js`.

**Cost.** To override one export of a file, list the others. A module that is already deployed keeps its old behaviour until it is built and deployed again.
