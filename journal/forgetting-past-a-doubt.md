# Forgetting past a doubt

**Decision.** A controller's settled mark says: I can no longer be in doubt about any attempt before this
time, except in these spans. There are at most eight spans.

| Option | |
|---|---|
| One time, no later than the oldest doubt (before) | One stuck vote keeps every later commit in memory |
| List every attempt in doubt | Not built. Every poll carries every controller's mark, and one crash at full load can leave thousands |
| List some, and stop at the next | Not built. It is the old defect again, beyond that many |
| **Cover them with a few spans of time** | The size is bounded. What is kept needlessly is the commits inside those spans |

## The problem

A commit is remembered until all its participants have settled it, because to one that is in doubt
"forgotten" means No. Each published one time, which could not pass its oldest doubt. When a gateway and a
controller are lost together, a doubt lasts until that controller returns. Meanwhile a healthy controller
forgot nothing, not even transactions that touched it alone. One grew to 880 MB in five minutes, and its rate halved.
It has been so since `c6f89b3`.

## The rule

Doubts come in bursts, at faults, so the spans are cut at the seven longest gaps between them. A mark stays true
for ever, since no attempt before its time can still get a vote. So marks need no order for safety, and each node
keeps the one from latest in the log: the highest time, and then the fewest doubts.

A controller that is down publishes nothing. The others keep the last few seconds of commits that it took part
in, and no more, because no later one has it as a participant.

`lab/spec/src/forgetting.rs` checks four attempts against a mark with room for one span, in 12,952 states.

| Taken out | What breaks | Steps |
|---|---|---|
| A mark lists its doubts | A commit is forgotten while a participant is in doubt | 5 |
| It ends at what is closed | The same | 4 |
| Its spans cover every doubt | The same | 8 |
| It is replaced whole, and not only its time | The same | 5 |
| It goes past its doubts (the old rule) | One doubt keeps what all have settled | 7 |

In the simulator, with 20 votes in doubt and a controller gone, the others remember nothing 8 s after each
round of 30 commits. With the old rule they remember all 30. With a mark that lists nothing, a
second scenario commits on one controller and aborts on the other.

On processes, with one vote in doubt and its controller gone, a healthy one made 3.2 million commits in three
minutes, with no failure and no election. Its checkpoint was 1, 5 and 4 MB at the end of each. Its memory was 111, 177 and 205 MB, while the
rate rose sixfold as the busy machine freed up. We did not run it for longer.

## How it got past the checks

The model had one attempt, so no attempt could stand behind another. The simulator demanded that
all is forgotten, but only after healing, when no doubt is left. The tests of a lost controller lasted
seconds, and looked at answers and not at memory. There was no metric either. Now there is `remembered_outcomes`.

## Doubts that gathered behind a broken link

One seed failed the simulator's memory check. Two leaders could not reach each other for over three minutes, though
other replicas reached both. An inquiry went to a follower instead, but that one could not reach its leader either. So
the attempts that they shared stayed in doubt, and one controller gathered 58 pending votes.

Now any message goes through a third node if its link is broken. The first scenario in `lab/sim/tests/sim/detours.rs`
plays this, and with detours switched off its first vote stays pending. My first version cut only the leaders' own
link, and passed without detours: the followers were enough.

Detours do not help a node that hears and cannot be heard. It goes on applying outcomes, and cannot ask for marks.
So the nodes that share a group with it send it theirs.

## A partial partition

Seed 3217419450331 failed the simulator's memory check. Two leaders could not reach each other for over three minutes,
though other replicas reached both, and one controller gathered 58 pending votes. Inquiries now [take a detour](bugs/broken-link.md), and
`broken_links::doubts_do_not_gather_in_a_partial_partition` plays that partition.
