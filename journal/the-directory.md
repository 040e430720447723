# The directory

**Decision.** The directory grants each controller's terms, logs its landmarks, and decides attempts that are referred to it. It commits on
three of five machines. Nodes also remember how far it had come, in case
all of its disks go back.

| Question | Chosen | Passed over |
|---|---|---|
| How landmarks travel | One message for each node, at once if a replica waits, and else four times a second | In polls and bulletins: that traffic grows as nodes times controllers |
| How they are logged | Those of all nodes share an entry, and at most eight entries are in flight | One entry each: [they piled up](bugs/landmarks-pile-up.md) in a slow log |
| How settled marks spread | One page of 256 in each round of polls, from one replica | All in every bulletin, as in the rebuild |
| A split's child | It has a record from the order on | From its first request: the record would have had to be taken on the child's word |
| A controller with no settled mark | It has settled nothing | Ignoring it: a child votes before every replica has heard of it, and its decision would be dropped |
| What a node remembers | A committed position, with a mark that its term's leader drew | The position alone: old disks use a term again |
| When it saves that | [Before an answer](bugs/old-directory-goes-unnoticed.md), every 250 ms while its controllers or its catalog change, and else every 5 s | Every 10 s, as in the released tree |
| A second copy of an order | Answered as the first was, for the last 1,024 | Rejected: the caller was told that a move had failed which had been made |

## The arbiter
It is [the released tree's](bugs/doubt-decided-twice.md), less all that served accepted losses. The first outcome that a participant refers
stands. It is forgotten once every participant's settled mark covers it.

## Disks that have all gone back
After a start a replica helps to elect nobody until [most of the other nodes have polled it](bugs/founding-disks-found-it-again.md). It then helps to
elect no log that ends below a landmark, and stops if what it has applied contradicts one (`directory/src/told.rs`).

## Late commands
Each value that an operator sets notes the catalog's version at which it was last asked for (`directory/src/catalog/setting.rs`). A command
that has seen less is `overtaken`. That covers deployments, addresses, quotas, switches, drains and the limit of a leap. Asking for
the value in force counts too, or a late command could undo what a later one had confirmed.

## Tokens while the directory is down
A node that starts then believes an operator's token only if a majority of the directory's replicas say that their logs would not end it
(`directory/src/vouching.rs`). The founding token can be curtailed even when the table of tokens is full.

## The tests
With nodes' landmarks ignored, 11 of the 31 simulator tests of a forgetful directory fail. Without the rule for late commands, three of the crate's own do.

## A slow catch-up that no cluster has
While controllers are short of a replica, their landmarks fill the directory's log. In one seed of 150 a replica that had been paused for 176 s
was 12,000 entries behind. With one entry to a message and syncs of 20 ms, it had not caught up after 25 s.
Only the simulator sets so small a message. With the usual size, `a_replica_that_is_twelve_thousand_entries_behind_catches_up_in_two_seconds`.
