# `instanceof` was false of an instance

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** With `item` of an interface type, `item instanceof Taxed` was false if only a subclass of `Taxed` implemented the
interface, or if `Taxed` was generic. So was `instanceof Array` of an `Object`. A tax was left out, and the transaction committed.

**Cause.** The compiler made the test a constant wherever it saw no way for it to hold. It overlooked the bases of classes that implement an
interface, classes that it had not yet met, and `Object`.

**Fix.** With an interface on either side, or an `Object` on the left, the test is made when the program runs,
unless [no class is both](sound-programs-did-not-build.md). `instanceof String` fails to
build, and so does `instanceof Object` of a string, a function or a reference (`lib/instances.js`).

**Test.** The tests with `instanceof` in their names, in `sdk/assemblyscript/test/constructs.test.js`.

**Cost.** Those few tests no longer build. A module that is already deployed keeps its old behaviour until it is built and deployed again.
