# What one member can make a node hold

**Each node gives every member a fair share of its memory and connections, under quotas that the directory
keeps, and closes connections when refusing would not help.** A disk that is nearly full stops its group's new
work, and not its node. [Fair turns](fair-turns.md) tells of fuel.

The figures are from `crowding.rs` and `full_disk.rs` among the process tests, run on both versions.

| A member... | Before | Chosen | Not chosen |
|---|---|---|---|
| Sends 100 bodies of nested arrays at once | The node grew by 3 GB | Check depth and width before parsing, and keep no parsed body while waiting. Under 200 MB | A parser that encodes as it reads. It is better, but a second way to encode arguments |
| Sends 33 KB of arguments to another's object | All of it was stored for ever | Store their hash | Store no refusal: the key's answer could then change |
| Opens 640,000 HTTP/2 streams and reads nothing | It grew by 817 MB | Count it, and close that member's connections at 128 MB. Under 300 MB | Fewer streams for each connection: it would open more connections |
| Holds idle connections | The node exited, unable to open its manifest | Take only as many as the limit on files leaves room for | Retry in the store: peers could not connect either |
| Fills a disk | The node exited | Its group refuses new work below a reserve | Let that replica fall behind: the others' disks are as full |

## Bodies

A parsed `[` takes about 140 times its byte, and the tree was kept while the node asked the directory whether
a newer program would take it (`a71db61`). A pass over the bytes now rejects what is deeper, or has more values,
than any arguments can. **That alone was not enough:** the widest body that passes still took 7 MB, and a hundred
of them 719 MB. Only the text is kept now, and its size counts against the member.

## Refusals

A refusal is final for its key, so it leaves a record, and the audit runs it again from that. A program's own
refusal therefore needs its arguments, and the member pays fuel for them. But "no such object" and "not yours"
are said before the program begins. The machine now checks those before the arguments, so they replay with any,
and the record keeps a hash with which to tell a resend from another request. Arguments of up to 256 bytes stay,
for whoever reads the feed. So do those of a request that finishes at a hot object's owner, which runs it again.

## Connections

The node allowed 16,384 whatever its limit on files (`354b8e8`), and counted the memory of a request only until
it was answered. **A 429 cannot bound answers that are left unread, since it is one.** So each connection has an
account of its open streams and unsent answers, and the party with the largest loses its connections. Strangers
are one party. A client that does not read is also not read from.

**My first version counted a stream only once it had an answer,** and passed its test, whose connections came
one after another. A hundred that began at once took 739 MB before any was answered. Now a stream counts from
when it opens, and each connection is read 16 KB at a time.

**That still shared the thread by connection, and not by firm.** With 4,000 connections that each
had 600 requests waiting, a node stayed at 192 MB, but another caller waited 9 s for its answer (a debug build,
on a busy machine). And a resend under an older version of its program was parsed on the replica's thread,
outside any ration. Both were closed in [a second review](a-second-hostile-review.md#members-exports-and-programs).

## The answer

All of these are 429 `overloaded`, with a new field, `limit`, that says which. A new code would have been plainer,
but clients already pace their resends after `overloaded`, and one that did not know the code would not.

## Disks

A replica must write whatever its group commits, so one with a full disk cannot refuse for itself alone. It tells
the other two, ten times a second, and all three turn new programs away. The news lapses in 2 s, so stopping that
node lets the others go on. Reads and resends are served. The reserve is for outcomes, elections and checkpoints.
A disk that something else fills to the last byte still stops its node, and so can catching up on a small one.
Since then, [a group goes on without one full disk](bugs/one-full-follower.md), and [no node stops for one](bugs/full-disk.md).
The test mounts a filesystem of 48 MB, or where it may not, sets the reserve above the free space.

## The log

Changes are logged where the command is put to the directory, so that no route can forget to. An operator's
request runs in a task of its own: otherwise hanging up would have cancelled the line, and not the change.

## How it got past the checks

The limits were tested one at a time, and by unit: one oversized body, one table of connections with no sockets
behind it. No test watched a node's memory or its open files, and the fuzzer sends one input at a time. The test
of a full disk *demanded* that the node exit. The threat model listed unread answers and full disks as a firm
spending its rights badly, with revocation as the cure, which needs a node that is still up.
