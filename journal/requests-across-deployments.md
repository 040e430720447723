# Requests across deployments

**Decision.** A gateway keeps a request's JSON, and encodes it by name for each version that is to run it. A resend is
compared with its first send under the version that *ran* that one. A request that no longer fits its program is looked
up by its key, and is rejected only once its controller's log shuts out the older versions. Blanks around a key are dropped.

| For a request that no longer fits | A committed first send | One in doubt | One still on its way | Cost |
|---|---|---|---|---|
| Reject it at once, as before | **Told `rejected`** | **The same** | **Commits afterwards** | |
| Read its receipt first | Found | Waited for | **Commits afterwards** | A read |
| Settle it as a refusal | Found | Waited for | Finds the refusal | A transaction. An outdated client's key is used up, and its 400 becomes a 422 |
| Say `unknown` until old attempts have expired | Found | Waited for | Gets No | Seconds without an answer, after each deployment |
| **Look it up once the log shuts out older versions** | Found | Waited for | Gets No | A hop, and one log entry for each deployment |

The first, second and last were run. The other two were only reasoned.

## The problems

A client that is told `rejected` believes that nothing happened, mends its request, and pays again under a new key. With one
payment committed, and the same bytes sent again after each deployment:

| The new version | Before | Now |
|---|---|---|
| changes a default | 409 `key_reused` | The first answer |
| drops a default | 400 `invalid_arguments` | The first answer |
| is for operators only | 403 `forbidden` | The first answer |
| renames the message | 404 `unknown_message` | The first answer |

The HTTP layer encoded a request by the newest schema before anything looked at its key (`a71db61`), and a resend was
compared with the first send as those bytes.

The bytes carry no names, and each launch of a transaction gave them to the version then in force (`c6f89b3`). When `cents`
was replaced by `dollars` under load, 8 of the 15 requests that committed had said `cents=5`, and ran as `dollars=5`. The audit found
the record sound, for it holds only the bytes. Now 130 committed, all as cents, and the rest were turned away.

HTTP/1.1 drops the blanks around a header, while HTTP/2 and a path keep them (`a71db61`). So `"k "` was one key from `curl`
and another from `hopwire send`.

## How they got past the checks

`e7601f9` had met this class, and mended the instances that it thought of: an added parameter got its default, and a
moved one was refused at deployment. It said of any other change that it "gets the request refused". That is false of a parameter
replaced by another of its type. The probe's second version added a field, and a parameter that only letters use, so no
simulated deployment could change what a request meant. The simulator also encoded arguments itself, and never ran the code that
rejected them. All the checks' keys were plain words. The Python and TypeScript clients knew about blanks, and refused them, and
nobody told the server.

## How it works

**By name.** `NamedCall` holds the JSON and its latest encoding, with the hash of the version that this is for. The HTTP thread
still encodes it, so the replica's thread parses JSON only when another version is involved. A record's arguments are
therefore always whole, and of the version that the record names. That also mends the feed, which would show `null` for
a parameter added while a request was in flight. It retires the VM's filling in of defaults, and the rule against moving a
parameter. The simulator now sends JSON too.

**A resend** is encoded by the schema that its receipt names, and the bytes are compared. So `"500"` equals `500`, and a
default that is left out equals the same default spelled out, whatever the default is now. We first meant to keep a
digest of the JSON in each record. That would have cost every transaction a hash, and told those spellings apart.
A gateway that lacks the version asks the directory.

**A misfit** first makes the gateway refresh its catalog, since it may be meant for a newer version. If the program was only
ever deployed once, nothing can have run it, and it is rejected there. Otherwise it travels like any program to the owner of
its receipt, and waits behind a pending vote for that key. Finding nothing is not yet enough, for the first send may be on its
way under the old version. So every prepare says which deployment its gateway had heard of, and the replica has its leader log
`RequireDeployment`. From then on an older prepare gets No. A replica that has applied that entry has seen every Yes
before it, so its "nothing" is final, under any later leader.

That entry is made only when a misfit asks for it. Gateways that have not yet heard of the deployment then get No from that
controller until they do, which takes up to half a second, for any program.

**Keys.** Refusing a key with a blank would not do: HTTP/1.1 would accept the first send, and HTTP/2 reject its resend. So blanks are
dropped everywhere. Two `Idempotency-Key` headers are refused, since a proxy may join them into a third key. The three clients
escape a key in a path, and send the path as it is, so `/`, `%` and `..` have one spelling.

## What needed no change

- **Results** are encoded with their types, and are shown without a schema.
- **Letters** keep their arguments as JSON, by name, and a message that was ever posted must keep its parameters.
- **Fields** keep their names, places and types. An old entry shows a field that was added later with its default, as a
  program that reads at that cut sees it.

## What is left

- A first send that is still on its way can commit after its resend was rejected, if *another* deployment meanwhile makes
  it fit again. Only using up the key would prevent that.
- 401, and a body that is not JSON or is too large, are answered before the key is looked up.

## Tests

`resends.rs` runs seven changes, the deployment under load and the spellings of a key on real processes. All three fail on the old
binary, the second only because that refuses to move a parameter. `deployments.rs` aims at the races, in the simulator:

| Taken out | Fails |
|---|---|
| Encoding again for a new version | `a_request_that_is_launched_again_is_not_read_by_position` |
| Looking up the key | `a_resend_is_not_rejected_while_its_first_send_is_in_doubt`, and two more |
| The No for an older deployment; a new leader's memory of it | `once_a_resend_is_rejected_its_first_send_cannot_commit_even_under_another_leader` |
| Refreshing the catalog | `a_node_that_has_not_heard_of_a_version_asks_before_it_answers` |

The new encodings shifted the mutation test of peers' messages, which then found two older panics: a gateway trusted the
stops that a returning program listed. It now drops one that names unknown nodes, and asks the owner of every claim to vote.
