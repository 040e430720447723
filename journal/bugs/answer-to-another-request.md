# After a fork, Python's `AsyncClient` said `Committed` of payments that were refused

**Status.** Fixed.

**Found by.** A user of the clients, with a server that forks its workers after it has made its client.

**How it showed.** Four workers shared one client. Of 160 answers, 23 called a refused payment saved.

**Cause.** The children shared the parent's sockets, and one read another's answer. `Client` knew its process, but `AsyncClient` did not.
No client could have noticed, since an answer did not say which request it was to, and the client filled in the key itself.

**Fix.** Every answer under `/v1/objects/` has the `id` that was asked about, and one to a send or a receipt also has its `key`, as the
request spelled it. That goes for failures too, which are named as they leave (`api/naming.rs`). The three clients and the console
take an answer with other names, or none, for no answer. `AsyncClient` raises an error in any process but the one that first used it, and
does not close that one's sockets.

| Option | Why not |
|---|---|
| Name them in headers | One place in the node, but a proxy that passes only the documented headers would turn every commit into `Unknown` |
| Name only commits and refusals | Another request's `rejected` or `not_found` is as wrong an answer |
| Call the member `object` | A failure already has one, which is the object at fault |
| Believe an answer that has no names | It would serve old nodes, but a failure of `/v1/now` could then pass for a send's |
| Reconnect in the child | An inherited event loop shares its `epoll` set with the parent, so new sockets would not be the child's alone either |

**Test.** `the_answer_to_another_request_is_not_believed` in each client, `clients/python/tests/test_forks.py`, and
`a_failure_names_the_object_and_the_key_that_were_asked_about` in the node.

**Cost.** An answer is longer by its id and key, a failure is rendered twice, and the Rust client reads a body twice. None of that was
timed. Nodes must be upgraded before clients. Two reads of one object, or two pages of the feed, are still not told apart.
