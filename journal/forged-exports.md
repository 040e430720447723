# Forged exports

**Decision.** Every byte of an export follows from its transactions and its cut. An audit takes the
transactions out, writes each file again, and demands the same bytes and no other files.

| Option | For | Against | |
|---|---|---|---|
| Compare each cell with one derived again, as before | Accepts the same rows from any writer | It checks what *our* reader sees. DuckDB believes other parts of the file | Failed |
| Add a check for each forgery | Small | Parquet has row counts, statistics, page indexes, Bloom filters, logical types and more to come, and each engine trusts its own selection | Not built |
| Put the files' hashes in the digest | Simple | A digest would no longer be the same from a cluster and from an export, and one kept earlier could vouch for no later export | Not built |
| **Write it again, and compare** | Needs no knowledge of what a reader trusts | Auditing an export takes 80 µs of CPU a transaction, where it took 65. The bytes of a library become part of the format | Chosen |

The times are two audits each of 126,000 transactions in five parts, on a busy machine. They include
[the check on keys](a-key-used-twice.md).

## The problem
A reviewer made three exports that showed false balances in SQL, and passed the audit against a digest
kept from the true one. All three date from `f9765a3`, which added exports.

- A first part that ended at identifier zero was never opened, but `entries/*.parquet` included it.
- A module that had never run named the fields, with two tallies changing places. `--sum` believed it too.
- A footer said two rows where there were four. DuckDB read two, and the audit four.

## Making the bytes follow from the record
Comparing is only worth something if the writer has no freedom, so each of its choices had to go.

- **Modules.** An export had every deployed version, and the one with the most fields named them. The digest
  covers only versions that ran, by their hashes in the records, so now only those are exported.
- **Names.** That was not enough. A forger could add one valid transaction *after* a kept digest's cut, running
  a module of its own, and so rename every row before it. A row is now named by the versions that had run by
  its own identifier. The price is that a field added later is null in earlier rows, where it showed its default.
- **`--sum`** finds a tally by name in whatever modules it is given, by a cluster too. Every version that ran
  must now agree with that choice.
- **Parts** end with the transaction that fills them. The manifest is written again like any other file.
- **The library's version** is no longer in the footer. A test pins the hash of a sample file, so an upgrade
  that changes the bytes fails there, and does not make every old export look forged.

Looking for siblings found three more ways to leave bytes unread. `hopwire digest --export` ignored what the
reader had found wrong, and printed the true digest of a forged export. `--to` left later parts unopened, though
their rows could be dated earlier. And an audit that went on from a work folder skipped the older parts.
All three now read, and refuse.

The audit also checks that a record's request and attempt are dated no later than its identifier. A replay
takes the request's time from the record, and nothing had held that to anything.

## How it got past the checks
The forger in the tests used the project's own writer, so it could forge only what the writer could say. The one
test with another writer changed one cell. Both attacked the data, and the three forgeries attacked the container.

Now a test changes each of the 26 columns with DuckDB. Another flips a bit in a byte of the manifest or of
either table, makes the checksum good, and demands another digest or none. It was run once on every byte,
which took 108 s, and runs on every 23rd.

## What we first left open
Both were closed in [a second review](a-second-hostile-review.md#members-exports-and-programs).
- A kept digest cannot vouch for transactions after its cut, and a forger can add valid ones. We only counted them,
  since holding a new export against an old digest is what digests are for. But a script sees the exit code, so
  such an export is now refused unless `--allow-later` is given.
- The bit flips showed that the Parquet library panics at some malformed pages. A release build then aborted,
  which refused the export but said nothing useful. It now names the file.
