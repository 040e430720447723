# A hole in an array was an object at address zero, and money vanished

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** A program made `new Array<Wallet>(names.length)`, filled in those that exist, and paid each with `forEach`. The callback
ran on the hole too, the payer was charged for it, and the transaction committed. Also, `[a, , b]` crashed the build.

**Cause.** Only `[]` and `at` checked for a hole. Every other method gave the program what lay in memory, and a write through address zero
does not trap.

**Fix.** Every method that gives the program an element gets it by `[]`, which traps at a hole, and at an element that a callback has
removed. `sort` and `flat` check every element, and `map` clears its result first (`lib/library.js`). A literal that leaves out an element
fails to build (`lib/syntax.js`).

A hole among numbers, `bool`s, references or what may be null has the same bits as a value, so nothing can tell them apart. At first those
were left, since refusing them refuses every `new Array<i64>(length)`. But a `reduce` counted them, where TypeScript does not. Now that `new` fails to
build unless `.fill` follows at once (`lib/holes.js`). Such an array traps if its length is raised, if it is written beyond its end, or if `map`
would make it of an array that has shrunk. A `StaticArray` starts as zeros, as a typed array does.

**Test.** `sdk/assemblyscript/test/holes.test.js`.

**Cost.** A program that counts on a hole being skipped traps. One that fills a new array of numbers in a loop must call `fill` first. Callbacks take a few more instructions for each element. A module that is
already deployed keeps its old behaviour until it is built and deployed again.
