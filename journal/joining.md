# Nodes know each other by key, and certificates are for clients

A new machine makes its own key, and spends a short-lived token to have the directory list it. Nodes
admit each other by that list. Certificates expire and are renewed by any node that holds the
authority's key, but no link between nodes depends on one.

| How a node knows its peer | A stolen machine is out after | A thief of `ca.key` can | If nobody renews for 7 days |
|---|---|---|---|
| A name in a certificate that never expires, as it was | The operator changes the authority and the secret on every node | Be any node, given the secret | Nothing |
| A name in a certificate that expires | Up to 7 days | Be any node | No new link opens, so a restart parts a node from those that could renew it |
| The same, with a list of revoked certificates | Each node has the list | Be any node | The same |
| **The key that the directory lists for that node** | Each node has the catalog, which it polls for several times a second | Pose as a node to clients | Clients cannot connect. The cluster goes on, and mends itself when a signer returns |

Only the first and the last are in the history. The table is reasoning, not measurement.

## The problem

Placement was fixed, and so were the machines. `hopwire init` made every key on the operator's machine, to be
copied out by hand. Certificates never expired and none could be revoked. Growing a cluster from 12 machines to 24 under load
needs one command on each, and no edit to the others' files.

Renewal without an operator means that the authority's key is on a running machine. If a certificate also made a node, then
that machine could make any node for ever, and revoking it would mean nothing. Expiry would bring wall clocks into whether nodes can
talk, in a system that otherwise [survives any wrong wall clock](wall-clocks.md). The directory already keeps a list that every
node follows and whose [age it can judge](the-age-of-a-catalog.md). So the keys went there.

## What follows from it

- **The token carries the authority's certificate.** So the new machine checks the cluster before it shows the secret.
- **A join can be repeated.** The machine saves its key first, and sends a secret derived from it. The directory knows a repeat by
  that, even once the token has expired. The public key would not do: anyone can read it from a handshake, and the answer holds the cluster's secret.
- **A node that has lost its disk has lost its list of revocations.** Until it has a current catalog it also demands a certificate that has
  not expired. That bounds the hole by a certificate's life. It does not close it.
- **The last word on who is retired is the peers'.** A retired node gets no more catalogs, so the handshake tells it, and the keyed proof covers that verdict.
- **A node that was away may know of no replica of the directory.** After 2 s without the time, it asks each node in turn for its
  catalog. Any copy is committed state, so the higher version wins. That says nothing of freshness, which only the directory vouches for.
- **Clients need a list too,** or a new machine gets replicas and no requests. `/v1/cluster` asks every node and is for operators, so
  `/v1/nodes` is answered from the catalog alone. The benchmark's generator asks once a second, and starts its count of each node's
  share afresh with every change: otherwise a newcomer would be sent all that exceeded the others' shares until it had caught up with their totals.
- **A library's client keeps three nodes of each region,** ranked by a hash of its own (rendezvous hashing). When a region doubles, half its
  clients move and the rest stay. It is an option, since behind a proxy the nodes' own addresses may be out of reach.

## What went wrong

- The directory's replica replayed its log from the map that its node last had, which is the founding map only while maps never change.
- The majority of wall clocks was counted among the founding nodes alone. It now follows those that are admitted.
- A retired node exited at once, and could so leave behind the replicas that it had not yet heard it had lost. It now deletes them first.
- A joined node looked for a folder archive beside its own configuration, if the cluster had archived nothing by then. No test saw it: a run of the benchmark with six real joins did.
- A join that could not connect exited with 1, and not with the 4 that tells a script to try again. The test of a foreign authority found it.

## What is left

Clients check no list of revocations, so they believe a revoked machine until its certificate expires. The authority itself
neither expires nor is replaced by any command. A node's key is changed only by `hopwire replace`.
