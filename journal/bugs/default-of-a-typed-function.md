# An arrow function's default was zero

**Status.** Fixed.

**Found by.** A reviewer of the fixes to the SDK's compiler.

**How it showed.** With `const usual: Fee = (amount: i64, percent: i64 = 7) => ...`, a call that left out `percent` committed, and
charged nothing. A rest parameter with no arguments was a null array.

**Cause.** Where a function type was expected, the compiler counted every parameter as required, and an indirect call fills in
zeros.

**Fix.** Such a function keeps its defaults (`lib/functions.js`). A function with no default for an argument that its type lets be
left out fails to build, [even if the argument may be null](null-for-undefined.md).

**Test.** The tests of "a function that is written for a type", and of a missing default, in
`sdk/assemblyscript/test/constructs.test.js`.

**Cost.** A function that is written for a type and has a default must declare every later parameter too. A module that is already
deployed keeps its old behaviour until it is built and deployed again.
