# Arithmetic on constants still wrapped

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** `30 * Time.DAY` was negative, so a month's timer fired at once. So it was with a static field, an enum, a
shift, a hexadecimal literal or a negative local. `10_000_000_000_000_000_000` was negative too.

**Cause.** The check worked out values from the syntax, and gave up at whatever it did not know.

**Fix.** It asks the compiled code whether the operands of `+ - * **` or of a negation are constants, so it does not matter how
they are named. Unsigned types are checked too. An operand of a bitwise operator may wrap, as in TypeScript. A decimal literal
must fit in an `i64`, unless a `u64` is wanted.

**Test.** "arithmetic on constants that would wrap does not build, however they are named", in
`sdk/assemblyscript/test/build.test.js`.

**Cost.** Such programs no longer build.
