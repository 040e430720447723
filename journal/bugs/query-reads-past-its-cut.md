# A query read past its cut

**Status.** Fixed.

**Found by.** A tester of the clients and programs.

**How it showed.** Two firms handed one contended object back and forth. One asked a query for owners at its own last entry, and had it call `db.at` with the next entry's identifier. It got
its rival's state at 122 of 175 changes of owner.

**Cause.** Who may ask is judged at the query's whole identifier. A pinned read was held only against its time, which all the transactions of a lane's batch share.

**Fix.** The world tells the host its cut, and a read above that is `future_identifier`. A send is held against its request's time as before, so no record replays otherwise.
Lowering the query's time by a nanosecond was the other option, and would have refused a read at its own cut.

**Test.** `a_query_cannot_read_at_a_later_serial_of_its_own_time` in `crates/cli/tests/processes/queries.rs`, which failed before.

**Cost.** None.
