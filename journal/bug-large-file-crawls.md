# `send --file` crawls after one overload

**Open.** Found by a tester of the clients. No fix has been tried.

**How it shows.** On two or three cores, a file of 60,000 sends falls to 11 a second, and thousands end `aborted`. It did not show on 32 cores. Sending the file again is safe.

**Cause,** from the code. The command's window grows to 8,192 before a slow answer can shrink it. Thousands are then turned away at once, and wait for the client's budget of resends, while they keep their places in the window.

**Left to try.** Put an `overloaded` send back in the command's own queue, outside the budget, and halve the window.

**Test.** Expected to fail, in `lab/cases`: `clients/large_file_stalls_on_an_idle_cluster`.
