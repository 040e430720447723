# An enum wrapped past the largest `i32`

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** In `enum Limit { A = 2147483647, B }`, `B` was negative. In a `const enum`, a member after -1 crashed the build.

**Cause.** The compiler added one in 32 bits, unchecked. For a `const enum` it kept -1 as an unsigned number, and asserted that the sum had
no carry.

**Fix.** Such a member fails to build, and -1 is kept with its sign (`lib/enums.js`).

**Test.** The tests with "enum" in their names, in `sdk/assemblyscript/test/constructs.test.js`.

**Cost.** None. A module that is already deployed keeps its old behaviour until it is built and deployed again.
