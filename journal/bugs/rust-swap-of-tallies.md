# Swapping tallies in Rust moved no value

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** `mem::swap` of two tallies, or of two objects, committed and moved nothing. A later add landed on the other
object.

**Cause.** A `Tally` is only a handle, and saving passed over tallies.

**Fix.** Types cannot forbid a swap. So when an object is saved, each tally must still be its own, or the transaction is refused
as `trapped`, with advice to use `add`.

**Test.** `rust_refuses_to_swap_tallies`.

**Cost.** One comparison for each tally of each object in hand. A module that is already deployed keeps its old behaviour until it
is built and deployed again.
