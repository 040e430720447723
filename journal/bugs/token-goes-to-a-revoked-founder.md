# The operator's token went to a revoked founder

**Fixed,** while another listed node that knows of the revocation answers, or the cluster's folder has noted it. A command asks the listed nodes, without its token, which URLs are barred, and judges each URL by what the other nodes say.

| Option | Verdict |
|---|---|
| Tell the operator to take the URL from their lists | That was the advice, and it could not be followed. A founder must stay in `cluster.toml`, which `--cluster` and `replace` read |
| Have `revoke` and `drain` note the founder in the folder | Built, but not enough alone. The folder never learns of a revocation by `--url`, `replace`, `node --gone` or another operator, or of a dead node's retirement. And a note by name would skip for ever a new machine at the old address |
| Ask one node for the list, with the token | No. That node may be the thief |
| Believe any node that bars a URL | No. A thief could then bar all the others, and stop every command |
| **Ask several without a token, and let no node vote on itself** | Built |

**How it showed.** A server with a revoked founder's certificate, at its address, got the token from four commands of four. Reading found more ways:
`revoke` asked the stolen machine to revoke itself if it came first in the list, `replace` asked the configuration's nodes even with `--url`,
and the nodes named a revoked machine to backups, audits, digests and exports for as long as it had a replica. A follower also kept the list that it had started with.

**The design.** `GET /barred` gives the digests of the URLs of revoked and retired machines, less those that a node has now. `revoke` and `replace` have it add the node that they are about to revoke.
A URL is barred if more of the other nodes bar it than do not, and the note counts as one of them. The note is written only from two nodes that agree, with the lower of their versions, so that a thief cannot write it.
The client refuses to compose a request for a barred URL, so no path round the choice of a node can leak the token.

**Cost.** A command with several URLs makes one more connection and request to each of up to nine nodes, and waits for three answers or a majority's. If too many hang, it waits 2 s, or 5 s while at most one has answered and several still may. A command with one URL asks nothing.
A stranger can confirm a guess of a node's URL. If a thief and one sound node accuse each other and no third answers, the command uses neither, and the operator must give one URL.
`--replica` counts only the replicas on admitted machines.

## What is left

A URL that is given alone is the operator's own choice, and gets the token. So does a thief that is the only one to answer, unless the note bars it, and one that is listed under another spelling of its host.
Nodes of `c4310433` cannot be asked, so until two are upgraded only the note protects. The client libraries use the URLs that they are given.

**Tests.** `barred.rs` among the tests of processes puts a server at the machine's address, which records every request that bears the token. All four tests fail with the command of `c4310433`. They use plain HTTP, since the command does the same over TLS.
