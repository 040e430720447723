# A proxy's cache gave one firm's object to a rival

**Status.** Fixed. Every answer bears `Cache-Control: no-store`, which is added where answers leave the connection's service, for HTTP/1.1 and HTTP/2 alike.

| Option | Taken | Why |
|---|---|---|
| Add the header as an answer leaves | Yes | No route, refusal or fallback can miss it. The headers that streams and the console set for themselves are gone |
| Add it in the routes' guard, beside `Hopwire-Time` | No | The answer to an unknown route or method does not pass through that |
| `Vary: Authorization`, or `private` | No | The owner would still be given a stale copy, by a proxy or by its own cache |

**How it showed.** With `proxy_cache_valid 200 10s`, nginx 1.22 gave an object to a rival and to a caller with no valid token, and gave its owner a stale copy.
RFC 9111 tells a shared cache not to reuse the answer to a request with `Authorization`, but nginx does not look at that header.

**Elsewhere.** The address of `hopwire demo` relays reads without the nodes' headers, and now adds this one too.
The HTTP library itself answers a request whose head it cannot parse, with 400, 414 or 431 and no body. Those lack the header, and hold nothing of any caller's.

**Test.** `surroundings::no_answer_may_be_kept_by_a_cache`.

**Cost.** 25 bytes an answer in HTTP/1.1, and one in HTTP/2 after a connection's first. The console's files had no validator, so no browser reused them before either.
