# Missing globals and limits, at run time

**Decision.** New TypeScript modules run on a second engine. It ends the transaction when a missing global is used, or when a program goes past a limit that Node.js does not have.
The first engine stays, byte for byte, for the modules that name it.

| Option | |
|---|---|
| More patterns in the build | [Two rounds of them](scopes-and-collections-tried-from-outside.md#what-was-mended) each left ways round, and no build can read text that is put together for `eval`. Not built |
| Have every `catch` look at its error | It misses a `catch` inside evaluated text, and the TypeError for `kept.Link()` names nothing. Not built |
| A getter or a proxy on the global object | It cannot tell `typeof URL` from `new URL`, and a getter makes `"URL" in globalThis` true. Not built |
| Trap on any TypeError once a missing global has been read | lodash reads `Buffer` as it loads, so every caught TypeError would then trap. Not built |
| **A second engine, which marks the value** | It adds 1.3 MB to the binary, and a new build cannot be deployed until an upgrade is finished |

## How it works

In QuickJS a value is a tag and 32 bits, and `undefined` does not use the bits. A read of a missing global now gives an `undefined` whose bits number that global.
JavaScript cannot see them, and they go wherever the value is copied: into properties, maps, closures and promises, and across a hop.
So a test finds nothing and does no harm. Each operation that is about to throw a TypeError for an `undefined` first looks at the bits, and so does a built-in function that refuses its arguments.
A bare name traps in the place of its ReferenceError. The SDK says which objects lack which members, so the same serves `performance`, `console` and a module that a `browser` field empties.

Twelve places in QuickJS took those bits for the value 0, and are patched. One test puts a marked value through 35 such uses, with Node.js as the oracle.

The limits are those on a `bigint`, on arguments, variables and properties, on an `ArrayBuffer`, and on the groups of a regular expression. The last three were not in the report, and came from reading every error that the engine can throw.
Node.js has limits too, only higher. Past those it throws, and a program traps.

The build lost its guards for computed names and for members that are used at once, and three of its warnings. It keeps those that name the package, and those for a value that replaces a missing global, as in `root.URL ?? null`.

## The other differences

| Difference | Outcome |
|---|---|
| A template called `String.prototype.concat` | Mended in the build. The first guess was to patch the engine, but only esbuild's rewriting made that call |
| A namespace could be extended | Mended in the build |
| `add` and `push` dropped a member that the item does not have | They trap, as `update` did, and so does a record inside an item |
| `stack` does not begin with the message | Stated in the manual. The language has no `stack`, Firefox and Safari leave the message out too, and its frames must differ from those of Node.js anyway |
| The text of a function has renamed variables | Stated in the manual. A host need not keep a function's source at all, and a TypeScript function never has it |
| A package that tests for a global takes its other branch | Stated in the manual. That is the purpose of the test, and only the package knows whether both branches agree |

A package that keeps its own `null` in the place of a missing global, passes that on, and catches the error for using it, is a case of the last row.

## What the tests found

- The first build took `Array.prototype` for an object that lacks something, so every array with a hole trapped. The 6,000 random expressions that are compared with Node.js showed it.
- Of 34 ways to use a missing global, three still threw an ordinary error: `it[key]++`, and a call or a `new` with spread arguments. Each has a TypeError of its own in QuickJS.
- The build's own guard, `value ?? missing()`, replaced a marked `undefined` with a plain one.
- esbuild writes a plain `undefined` for each name that is imported from an emptied module. It is now given a real module in its place.

## What it costs

The frozen program's endless loop of `console.log` gets through 31,011 lines, where it got through 31,358 on the first engine. That is 1% more fuel, for the engine and the SDK's other changes together.
In the TypeScript Tallyhall, an `offer` went from 167,933 fuel to 172,001, and a `buy` from 156,815 to 160,990, which is 2.5% more. The likely cause is that a branch on `undefined` now takes a call.

The trap can be wrong in one way. If a built-in function is given a missing global as one argument, and throws a TypeError because of another, the transaction ends where Node.js would let the error be caught. That is a refusal, and never a wrong answer.
