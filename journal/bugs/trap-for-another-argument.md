# A built-in function that is given a missing global traps for another argument's error

**Status.** Partly fixed in [the third engine](../a-third-engine.md). What is left is a refusal, and never a wrong value.

**Found by.** The language model that wrote [the second engine](../missing-globals-at-run-time.md), which recorded it there.

**How it showed.** `Object.assign(null, globalThis.URL)` throws a TypeError in Node.js, which a program can catch. In Hopwire it ended the transaction, and blamed `URL`.

**Cause.** Built-in functions refuse their arguments in too many places to patch. So on any TypeError the engine looks for a missing global among all the arguments of those that are running.

**Fix.** Where the engine knows which operand the error is about, and that operand is not `undefined`, it no longer looks at the others. That covers a value that is not a function, `null` in the place of an object, and a member that is read-only.

**What is left.** A function that checks an argument by itself, as in `Object.defineProperty(5, globalThis.URL, {})`, still traps. Telling the cause there needs a patch for each such check,
and a check that was missed would then let a package swallow a missing global, which is the worse mistake. Running the function again with a stand-in would repeat its effects.

**Test.** "a built-in function that is given a missing global may throw for another reason" in `sdk/typescript/test/lacking.test.js`. The test after it is marked `todo`, and shows what is left.

**Cost.** None on a path that does not throw.
