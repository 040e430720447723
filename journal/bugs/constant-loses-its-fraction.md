# `const RATE = 25 / 10000` was 0, and `note?: string` was required

**Status.** Fixed.

**Found by.** A user of the AssemblyScript SDK.

**How it showed.** A fee was 2,500 with the rate written in place, and 0 once the rate had a name. A send that left out an optional argument
was rejected. Neither had a warning.

**Cause.** A whole literal takes the type that is wanted of it, and is an `i32` where none is. The schema ignored the `?`.

**Fix.** A quotient or a power of constants fails to build if it would lose a fraction, and nothing in it was given a type
(`lib/fractions.js`). So does any quotient of constants that would be 0 for that reason. A cast or a bitwise operator round it says that the
fraction is to go. A message's parameter with `?` or `...` fails to build, and the error gives the default to write.

| Option | Why not |
|---|---|
| Make such a constant an `f64` | Programs that divide on purpose would change their answers without a word |
| Refuse every constant quotient with a remainder | `i64.MAX_VALUE / 10` is sound, and documented |
| Give `note?` the default `""` | TypeScript gives `undefined`, and `amount?` would become a payment of 0 |

**Test.** `sdk/assemblyscript/test/fractions.test.js`, and the two tests of what is optional in `build.test.js`.

**Cost.** `const HALF = 7 / 2` needs a cast. Dividing variables still drops the fraction, as the SDK's guide says, even if they were declared
as `let points = 25`.
