# `assert` skipped its message, and a clamped array trapped

**Status.** Fixed.

**Found by.** A reviewer of the fixes to the SDK's compiler.

**How it showed.** The side effects of an `assert`'s message were lost if the test held. A negative value that was stored in a
`Uint8ClampedArray` trapped, or did not build.

**Cause.** The message was compiled into the branch that fails. The array took an unsigned value, so the conversion was checked
before it could clamp.

**Fix.** The message is worked out after the test, [unless it can have no effects](assert-message-traps.md)
(`lib/compiler.js`). The array takes an `i32` (`lib/library.js`).

**Test.** The tests of "the message of an `assert`" and "a clamped array" in `sdk/assemblyscript/test/constructs.test.js`.

**Cost.** A message that is no plain string costs its fuel and memory even if the test holds. A module that is already deployed
keeps its old behaviour until it is built and deployed again.
