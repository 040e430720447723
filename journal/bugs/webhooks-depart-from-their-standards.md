# A date in `Retry-After` was ignored, and a signed id could have full stops

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** An endpoint that asked for a minute's rest by a date got 8 requests in 15 s. A member chose the signed id `acme-17.1893456000.5`, though full stops divide what is signed. No forgery was shown.

**Cause.** `Webhook::post` read only a number, and signed a call's key as it was.

**Fix.** It reads a date, against the answer's own `Date` so that the two clocks need not agree. It escapes `.` and `%` in `webhook-id`, and leaves `Idempotency-Key` as it is.

**Test.** `a_rest_is_asked_for_in_seconds_or_by_a_date_of_the_receivers_clock` and `a_signed_id_has_no_full_stop`.

**Cost.** An endpoint that drops repeats by `webhook-id` has an upgrade step, if its keys have those signs.
