# A newcomer's first change

**Decision.** The tour names the functions that a successful payment really passes through, and the recipe for a route names both tables of access that the tests keep.

| Option | For | Against |
|---|---|---|
| Mend the documents (chosen) | It is small, and every fault that was found lay there | No test checks the tour's function names, so they can go stale again |
| Merge the tests' tables of roles and scopes | A new route would need one edit fewer | It changes the tests of access for a small gain. It was not tried |

## The trial

A language model that was new to the project began with the README and [CONTRIBUTING.md](../CONTRIBUTING.md). It followed [one payment](../docs/architecture/payment.md) through the code.
It then added a read-only route with a test, by steps 1 to 4 of the recipe, and threw the route away afterwards.

The new test passed at once, but one of the server's 176 unit tests failed, with `say which scopes may GET /v1/off`. After one more line, in `ENOUGH`, all 176 passed.
They took 17 s on four cores of a busy machine. The first build took over 3 minutes, and the build after that one line took 23 s, both on whatever cores were idle.

| What got in the way | What the documents now say |
|---|---|
| The recipe left out scopes, both in the table of routes and in the tests | Steps 2 and 3 name them |
| No command was given for running only one crate's unit tests, or one of them, without a script | There are two commands, and the rule for packages' names |
| "Describe the route in the manual" named no page | It points to the index |
| Step 4 of the tour said that `go_home` sends the verdict, but a finished program never calls it | `finish` sends it |
| Step 1 went from `send` to `NodeHandle::ask_for`, which `send.rs` does not mention | It names `settle`, `put` and `Backend::ask_holding`, and `handle_sends` for many sends |
| Step 5 said that the `Coordinator` suggests the commit time, and left out the prepares that a last stop can send | The `Plan` suggests it, and `ahead.rs` is named |
| `Seal` was said to be a type, and `send_on` had no file | A message may be an enum's variant, and the file is named |
| `backup` was said to depend on no other crate | It depends on `model` |

Every file and function that the payment's page named exists, and dependencies do point down the table of crates.

## What was not checked

Steps 6, 7, 10 and 11 of the payment, and the sections after them, were checked mainly against the files' opening comments and constants. The tour's other pages were not checked against the code.
Steps 5 and 6 of the recipe, `scripts/quick` and `scripts/test` were not run.
