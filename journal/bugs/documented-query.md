# The documented query shows money twice

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** The query of docs/audit.md for every balance showed a destroyed escrow with its last balance, beside the
account that had been refunded: 1,600 where 1,000 existed.

**Cause.** A destroy has null fields, and DuckDB's `arg_max` passes over nulls.

**Fix.** The query leaves out an object whose last change destroyed it.

**Test.** `the_documented_query_leaves_out_objects_that_were_destroyed`, which takes the query from the page.

**Cost.** None.
