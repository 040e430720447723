# The front door

What it costs to get requests into a node and answers out of it, and the benchmark's read-back.

## Checking a long run
An hour at 8,000 a second gave no percentiles. The report came after the check, and the check made a
GET for each object, which would have taken half an hour. Now the figures come first, and the check
streams each controller's record, as the audit does.

- **The change feed** was not used. It merges all controllers on one node and renders JSON.
- **Giving each generator a third of the controllers** would read everything once and not three times.
  But only a generator knows what its clients were told, and generators do not talk. So each reads
  every controller, from its own region's replica, which also checks all three replicas.
- **Records are left out** (`entries_only`), since the check wants none of them.
- **A page names the start of the next**, so pages come one to a round trip. The check cuts time into
  slices of about eight pages, and reads three at once from each replica.

Three generators, 6 controllers, 3.25 million entries, all on 16 cores of a machine at a load of 90:
each generator took 2.5 to 2.9 s and 1.7 µs of CPU an entry, and the replicas 0.9 µs an entry served.
