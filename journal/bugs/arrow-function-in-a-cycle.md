# In a cycle of imports, an arrow function cannot use a global of a file that has yet to run

**Status.** Fixed, at the second try.

**Found by.** A tester of the clients and SDKs.

**How it showed.** index.ts has `export const RATE = 24 * 60` and imports plan.ts, which imports it back and has `export const usual = (): i32 => RATE`.
Nothing calls `usual` until both have run, so the program is sound. The build fails with "used before its declaration".
So it does for a `let`, an object, or a negative number.

**Cause.** [Imports run first](import-is-not-run-first.md), and the compiler compiles an arrow function's body where it stands. It has not yet compiled
the global then, and may not know its type.

**Fix.** The body of such an arrow function is compiled after the whole top level (`sdk/assemblyscript/lib/arrows.js`), and traps if it is called before the global is set. The allocator is set up where the function stands.
To compile the global there instead would run its initializer too early.

**Test.** The tests of `sdk/assemblyscript/test/order.test.js` that end "and traps if it is called before that has run", which replace two that were marked `todo`, and "an arrow function that waits for another file can be the first to allocate".

**Cost.** None for a program without such a function: the modules in this repository are unchanged, byte for byte. If such a body is the first to use `Symbol.for` or one of the program's `@lazy` globals, a call of it from the top level traps.

## A fix that was undone

`708308bf` compiled such an arrow function's body after the whole top level, and passed fifteen tests. A tester of it then made a sound program commit 100 where 7 was due, in five runs of five.
The library's lazy globals are set where their first use is compiled. If the waiting body was the first to allocate, the allocator was set up last, and a call from the top level wrote over the static data.
No test had allocated over 1 kB there. A wrong value is worse than a build that fails, so it was undone.

The present fix is that one, with the allocator set up in time. It is the only lazy global of the library that is set at the start and has no check, since those of symbols and of the program trap while they are unset.
The new test gives garbage without that line.
