# In a cycle of imports, an arrow function could not use a global of a file that had yet to run

**Status.** Fixed. The build failed and named the global, so no answer was wrong.

**Found by.** A tester of the clients and SDKs.

**How it showed.** index.ts has `export const RATE = 24 * 60` and imports plan.ts, which imports it back and has `export const usual = (): i32 => RATE`.
Nothing calls `usual` until both have run, so the program is sound. The build failed with "used before its declaration".
So it did for a `let`, an object, or a negative number.

**Cause.** [Imports run first](bug-import-is-not-run-first.md), and the compiler compiles an arrow function's body where it stands. It has not yet compiled
the global then, and may not know its type.

| Option | Against |
|---|---|
| Compile the global there | It would run its initializer too early. This is done only [for a plain literal](bug-constants-in-a-cycle.md) |
| Compile every arrow function last | It would change programs that build now, and set the library's lazy globals too late for those that the top level calls |
| **Compile last only one that names such a global** | |

**Fix.** `lib/arrows.js` follows the names in a top-level arrow function through functions, classes and namespaces. If they lead to another file's global that is still to come,
its body waits until the top level has been compiled. A call that comes too early traps, where TypeScript throws: while a body waits, each global that is declared gets the check that methods need.

**Test.** Fifteen in `sdk/assemblyscript/test/order.test.js`, two of which had been expected to fail. Most compare with Node.js, and each also calls the function too early.

**Cost.** In such a program, a use of a later global is checked. Code that the top level calls by name, or has in a block, is still compiled there, and so still fails to build if it uses such a global.
