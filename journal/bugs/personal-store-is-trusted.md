# The store of personal data was trusted untested

**A node now checks which store it has before every call, tests how that store behaves before it changes anything, and believes an erasure only when a listing shows it.**

## How it showed

Testers, which were language models, showed each of these on three nodes of `80eaa815`.

| The store | What happened | The fix |
|---|---|---|
| Ignores `If-None-Match` | A repeated `put` replaced the value with a new salt, so the first reference named nothing | The test of behaviour refuses it |
| Ignores the case of names | The firm `Acme` erased a person of `acme` | The same |
| Keeps versions | By reading, an erasure succeeded and S3 kept the value | The same |
| Is another on one node | That node called a person erased, and the others went on giving out the value | The cluster records the store's identity |
| Answers a listing with a web page | An erasure succeeded, and deleted nothing | The S3 layer demands a `ListBucketResult`, for backups too. An erasure demands that its listing has the marker, and that a second one lacks the values |
| Has one folder that cannot be read | Every sweep failed, so no erasure freed any quota and no leftover was deleted | A sweep passes over that person, and logs it |
| Is sound | Each repeat of an upload was charged to the quota | The charge is given back if no file was made |
| Is sound | By reading, `hopwire erase` reported no values if a sweep deleted them just after the marker | The erasure counts them before it writes the marker |

## The identity

| Option | Verdict |
|---|---|
| Nodes compare the URL in their handshake | No. The likeliest slip is one path that is a local folder on each machine, and a transaction should not depend on this setting |
| `init` writes an identity | No. It often runs where the store cannot be reached, and older clusters have none |
| An erasure asks the other nodes whether they see its marker | No. It would need a new message between nodes, and would fail while they are down |
| **The first change draws an identity into the store, and the catalog records the first that it is told of** | Built, as `Command::AdoptPersonalStore` and an annex of protocol 28 |

If the odd node is the first to make a change, its store becomes the cluster's and the others refuse, which is loud. After an upgrade or a restore, a sweep that finds people adopts its store unasked, so that an empty one seldom gets the chance.
A restore forgets the identity, since it is told of a store anew.

What is left: two copies of one store have the same identity, and nothing is checked before `upgrade finish`. The record is a register that is written once, so it has no model of its own.

## The test of behaviour

It uses one empty object, `people/Probe`, and needs no deletion. Some servers name a version for each upload and keep none, so it asks for an earlier version and does not go by the header.
A bucket whose versioning is suspended passes, though it may hold older versions.

The backup's test of conditions was not shared. That one is synchronous, lies in a crate below the S3 library, and needs `If-Match`, which a folder lacks. The common part is one upload that must fail.

## Cost

Every call makes one more request of the store, in turn, for the identity. An erasure in a bucket lists three times where it listed once. Each node that makes changes spends three to five requests a minute on the test. None of this was timed.

## Tests

`personal::flawed_buckets` in `crates/machine` runs the real S3 client against a server with each flaw. The sweep's test has a folder that cannot be listed.
On processes there are `a_node_that_has_another_store_answers_nothing_from_it` and `repeats_of_an_upload_or_an_erasure_take_no_more_of_the_quota`.
