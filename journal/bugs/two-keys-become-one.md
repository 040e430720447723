# Two keys with quotes shared a receipt

**Status.** Fixed.

**Found by.** A tester of the transaction core, on real processes.

**How it showed.** `" a"` and `"\" a\""` are two keys. After a send of the second, a GET found a receipt for the first. After a restore, a payment under the first was
told `committed`, and was not made.

**Cause.** Format 12 [stored keys with their quotes](quoted-key-pays-twice.md), so three places also look under a key in quotes. For a key that keeps quotes of its own, that is another key.

**Fix.** All three use `request_key::other_spelling`, which gives the quoted form only if it spells the same key.

**Test.** `record::tests::a_record_is_under_no_key_but_its_own`, in `model`.

**Cost.** None.
