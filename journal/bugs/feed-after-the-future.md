# The feed is caught up after a future identifier

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** A reader whose saved place was an hour in the future, by a slip or from another cluster, was given that place
back and told that it had caught up. It would miss every transaction for that hour.

**Cause.** Only `at` was held against the time, and never `after`.

**Fix.** An `after` that would be refused as an `at` gets `future_identifier` too, in the feed and for a controller's stretches.
It is compared with the time and not with `at`, since an `after` beyond a pinned `at` is a sound request for an empty page.

**Test.** `a_place_in_the_future_is_rejected_and_one_beyond_a_pinned_cut_is_not`, on processes.

**Cost.** A round trip, only when `after` is beyond `at`.
