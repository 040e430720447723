# On links of 100 ms, hot objects are contended and letters fall behind

**Status.** Open.

**How it showed.** In [the check from outside](../docs/checked-from-outside.md#after-the-fixes), with links of 100 ms,
transactions on busy objects got `contended` for up to 15 s, also with no fault, though on a busy machine. With two regions cut
apart, about 16% of all probes failed for 15 s, twice of two. And one line of letters, fed at 1.2 a second, fell 85 s behind.

**Cause.** Not found. The likeliest is that the date and [the seal](bug-seals-on-long-links.md) made each batch and each delivery
two round trips longer, while a lane's patience and the other timeouts stayed as they were.

**Fix.** Not tried yet.

**Test.**
[`commit/hot_objects_are_contended_on_the_longest_links`](../cases/commit/hot_objects_are_contended_on_the_longest_links.py) is
listed as expected to fail, but **has not shown the bug yet**: with two workloads everything settled, in up to 2.8 s. It still
needs the check's mix of requests.

**Cost.** Not known yet.
