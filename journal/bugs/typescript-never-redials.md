# A TypeScript client with one URL never left a dead connection

**Status.** Fixed.

**Found by.** A tester of another fix to the clients.

**How it showed.** A proxy forgot the connection. Sends that were made one at a time then ended unknown, for all the 90 s that were watched.

**Cause.** With one URL a node may be silent for 12 s. But a try ends after 6 s, and the next began the count again.

**Fix.** Only something from the node begins it again.

**Test.** "a dead connection is left, though each try is shorter than a silence", in `slow-links.test.ts`.

**Cost.** None is known.
