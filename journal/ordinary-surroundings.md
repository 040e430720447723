# Ordinary surroundings

**Decision.** Nothing waits for a log's reader, a half-closed request is answered, an authority's name is copied byte for byte, and the Rust
client remembers lookups and falls back on HTTP/1.1. Each fault was first shown on `1bf08f20`.

| Fault | Seen there | Chosen | Rejected, and not built |
|---|---|---|---|
| A full log pipe | No answer from `/healthz` or to a send, and no exit within 5 s of SIGTERM | A queue of 1 MiB and a thread, unless the log is a file | `O_NONBLOCK` is shared with the pipe's other writers, and tears lines. A queue for files too would lose a killed node's last lines |
| A half-closed request | 5 of 10 sends saved, and none answered | Hyper's `half_close`, but for streams | For streams too: one that had been left would keep one of its member's 16 places for two events, or 10 s |
| `DC=com, DC=example` | `init` succeeds, and the node exits with `UnknownIssuer` | Put the name's own bytes into rcgen's draft, and sign again | Refusing such names, which are what Active Directory makes |
| nginx's defaults | Exit code 5, and "http2 error" | Look at the first byte that comes back, and send again by HTTP/1.1 | Waiting for the server's first frame costs a round trip on every connection. A better message would leave the command of no use there |
| Lookups of 2 s | The nodes already connect | Their resolver moves to the client, whose limit of 0.8 or 2 s on a dial included the lookup | A longer limit slows every failover |

The log had two twins. A panic's message and the command's last `error:` went straight to standard error, so a node that had to end would
have hung instead. Both now use the queue, and wait a second for it.

A request is sent again unasked only if that URL has never spoken HTTP/2, and has answered the preface in HTTP/1. It cannot have been understood.
The proxy hangs up as it answers, and at first a write that failed for that ended the connection before the answer was read. Against a stand-in for
nginx, 824 of 1,000 first requests of 60 KB failed so. A failed write is now passed over until the first byte has come, and none of 1,000 failed.

`half_close` has a price: an HTTP/1 request whose client has really gone runs to its answer or its timeout, and holds its connection's place until then.

A wrong guess: that nginx's 413 needed a message of its own. The client already says that it is not from a node, and no valid module is over nginx's 1 MiB.

## What the libraries assume

| Mismatch | Done |
|---|---|
| OTLP: a full URL was doubled, a 503 was not tried again, and rejected spans counted as exported | Mended |
| rcgen took the first certificate in `ca.pem`, whether or not `ca.key` was its key | Mended |
| nginx 1.22 does not offer TLS 1.3 by default | Kept, since TLS 1.2 would be offered to everyone. The client names the setting, and so does the manual |
| The Rust client does not trust the system's authorities | Kept: any of them could then pass for a node. `--ca` takes the system's bundle |
| The Idempotency-Key draft answers a reused key with 422, and Hopwire with 409 | Kept, since it is released |
| Spark refuses Parquet's nanoseconds by default | Kept, since an export's bytes are pinned |
| `object_store` reads no profile, and jemalloc fixes its page size when built | Documented |

## What is left

- The TypeScript client has no fallback.
