# An export can attack its auditor

**Status.** Partly fixed. Every part is bounded, but a forged one can take 2.4 GB, where the documents allow one.

**Found by.** [The second hostile review](../a-second-hostile-review.md) suspected one way.
A reader of the audit who had written none of it showed that and the others.

**How it showed.** A named pipe in the place of a part hung the audit, and a link to `/dev/zero` took all memory. A Parquet file
of 200 KB made it ask for 20 GB. One of under 200 bytes made it take 2 GB, since its page claimed to unpack to that.

**Cause.** The audit read whatever a path named. The Parquet library then believed each page's header, and a column's bytes were
added up only after all had been unpacked.

**Fix.** Every file is opened by one function, which demands a plain file of bounded size and never blocks. A link to a plain file
is read, and reported as before. The library no longer unpacks anything: `crates/audit/src/export/pages.rs` takes each page as it
is stored, refuses any encoding or compression that the writer does not use, and any size that Snappy could not reach from so few
bytes, and counts rows and bytes against the column's bounds before it takes memory. A footer is bounded too, and a long one's
schema is passed over, since it could nest deep enough to overflow the stack.

A part that was within those bounds could still grow as it was decoded, and again as its rows were written for comparison. Each row shows
its fields' defaults, so a forged module could make that a megabyte for every row. So a part now has at most 524,288 rows in a table,
its records list no more entries than that, no value has over 1 MiB, and writing stops at 256 MiB of cells.

A developer who measured what was left found that a record's leased reads were in no bound, and that an item was decoded before it was weighed. Two bytes of such a list take 32.
Now an item has 16 MiB at most, and a part no more leased reads than would fill it.

| One forged part, read in a test | Peak, GB |
|---|---|
| 12,000 records of 10,000 leased reads | 7.5 before. Now it is refused at 0.7 |
| 520,000 of the smallest records | 1.5 |
| The same, with 31 leased reads each | 2.4 |

Writing a part again one column at a time should lower the last two, and has not been tried. It would not keep the promise by itself: a part's two files may have 512 MiB each, and are held whole.
`a_forged_part_within_every_bound_takes_a_gigabyte_at_most` is expected to fail.

**Test.** `only_plain_files_of_bounded_size_are_read`, `a_part_cannot_grow_without_bound_as_it_is_decoded_and_written_again`, and the tests in `crates/audit/src/export/table.rs`.

**Cost.** A manifest may have 64 MiB, a part's file 512 MiB, and a column 256 MiB where it had 1 GiB. A part is full at 64 MiB. A
forged part within those bounds can still take more memory than a true one. A true transaction whose rows alone have over 192 MiB, which takes very long defaults, may be refused. A file that another tool has written in another
encoding is refused as malformed, with exit code 1, and its columns are not compared.
