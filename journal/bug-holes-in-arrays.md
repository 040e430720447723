# A hole in an array was an object at address zero, and money vanished

**Status.** Partly fixed. A hole among numbers, `bool`s, references or what may be null is 0, false or null, and `forEach` and its kin do
not skip it as TypeScript does.

**Found by.** A tester of the clients and SDKs.

**How it showed.** A program made `new Array<Wallet>(names.length)`, filled in those that exist, and paid each with `forEach`. The callback
ran on the hole too, the payer was charged for it, and the transaction committed. Also, `[a, , b]` crashed the build.

**Cause.** Only `[]` and `at` checked for a hole. Every other method gave the program what lay in memory, and a write through address zero
does not trap.

**Fix.** Every method that gives the program an element gets it by `[]`, which traps at a hole, and at an element that a callback has
removed. `sort` and `flat` check every element, and `map` clears its result first (`lib/library.js`). A literal that leaves out an element
fails to build (`lib/syntax.js`). The holes that remain have the same bits as a value, so nothing can tell them apart. Refusing to make them
would refuse every `new Array<i64>(length)`.

**Test.** `sdk/assemblyscript/test/holes.test.js`. Its last test shows what remains, and is expected to fail.

**Cost.** A program that counts on a hole being skipped traps. Callbacks take a few more instructions for each element. A module that is
already deployed keeps its old behaviour until it is built and deployed again.
