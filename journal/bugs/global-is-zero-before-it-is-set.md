# A constant was 0 when it was read before it was set

**Status.** Fixed.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** A method that was called through an interface, while the program started, read a constant whose initializer had not yet
run. It got 0, where TypeScript throws. A fee was left out, and the charge committed.

**Cause.** The compiler's only guard, "used before its declaration", goes by the order of compiling. A method that is reached through an
interface or a base class is compiled last, however early it runs.

**Fix.** Every use of a global or a static field that is set when the program starts checks that it has been, and traps if
not (`lib/globals.js`). So does a use of the library's tables of symbols.
One whose initializer is a constant has its value from the first. It is checked only if it can change and its file is in a cycle of imports,
where the file's code can be reached before the statements that fill it. [An enum's members are constants](enum-is-worked-out-too-early.md).

**Test.** The tests that "trap only before it is set", and those of "a cycle of imports", in `sdk/assemblyscript/test/order.test.js`.

**Cost.** Four instructions at each use of such a global. A module that is already deployed keeps its old behaviour until it is built and deployed again.
