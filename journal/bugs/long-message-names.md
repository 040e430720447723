# A message's name of 500 KB was counted nowhere

**Status.** Fixed.

**Found by.** A tester of the guards between members, on real processes.

**How it showed.** A member sent such names through `/v1/sends`, and asked to be traced. With no request open, a node with a budget of 256 MiB went from 66 to 736 MiB.
With the console open and links of 50 Mbit/s, 28 of another firm's 131 payments got `unreachable`.

**Cause.** Only the size of the body bounded the name. Traces keep it, and nodes send their traces to the console over their main links.

**Fix.** No program declares a name of over 64 bytes, so a longer one is rejected before the node sees it, for sends and for queries.

The other fields were read for the same fault. An id and a key are bounded when they are parsed, a token is hashed, a `traceparent` is reduced to 25 bytes, and the arguments are counted.
An error about an argument quotes at most 64 characters of a name.

**Test.** `a_name_that_is_longer_than_any_messages_never_reaches_the_node`, in the server.

**Cost.** The answer to such a name no longer lists the kind's messages.
