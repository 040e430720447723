# Scoped tokens, collections and TypeScript's mends, tried from outside

**Decision.** A collection's `root` is now read-only, and most of the ways to catch a missing global [are closed](#what-was-mended). What this entry leaves open [was mended later](missing-globals-at-run-time.md).
A tester who had written none of this code used it from the manual, and then read it for places where two features meet.

| Part | Result |
|---|---|
| Missing globals | A package can still catch the error, with no warning, in more ways than the manual said. Most are fixed |
| Bundling | Names of classes and functions held. Four small differences are open, and a `WeakRef` now keeps its object |
| Dates | All 24 probes that give a date or describe `Date` agreed with Node.js. `Date` itself no longer prints as native code |
| Scoped tokens and the log of changes | No wrong answer or leak was found |
| `t.sorted` and `t.queue` | Two objects could come to share one collection's pages. Fixed |

The build was `c1a2110d`, and the oracle was Node.js 20.20 in UTC. The cluster had three nodes and two controllers on one machine, and six nodes after its restore.
**No node failed, and the only load was four senders.** Upgrades, TLS, splits, the quotas of scoped operators, the console and the log's limit of 8 MiB were not tried.

## Missing globals

Each of 89 expressions ran in Node.js and in a handler, through `hopwire test`. Most were in a package that was written for the purpose.
In the following ones the package's `catch` got an ordinary error, Node.js gave an answer, and the build printed no warning.

| How the package reaches what is missing | Example |
|---|---|
| A function returns the global object | `new (getGlobal().URL)(text)` |
| The global object is kept in a property | `new env.root.URL(text)` |
| It is passed to a function, as in a UMD factory, and the global is put in a variable | `var U = root.URL; new U(text)` |
| The same, from a sloppy function's `this` or from `(0, eval)("this")` | `var U = this.URL; new U(text)` |
| By reflection | `new (Reflect.get(globalThis, "URL"))(text)` |
| `require` has another name | `var r = require; r("crypto")` |
| Its `package.json` has `"browser": {"crypto": false}`, which makes the module an empty object | `require("crypto").createHash("md5")` |
| A method of `performance` is missing | `performance.getEntries()` |

The cause is that [the build follows the global object only through variables](bugs/package-swallows-a-missing-global.md). More rules would close single rows, but only an engine that tells a test from a use would close them all.

No published package showed this. Nineteen calls went to lodash, dayjs, zod, validator, big.js, date-fns, semver and luxon. Sixteen agreed, zod's `url()` and luxon trapped as the manual says, and `_.isNative(Date)` was false.
Other encodings than UTF-8, locales, deep recursion and too much memory all ended the transaction, as they should.

### What was mended

| Option | |
|---|---|
| Follow the global object through calls and properties in the build | Each rule closes one row, and a wrong guess would trap on an object that is not the global one. Not built |
| Warn of every member that has the name of a global | `options.fetch` and `this.crypto` are common, so authors would learn to ignore it. Not built |
| **Look at the object when the member is read** | It closes the first five rows at once. Each read of a member with such a name costs one more call, whose fuel was not measured |

If the object is the global one and the member is used at once, the transaction ends. If the member is only read, as a test does, the SDK notes its name.
A variable that was given such a member ends the transaction when it is used while it is undefined, but only if that name was noted.
So it can trap wrongly in one case: a program reads the name from the global object indirectly, and also catches the error for another object's absent member of the same name.

`require` under another name now ends the transaction when it is called, as one with a computed name already did.
A module that a `browser` field turns off stays an empty object, since packages test it before they use it. The build now names the module and the package.
The tests are in `sdk/typescript/test/lacking.test.js`, and failed before these fixes.
One call each of 13 packages agreed with Node.js both before and after: ajv, big.js, bignumber.js, crypto-js, dayjs, js-sha256, lodash, long, moment, papaparse, qs, semver and validator. The new warning appears for crypto-js and qs.

### What is left

A global that is read indirectly is not followed into a property or another function, or found under a computed name. `performance.getEntries` is still absent.
The build warns of none of these. Each has an expected failure at the end of `lacking.test.js`.

