# A following backup never read the new authority

**Status.** Fixed.

**Found by.** A tester of the operator's tools, which was a language model.

**How it showed.** The authority was changed by the manual's steps. A following backup then repeated `UnknownIssuer` for ever, and stayed alive, so no supervisor restarted it. By the code a worker did the same.

**Cause.** `Trust::load` read `ca.pem` once.

**Fix.** The Rust client, which every command uses, reads the file for each new connection. Reading it only after a failed handshake would have left a running command trusting the stolen authority after the last step.
A file that is missing or has no certificate leaves the authorities as they were, since it may be half written. A connection that is open stays open.

**Test.** `a_running_client_goes_by_what_its_file_of_authorities_holds_now`.

**Cost.** A small file is read at each handshake. The clients in other languages are as they were.
