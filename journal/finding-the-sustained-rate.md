# Finding the sustained rate

`hopwire bench --find-rate` takes one run of 30 s that keeps up as proof of a rate. It stops only when two runs have
failed within 5% above the best such rate, and until then it bisects, down and up. Short probes get it near first.

One search of `skewed`, at `ed27496`, with `--scale 0.2 --link-delay 30ms`, on 32 vCPUs of a noisy host:

| Search | Long runs | Result |
|---|---|---|
| Confirm the best probe. If that fails, step down by 15% and more until a run passes | 2 | 30,600 at most, from the same first runs |
| The same, then bisect between the pass and the failure | 4 | 33,265, from the same first runs |
| **Bisect, and believe a failure only when it has been seen twice** | 9 | **37,594** |

## The problem

The first search never went up again after a long run had failed. At one commit it reported 35,274, while plain runs at
40,000 kept up six times in seven. After two failures it was 39% below where it began, whatever had caused them.

The noise is one-sided. A host that withholds its cores for a second fails a run at any rate, since only one transaction in a
thousand may be late. But nothing makes a million transactions settle in time by luck. So a pass is evidence, and
a single failure is not. In the search above, 34,153 and 36,000 each failed, and each kept up when tried again.

Between runs the search waits until the servers' use of CPU stops falling, so that a run does not pay for the backlog of the
one before. Its tests play it against a simulated system in which one run in ten fails for no reason.

## What it costs, and what it still gets wrong

- On a quiet host it needs three to five long runs, and on a noisy one up to its limit of 14. The search above took eight minutes.
- It reports what the system *can* sustain, not what it sustains every time. Near the limit a plain run may still fail.
- A failed probe counts as one of the two failures. If the host is slow for minutes on end, both are flukes.
- The cluster's history grows from run to run, and each check reads all of it: 50 million entries in 9 s, by the end.

To compare with a commit from before this search, apply the commit "Let the search for the sustained rate climb back" to it.
