# The TypeScript client could not reach an IPv6 address

**Status.** Fixed.

**Found by.** A comparison of the code with what its libraries do.

**How it showed.** Every call to `http://[::1]:7400` ended as `Unknown`, while the command worked.

**Cause.** Node.js leaves the brackets out of the `:authority` that it makes up, and the node resets a stream with such a header.

**Fix.** The client gives that header itself.

**Test.** "a node at an IPv6 address is named with its brackets", in `clients/typescript/test/resending.test.ts`.

**Cost.** None.
