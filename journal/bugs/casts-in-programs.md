# A cast to `bool` was saved as false, and a cast of a fraction saturated

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** `this.frozen = bool(flags & 0x100)` tested as true and was saved as false. A function that returns a `u8` could
give 256. `i32(4294967301.5)` was the largest `i32`, though the guide says that a cast keeps the low bits.

**Cause.** The compiler puts off cutting a value to a small type until it is used, and a store kept only a `bool`'s low byte. It
believed a function's result to be cut if the last `return`'s was. For fractions it uses WebAssembly's saturating instructions.

**Fix.** A cast to `bool` gives 0 or 1 at once, and a small result is always cut. A cast of a fraction keeps the low bits of its
whole part, and `NaN` gives 0, as with `| 0`. Infinity traps: 0 would silently spoil a program that wrote `i64(Infinity)` for the
largest integer.

**Test.** The tests of casts, and of the results of a small type, in `sdk/assemblyscript/test/constructs.test.js`.

**Cost.** A call for each cast of a fraction that is no constant. A module that is already deployed keeps its old behaviour until
it is built and deployed again.
