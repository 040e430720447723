# After a rollback, a member's letter ran a message that was only for operators

**Status.** Fixed for a rollback, and for a deployment of an earlier module, which are now refused. Two ways round that are open.

**Found by.** A tester, which was a language model, by reading `enclosed_call`. The test below was the first to show it.

**How it showed.** Version 1 had `grant`, which was only for operators and checked nothing. Version 2 marked it `posted`, made it refuse over 10, and let members send it through `claim`.
A member claimed a million, and that letter was refused. After a rollback it was tried again, and version 1 granted the million.

**Cause.** A delivery asks nothing of its caller, since the program itself sent the letter. After a rollback that was another version of the program, and the handler in force had never agreed to take letters.

**Fix.** A rollback is refused if another version posts a message which the earlier one has, does not mark `posted`, and does not let every member send. The refusal names the message.
`--unposted-letters` overrides it, since the earlier handler may well be fit, as when a later version only began to call it from a timer.

| Option | Why not |
|---|---|
| The VM refuses a letter for a message that is not `posted` | A later version may drop the mark and still take the letters that wait, which `a_message_that_any_version_posted_stays_deliverable` demands. Recorded deliveries would also replay otherwise |
| It does so only under an earlier version | The catalog keeps no order of versions. The executor, the lanes and the audit would each need that, and it would be a new version of the VM's rules |
| Hold such letters back | They would hold up every later letter from the same object |

Only the chosen one was built.

**Test.** `no_rollback_lets_a_members_letter_run_a_message_that_is_only_for_operators`. Its second half overrides the refusal, and shows the grant.

**Cost.** Some harmless rollbacks need the flag.

The first fix checked only `hopwire rollback`. A tester then got the million through `hopwire deploy` of the earlier module, which is now checked in the same way.

## What is left

- An earlier version that is built again is a new module. It is judged as any deployment is, in which a message that keeps its name and arguments takes the letters that wait.
- An earlier version that marks the message `posted` is trusted to check its letters, even if no member could cause one under that version. A tester showed the grant after such a rollback.
