# A subclass's fields were set before `super()`

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** With `percent = 1` in a base and `percent = 5` in a subclass that has a constructor, a new object had 1. An
initializer that read an inherited field saw 0.

**Cause.** The compiler put the initializers at the start of a written constructor. TypeScript runs them when `super()` returns.

**Fix.** They run there, in the order in which they are written (`lib/classes.js`). Before `super()` the fields are only cleared.
If the base's constructor calls an override that reads a field which is not yet set, [the build
fails](field-seen-before-it-is-set.md).

**Test.** The tests of "a subclass's" fields and parameters, and of "a base's constructor", in
`sdk/assemblyscript/test/constructs.test.js`.

**Cost.** A store for each field of a subclass. A module that is already
deployed keeps its old behaviour until it is built and deployed again.
