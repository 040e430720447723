# A call whose key had been used was given the first call's answer

**Status.** Fixed.

**Found by.** A tester, which was a language model, on the release `80eaa815`.

**How it showed.** Two firms gave one key. Both were told `paid`, and the bank had paid only the first. The manual warned of it.

**Cause.** Nothing compared the keys of calls.

**Fix.** `call` creates an empty object that is named for the key, so a second use is refused as `already_exists`, and no request is made.

| Option | Outcome |
|---|---|
| Put the call's id or its caller into the key that is sent | Rejected. Endpoints know the program's keys, a waiting call would come again under another, and an id differs when a request is sent again after a restore |
| Name the call itself for its key | Rejected. It needs no second object, but the listing that the worker falls back on would pass over every call that was ever made |
| An object of a kind of its own, destroyed at once | Tried. A transaction cannot destroy what it has created, and destroying it with the answer would add an object to that transaction too |
| An object of a kind of its own, which stays | Chosen |

A key that is too long for an id is cut, and gets a hash of 128 bits. That is not a cryptographic hash, since a collision only refuses a call.

**What remains.** A firm that can guess another's key can still get that call refused, unless the program puts the firm's name in its keys. Programs must be built again.
The endpoint knows a call only by its key, so two calls with one key cannot both be made. Sending another key for the second firm alone would depend on who came first, which a restore can change, and the endpoint would then pay twice.
`a_firm_that_guesses_anothers_key_does_not_stop_that_call` shows it, and is expected to fail.

**Test.** "a key serves one call" in `sdk/typescript/test/calls`.

**Cost.** Each call has one more object in its transaction, which may be on another controller, and which stays for ever. The rate of calls was not measured again.
