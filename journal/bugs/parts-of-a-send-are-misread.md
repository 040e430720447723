# Parts of a send were ignored or misread

**Fixed.** A tester of the clients found all four.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `POST .../pay?amount=500` paid the default amount | The route never looked at its query, though `invalid_parameter` promises a refusal of unknown parameters | It gets 400. So do unknown parameters of a deployment and a drain | `a_send_does_not_run_without_the_arguments_in_its_query` |
| A bureau's send with `"token": null` ran with the request's own token | Null was read as absent | That send is rejected | `a_send_whose_token_is_null_does_not_run_with_the_requests` |
| A send with a key of 20 kB ended unknown, in all three clients | The HTTP library refuses so large a head itself, and only a node's own answer proves a rejection | Clients send no key, id or name of over 1 KiB | "a send whose head no node would read", in each client |
| The TypeScript client gave a map's keys as 9, 10, 007, and the program as 007, 10, 9 | A JavaScript object lists integer keys first | The client sorts them | `typed.test.ts` |

**Cost.** A caller that added a query of its own to a send must remove it. Other routes that take no parameters still ignore a query, since nothing of theirs has a default that it could be meant to change.
