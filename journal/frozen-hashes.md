# Frozen hashes

**Decision.** Whatever is hashed into a history, a receipt's key, a letter's id or a digest is laid out by
hand in `model::hashed`, behind a byte that names its form. [The layouts](../docs/hashes.md) never change.

The sizes are reckoned, for an account with a 20-byte id and key, 30 bytes of fields and two tallies.
BLAKE3 works in blocks of 64.

| What is hashed | An entry | Allocations | Survives a change to a struct or to the wire |
|---|---|---|---|
| The wire's encoding of a tuple, as before | about 150 bytes | 1 | No, and nothing says so |
| **Fixed-width numbers, and one-byte lengths** | **165 bytes** | **0** | **Yes: a new field does not compile** |
| One fixed size, to hash 16 entries abreast | 192 bytes | 0 | Yes, but long ids and fields need a second hash |

## The problem

An entry's hash was that of its `postcard` encoding. That encoding is tuned for the wire, and has changed
several times. Reordering a struct's fields or an enum's variants would have made every stored history, and
every digest that an auditor had kept, look forged. Nobody could have written a second auditor without
reading our Rust. And nothing told a request's preimage from a letter's but their lengths.

## What was left

In a prototype, hashing 16 entries of one size abreast saved 4 µs a transaction, over all its replicas. It
needs a hidden function of the `blake3` crate, and ids and fields of at most 39 bytes. A layout that must
last for ever should depend on neither.

The tests spell each preimage out in hexadecimal, apart from the code that makes it, and pin two hashes.
