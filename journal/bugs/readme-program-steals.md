# The README's program let a member steal

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** A member paid -5000 to another firm's account, and was 5000 richer.

**Cause.** `pay` did not check its amount, and nothing built the page's program.

**Fix.** It refuses an amount that is not positive. The SDKs' pages, the tutorial, the templates, the Rust example and Tallyhall
already did.

**Test.** `no_program_on_a_front_page_lets_a_member_steal` builds the programs on three pages as they stand, and tries the theft.

**Cost.** None.
