# `dues[at]! += 5` changed nothing

**Status.** Fixed.

**Found by.** A tester of the fixes to the SDK's compiler, who read that `this.paid! += 1` escaped the check of unset fields. Running that showed the rest.

**How it showed.** In AssemblyScript, `account.balance! += 100` and `dues[at]! += 5` built, ran and left the value as it was. So a
transfer that was written in that way on one side made or destroyed money. And `this.paid! = 1` ran a setter that
[the rule for unset fields](field-seen-before-it-is-set.md) did not follow.

**Cause.** An earlier fix, 74239b7, works out the object of a compound assignment once, and keeps it in a local. It took whatever came before the `!`
for that object, so the change went to the local. Other corrections did not know such a target for one either.

**Fix.** The parser drops any `!` and parentheses round the target of an assignment (`lib/syntax.js`), so no later step sees them.
`x!++` and a cast as a target already failed to build.

**Test.** "a change to a target that ends in `!` is made", and the two tests of `this.paid!`, in `sdk/assemblyscript/test/constructs.test.js`.

**Cost.** `name! += "x"` does not build where `name` may be null. Write `name = name! + "x"`. A module that is already deployed
keeps its old behaviour until it is built and deployed again.
