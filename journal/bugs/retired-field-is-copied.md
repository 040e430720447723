# A retired field was copied to another firm's object

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release build of `80eaa815`.

**How it showed.** A handler made an object for another firm from `{ ...self, firm }`, and that firm read the first one's retired IBAN. `Object.assign` overwrote a retired value in the same way.

**Cause.** A retired field lives under a symbol. The engine made that property enumerable, and took it from whatever was given for a new object.

**Fix.** In [the third engine](../a-third-engine.md) the property is not enumerable, and a new object always gets the default or the blank. The first change alone would have left `db.create(id, self)`, and a `create` handler that returns another object.
The SDK could not do it, since a stored object's properties cannot be reconfigured.

**Test.** "no copy of an object carries the value of a retired field to another", in `sdk/typescript/test/retired.test.js`.

**Cost.** One more test for each member that is encoded. A deployed program has the bug until it is built again, and values that were copied stay in the record.
