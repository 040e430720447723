# An audit's memory grew with destroyed objects and with versions

**Status.** Fixed.

**Found by.** A tester of the limits, which was a language model.

| How it showed | Its bound | Before | After |
|---|--:|--:|--:|
| 12,000 objects of 250 KB were destroyed, with `--cache 256` | 1,536 MiB | 3,281 MiB | 951 MiB |
| 250 versions each ran 100 transactions, with `--cache 64` | 1,152 MiB | 2,270 MiB | 326 MiB |

The figures before are the tester's. Those after are of one run of a debug build on two cores.

**Cause.** A window is bounded by its own bytes, but the state before each of its entries was held until it ended, and an entry of a few bytes can destroy 256 KiB. And no compiled version was ever dropped.

**Fix.** A window holds 64 MiB of large former states. A transaction looks up any others when it is examined, and lets go of them afterwards (`Past::fill_in`).
Cutting every window by the worst case would have left about a thousand entries in each. The code of the last four versions of each program is kept (`crates/audit/src/compiled.rs`).
One bound for all programs together would compile without end where more than that many are in force.

**Test.** `a_window_that_destroys_large_states_holds_only_some_and_finds_the_rest` and `a_version_that_others_of_its_program_have_followed_is_freed_and_can_be_brought_back`, in `audit`.

**Cost.** A window that passes the bound reads some states twice, and a version that returns after four others is compiled again. An audit still holds every module's bytes, and the interpreted form of those that ran before a migration.
