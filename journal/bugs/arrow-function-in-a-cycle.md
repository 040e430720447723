# In a cycle of imports, an arrow function cannot use a global of a file that has yet to run

**Status.** Open. The build fails and names the global, so no answer is wrong.

**Found by.** A tester of the clients and SDKs.

**How it showed.** index.ts has `export const RATE = 24 * 60` and imports plan.ts, which imports it back and has `export const usual = (): i32 => RATE`.
Nothing calls `usual` until both have run, so the program is sound. The build fails with "used before its declaration".
So it does for a `let`, an object, or a negative number.

**Cause.** [Imports run first](import-is-not-run-first.md), and the compiler compiles an arrow function's body where it stands. It has not yet compiled
the global then, and may not know its type.

**Fix.** Only [for a constant that is a plain literal](constants-in-a-cycle.md). To compile any other global there would run its initializer too early.

**Test.** The tests marked `todo` with this file's name in `sdk/assemblyscript/test/order.test.js`, which are expected to fail.

**Cost.** Write a `function`, or move the global to a file outside the cycle.

## A fix that was undone

`708308bf` compiled such an arrow function's body after the whole top level, and passed fifteen tests. A tester of it then made a sound program commit 100 where 7 was due, in five runs of five.
The library's lazy globals are set where their first use is compiled. If the waiting body was the first to allocate, the allocator was set up last, and a call from the top level wrote over the static data.
No test had allocated over 1 kB there. A wrong value is worse than a build that fails, so it was undone.

**Left to try.** The same, with the lazy globals of the allocator, of symbols and of the program set where the arrow function stood.
