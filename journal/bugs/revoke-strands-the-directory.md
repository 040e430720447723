# `revoke` took the directory's quorum for good

**Status.** Fixed, with [a limit](#what-is-left).

**Found by.** A tester of the core.

**How it showed.** Each revocation here exited with 0, and the cluster stayed stopped.

| Cluster | What was done | Runs |
|---|---|---|
| Six nodes in three regions | One region was away for 8 s, both machines of another were revoked, and the first came back | 4 of 4 |
| Four nodes | One died, and 10 s later another was revoked. The status advised `--gone` for the revoked one | 2 of 2 |
| Five nodes | One was down for 30 s, two were revoked, and the first came back. The directory had a leader, but no node was ready, and a controller needed a restore | 2 of 2 |

**Cause.** The directory counted its members that were not revoked. But quorums are of voters, and silent members had been demoted. Nothing looked at who was up, at time's seats, or at controllers.

**Fix.** The node that takes a `revoke` or a `replace` surveys the cluster first, as for a drain (`server/src/api/revoking.rs`). It answers `unsafe` if the other voters that are up would be no quorum.
If the machine answers, it also refuses if three seats would be silent, or if no other replica of some controller has every commit. A machine that is silent has taken those with it already.
Its own word on what has committed is ignored while all the other replicas [are ready](revoke-takes-the-only-replica.md), so that it cannot stop its revocation from a healthy cluster by lying about that.

The command names how many revocations the survey allowed for. Of two at once, the directory turns the second away, and it is judged again. [`replace` lacked that at first](two-replacements-at-once.md).

The status now counts revoked voters as the directory does, and names the demoted member that could stand in for one. It no longer advises starting a revoked node.

| Option | Against |
|---|---|
| Judge as the entry is applied | The directory's state has neither its voters nor who is up |
| Let demoted members stand in for two of three voters | A new rule for quorums, which no model has checked. It saves neither seats nor controllers. Not tried |
| Revoke only once the replicas have moved | That is a drain, and a stolen machine would be heard for as long |
| **Survey first** | What is left, below |

**Tests.** `membership::one_of_two_running_voters_is_revoked_only_once_the_third_is_back` runs real processes, and fails without the fix. `api/tests/cluster.rs` has each refusal and the status on scripted surveys,
and `of_two_revocations_that_were_judged_at_once_the_second_is_overtaken` has the race. Those were not run without it. In a rerun of the table's cases, the harmful revocation was refused each time, and the cluster served.

**Cost.** A survey, which takes 0.5 s if a node is down. A refusal takes four. After two of the directory's five nodes are lost, a third that runs cannot be revoked until their seats have moved, some 20 s later.

## What is left
- A machine that fails between the survey and the commit is not allowed for. That is as if it and the revoked one had been lost together.
  `replicas/failures_just_after_a_revocation_stop_the_directory` is expected to fail, and passes if nothing is revoked. No survey can mend that: the failures may come just after the commit, and until then the run is one in which nobody fails.
  To bear them, the machine would have to keep its vote until another has it. That is a drain, which is there for a machine that is trusted.
- `node --gone` revokes with no survey, since it is for machines that are dead.
- A directory that has lost two of its three voters for good still needs a restore, though two demoted members may be sound.
