# `==`, `instanceof` and `typeof` differ from TypeScript in a few corners

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs, and a tester of the fixes to the SDK's compiler.

**How it showed.** These AssemblyScript programs built, and gave another answer than Node.js does. They were seen in the SDK's test harness.

| Program | Here | In TypeScript | Cause |
|---|---|---|---|
| Two equal strings, held as `Object`, in `==` or in a `Set<Object>` | Unequal | Equal | An `Object` is compared and hashed by its address |
| `plan instanceof Plan`, after `const plan: Plan = { days: 1 }` | True | False | A literal is made as an instance of its class |
| `make() == make()`, where `make` returns an arrow function | True | False | Such a function captures nothing, so it is made once, when building |
| `dues.slice(0) instanceof Dues`, where `Dues` extends `Array` | False | True | The library makes a plain `Array`, so the result lacks the subclass's overrides too |
| `typeof Plan`, of a class | `"object"` | `"function"` | The compiler takes a class for a namespace |

**Cause.** Each has its own, in the table.

**Fix.** A string that is held as an `Object` fails to build, and `typeof` of a class is `"function"` (`lib/instances.js`).

To give the rest their meaning, a literal would need a class of its own, a function would have to be allocated each time, and `slice` and its kin would have to
call a constructor that is known only when running. So they fail to build (`lib/identity.js`): `instanceof` of a class that any literal
is made as, or of its base, any comparison of two functions, in the library too, and a class that extends `Array`.

**Test.** `sdk/assemblyscript/test/identity.test.js`.

**Cost.** The build cannot tell where a literal, a function or an array came from, so some sound programs are refused too. Hold a string as a
`string`, make with `new` what `instanceof` will test, tell functions apart by a name, and keep an array in a field.
