# A package took a missing global for bad input

**Status.** Fixed. Each use of something that Node.js has and a program lacks now ends the transaction where no `catch` sees it.
This entry is about the first fix, in the build. [A second engine](../missing-globals-at-run-time.md) then ended the limit that is described below.

| Option | |
|---|---|
| Provide the globals | There are about 60, and many cannot be had at all: the network, timers, locales and randomness. Not built |
| A getter on the global object that traps | The engine calls it for `typeof URL` as well, and lodash reads `root.Buffer` only to test it. Not built |
| Have every `catch` look at its error | It misses `.catch()` and a `return` in `finally`, and `new globalThis.URL()` throws a TypeError that names nothing. Not built |
| Warn of every mention | zod mentions `URL` whether or not a program calls `z.url()`, so authors would learn to ignore it. Not built |
| **Guard each use that is no test** | It needs a parser in the build. Code that uses no such global is not changed |

**How it showed.** `z.url()`, `z.ipv6()` and `z.cidrv6()` rejected valid values, since each tries `new URL` inside `try`. The build said nothing.

**Cause.** The engine throws an ordinary ReferenceError. The SDK's own errors, for `localeCompare` and for other encodings than UTF-8, could be caught in the same way.

**Fix.** `lib/mend/lacking.js` parses the bundle with acorn, and resolves its names with eslint-scope. A bare `URL` becomes `(globalThis.URL ?? missing(...))`, unless
`typeof` stands before it. The global object and its members are followed through variables, patterns and the parameters of functions that are called at once.
Such a value is guarded only where `undefined` would throw anyway. So is `scope.URL` on any variable, after a check that it holds the global object. `require` and `import()` of Node's modules, and `import.meta.url`, are guarded too.

Listing the members of every global in both engines found more of the kind. `RegExp.$1` was `undefined` in silence, and now traps. `console.table`, `console.assert`,
`performance.mark` and `TextEncoder`'s `encodeInto` threw, and are now provided.

**A wrong guess.** The first plan was to trap at the top level as well. But `long` tries `new WebAssembly.Instance` as it loads, and does without it rightly.
So a package's own top level may catch the error, and the build prints it. Anything that the author's top level calls fails the build.
For the same reason `localStorage` is not on the list: `debug` tries it, and Node.js 24 has it only behind a flag.

**Test.** `sdk/typescript/test/lacking.test.js`, whose six tests all failed before. It takes the list of globals from the Node.js that runs it.
Besides, one call each of 24 packages was compared with Node.js 20: ajv, big.js, bignumber.js, crypto-js, currency.js, date-fns, dayjs, debug, ibantools, immer, js-sha256, lodash,
long, luxon, moment, @noble/hashes, papaparse, qs, semver, uuid, valibot, validator, yup and zod. All but two agreed. luxon traps and names `Intl`, and valibot's `url()` traps and names `URL`.
Only `long` and `qs` get a warning.

**The limit.** The build cannot see a use in text that is put together for `eval` or `Function`. It warns if the literal text that they are given names such a global. It also does not follow a value
that was read from `globalThis` into another function or a property, and warns there. To end these as well, an engine would have to tell a test from a use.
A tester later found [more ways](../scopes-and-collections-tried-from-outside.md#missing-globals). Most are closed, and [the build gives no warning of the rest](../scopes-and-collections-tried-from-outside.md#what-is-left).

**Cost.** A handler that relied on `try` to do without a global now traps. [The cost of the parser](bundler-changes-what-code-means.md) is with the bundler's entry.
