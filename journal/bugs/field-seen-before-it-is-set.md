# An object that was being made used a field that was not yet set, and money vanished

**Status.** Fixed.

**Found by.** A reviewer of the fixes to the SDK's compiler.

**How it showed.** An initializer called a method that paid `this.payee`, a later field. It wrote near address zero, and the
transaction committed. A base's constructor that called an override read 0 for the subclass's number. And an override that only
tested such a field trapped.

**Cause.** [The fix for the order of initializers](fields-set-before-super.md) checked when the program ran, only references,
and only in subclasses. It also checked reads that TypeScript allows.

**Fix.** One rule: the build fails if anything can see a field before it is set (`lib/construction.js`). It
follows initializers, constructors and all that they call on `this`, and refuses to let `this` be passed on until then.

That holds for [a field that may be null](null-for-undefined.md) too.

A tester then found two holes in the rule, and money vanished through each. `this.paid += 100` ran a setter that was not followed,
and a field that a base's constructor set on only some ways counted as set. Both now fail to build. And a check at run time
stands behind the rule: a read of an unset reference that may not be null traps. It is left out only of a class with neither base
nor subclass whose making uses `this` just to assign its fields. An unset number has no such check.

**Test.** The tests of "whose setter uses", "a base sets only" and "a read of an unset reference", which switches the rule off. The tests of "an initializer that", "a base's constructor that" and "an object that is being made" in
`sdk/assemblyscript/test/constructs.test.js`.

**Cost.** Some programs that are sound in TypeScript do not build: one that tests a field for `undefined`, or passes `this` on
early. The error names the field. So does one that leans on what a method has set, or on a function of its own
that never returns, or that calls an inherited method of `Array` early. A checked read costs a branch. A module that is already deployed keeps its old
behaviour until it is built and deployed again.
