# The bundler moved functions that were declared in blocks, and hid early uses of constants

**Status.** Fixed, for programs that are built again.

**Found by.** Testers of `80eaa815`, which were language models. The random programs found the third row once they were run in sloppy mode. The last row was [a known limit](bundler-changes-what-code-means.md).

| How it showed | Cause | Fix |
|---|---|---|
| A fee of 0 committed where 5 was right. A function in an `if` hid an outer one in the whole function | esbuild hoisted it by the rule of sloppy mode, even in an ES module | esbuild is given each module and TypeScript file with `"use strict"` at the start of its first line |
| A function in one clause of a `switch` could not be called from another | esbuild makes it a `let` at the start of its own clause | `lib/mend/block-functions.js` makes it a declaration again. If it was renamed, its name is set in the test of a new first clause that never matches |
| In a sloppy package, a function in a block replaced an outer one even if the block was left before its declaration | esbuild makes that assignment at the start of the block | The assignment is moved to where the source map says that the declaration stood |
| In plain JavaScript, a function with the name of a parameter or a `var` threw a TypeError | The build took the name's first definition for the function's, and so left the call that sets its name after an assignment | It looks for the function's own definition |
| A constant of a file that `import()` or `require` loads was `undefined` before it was set, where Node.js throws | esbuild declares it with `var`, apart from its value | `lib/mend/late-modules.js` starts it as a marker, and each use looks for that. The build's warning is gone |

The mending of the finished bundle comes too late for the first, since esbuild has bound the names by then. For the last, a real `let` cannot be used: its declaration would have to stand inside the function that runs the file, where other files cannot see it.

**Limit.** A pattern that assigns to a variable of such a file too early, as in `[count] = pair`, sets it and does not throw.

**Test.** Three cases of `sdk/typescript/test/engine-cases.js`, "a file that runs on demand cannot use its variables before they are set" and "in sloppy mode a function in a block is seen outside it once its declaration is reached" in `bundling.test.js`, and the random programs of `statements.test.js`. Each fails on `80eaa815`.
The line of `bundling.test.js` that demanded the warning was removed with it.

**Cost.** esbuild now always runs twice. Each use of a constant of a file that is loaded on demand costs a comparison, and about 15 bytes of the module. The first version named the variable at each use, in 50 bytes, and 250 random programs in one such file then passed the limit of 1 MiB.
That file, which has a use in every 15 bytes or so, still needs over 16 MiB to load, which it does not as a plain import. With 100 programs it loads, and agrees with Node.js. A function in a block no longer has its name set at run time unless it was renamed, which saves fuel.
