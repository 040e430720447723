# A page of history outlasts its timeout

**Status.** Fixed.

**Found by.** A reader who looked for security holes, and had written none of the code.

**How it showed.** A member's read of one page of history goes through all that an earlier owner wrote, however long that is, and
whatever its timeout.

**Cause.** The loop that skips an earlier owner's entries (`crates/node/src/api/privacy.rs`) gives every read the same `pass`.

**Fix.** A read has one deadline for all its steps. A search that meets it ends in `not_ready`, never in an empty page, and says which
`after` to go on from. The node also remembers how far each member's last eight searches came, so a client that only asks again gets through too.
That is safe, since entries never change, and the note is kept with the name of the owner's field.

**Test.** `a_search_through_an_earlier_owners_entries_ends_in_time_and_goes_on_when_asked_again` in
`crates/node/src/api/tests/holdings.rs`.

**Cost.** The buyer of a long history may have to ask several times for its first page.
