# A time with over nine digits after the second was rounded

**Status.** Fixed. Arguments, index values and cuts are refused if a digit would be dropped. They share one parser, in `model/src/instant.rs`.

| Where a time is read | Now | Why |
|---|---|---|
| An argument, or a value that an index is searched for | Refused with any digit but zero after the third | Times are stored in whole milliseconds, and are never rounded |
| A cut, such as `?at=` or `--to` | Refused with any digit but zero after the ninth | History identifiers have nanoseconds |
| A cut that a program names, in `db.at` | Refused in a program that is built with today's SDK. The VM itself still passes over digits after the ninth | The VM's verdict is in the record, and the audit must get the same one. In an older module the cut is less than a nanosecond early |
| The limit of a leap | Digits after the ninth are dropped. It now has the same parser, since its own [ignored a zone](../small-fixes-tried-from-outside.md) | It is an upper bound on a count of nanoseconds, so dropping further digits changes nothing |

**How it showed.** An argument that ended in `00.0010000000001Z` was stored as `00.001Z`. The check for whole milliseconds looked at chrono's result, and chrono drops digits after the ninth.

**Test.** `a_time_with_any_digit_but_zero_after_the_third_is_refused` and `a_time_is_never_rounded`, in `model`.

**Cost.** A request with such a time that the earlier release accepted is no longer understood if it is sent again. Its receipt can still be looked up.
