# The documented query shows money twice

**Status.** Fixed.

**How it showed.** The query of docs/audit.md for every balance showed a destroyed escrow with its last balance, beside the
account that had been refunded: 1,600 where 1,000 existed.

**Cause.** A destroy has null fields, and DuckDB's `arg_max` passes over nulls.

**Fix.** The query leaves out an object whose last change destroyed it.

**Test.** `the_documented_query_leaves_out_objects_that_were_destroyed`, which takes the query from the page.

**Cost.** None.
