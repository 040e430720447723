# An array that grew again had its removed elements back

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** After `dues.length = 0; dues.length = 3`, the old dues were there again, and were saved.

**Cause.** Shrinking left the values in the buffer, and growing cleared only new room.

**Fix.** The two ways to grow without writing, `length =` and `[]=`, clear from the old length to the new.

**Test.** "an array that grows again does not have its removed elements back", in `sdk/assemblyscript/test/meaning`.

**Cost.** None. A module that is already deployed keeps its old behaviour until it is built and deployed again.
