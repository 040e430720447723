# A TypeScript program parsed impossible dates

**Status.** Fixed. The SDK reads the text of a date itself, and gives what Node.js gives.

| Option | |
|---|---|
| Mend the engine | A released engine cannot change, and a second one adds 1.3 MB to the binary for ever |
| Check the bounds of ISO 8601 only | `"0000-00-00 00:00:00"` and `"00/00/1985"`, which are how databases and forms write an unknown date, are not ISO 8601 |
| Refuse all that is not ISO 8601 | It would reject in silence what Node.js takes, such as the result of `toUTCString()` |
| **Read every text as Node.js does** | About 200 lines, in every module |

**How it showed.** `new Date("1985-00-00")` was 1 January 2000. A handler that checked for an invalid date let it through, and saved it.

**Cause.** When an element is out of bounds, the engine falls back on a lenient parser, which takes a zero for the year 2000.

**Fix.** `src/date-text.ts` reads the text, and hands the usual spellings to the engine once a pattern has checked their bounds. `src/dates.ts` puts a
function in the place of `Date`, so subclasses, aliases and `eval` get it too. Any day up to 31 is in bounds, as in Node.js, so `"2027-02-30"` is still 2 March.
There is one deliberate difference: a text that begins with the year `-000000` is always invalid, as the standard demands.

**A trap.** The engine fails the build when the author's top level reads the clock, and tells a package that it is 1970. It goes by the innermost function, which is now
the SDK's. So the author would have got 1970 in silence. The build therefore sends a plain `new Date()` straight to the engine, and the SDK's function checks the rest.

**Test.** `sdk/typescript/test/dates.test.js` compares 12,000 texts with Node.js, with every element at and past its bounds, and tries 13 ways to the constructor.
All three seeds failed before. With `AGREEMENT_SEEDS=40`, none of 160,000 texts differed.

**Cost.** Fuel for one turn of a loop, which costs 1,466 when it is empty. The loop ran until it was out of fuel. A purchase in Tallyhall costs 200,000.

| | Before | After |
|---|---|---|
| `now()` | 4,655 | 4,488 |
| `new Date()` | 3,355 | 4,488. It was 9,881 through the SDK's function |
| `new Date(2027, 1, n)` | 4,025 | 5,154 |
| `new Date(number)` | 3,467 | 8,532 |
| `Date.parse("2027-01-08")` | 3,782 | 14,124 |
| `new Date("2027-01-08T10:15:00+01:00")` | 6,775 | 24,752. It was 227,000 before the pattern took offsets |
| `new Date("Sat, 09 Jan 2027 10:00:00 GMT")` | 12,437 | About 1,000,000 |

Fields and arguments of the type `t.time` are made by the engine, and cost what they did.
