# A key in quotes was another key, and the payment was made twice

**Status.** Fixed.

**Found by.** A comparison of the API with the IETF's draft on `Idempotency-Key`, whose value is a quoted string.

**How it showed.** A library that follows the draft sent `"invoice-17"`. Its receipt was not found under `invoice-17`, and
`hopwire send --key invoice-17` paid again.

**Cause.** The node kept the quotes as part of the key.

**Fix.** The API takes the quotes and their escapes off, in the header and in a receipt's path (`model/src/key.rs`). They stay if the key
could not be written without them, so no two keys become one. `""` is no key.

Format 12 stored the quotes, and those receipts must still stop a payment. Every send first runs at its object's controller, which now looks
under the quoted spelling when it finds nothing under the bare one. No such receipt is made any more, so a vote or a lane need not look.
That rests on `hopwire restore` being the only way from format 12, and on its deciding every pending vote. The test paid twice when it
resent before the quoted send had been applied.

| Option | Why not |
|---|---|
| Reject a quoted key | It would break the clients that follow the draft |
| Hash the bare key, whatever is stored | A letter's id comes from that hash, so old transactions would no longer replay |
| Index an old receipt under both spellings | No cost to a send, but it changes what controllers store, and every way of rebuilding an index |
| Read the receipt in the API first | One more round trip for every send |
| Look twice only if the send is quoted | A bare resend of a quoted first try would pay again |

**Test.** `a_key_that_was_first_sent_in_quotes_pays_once` on processes, `a_payment_that_was_stored_under_a_quoted_key…` on the frozen folder, and
`a_receipt_that_was_stored_under_a_quoted_key_stops_a_second_payment` in the simulator.

**Cost.** One more hash and one more miss in the index of receipts for each send, which was not timed. A receipt that is not found costs two
reads. If format 12 has receipts under both spellings, both get the bare one's.
