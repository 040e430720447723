# Second reading of the tests that the rules of admission replaced

A tester who did not write [the change](whom-a-node-hears.md) gave these verdicts on its first version.

| Old test | Verdict |
|---|---|
| `the_two_that_remain_survive_a_power_cut` | **Justified, but a weaker promise.** The two cannot tell its run from that of two outgrown disks. The successor keeps the 1,500 ms, pins whom they wait for, and tries both ways out. Both worked on real processes |
| `a_replacement_is_answered_before_its_address_is_known` | **Acceptable.** A replacement now has a new id, and the test demanded that a possible copy be heard. The successor keeps both directions and the bulk channel |
| `an_old_catalog_does_not_turn_away_a_node_that_has_moved_again` | **Not as strict.** Its means was wrong, but its end was right: a node with an old catalog gets back to a peer that moved. The successor calls `relocate` by hand, so it assumes what was at stake. `power-cut-after-a-put` and `emptied-node-refuses-all` fall in this gap |
| `an_old_catalog_lets_in_a_machine_that_has_gone_back_to_its_configured_address` | **Not as strict.** No successor moves back. `moving-back-stops-the-cluster` is this very state |

`pair_that_clogs_once` changed harmlessly. None of the four has a row of its own in journal/replaced-tests.tsv. One older row was only pointed at the new name.

## Promises
- **Weaker, and stated:** two of three that restart beside a dead third now need the operator. If one of the two disks has also forgotten, faults.md forbids `--gone`.
- **Weaker, and worded as if stricter:** threat-model.md. A revoked machine that an old disk does not list used to be refused. It may now give that node a catalog while its certificate holds, and with `ca.key` it can renew that. From reading only.
- **Weaker, and not stated there:** faults.md still says that an empty or old disk needs "nothing".
- README.md says that it has every open bug. It lacks the journal's "What is left", including two new `should_panic` tests.
- The handshake and `Report` changed, and both builds say "format 17, protocol 26". upgrading.md then promises a rolling upgrade, and says "The handshake ... never change[s]".
  Tried once from the build before: the first node was not ready in 30 s, and payments failed after the second. That is harmless only if no build of protocol 26 is released before this change.

## What was done
- The two tests that were not as strict are back under their names, in `tests/processes/admission.rs`. They demand the old end, that a node with an old catalog gets back to the peer,
  with no help by hand. They no longer demand that any caller be heard. No second reader has checked them yet.
- The other two have rows in replaced-tests.tsv. threat-model.md, faults.md and the README's known issues state the weaker promises.
- The protocol's number is unchanged. **If a build of protocol 26 is released before this change, the change needs a new number.**
- After the mends these passed: the model, the server's and the directory's unit tests, and the process tests `admission`, `joining`, `membership`, `seats` and `late`.
  The simulated tests and the whole of CI have not been run on them, and no tester has tried them.
- The tests' `retire` now asks again if a drain is refused. On a starved machine that failed a test once, before its subject had begun: "no working node is left", while the heir was running.
  A drain is refused if its heir misses one survey. `draining` tests the refusals.
