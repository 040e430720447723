# An audit's work folder misremembers a digest

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** After one mistyped digest, every later audit in the same `--work` folder called a sound record unsound. And a
digest that had passed there passed again with its cut changed to a later one.

**Cause.** A mismatch was saved among the record's own faults. A digest that had been checked was known by its root alone.

**Fix.** A digest is remembered only if it matched, and by its cut and root together. A mismatch is reported and never saved. The
folder then stays at that cut, so that the same digest fails again, and a mended one can pass.

**Test.** `a_work_folder_remembers_a_digest_only_if_it_matched_and_only_at_its_own_cut`, on processes.

**Cost.** With `--work`, an audit stops at a digest that does not match. An existing folder forgets which digests it has checked,
and keeps a mismatch that it has already saved.
