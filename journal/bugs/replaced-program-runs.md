# A replaced program ran, and undid the work of its successor

**Status.** Fixed.

**In the joined node.** Fixed again: see [its dates](../dating-requests.md).

**Found by.** The developers had written it into the documents as an exception, and who met it first is not recorded.
A reader of the code for time who had written none of it showed it on real processes.

**How it showed.** Version 2 of a purse added euros, and was deployed and credited. Version 1 then found no cents, and destroyed the
purse. It did so for a request that came after the deployment was answered, for one that was held up for 15 s, and for a letter that version 2 had sent.

**Cause.** A deployment was answered once one node had it, and other gateways launched from their own copies. Nothing at the vote
compared versions, except after a resend had been rejected, and then only on the controller of the addressed object.

**Fix.** Five rules.
- A deployment is answered once a majority of the witnesses has it. Each try of a request or delivery asks a majority
  first, and waits until its gateway has what they name.
- Every part of a vote names its deployment. A leader logs the latest that it has heard of, from a vote or from the directory, and gives
  older parts No, within a lane's batch too. They are run again, by the new version. A transaction has a part on every controller that it
  read from. At first it had none where it had read only at an identifier, and so committed there after its successor.
- An older vote that is still pending holds its objects alone, or a newer add could get the lower identifier.
- No vote covers what is read under a bookmark. So a replica that has logged a later deployment does not serve those reads.
- A first stop starts no version that it knows to be replaced, nor a run that was launched over 8 s ago.

A query under a bookmark changes nothing, so it does not by itself shut out an older try that had already begun. And a read at an
identifier takes no hold, so the new version may still change that object between the old one's vote and its commit, unseen by it.

**Test.** `replaced_versions.rs` in the simulator has one for each of the rules, `deployments::a_letter_is_not_delivered_by_the_version_that_its_sender_replaced`, and
`frozen::a_node_that_comes_back_does_not_run_a_superseded_program`.
A lane's refusal of an older try could [be called `contended`](directory-blamed-for-a-deployment.md), which
`replaced_versions::a_request_that_a_deployment_overtakes_in_a_lane_is_run_again_too` now rules out.

**Cost.** A round trip for each further try. At a deployment, transactions of every program that are on their way to a vote run again, and an add
waits for older ones on its object. The log's format and the protocol changed: `deployment` moved from the receipt to the part, and runs and fetches carry a version.
