# A log of our own

**Write the Raft log ourselves, into files that are zeroed ahead and reused.** It is no faster than
`raft-engine`, but a failed sync is an error and not a panic. Each replica then had its own log. They
[now share one](one-log-for-a-node.md), written in the same way.

39 threads on one disk, each with its own log, syncing 4 KB every 2 ms, in 2 MB files. "Fresh" is
the first 1,600 syncs of each, which begin on new files; "reused" is the next 1,600. This was a
throwaway program, on a 32-core VM with ext4. Load average 8.

| Log | Fresh: p50 / p99 / CPU, µs | Reused: p50 / p99 / CPU, µs |
|---|---|---|
| Append to a growing file, `fdatasync` | about 1,000 / 3,800 / 93 | about 1,000 / 4,900 / 92 |
| `raft-engine` 0.4.2, recycling on, compression off | 474 / 1,600 / 72 | 269 / 825 / 48 |
| Ours: zeros ahead, files reused | 285 / 1,100 / 49 | 272 / 1,300 / 49 |
| `O_DIRECT` on a file zeroed beforehand, `fdatasync` | 247 / 1,000 / 47 | 244 / 1,200 / 42 |
| The same with `O_DSYNC` | 297 / 2,800 / 50 | 292 / 1,500 / 50 |

What matters is that a sync never lengthens the file. I had guessed that `raft-engine` would be
slower. Once it reuses files it is not, and at load 30 the two were level again. It lost because it
panics when a sync fails (`expect("pipe::sync()")`), where a failing disk must stop a replica with a
clear message; and because it brings 68 crates and a C build to index entries that we never read
back while running. Ours is about 300 lines. `O_DIRECT` gained too little to be worth its alignment rules.

A bad batch followed by a good one is damage, and [costs that batch](damage.md). A *last* batch with more
than one bad bit, or a log cut short, cannot be told from a torn write and is dropped silently. That is an
old disk, and the rule for rejoining is what makes it safe.

A surprise: the kernel charged our first log 266 KB for each 4 KB sync, against 8 KB for
`raft-engine`. We had written the zeros 256 KB at a time, and the page cache evidently kept them as
one large page. Writing them 4 KB at a time brought it to 9.6 KB. Time and CPU did not measurably change.
