# Bundles, the wide patch and wider merges, tried from outside

**Nothing was lost or answered wrongly.** A tester who had not written them tried [bundles and the AVX-512 patch](messages-of-a-trade.md),
[wider merges and checkpoints that are compressed later](fewer-merges.md), and recovery's survey of its votes.
They could break promises 1 to 6 and 8, the rule that any two disks may forget, the times in which holds are let go, and going back during an upgrade.

The runs used a debug build of `8767eb7c` on a busy machine. Each ran once, with a fresh seed.

| Run | Seeds | Saw | Verdict |
|---|---|---|---|
| `lab/outside/check --upgrade-to`, from `c4310433`, with `--crowd 500` | 967474 | 121,158 transactions, through going back, mixed builds and the finish | All 55 promises that it judged held |
| The witness with `--crowd 1000 --link-delay 30ms` | 708975 | 119,855 transactions and 8 faults, among them two old disks at once | All 57 held |
| `hopwire chaos --seconds 60 --clients 128 --hot 100 --cells 1000 --faults disk,split,move,pause,partition` | 521318094, 641244798, 820244620, 577884847, and with 30 ms links 507344465, 699987954, 898797308, 729801448 | 74,827 commits and 479 faults | No violation |

A separate program gave 300,000 random memories to the patch code of `c4310433`, to today's plain code and to the AVX-512 code. All three made the same bytes.
They also agreed on 1.2 million patches to apply, of which three quarters were cut short, corrupted or random. The unsafe code takes whole blocks of 64 bytes and uses no pointer.

## What reading found

- **Positions still come first.** A leader notes a bundle's positions before it judges any member, and puts them at the head of its next commands. A follower gives them to each seal and outcome, and a stopped replica passes the bundle on whole.
- **A node of protocol 26 is sent no bundle.** Both kinds ask the gate, which opens only once every node has shut older builds out.
- **A lost bundle of outcomes is so many lost outcomes,** which recovery settles. A vote whose coordinator has just become suspect may now be noticed up to 200 ms later while another is overdue, as it always was while none is.
- **A checkpoint counts only once its manifest is saved,** as before. So a crash during its compression leaves the last one, and the log.
- **The two changed tests of a lost coordinator are as strict.** They demand the same exact outcomes, and now also check how many seals each participant had.
- **The simulator checks each member, but aims a little less well.** Weather that begrudges one step judges a bundle by its first member alone.
  An ambush opens every bundle, so it never strikes the code that takes a whole one. Only unaimed faults and `lab/sim/tests/sim/bundles.rs` reach that.

## Not tried

No run was made large enough for a merge of sixteen runs, so that was only read. No metric counts bundles, so we do not know how many these runs sent.
