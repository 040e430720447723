# A read showed a new field's default otherwise than the program saw it

**Status.** Fixed.

**Found by.** A tester of TypeScript programs.

**How it showed.** An upgrade added a record with `.default({})`, whose members had defaults, and a map of `i64` with a default. A read of an older object showed `{}`
for the record, and strings for the numbers. The program saw every member, and numbers.

**Cause.** A default is JSON text, in any spelling that an argument may have. For a field that an object lacked, that text was shown as it stood.

**Fix.** The default is encoded by its type, and shown as a stored value would be (`Field::shown_default`). Reads, lists, histories, the feed, streams, exports and
`hopwire test` all write fields through that one place. Indexes and generated clients already encoded the default.

Having the SDK write the full spelling was the other option. It would leave every other SDK, and every deployed module, to get it wrong.

**Test.** `a_default_is_shown_as_it_would_be_once_stored` in `crates/model/src/schema.rs`, which failed before.

**Cost.** An audit writes an export again to compare it. The released SDKs wrote each default in its one spelling, so their exports are unchanged. A schema written by
hand, which gave an added integer field its default as a string, would have that column of an old export reported as altered.