## Other silent differences

| Expression | Node.js | A program |
|---|---|---|
| `new WeakRef({}).deref()` | The object | It was `undefined`. Fixed: a `WeakRef` now holds its object strongly, which the standard allows |
| `2n ** 2000000n`, and `Math.max.apply` with 70,000 arguments | A value | A RangeError that can be caught, unlike other limits |
| The first line of an error's `stack` | Its name and message | A frame |
| Parameters' names in the text of `function (db, schema) {}` | `db`, `schema` | `db3`, `schema3` |
| A template, after `String.prototype.concat` has been replaced | Unchanged | It calls the replacement |
| `Object.isExtensible` of a module's namespace | `false` | `true` |
| A CommonJS package with no `package.json`, in a program whose own says `"type": "module"` | It loads | `exports is not defined` |

The last four come from bundling. The last one stops the program as it loads, and so gives no wrong answer. The other open ones have expected failures at the end of `sdk/typescript/test/bundling.test.js`.
These agreed: names of classes and functions that clash with the SDK's, constants that are read too early, a package with both `main` and `module`, `__proto__` in a JSON file, and tagged templates.
Dates agreed through subclasses, `Reflect.construct`, spread arguments, `eval`, `String` objects and arrays, and for leap seconds, `24:00` and offsets that are out of bounds.

## Scoped tokens and the log of changes

| Tried | Result |
|---|---|
| Many sends at once, with messages outside the scope and with tokens of their own | Each was judged singly |
| Receipts, a resend of another message's key, and escapes in the path | `out_of_scope`. Another caller's receipt was `forbidden` |
| Streams, lists, queries, the feed, metrics and invitations, without their scopes | `out_of_scope` |
| Children with wider scopes, no scopes, `tokens`, a longer life, or another name, role or subject | All were refused |
| 24 requests for a child at once, over three nodes, by a parent that had two | Exactly 18 were issued |
| A parent that was revoked, or whose expiry was brought forward | Its children ended. A child's open stream ended with an error 4 s after the revocation |
| Empty, misspelt and non-ASCII scopes, and control characters in names and subjects | Refused, with the cause |
| A backup by a scoped token, and a restore | Old tokens could do nothing until the cluster was opened. Scopes, a revocation and the count of children were kept |
| `hopwire changes --against` after that restore | It found a hash from before the backup, and said that a later one was missing |

The manual did not say that a subject can have no spaces, or that a member lists only by an index. It now does.

## Collections

**The bug.** `Object.assign(self.line, other.line)` passed the type check and committed. It copied `root`, so an item that was then pushed to either queue appeared in both.
The field was guarded against assignment, but the property inside it was not. The test is "no two objects share one" in `sdk/typescript/test/collections/tests/rules.test`, which failed before the fix.
The fix adds one call for each collection that a handler loads. Its cost in fuel was not measured.

A handler made 25 random steps on a sorted field and a queue, with pages of two, and compared both with plain arrays. Keys had decimals in several spellings, text beyond the basic plane, and times.
They agreed in 60 transactions of `hopwire test`, and in 32 on the cluster from four senders at once. These held as well:

- A refused handler left nothing. Duplicate keys, large keys, large items and bad arguments were refused with the cause.
- Neither the owner nor a rival could read a page, and a rival's query was `not_found`.
- A holder could be destroyed only when it was empty. Holders with long, dated and odd ids worked.
- Letters made pages after waiting for two days, and after retries. Queries could read the past, and could change nothing.
- Deployments were refused if they inserted or renamed a member, added one without a default, changed an added default, changed the order, or retyped the item. Adding and widening a member worked, and a rolled-back version kept a later member when it updated the item.
- The audit passed after those deployments, and after the restore.

A misspelt member that reached `update` in a variable passed the type check, and the update changed nothing. `update` and `updateFirst` now trap on a member that the item does not have.
The test is "bad input is named" in the same file, which failed before. The check looks up each member that is given, and its fuel was not measured.
`add` and `push` still ignore a member that they do not know, so a misspelt optional one takes its default.
