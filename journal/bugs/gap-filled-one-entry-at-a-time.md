# With very small appends, a gap was filled by one entry in each round trip

**Status.** Fixed. No real node had it, since their appends are 256 KiB.

**Found by.** The simulator, with seed 1205.

**How it showed.** A directory replica had lost 485 entries of its log, and appends were drawn to be of one entry. It was still fetching them after 25 s.

**Cause.** A peer's offer of entries was limited like an append. But many appends go at once, and offers one after another.

**Fix.** An offer has room for at least 1 KiB (`consensus/src/group/filling.rs`).

**Test.** `damage::a_long_gap_is_filled_by_more_than_one_entry_at_a_time_however_small_appends_are`, in `consensus`.

**Cost.** None.
