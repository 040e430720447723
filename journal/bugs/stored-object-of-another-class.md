# A stored object ran a subclass's override

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** If a plain class extended an `@object` class, a stored object could run that subclass's methods. `instanceof`
was false of a stored object that was held as an `Object`.

**Cause.** The compiler reads an object's class from the word eight bytes before it. Before a stored object the SDK kept a size
there.

**Fix.** That word now holds the class. And a class that extends an `@object` fails to build, since a `Ref` to it would show
fields that are never stored.

**Test.** "a stored object is of its class" in `sdk/assemblyscript/test/meaning`, and "an @object has no subclass" in
`sdk/assemblyscript/test/build.test.js`.

**Cost.** One store for each object that is read. The word was padding, so no more memory. A module that is already deployed keeps
its old behaviour until it is built and deployed again.
