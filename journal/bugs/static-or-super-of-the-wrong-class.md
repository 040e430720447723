# A static field or `super` reached the wrong class

**Status.** Fixed.

**Found by.** A reviewer of the fixes to the SDK's compiler.

**How it showed.** `Dear.percent = 5` changed the base's `percent`. `${super.plan()}` ran the `toString` of the declared class,
and `(super.name)()` ran the override.

**Cause.** An inherited static is the base's variable. Whether a call is on `super` was judged from a node that was not the
call's, or was in parentheses.

**Fix.** An assignment to an inherited static fails to build. The two calls reach the method that they do in TypeScript
(`lib/classes.js`).

**Test.** The tests of "an inherited static" and "only a call on `super`" in `sdk/assemblyscript/test/constructs.test.js`.

**Cost.** Such an assignment must name the base, or the subclass must declare the field. A module that is already deployed keeps
its old behaviour until it is built and deployed again.
