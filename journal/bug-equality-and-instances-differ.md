# `==`, `instanceof` and `typeof` differ from TypeScript in a few corners

**Status.** Partly fixed. The table's first and last rows are fixed, and the other three are open.

**Found by.** A tester of the clients and SDKs, and a tester of the fixes to the SDK's compiler.

**How it showed.** These AssemblyScript programs build, and give another answer than Node.js does. They were seen in the SDK's test harness.

| Program | Here | In TypeScript | Cause |
|---|---|---|---|
| Two equal strings, held as `Object`, in `==` or in a `Set<Object>` | Unequal | Equal | An `Object` is compared and hashed by its address |
| `plan instanceof Plan`, after `const plan: Plan = { days: 1 }` | True | False | A literal is made as an instance of its class |
| `make() == make()`, where `make` returns an arrow function | True | False | Such a function captures nothing, so it is made once, when building |
| `dues.slice(0) instanceof Dues`, where `Dues` extends `Array` | False | True | The library makes a plain `Array`, so the result lacks the subclass's overrides too |
| `typeof Plan`, of a class | `"object"` | `"function"` | The compiler takes a class for a namespace |

**Cause.** Each has its own, in the table.

**Fix.** A string that is held as an `Object` fails to build, and `typeof` of a class is `"function"` (`lib/instances.js`).

None has been tried for the rest. A literal would need a class of its own, a function would have to be allocated each time, and `slice` and its kin would have to
call a constructor that is known only when running. The build cannot tell where a literal, a function or an array came from, so to refuse
these would refuse sound uses of `instanceof`, `==` and `slice` too.

**Test.** `sdk/assemblyscript/test/identity.test.js`. Those marked `todo` are expected to fail.

**Cost.** A sound program that held a string as an `Object` must hold it as a `string`. Make with `new` what `instanceof` will test. Do not tell functions apart by `==`. Keep an array in a field, and do not extend `Array`.
