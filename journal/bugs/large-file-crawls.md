# `send --file` crawled after one overload

**Fixed:** in a file, each success pays for two resends. Found by a tester of the clients.

**How it showed.** On two or three cores, a file of 60,000 sends fell to 11 a second, and up to thousands ended `aborted`. It did not show on 32 cores.

**Cause.** The command's window grows to 8,192 before a slow answer can shrink it. Thousands are then turned away at once, and wait for the client's budget of resends.
That budget counts on new sends, ten of which pay for one resend. But the waiting ones filled the window, so no new one left, and only the budget's 10 a second remained.

**Fix.** `Client::paced_by_a_window` has a budget in which a success pays for two resends, and which can save a window's worth. So resends speed up while they succeed, and stay at 10 a second while none does.

Putting an `overloaded` send back in the command's queue was not built. The command would have had to keep each send's patience and doubt, as the client does already.

**Cost.** Under lasting overload, a file resends up to two requests for each that succeeds, where it was one for ten. Each still waits as long as the node asks.

**Test.** `a_whole_window_that_was_turned_away_is_soon_resent_but_only_if_resends_succeed`, in `crates/client/src/budget.rs`.
