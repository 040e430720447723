# The TypeScript client ran out of memory at a long transaction

**Status.** Partly fixed. It is fixed but for a transaction of over 512 MB of JSON, which no string of Node.js can hold. The client then throws, and the Python one can read past it.

**Found by.** A tester of the fix that sends a long transaction of the feed in pieces.

**How it showed.** At a transaction with 141 MB of JSON, `feed()` blocked for over a minute, and Node.js then aborted at 4 GB.

**Cause.** The library that keeps integers exact builds each string a character at a time, at about 32 bytes for each.

**Fix.** A small parser of its own, which leaves each string to `JSON.parse`. The first fix wrapped the integers as text with one regular expression.
Another tester found that this aborted at 70 MB of integers, which the library had read.

**Test.** `long-answers.test.ts`, which reads 30 MB of text in a heap of 256 MB, and 36 million integers. An answer beyond a string's length is a test there too, which is expected to fail.

**Cost.** Eighty lines of parser to keep.
