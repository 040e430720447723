# The Python client made text too large

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** A send with 100,000 `é`, which is 200 KB as UTF-8, was rejected as `too_large`, though a body may have 512 KiB. Nothing was applied.

**Cause.** The client wrote each letter outside ASCII as an escape of six or twelve bytes.

**Fix.** It sends UTF-8. A node compares arguments and not their spelling, so a resend by the new client of an old one's request is still the same request.

**Test.** `test_text_is_sent_as_utf8_and_takes_no_more_of_the_limit` in `clients/python/tests/test_real_cluster.py`.

**Cost.** None.
