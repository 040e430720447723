# A program ran out of memory at half its limit

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** A program that had used 4.4 MB of its 8 MiB was refused with `out_of_memory`.

**Cause.** The allocator asked for twice its memory, and counted on being told no. The host traps instead.

**Fix.** It asks for no more than is left, unless it needs more. The host is unchanged, so recorded refusals replay as they were.

**Test.** "all of the memory can be used, and no more", in `sdk/assemblyscript/test/meaning`.

**Cost.** The SDK has a copy of the limit, which that test ties to the host's. A module that is already deployed keeps its old
behaviour until it is built and deployed again.
