# Clients changed a personal integer, and sent null as a name

A tester, which was a language model, showed both against real nodes.

| How it showed | The cause | The fix | The other clients |
|---|---|---|---|
| Python and TypeScript stored a personal value's integer of 20 digits as a string | They used the encoder for a program's arguments, which quotes integers beyond 64 bits | A personal value is encoded without that rule | Rust has no such rule, and Java has no calls for personal data |
| From plain JavaScript, `home: null` gave an empty page, and `caller: null` no receipt | Only `undefined` was left out of a query, so the name "null" was sent | Null is left out too, also for `is` and `followNodes`. For an index's `from` and `to` it is still sent, as a JSON value | Python and Java leave it out, and Rust has `Option` |

**Cost.** A value that was stored with such a string keeps it. Repeating its `put` with the new client gets `key_reused`, since the value now differs.

**Tests.** `test_personal.py` in Python, and `requests.test.ts` in TypeScript.
