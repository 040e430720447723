# Collections

**Decision.** `t.sorted` and `t.queue` are one B+ tree in the TypeScript SDK, whose pages are ordinary objects of up to 32 items. The VM, the format and the protocol are unchanged,
so splits, restores and audits see only objects. A page stores its keys in typed arrays, and the rest of each item as JSON.

| Option | Bytes stored for an order | Orders a second | |
|---|---|---|---|
| Arrays in one object | 13,800 at a depth of 1,000, and 33,700 at 2,500 | 708, and 93 | What a new user wrote. It stored 588 MiB for 6,500 orders |
| Price levels and linked lists, by hand | About 650 | 400 to 1,100 | 47 more lines in each program, without cancellation |
| A tree in the VM, or reads of ranges | | | It needs a new kind of claim, a new protocol and new rules for the audit. Not built |
| A tree whose pages have one array of records | 680 to 2,170 | 1,300 to 1,800 | The prototype. An item could never gain a member, since the engine fixes a record's length |
| A tree whose pages have an array for each member | | | The first design. A rollback would corrupt it, as told below. Not built |
| **A tree with arrays for the key, and JSON for the rest** | 690 to 1,940 | 670 to 1,860 | Auditors and exports see the rest of an item as text |

The rates are with no delay and 32 requests open. The first two rows and the prototype's are from earlier trials, on two cores under another load, so they compare only roughly with the last.

**The problem.** A trial from the manual alone kept an order book in two sorted arrays. Every change stores its whole object again, so the book fell to 20 orders a second at a depth of 6,500.

## What it costs

`lab/measure/books --size N`, with `--link-delay 30ms --open 256` for the later columns. It sends 4,000 changes of each kind to one book, or 8,000 with 1,024 open, and checks the whole book at the end.
Three nodes of the release `c4310433` and the Python client shared four cores. **The machine was very busy,** with a load of 40 to 75 on its 32 cores, and each figure is one run.
An earlier run, before the savings of fuel below, gave 468 to 1,265 for the large book with no delay.

| Changes a second | No delay, 500 orders | No delay, 100,000 | 30 ms, 500 | 30 ms, 100,000 | 30 ms, 100,000, with 1,024 open | Bytes for each, in 100,000 |
|---|---|---|---|---|---|---|
| Add near the best | 777 | 1,281 | 467 | 456 | 1,206 | 1,263 |
| Take the best | 807 | 1,446 | 456 | 420 | 1,326 | 698 |
| Add anywhere | 669 | 1,862 | 481 | 1,028 | 1,750 | 1,157 |
| Cancel anywhere | 801 | 1,759 | 593 | 1,245 | 1,873 | 1,038 |
| Push and shift together | 726 | 874 | 444 | 444 | 748 | 1,935 |

The book of 500 grows to 4,500 while orders are added. Its bytes are within 30% of the large book's. Every change committed in the end, but with 30 ms links some had to be sent again: up to a tenth with 256 open.
With 1,024 open it was 14% of the adds near the best, and 57% of the queue's changes, whose slowest hundredth took over 3.6 s.

The aim was 1,000 a second over 30 ms links. Changes at one end conflict, so they run in the lane, and each waits about 570 ms. With 256 open that wait sets the rate, and they miss the aim.
The sorted book reaches it with 1,024 open. **The queue does not.** Homed placement was not measured.

| Fuel, in a tree of 2,100 whose pages the transaction has read already | First version | Now |
|---|---|---|
| `add` | 481,000 | 294,000 |
| `push` | 481,000 | 216,000 |
| `first` | 146,000 | 121,000 |
| One step of an iterator | | 76,000 |

The engine charges about 1,500 for any call, so the first version's tidy comparisons cost more than its searching. Putting each type's checks together at the top level, comparing a key's first member
in line, and descending once for a `push` took `add` to 325,000 and `push` to 225,000. Using `toSpliced` for `splice`, which costs 38,000 on 25 elements, and no longer adding up the lengths of short items, gave the rest.

A program with no collection keeps its handlers and `db` as they were, so a purchase in Tallyhall still costs 200,800 fuel. But it carries their code, since `t` names it: Tallyhall's module grew from 47 KB to 69 KB.

**Netting.** The recipe settles 4,000 members, with 8,000 objects and 129 pages, in 163 to 235 ms, and in 445 to 529 ms with 30 ms links. With 5,000 it took 227 to 369 ms. Each range is three runs.

## Why the rest of an item is JSON

With an array for each member, a later version adds a member by adding a field to the page's kind. But after a rollback the earlier version splices the arrays that it knows, and
leaves the new one alone. Once the later version is back, every item has its neighbour's value. The earlier version cannot move a field that it cannot see.

So the members outside the key travel together in one string, which any version moves whole, and `update` keeps the members at its end that it does not know.
The page's kind still declares an empty array for each member. The existing check of a deployment therefore refuses a member that is retyped, moved, or added with no default, and `hopwire generate` can find the item's type.
It also saves work: the engine decodes a few arrays of a page, and only the item that is asked for is parsed.

## Smaller decisions

- **Items are frozen copies.** A live item would have to be saved after the last promise has run, and the SDK cannot tell which is last. A plain copy would lose `first().quantity -= 1n` in silence.
- **Keys are unique.** With equal keys, the prototype's `delete` looked in only one of the pages that might hold them.
- **The field is the record `{ root }`.** The engine saves a field only from plain data. The collection is an object whose one property is `root`, so it can stand in the field until the end.
- **New pages are created by a microtask,** which the engine runs after the handler. A page can therefore fill and empty in one transaction. If a promise empties a page after that, the empty page is left behind.
- **A page's kind is named for its holder's kind, the field's position, and a hash of the order.** So a field can be renamed, and a changed order is refused.
- **A page is also split by size,** at 4,096 characters. Otherwise one member's long memos could fill a page to the limit of an object, and a rival's order beside them would be refused.
- **Only the tree's last leaf is split at its end.** The prototype did so for any leaf, and falling keys just after a full leaf would then each have got a page to themselves.
- **A root with one child takes its place.** Otherwise a queue that had once been long would stay deep.

## What is left

- In a handler of a kind that has collections, a wrong value in another field is reported with the field's name but no line. The engine blames the handler's first line, and that handler is the SDK's wrapper.
- Pages are never merged, so a book from which most orders were cancelled has small pages.
- The AssemblyScript and Rust SDKs have no collections.
