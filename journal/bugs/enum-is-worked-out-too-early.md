# An enum's computed member was worked out too early

**Status.** Fixed.

**Found by.** A tester of the fixes to the SDK's compiler.

**How it showed.** `enum Plan { Gold = usual() }` stood after statements that raised what `usual` returns to 50. An arrow function above them
named `Plan.Gold`. It was 0, and the charge committed.

**Cause.** The compiler works an enum out where it first compiles a use of it, and not where the enum stands.

**Fix.** A member whose value is not known when building fails to build (`lib/enums.js`).

**Test.** "an enum's members must be known when building", in `sdk/assemblyscript/test/order.test.js`.

**Cost.** A sound program with such a member must make it a `const`.
A module that is already deployed keeps its old behaviour until it is built and deployed again.
