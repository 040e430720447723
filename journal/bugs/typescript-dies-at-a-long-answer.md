# The TypeScript client ran out of memory at a long transaction

**Status.** Fixed.

**Found by.** A tester of the fix that sends a long transaction of the feed in pieces.

**How it showed.** At a transaction with 141 MB of JSON, `feed()` blocked for over a minute, and Node.js then aborted at 4 GB.

**Cause.** The library that keeps integers exact builds each string a character at a time, at about 32 bytes for each.

**Fix.** A small parser of its own, which leaves each string to `JSON.parse`. The first fix wrapped the integers as text with one regular expression.
Another tester found that this aborted at 70 MB of integers, which the library had read.

That left a transaction of over 512 MB, which no string of Node.js can hold. An answer is now kept in pieces of 4 MB, which the parser reads in turn.
Beyond 512 MB the client gives up once the heap is three quarters full, and names `--max-old-space-size`, since Node.js would end the process.

**Test.** `long-answers.test.ts` reads 30 MB of text in a heap of 256 MB, and 36 million integers. It reads 576 MB in a heap of 3 GB, and is refused it in one of 1 GB.

**Cost.** A hundred lines of parser to keep. An answer and its values must both fit in the heap.
