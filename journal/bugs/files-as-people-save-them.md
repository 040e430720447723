# A byte order mark, a CR, a space or a comment made ordinary files and settings fail

**Status.** Fixed.

**Found by.** A user of the command and the clients.

**How it showed.** A list of hosts failed for a byte order mark, a comment after a host, or a space after a comma. So did `package.json` and a
test for the mark, and `HOPWIRE_URL` and `HOPWIRE_TOKEN` for the CR that a file of variables from Windows leaves. The errors blamed something else.

**Cause.** Each reader took its text as it came.

**Fix.** `model/src/text.rs` drops the mark and knows the three ends of a line. Hosts, tests, manifests, tokens, certificates, keys, digests
and bodies of requests go through it, or do the same. The command trims every `HOPWIRE_` variable once, at its start, and each client trims its URLs
and token. A bare IPv6 address gets its brackets. A host with a port is refused with its line, since `init` deals out the ports.

**Test.** `crates/hopwire/tests/processes/as_typed.rs`, and the tests of settings in the Python and TypeScript clients.

Of 89 altered copies of a list of hosts, a test, `package.json`, `cluster.toml` and `ca.pem`, 71 gave the clean file's result and none gave another.
The other 18 were empty, or broke their format, and were refused. That showed one misleading error, for a `package.json` that is not JSON, which is reworded.

**Cost.** None is known. A file in UTF-16 is refused, as not being UTF-8.
