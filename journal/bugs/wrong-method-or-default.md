# Ordinary classes ran the wrong method, or with the wrong value

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** An override ran with the base's default. A setter in an object literal got another name's value. `super.days()`
with a default that is no constant ran the override again, and so did `super.v = x`, while `other.v = super.v` missed an override.
`this.who()` in an inherited static method ran the base's. An inherited method that was called through an interface trapped.

**Cause.** The compiler fills in defaults before it chooses the method, and in a function that does not know of `super`. It chose
a setter by looking for `super` in the value, and not in the target. It numbered a literal's setters apart from its values. It
looks for methods only in classes that implement the interface, and binds a static `this` when building.

**Fix.** Setters are chosen by their target. The other constructs are rare, and each fails to build with advice
(`lib/classes.js`). An override may repeat the base's default. `@object` in a namespace, and `@message`, `@create` or `@owner` in
a plain class, were passed over in silence and now fail to build too.

**Test.** The tests of defaults, setters, static methods and interfaces in `sdk/assemblyscript/test/constructs.test.js`, and "an
@object has no subclass, and its decorators mean nothing elsewhere" in `build.test.js` beside it.

**Cost.** Some programs that happened to be right no longer build, such as one that leaves out an argument for an object that is
never of the overriding class. A module that is already deployed keeps its old behaviour until it is built and deployed again.
