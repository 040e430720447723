# The JavaScript engine differed from Node.js in defaults, long strings, generators, sorting and more

**Status.** Fixed in [the third engine](../a-third-engine.md). A deployed program keeps these bugs until it is built again.

**Found by.** Testers of `80eaa815`, which were language models, with test262, random programs and a reading of quickjs-ng. Those marked * came up while mending the others.

The fixes are in `crates/vm/quickjs/fixes.pl`. Each has a case in `sdk/typescript/test/engine-cases.js` that fails on `80eaa815`.

| How it showed | Cause | Fix |
|---|---|---|
| A repeated payment committed, since `==` was false for two equal texts of 600 characters | A joined string is a rope, with a tag of its own, and `==` wanted equal tags. `<` with a `bigint` had the same gap | Both take either tag. A search of every other test of that tag found no more |
| A payee got 1,000 where 750 was right | With defaults, the body had a copy of each parameter, and a default's closure kept the other | The body uses the parameter's own variable, unless it declares the name again. `eval` follows suit |
| A batch paid the payee and never debited the payer | An asynchronous generator that had ended answered one waiting request, and stopped | It goes on through its queue, also after a `return` |
| Lots went to the second and fourth of equal bids | A quicksort, which keeps ties only if the comparison answers 0 | Insertion and merging, with the arguments in the order that Node.js gives them. That order is the other way round for typed arrays |
| Code after a `for await` ran before the generator's `finally` had ended | An error closed the iterator without awaiting it | The loop has a handler of its own |
| * `for await` closed an iterator whose `next` had failed, and only by that accident closed a generator of rejected promises | The same unwinding | The handler knows when the loop is stepping, and the wrapper of an ordinary iterator closes it on a rejection |
| * Two concurrent functions went on in another order, in one random program of 100,000 | An asynchronous `yield*` awaited the value that its iterator's `return` ended with, which took one more turn | It does not |
| * An asynchronous `yield*` that was told to return a rejected promise threw, and never told its iterator | No handler round that `await` | The error goes to the iterator's `throw`, as in the standard and Node.js 20. Node.js 26 calls `next` |
| A generator's `finally` never ran after an error in `groupBy` | No close on that path | It closes |
| * `groupBy` gave its callback the global object as `this`, and read a key twice | | Mended |
| A spread, `new Set`, `Array.from` and others closed an iterator that had failed. * `flatMap` closed one that had ended | One exit for all errors | They do not |
| `Array.from` refused a null `Symbol.iterator` | | It takes it for none |
| `{ ...text }` was empty | It returned at once for anything but an object | A string becomes an object first |
| A spread kept a member that a getter had deleted. * So did `Object.assign`, after a setter | It listed the members once | If either can run, it asks again for each |
| A computed key became text after its value was worked out | | It does so first |
| A proxy reported a getter as `undefined` | A flag was never set | It is set |
| An array behind a proxy could not grow | A descriptor that said nothing of `writable` was taken to say false. * So was one that said true | Only false counts |
| `set` between typed arrays in one buffer read what it had overwritten | An empty branch | It copies the source |
| `sort` did not throw on a frozen array that was in order | It wrote only what had moved | It writes every item |
| `join` on an array that holds itself overflowed the stack | | That item is empty, as in Node.js |
| An assigned `stack` was among an error's keys. * Assigning `undefined` threw | | Neither |
| * `Error.captureStackTrace` did nothing for an object that is no error | | It gives it a `stack` |
| `Number` could be wrong in the last bit | It dropped all digits after the 38th | It keeps 770, and whether any later one is not zero |
| `toString(3)` had other last digits | The standard leaves them open | They are worked out as Node.js does |
| `fees.default / 2n` in a pattern failed the build. * So did `of / 2`, and a template before a slash | The look ahead took the slash for a regular expression | It knows that those end an operand |
| * A statement that began with a regular expression, inside a default, failed the build | The same look ahead takes a slash after `)` or `}` for a division | The build puts that statement in parentheses (`lib/mend/parentheses.js`) |
| A `yield` in a loop's pattern failed the build | The pattern is compiled before the loop is known to have an iterator | The look ahead says so |
| `for (;;) { l: break l; l: break l; l: break l; }` failed the build | A jump was led round a circle to a label that had been removed | It keeps its first target |
| `(#p in this) >= x` failed the build | The parser returned too soon | It goes on |
| `continue` could not name the first of two labels | | The engine takes it. esbuild still refuses it, with its line |

**Left as it is.** In these corners the engine follows the standard, and Node.js 26 does not. `Object.isFrozen` is false for an empty array that cannot be extended, since its `length` can still be written.
`Object.fromEntries`, and `for await` or an asynchronous `yield*` over an ordinary iterator, do not close an iterator whose `next` has thrown. `object[key]++` turns the key into text once, and not twice.
In sloppy mode, a block's function that hides an outer block's is not assigned outside them. The random programs avoid these. `Array.fromAsync` also ends one turn of the promises' queue sooner than in Node.js, which was not looked into.

**Mistakes on the way.** The first fix of defaults left a copy of each destructured parameter in the body's scope, where it was found first. One random program in eight showed it.
The first digits in other radices took a remainder for a whole number, which above 2^53 it need not be, and wrote hundreds of leading zeros. 6,000 random numbers showed it in 150.
Two of the cases first passed on the old engine: one joined its strings in an order that makes no rope, and the other had an even number of slashes.

**Cost.** See [the engine's entry](../a-third-engine.md#what-it-costs).
