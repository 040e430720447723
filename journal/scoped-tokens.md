# Scoped tokens

**Decision.** A token may carry a list of scopes, which only narrow its role. They are checked at the edge, by the table of routes, and programs see nothing of them.
They are stored under a variant that earlier builds cannot read. [The manual](../docs/scopes.md) says what holds now.

| Option | Verdict |
|---|---|
| A new role for each job, such as `service` | A role is in every record and every hash, and programs can see it. Each new one would change the audit's rules |
| Scopes that programs declare, as in `from: scope("end-of-day")` | The most exact, but it needs a new ABI, and the record would have to hold the scopes for an audit to repeat the check |
| Scopes inside a signed token | Nothing to store, but a second sort of token, and a signature to check for each request |
| **Scopes in the credential, checked at the edge** | No controller, record or program changes. A scope bounds only the object that a request addresses |

The options were weighed by argument. Only the last was built.

## The problem
A trial as a new user needed an operator's token for an interest job and for a webhook relay. Either could also deploy code, issue tokens and move any money.
A firm could not get a read-only token, or change its own.

## How an earlier build is kept from widening a token
The obvious encoding is a table of scopes beside the table of credentials. The binary decoder ignores bytes that follow a value, and the backup's JSON reader ignores unknown fields.
So an earlier build would read every credential, skip the table, and have full operators.

- **On disks and between nodes,** a credential's role is the number of a variant, followed by the name. One with attributes has the fifth variant, which is no role.
  Other credentials keep their bytes, so no command, message or checkpoint needed a second form.
- **In a backup,** raising the version stops an earlier `restore`. That was the whole first plan, and it was not enough. The manual says to upgrade the `hopwire` command last,
  so an earlier `hopwire backup` may fetch the catalog from a newer cluster, drop the fields that it does not know, and write a version 1 backup with full tokens in it.
  We could make it fail, with a role that it cannot parse, or make it lose those tokens whole. Failing would stop the copying of payments at the first scoped token, so they go in a list of their own.
  **The cost:** such a backup silently lacks scoped tokens and the log of changes, until the newer command has run on it. The changelog has the step.
- Only a catalog that needs version 2 is marked with it, so a cluster can still go back with its backup until the upgrade is finished.

We ran `c4310433` against all of this by hand: its node, its `restore --from`, its `restore --disks`, and the same with `--salvage` after deleting the `protocol-27` files. Each refused.
Its `backup` left the scoped token out. In the same run, three nodes were upgraded one at a time while tokens were issued through each, and one went back and forward again before the finish.

Attributes are stored as a list of variants, so a later one, such as the issuer of an OIDC binding, is one more variant. It too fails closed in a build that lacks it.

## Children end with their parent in the table itself
Looking up the parent at each check would have had to be added wherever a token's end matters: the edge, the gateway's date, the directory, the pacing of letters, a restore's merge.
Instead, curtailing a parent curtails its children in the same command, and a child is clamped to its parent when it is recorded. The order of the two does not matter.
One place still needs the parent: a node that starts during an outage goes by commands that replicas have logged but not applied.

There is one generation. With grandchildren, "20 in all" would have needed a walk to the root. A parent cannot bring a child's expiry forward, since it could do that without end, a nanosecond at a time,
and so fill [the log of changes](the-log-of-changes.md). Revoking twice changes nothing, but still reaches the directory, so a repeat waits a second, and each firm has one such request under way on a node.

## Fair shares go by name
The node that runs a program knows the caller and not the token, and `Caller` is part of the record, so it could not gain a flag. Shares are kept by name anyway.
So an operator's name is limited from its first scoped token on, for good. If the limit ended with the token, it would also have to follow expiry on every node.
The founding token's name is refused for scoped tokens, so that one caller is always exempt.

Scoped operators get an auditor's limits, and not a member's. Stored bytes and letters are counted by controllers in their replicated state, by role. Changing that would change what a log entry does.

## The subject is not in the transaction's record
`Call` is in votes, receipts, backups, exports and the hashed record. A subject there needs a new preimage, a new column and new rules for the audit. That was left out.
The subject is in the credential and in the log of changes, and the manual says so.

## What it costs
`lab/measure/tokens` ran on four cores of a machine whose load average was about 55 on 32 cores, with three nodes, TLS and the dev profile. `c4310433` was a release build, so its column shows only how costs grow.

| | `c4310433`, few tokens | Few tokens | `c4310433`, 190,000 | 190,000 | 190,000 with two scopes each |
|---|---|---|---|---|---|
| Issue one token, median (worst) | 105 (110) ms | 105 (112) ms | 200 (345) ms | 240 (333) ms | 429 (678) ms |
| Revoke one | 105 (114) ms | 104 (105) ms | 205 (322) ms | 227 (257) ms | 444 (598) ms |
| Issue a child | | 105 (109) ms | | 210 (261) ms | 503 (601) ms |
| List a parent's children | | 2 (3) ms | | 3 (6) ms | 4 (10) ms |
| Issue 10,000, on the way there | | | 256 (362) ms | 317 (509) ms | 721 (858) ms |
| A node's catalog | 0.1 MB | 0.1 MB | 18.0 MB | 23.4 MB | 28.3 MB |

A command waits for nodes to save their catalogs, which they do whole, so its time grows with them. Of the 23.4 MB, 5.4 MB is the log of changes.
Scopes are stored as text, and each is formatted again at every save, which we take to be why the last column is twice as slow. We did not profile it.

A send was timed as all nodes' processor time, with a token to look up for each. We alternated the builds just before and just after the checks of scopes, three times, with six rounds of 20,000 sends in each.

| A send with | Median | Range |
|---|---|---|
| An unscoped token, before | 150 µs | 114 to 165 µs |
| An unscoped token, after | 146 µs | 114 to 182 µs |
| A scoped token, in nine rounds of other runs | 141 µs | 119 to 167 µs |

No difference shows, but on that machine one of under a tenth would not have. An unscoped send gains a few tests of an absent pointer, and an operator's also looks its name up in a set.
