# Statements after a switch or a loop were left out

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** After `for (;;) { work(); break; }`, or a `switch` with a case that may break and otherwise throws, the rest of
the block was never compiled. A payment committed and took nothing. There was no warning.

**Cause.** The compiler stops at a statement that it believes never ends normally. It judged a loop or a switch by how its body
ends, and overlooked the `break`s inside.

**Fix.** The SDK compiles a program's loops, switches and jumps itself, in `lib/statements.js`. Each jump is noted at its label,
and a place is reached if any way to it is. Compiling every statement regardless would not have done: the compiler also puts a
trap after what it believes never ends.

**Test.** Three tests named "a statement after ..." in `sdk/assemblyscript/test/constructs.test.js`.
`sdk/assemblyscript/test/statements.test.js` compares 240 functions of random control flow with Node.js, and each of its four
seeds failed before. Another 240 seeds, 14,400 functions, also pass.

**Cost.** More of the pinned compiler to check at an upgrade. With the other fixes to the SDK that came with this one, the
committed modules grew by 0.1% to 1.1%. A module that is already deployed keeps its old behaviour until it is built and deployed
again.
