# A cursor skipped objects after its index changed

**Found by** a tester of the clients.

**How it showed.** After the first of three pages, a deployment changed the index from `[firm, due]` to `[firm, priority, due]`. Going on with the same `after` gave an empty last page: 10 of 30 objects, and no error.

**Cause.** A cursor is a row's bytes, which name another place in another order. Its checksum covered only the kind and the index's name.

**Fix.** It also covers the positions of the `on` fields, so such a cursor gets 400, with the advice to start again.
The index's whole id was not used: that includes `only`, and a place stays good when only the filter changes.

**Cost.** None.

**Test.** `indexes::a_cursor_is_refused_once_its_index_has_another_order`, which was answered with a page without the fix.
