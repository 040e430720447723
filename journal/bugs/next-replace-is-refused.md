# The next `replace` is refused, though the last replacement is ready

**Status.** Fixed.

**Found by.** A tester of the core.

**How it showed.** One of four nodes was replaced. Under a second after its `/readyz`, another was killed, and replaced 3 s later. That was refused with "the directory would lose its majority for good", in 3 of 3 runs,
though the directory kept its majority. After a wait of 15 s it passed.

**Cause.** The newcomer is ready before the directory's move is confirmed, which waits for time's seats. Until then `check_directory_survives` also demanded a majority of the old members.

**Fix.** [The survey before a revocation](revoke-strands-the-directory.md) asks the directory's leader which order its group has carried out. If that is still the latest when the command is applied, the earlier orders' members are not counted.
That is the test by which a move is confirmed, less the seats, which the survey judges by itself. A refusal that remains has the code `unsafe`, as the survey's own do.

| Passed over | Because |
|---|---|
| A replacement is ready only once the move is confirmed | That waits for every seat, so another node's death would keep a sound one unready |
| Sparing every command that has passed a survey | An order that the group has not yet carried out may still bring back earlier voters |
| Taking the word of the machine that is to be revoked | It may be stolen. So a running leader still cannot be revoked in those seconds, and `unsafe` says to try again |

**What failed.** The survey lets a silent machine go even if time needs it, and at first named the order then too. A tester revoked one of four nodes, and 4 to 4.5 s later another that was paused.
Four of five seats were then on revoked machines, and the cluster stopped until `--gone`, in 3 of 3 runs. Now no order is named while time needs the machine, so the earlier members count as they did before.
See `the_directory_is_told_of_no_order_while_time_needs_a_silent_leaver`.

**Cost.** While the directory moves and its leader names no order, the command takes four surveys.

**Tests.** `the_directory_keeps_a_majority_of_an_order_that_was_overtaken` has the rule, and `the_directory_is_told_which_order_it_has_carried_out_but_not_on_the_leavers_word` the survey.
A test on processes with no delay on its links passed without the fix too, and was dropped. The tester's script failed in 2 of 2 runs before the fix, and made its three replacements in 2 of 2 after it.
