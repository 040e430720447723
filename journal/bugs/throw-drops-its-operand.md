# `throw` did not run its operand, so a refusal lost its code

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** `throw refuse("insufficient_funds")` was refused as `trapped`, which is final for the key. So was a `throw` of any
function or constructor that calls `refuse`.

**Cause.** Of the operand, the compiler compiles only the first argument of a `new`.

**Fix.** A `throw` fails to build unless its operand is a string literal, or a `new` of one of the library's errors (`lib/statements.js`).

**Test.** The tests with `throw` in their names, in `sdk/assemblyscript/test/constructs.test.js`.

**Cost.** A program that throws an error class of its own no longer builds. A module that is already deployed keeps its old behaviour until
it is built and deployed again.
