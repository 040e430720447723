# Following the feed at the target

**Decision.** A feed that is behind spreads over up to eight nodes of the nearest region, and has up to 64 pages on their way. A span that ends early asks for its rest at once.

`hopwire feed` read a record of 570,000 trades from six nodes with 24 controllers, 30 ms between regions, on twelve cores of a busy machine. Trial builds took turns, three times each. The figures are thousands a second over the whole read, its start included.

| Option | Given one URL | Given six |
|---|---|---|
| As before: only the URLs that it is given, and 16 pages | 42, 43, 46 | 65, 100, 99 |
| Find more nodes, and ask for eight pages from each | 75, 78, 73 | Not run in that series |
| **Also ask for a span's rest at once** | 130, 124, 116 | 96, 125, 121 |
| Let one node give a caller more threads | Not tried. One node would spend three cores on the feed, and lag | |
| Suggest finer steps, to fill the pages better | Not tried. The cuts of different pages would no longer coincide | |

With one URL it read 160,000 to 200,000 a second after its first 2.5 s. Earlier, with less else running, the second build reached 320,000 where the old one reached 90,000 with one URL and 170,000 with six.
These are reads of a stored record. One machine cannot write 150,000 a second, so following at that rate is for a run at full size to show.

## What limited it

At full size the command printed 50,000 a second and used half a core. With one URL we saw the same here: 44,000 a second, at 9 µs of its own time for each. The report does not say how many URLs that run gave it.

1. **One node, and so one thread.** A node writes a caller's large answers one at a time, and the command kept to the URLs that it was given. It now follows the cluster's list of nodes, as the client library does, but only once it has more to ask for than it has room for. So a short or quiet feed talks to no other node, and one behind a proxy stays there.
2. **Sixteen pages in a round trip.** A page holds at most about 2,200 trades, and waits for a date and for every controller. So a node now suggests 64 cuts, and the reader asks for eight from each node that it uses.
3. **Spans that are a little too long.** Each needed a second request, which was made only when the span's turn came. So after a rise in the traffic, the feed ran at one page to a round trip, 36,000 a second, until it had got past all the spans that it had asked for.

The first two changes made the third limit worse, since there were now 64 such spans. We took those 3.5 s for a slow discovery of the nodes, until a trace showed that connections were made within 0.3 s. The slow stretch was just 64 pages long.

## What is left

- A transaction costs the nodes 30 to 60 µs in all, and is 1.9 KB of JSON. At the target that is 280 MB a second, which whatever reads the command's output must take.
- The command's memory rose from 140 MB to as much as 300.
- The Python and TypeScript clients are as they were. Their own decoding is their limit.
